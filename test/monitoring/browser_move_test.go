//go:build external

package monitoring_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const moveProgressPattern = `Replicas still to copy: [1-9]\d*, to nodes? \d[^.]*\. Time left: about \d+ (s|min)\.`

// waitForMoveProgress waits until the page and the status command both estimate the end of the moves.
func (b *browserTab) waitForMoveProgress(nodes *clustertest.Cluster) {
	b.t.Helper()
	b.waitForText("#problems", moveProgressPattern)
	b.waitForText("#nodes", `receiving replicas \(\d+ of \d+\)`)
	b.saveScreenshot()
	devtest.WaitUntil(b.t, "status estimates the end of the moves", func() bool {
		output, _, _ := nodes.RunCommand("status")
		return regexp.MustCompile(moveProgressPattern).MatchString(output)
	})
}

func TestExternalStatusPage_ShowsTheProgressOfMovesOnFifteenNodes(t *testing.T) {
	t.Parallel()
	const movedID = 15
	nodes := clustertest.Start(t, devcluster.Options{
		NodeCount: 15, ShardCount: 48, ServerArguments: []string{"--snapshot-rate", "256KiB", "--replacement-delay", "10s"},
	})
	// Each shard has about 1 MiB, so a copy takes at least 4 s.
	require.NoError(t, putRandomValues(devtest.NewContext(t), nodes.NewClient(), 3072, 16<<10))
	tab := openStatusPage(t, nodes, 1)
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)

	require.NoError(t, nodes.Kill(movedID))
	tab.waitForVerdict(nodes, cluster.SeverityDegraded, fmt.Sprintf(`^Writes work, but node %d \S+ is down, and replicas are moving off node %[1]d;`, movedID))
	tab.waitForMoveProgress(nodes)
	tab.waitForText("#verdict", `is down; the cluster survives 2 more`)

	require.NoError(t, nodes.Restart(movedID))
	tab.waitForVerdict(nodes, cluster.SeverityDegraded, `^Writes work, but replicas are moving;`)
	tab.waitForMoveProgress(nodes)
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)

	nodes.StartCommand("node", "drain", fmt.Sprint(movedID))
	tab.waitForVerdict(nodes, cluster.SeverityDegraded, fmt.Sprintf(`^Writes work, but replicas are moving off node %d;`, movedID))
	tab.waitForMoveProgress(nodes)
	tab.waitForVerdict(nodes, cluster.SeverityOK, healthyPattern)
}
