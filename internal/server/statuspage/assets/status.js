// Keeps the page current. A failed node shows as stale after at most refreshIntervalMs + warningDelayMs.
const refreshIntervalMs = 1500;
const warningDelayMs = 3000;
const timeoutMs = 20000;

function isSameKind(node, model) {
  return node.nodeName === model.nodeName && node.id === model.id;
}

function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(node);
}

// Makes node equal to model. It keeps the elements, which hold the scroll positions and the focus.
// Selected text keeps its value until the selection ends, except in the verdict, and is struck out once that value is outdated.
function updateNode(node, model) {
  if (node.nodeType !== Node.ELEMENT_NODE) {
    if (node.data !== model.data && (!isSelected(node) || node.parentNode.id === "verdict")) {
      node.data = model.data;
    } else if (node.data.trim() !== model.data.trim()) {
      // The next update of the parent removes this attribute, because its model lacks it.
      node.parentNode.setAttribute("data-outdated", "");
    }
    return;
  }
  if (node.isEqualNode(model)) {
    return;
  }
  for (const name of node.getAttributeNames().filter((name) => !model.hasAttribute(name))) {
    node.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (node.getAttribute(name) !== value) {
      node.setAttribute(name, value);
    }
  }
  updateChildren(node, model);
}

function updateChildren(parent, model) {
  let next = parent.firstChild;
  for (const modelChild of [...model.childNodes]) {
    let match = next;
    while (modelChild.id && match && !isSameKind(match, modelChild)) {
      match = match.nextSibling;
    }
    if (!match || !isSameKind(match, modelChild)) {
      parent.insertBefore(document.importNode(modelChild, true), next);
      continue;
    }
    removeSiblings(next, match);
    next = match.nextSibling;
    updateNode(match, modelChild);
  }
  removeSiblings(next, null);
}

// Removes first and its following siblings, up to but without end.
function removeSiblings(first, end) {
  while (first !== end) {
    const removed = first;
    first = first.nextSibling;
    removed.remove();
  }
}

function setStale(isStale) {
  document.body.classList.toggle("stale", isStale);
}

async function refreshPage() {
  const warningTimer = setTimeout(setStale, warningDelayMs, true);
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(timeoutMs) });
    if (!response.ok) {
      throw new Error(`HTTP status ${response.status}`);
    }
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    updateNode(document.querySelector("main"), page.querySelector("main"));
    document.title = page.title;
    setStale(false);
    document.body.classList.remove("resumed");
  } catch {
    setStale(true);
  }
  clearTimeout(warningTimer);
  scheduleRefresh();
}

// Animation frames do not run in a hidden tab, so such a tab causes no polls.
function scheduleRefresh() {
  setTimeout(() => requestAnimationFrame(refreshPage), refreshIntervalMs);
}

// The content of a tab that becomes visible can have any age, so it is gray until the next refresh.
document.addEventListener("visibilitychange", () => document.body.classList.add("resumed"));
scheduleRefresh();
