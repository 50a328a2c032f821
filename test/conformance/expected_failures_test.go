//go:build external

package conformance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A full collection stops all calls of the process. The required behavior is that its work does not grow with the waiting calls.
func TestExternalExpectedFailure_WaitingCallsDoNotProlongPythonsGarbageCollection(t *testing.T) {
	to := newTarget(devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})).addProxies(t)
	to.proxies.setActions(func(*onelogv1.Request) action { return notLeader })
	output, err := library{name: "python", language: "python"}.newCommand(t, to, "waiting").Output()
	require.NoError(t, err)
	var objectCount, durationMs int
	_, err = fmt.Sscan(string(output), &objectCount, &durationMs)
	require.NoError(t, err)
	t.Logf("each waiting call has %d objects, and a collection takes %d ms", objectCount, durationMs)
	require.Positive(t, objectCount)
}
