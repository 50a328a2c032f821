package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
)

// proposeAndSeal runs one cycle of the leader's worker, and reports whether it may delay the entry's write.
func (g *testGroup) proposeAndSeal() bool {
	h := g.hosts[1]
	h.streams.RecordSubmission()
	g.submitOperation(1, "value")
	h.replica.Process()
	h.streams.SealBatches()
	return h.streams.CanDelaySubmission(1)
}

func TestLeader_DelaysItsWriteOnlyUntilTheBatchLeaves(t *testing.T) {
	for name, endWait := range map[string]func(g *testGroup, h *testHost){
		"interval": func(g *testGroup, h *testHost) { h.streams.SetTime(g.now + batchInterval) },
		"acknowledgement": func(_ *testGroup, h *testHost) {
			stream := h.streamLinks[2].stream
			stream.HandleAcknowledgement(&wire.Message{From: stream.id, Index: stream.open.position - 1})
		},
		"end of the stream": func(_ *testGroup, h *testHost) { h.streamLinks[2].stream = nil },
	} {
		t.Run(name, func(t *testing.T) {
			g, leader := newStreamingGroup(t, 3, 0)
			h := g.hosts[1]
			leader.findMember(3).isLazy = true
			require.False(t, g.proposeAndSeal(), "an idle stream sends at once")
			require.True(t, g.proposeAndSeal())
			require.False(t, h.streams.CanDelaySubmission(2), "another response waits for the sync")
			endWait(g, h)
			h.streams.SealBatches()
			require.False(t, h.streams.CanDelaySubmission(1))
		})
	}
}

func TestLeader_DelaysNoWriteForAFullWindowOrALearner(t *testing.T) {
	g, _ := newStreamingGroup(t, 2, 0)
	for range maxStreamWindow {
		g.now += batchInterval
		g.hosts[1].streams.SetTime(g.now)
		g.proposeAndSeal()
	}
	require.False(t, g.proposeAndSeal())

	g, _ = newStreamingGroup(t, 1, 1)
	g.proposeAndSeal()
	require.False(t, g.proposeAndSeal())
}
