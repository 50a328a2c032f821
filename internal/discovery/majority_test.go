package discovery_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

func TestFindCluster_SelectsNoClusterByHalfOfTheEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, first, second := startTwoClusters(t)
		endpoints := []string{servertest.GetAddress(1), "other"}
		second.Nodes[1].Process.SetPaused(true)
		_, err := finder.FindCluster(t.Context(), endpoints)
		require.ErrorContains(t, err, "has only 1 of 2 endpoints: [other] do not answer")
		require.False(t, retry.IsPermanent(err))

		finder.ClusterID = first.Topology.Load().ClusterId
		_, err = finder.FindCluster(t.Context(), endpoints)
		require.NoError(t, err)
	})
}
