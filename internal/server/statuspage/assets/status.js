// Replaces the content with a newer rendering, which keeps the scroll position.
const refreshIntervalMs = 3000;
const timeoutMs = 20000;

async function refreshPage() {
  const banner = document.getElementById("stale");
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(timeoutMs) });
    if (!response.ok) {
      throw new Error(`HTTP status ${response.status}`);
    }
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    document.querySelector("main").replaceWith(page.querySelector("main"));
    document.title = page.title;
    banner.hidden = true;
  } catch (error) {
    banner.textContent = `The figures below are stale: this node does not answer (${error.message}). Every other node serves the same page.`;
    banner.hidden = false;
  }
  scheduleRefresh();
}

// Animation frames do not run in a hidden tab, so such a tab causes no polls.
function scheduleRefresh() {
  setTimeout(() => requestAnimationFrame(refreshPage), refreshIntervalMs);
}

scheduleRefresh();
