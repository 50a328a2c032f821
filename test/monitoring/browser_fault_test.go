//go:build external

package monitoring_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

const healthyPattern = `^Writes work, and no node is at fault; the cluster survives \d node failures?\.$`

// putRandomValues writes count incompressible values of size bytes.
func putRandomValues(ctx context.Context, store *client.Client, count, size int) error {
	var group errgroup.Group
	group.SetLimit(8)
	for range count {
		group.Go(func() error {
			value := make([]byte, size)
			_, _ = rand.Read(value)
			_, err := store.Put(ctx, rand.Text(), value)
			return err
		})
	}
	return group.Wait()
}

func TestExternalStatusPage_NamesKilledNodesOnTheFirstScreenOfAPhone(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{ShardCount: 16})
	tab := openStatusPage(t, nodes, 1)
	tab.usePhoneScreen()
	tab.waitForVerdict(nodes, cluster.SeverityOK, `the cluster survives 2 node failures\.$`)
	tab.waitForText("#node-5 .disk", `^\d+%$`)

	require.NoError(t, nodes.Kill(3))
	tab.waitForVerdict(nodes, cluster.SeverityDegraded,
		`^Writes work, but node 3 \(`+nodes.Endpoints[2]+`\) is down; the cluster survives 1 more node failure\.$`)
	tab.waitForText("#problems", "refuses connections, so the process does not run")
	tab.requireTrue(`document.querySelector("#verdict").getBoundingClientRect().bottom < 667 && document.documentElement.scrollWidth <= 375`)

	require.NoError(t, errors.Join(nodes.Kill(4), nodes.Kill(5)))
	tab.waitForText("#problems", "Nodes 1 and 2 wait for other nodes")
	tab.waitForVerdict(nodes, cluster.SeverityCritical, `^Writes are refused on all shards: nodes 3, 4 and 5 are down\.$`)
	tab.waitForText("#refusals", "^refused on 16 of 16 shards$")

	require.NoError(t, errors.Join(nodes.Restart(3), nodes.Restart(4), nodes.Restart(5)))
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
}

func TestExternalStatusPage_ShowsARestartedLeaderInAmberAndThenInGreen(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{ShardCount: 16})
	leaderID := nodes.WaitHealthy().Shards[1].LeaderNodeID
	tab := openStatusPage(t, nodes, leaderID%5+1)
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
	require.NoError(t, nodes.Kill(leaderID))
	tab.waitForVerdict(nodes, cluster.SeverityDegraded, fmt.Sprintf(`^Writes work, but node %d \S+ is down;`, leaderID))
	require.NoError(t, nodes.Restart(leaderID))
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
}

func TestExternalStatusPage_WarnsOfItsPausedNodeAndLinksToAnother(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 4})
	tab := openStatusPage(t, nodes, 1)
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
	require.NoError(t, nodes.Pause(1))
	tab.waitForText("#stale", "^Node 1 does not answer.* Open the page of node [23]")
	tab.saveScreenshot()
	link, err := tab.page.Eval(`() => document.querySelector("#stale a").href`)
	require.NoError(t, err)
	otherTab := openBrowserTab(t)
	require.NoError(t, otherTab.page.Navigate(link.Value.Str()))
	otherTab.waitForVerdict(nodes, cluster.SeverityDegraded, `^Writes work, but node 1 \S+ is down; the cluster survives no more node failures\.$`)
	otherTab.waitForText("#problems", "does not answer, so the node is paused")

	require.NoError(t, nodes.Resume(1))
	tab.waitForText("#stale", "^$")
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
}

func TestExternalStatusPage_OfAnIsolatedNodeLinksToOneThatServes(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 4, Binary: devtest.BuildPackage(t, faultnode.MainPackage)})
	nodes.CommandBinary = devtest.BuildBinary(t)
	tab := openStatusPage(t, nodes, 1)
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
	require.NoError(t, faultnode.SetFaults(nodes.Cluster, 1, faultnode.Faults{DropInbound: true, DropOutbound: true, SpareClients: true}))
	tab.waitForText("#verdict", `^Writes are refused here: node 1 \S+ reaches no other node; the others are down, or serve without it\.$`)
	tab.saveScreenshot()
	link, err := tab.page.Eval(`() => Array.from(document.links).find(link => link.checkVisibility() && link.host !== location.host).href`)
	require.NoError(t, err)
	require.NoError(t, tab.page.Navigate(link.Value.Str()))
	tab.waitForVerdict(nodes, cluster.SeverityDegraded, `^Writes work, but node 1 `)

	require.NoError(t, faultnode.SetFaults(nodes.Cluster, 1, faultnode.Faults{}))
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
}

func TestExternalStatusPage_ShowsTheProgressOfARebuild(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 32, ServerArguments: []string{"--snapshot-rate", "1MiB"}})
	// The rebuild takes at least 32 s.
	require.NoError(t, putRandomValues(devtest.NewContext(t), nodes.NewClient(), 2048, 16<<10))
	tab := openStatusPage(t, nodes, 1)
	nodes.WipeNode(3)
	require.NoError(t, nodes.Restart(3))
	tab.waitForVerdict(nodes, cluster.SeverityDegraded, `^Writes work, but node 3 \S+ is receiving replicas; the cluster survives no more`)
	tab.waitForText("#problems", `Current replicas: [1-9]\d* of 33 \(\d+%\)\. Still to copy from other nodes: \d+\. Time left: about \d+ (s|min)`)
	tab.waitForText("#node-3 .state", `^receiving replicas \(\d+ of 33\)$`)
	tab.saveScreenshot()
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
}

