package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChecksumRegistry_CancelsReplacedChecksumWithoutWaiter(t *testing.T) {
	var registry checksumRegistry
	abandoned := registry.beginChecksum(t.Context(), 1, checksumPosition{index: 10})
	otherShard := registry.beginChecksum(t.Context(), 2, checksumPosition{index: 10})
	awaited := registry.beginChecksum(t.Context(), 1, checksumPosition{index: 11})
	require.Error(t, abandoned.ctx.Err())
	require.Nil(t, registry.addWaiter(1, checksumPosition{index: 10}))

	require.Same(t, awaited, registry.addWaiter(1, checksumPosition{index: 11}))
	latest := registry.beginChecksum(t.Context(), 1, checksumPosition{index: 12})
	require.NoError(t, awaited.ctx.Err())
	registry.removeWaiter(1, awaited)
	require.Error(t, awaited.ctx.Err())

	registry.removeWaiter(1, registry.addWaiter(1, checksumPosition{index: 12}))
	require.NoError(t, latest.ctx.Err())
	require.NoError(t, otherShard.ctx.Err())
}
