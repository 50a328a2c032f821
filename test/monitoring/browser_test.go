//go:build external

// This test needs chromium on PATH.

package monitoring_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

var screenshotDirectory = flag.String("screenshots", "", "absolute path of a directory for an image of each verdict")

// browserTab records what its page requests, and the errors that the browser reports.
type browserTab struct {
	t    *testing.T
	page *rod.Page

	mutex                   sync.Mutex
	requestedURLs, failures []string
}

func openBrowserTab(t *testing.T) *browserTab {
	binary, err := exec.LookPath("chromium")
	require.NoError(t, err)
	process := launcher.New().Bin(binary).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update").Set("disable-background-networking")
	controlURL, err := process.Launch()
	require.NoError(t, err)
	t.Cleanup(func() {
		process.Kill()
		process.Cleanup()
	})
	browser := rod.New().ControlURL(controlURL).Context(devtest.NewContext(t))
	require.NoError(t, browser.Connect())
	tab := &browserTab{t: t}
	tab.page, err = browser.Page(proto.TargetCreateTarget{})
	require.NoError(t, err)
	record := func(list *[]string, text string) {
		tab.mutex.Lock()
		defer tab.mutex.Unlock()
		*list = append(*list, text)
	}
	go tab.page.EachEvent(
		func(event *proto.NetworkRequestWillBeSent) { record(&tab.requestedURLs, event.Request.URL) },
		func(event *proto.LogEntryAdded) { record(&tab.failures, event.Entry.Text) },
		func(event *proto.RuntimeExceptionThrown) { record(&tab.failures, event.ExceptionDetails.Text) },
	)()
	return tab
}

func openStatusPage(t *testing.T, nodes *clustertest.Cluster, nodeID uint32) *browserTab {
	tab := openBrowserTab(t)
	require.NoError(t, tab.page.Navigate("http://"+nodes.GetNodes()[nodeID-1].HTTPAddress+"/"))
	require.NoError(t, tab.page.WaitLoad())
	return tab
}

func (b *browserTab) usePhoneScreen() {
	require.NoError(b.t, b.page.SetViewport(&proto.EmulationSetDeviceMetricsOverride{Width: 375, Height: 667, DeviceScaleFactor: 2, Mobile: true}))
}

// waitForVerdict waits until the page and the status command show the same headline, which matches pattern and has severity.
func (b *browserTab) waitForVerdict(nodes *clustertest.Cluster, severity cluster.Severity, pattern string) {
	b.t.Helper()
	colors := map[cluster.Severity]string{
		cluster.SeverityOK: "rgb(143, 211, 168)", cluster.SeverityDegraded: "rgb(245, 200, 76)", cluster.SeverityCritical: "rgb(197, 34, 31)",
	}
	b.waitForText("#verdict", pattern)
	require.EventuallyWithT(b.t, func(c *assert.CollectT) {
		output, diagnostics, checkErr := nodes.RunCommand("status", "--check")
		verdict, err := b.page.Eval(`() => { const e = document.querySelector("#verdict"); return [e.innerText, getComputedStyle(e).backgroundColor] }`)
		require.NoError(c, err)
		headline := verdict.Value.Get("0").Str()
		require.Regexp(c, pattern, headline)
		require.Equal(c, colors[severity], verdict.Value.Get("1").Str())
		require.Contains(c, output, "\n"+headline+"\n", diagnostics)
		require.Equal(c, severity == cluster.SeverityOK, checkErr == nil, diagnostics)
		require.NotContains(c, output, "rpc error")
	}, devtest.GetTimeout(b.t), 100*time.Millisecond)
	b.saveScreenshot()
}

// saveScreenshot has no effect without -screenshots.
func (b *browserTab) saveScreenshot() {
	if *screenshotDirectory == "" {
		return
	}
	image, err := b.page.Screenshot(false, nil)
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", b.t.Name(), time.Now().UnixMilli())), image, 0o600))
}

// waitForText waits until the visible text of the first element of selector matches pattern.
func (b *browserTab) waitForText(selector, pattern string) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(c *assert.CollectT) {
		text, err := b.page.Eval(`(selector) => { const e = document.querySelector(selector); return e?.checkVisibility() ? e.innerText : "" }`, selector)
		require.NoError(c, err)
		require.Regexp(c, pattern, text.Value.Str())
	}, devtest.GetTimeout(b.t), 100*time.Millisecond, selector)
}

func (b *browserTab) evaluateCondition(expression string) bool {
	b.t.Helper()
	result, err := b.page.Eval("() => " + expression)
	require.NoError(b.t, err)
	return result.Value.Bool()
}

func (b *browserTab) requireTrue(expression string) {
	b.t.Helper()
	require.True(b.t, b.evaluateCondition(expression), expression)
}

func (b *browserTab) waitForExpression(expression string) {
	b.t.Helper()
	devtest.WaitUntil(b.t, expression, func() bool { return b.evaluateCondition(expression) })
}

func TestExternalStatusPage_FollowsLoadAndShowsNamesAsText(t *testing.T) {
	t.Parallel()
	const markup = `<b>&amp;"'</b>`
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 8, ServerArguments: []string{"--cluster-name", markup}})
	tab, baseURL := openStatusPage(t, nodes, 1), "http://"+nodes.GetNodes()[0].HTTPAddress+"/"
	tab.waitForText("#verdict", "^Writes work, and no node")
	tab.waitForText("#cluster-name", "^"+markup+"$")
	tab.waitForText("#write-rate", "^0$")
	tab.requireTrue(`document.querySelector("b") === null`)
	// An election can follow the verdict above, so this reads the verdict and the map of one rendering.
	tab.waitForExpression(`document.querySelector("#verdict").className === "ok" && document.querySelectorAll("#shard-map .healthy").length === 9`)
	tab.requireTrue(`getComputedStyle(document.querySelector("#shard-map")).display === "flex"`)

	// Several endpoints would need the cluster ID, because the cluster is not named "dev".
	nodes.Endpoints = nodes.Endpoints[:1]
	load := nodes.StartLoad()
	tab.waitForText("#write-rate", "^[1-9]")
	tab.waitForText("#write-latency", `^≤ [0-9.]+ m?s$`)
	tab.waitForText("#hot-shards tbody tr", "3 of 3")
	load.Stop()

	tab.mutex.Lock()
	assert.Empty(t, tab.failures)
	assert.Contains(t, tab.requestedURLs, baseURL+"assets/status.js")
	for _, url := range tab.requestedURLs {
		assert.True(t, strings.HasPrefix(url, baseURL), url)
	}
	tab.mutex.Unlock()

	empty, err := nodes.AddNode(devtest.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, tab.page.Navigate("http://"+empty.HTTPAddress))
	tab.waitForText("#verdict", "knows no cluster")
}