func TestExternalStatusPage_ListsTheShardsWithTheFewestVotersFirst(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 10, ShardCount: 40})
	// The shards with the highest IDs lose two voters, and those with the lowest IDs one.
	shards := nodes.WaitHealthy().Shards
	first, last := shards[1].Placement, shards[40].Placement
	require.False(t, slices.ContainsFunc(first, func(id uint32) bool { return slices.Contains(last, id) }), "the copysets overlap")
	require.NoError(t, errors.Join(nodes.Kill(first[0]), nodes.Kill(last[0]), nodes.Kill(last[1])))
	tab := openStatusPage(t, nodes, first[1])
	tab.waitForVerdict(nodes, cluster.SeverityDegraded, `^Writes work, but nodes \d+, \d+ and \d+ are down; the cluster survives no more`)
	tab.waitForText("#unhealthy-shards tbody", `^(.*\s3 of 5\s.*\n?){8}$`)

	require.NoError(t, nodes.Kill(last[2]))
	tab.waitForVerdict(nodes, cluster.SeverityCritical,
		`^Writes are refused on 20 of 40 shards: nodes .* are down; the other shards survive 1 more node failure\.$`)
}

func TestExternalStatusPage_KeepsScrollPositionsAndSelections(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 4})
	tab := openStatusPage(t, nodes, 1)
	tab.usePhoneScreen()
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
	tab.requireTrue(`{
		document.querySelector("#nodes").scrollLeft = 200;
		getSelection().selectAllChildren(document.querySelector("time"));
		window.selectedText = getSelection().toString();
		return selectedText !== "" }`)
	// This adds and removes sections, and reorders the rows.
	require.NoError(t, nodes.Kill(3))
	tab.waitForText("#nodes tbody tr", `^3\s(?s:.*)unreachable`)
	require.NoError(t, nodes.Restart(3))
	tab.waitForText("#nodes tbody", `^1\s.*\n2\s.*\n3\s.*$`)
	tab.requireTrue(`document.querySelector("#nodes").scrollLeft === 200 && getSelection().toString() === selectedText`)
	const decoration = `getComputedStyle(document.querySelector("time")).textDecorationLine`
	tab.waitForExpression(decoration + ` === "line-through"`)
	tab.requireTrue(`{ getSelection().empty(); return true }`)
	tab.waitForExpression(`document.querySelector("time").innerText !== selectedText`)
	tab.requireTrue(decoration + ` === "none"`)
}

func TestExternalStatusPage_IsGrayUntilAReturningTabHasRefreshed(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 4})
	tab := openStatusPage(t, nodes, 1)
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
	const filter = `getComputedStyle(document.querySelector("#verdict")).filter`
	tab.requireTrue(`{ document.dispatchEvent(new Event("visibilitychange")); return ` + filter + ` === "grayscale(1)" }`)
	tab.waitForExpression(filter + ` === "none"`)
}

func TestExternalStatusPage_TurnsRedWhenWritesFillARealFileSystem(t *testing.T) {
	t.Parallel()
	device := devtest.MountLoopDevice(t)
	nodes := clustertest.Start(t, devcluster.Options{
		NodeCount: 3, ShardCount: 8, ServerArguments: []string{"--log-segment-size", "1MiB"},
		GetNodeArguments: func(node devcluster.Node) []string {
			return []string{"--data-dir", filepath.Join(device.MountPath, fmt.Sprint(node.ID))}
		},
	})
	tab := openStatusPage(t, nodes, 1)
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
	// The load continues, because flushes and the truncation of the log free space for a while.
	ctx, cancel := context.WithCancel(t.Context())
	store, stopped := nodes.NewClient(), make(chan struct{})
	defer func() { cancel(); <-stopped }()
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			batchCtx, cancelBatch := context.WithTimeout(ctx, time.Second)
			_ = putRandomValues(batchCtx, store, 16, 64<<10)
			cancelBatch()
		}
	}()
	// The nodes share the free space, but each has its own reserve, and the writes end once two are below theirs.
	const refusedPattern = `^Writes are refused on all shards: nodes (1, 2 and 3|\d and \d) have full disks\.$`
	tab.waitForVerdict(nodes, cluster.SeverityCritical, refusedPattern)
	tab.waitForText("#node-1 .disk", `^([5-9]\d|100)%$`)
	// A put can succeed while a flush has freed space, which the load then takes.
	devtest.WaitUntil(t, "a put is refused for a full disk", func() bool {
		_, diagnostics, err := nodes.RunCommand("put", "--timeout", "2s", "key", "value")
		return err != nil && strings.Contains(diagnostics, "disk")
	})
	tab.waitForVerdict(nodes, cluster.SeverityCritical, refusedPattern)
}
