package cluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
)

func TestInitialize_RefusesTooManyReplicasPerNode(t *testing.T) {
	// The refusal precedes every call, so it needs no live context.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Initialize(ctx, InitOptions{Addresses: make([]string, 3), ShardCount: 7501, ReplicaCount: 2})
	require.ErrorContains(t, err, "5001 replicas per node, expected at most 5000")
	require.NoError(t, checkReplicasPerNode(placement.Options{ShardCount: 7500, ReplicaCount: 2}, 3))
}
