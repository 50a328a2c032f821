package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/logstore"
)

func TestClockLead_YieldsNoLaterClockThanTheFormerOne(t *testing.T) {
	for name, test := range map[string]struct {
		peer, lead, wall, expected int64
		peerBootID                 uint64
	}{
		"the peer is ahead":                     {peer: 8000, lead: 8000},
		"the wall clock is ahead too":           {peer: 8000, lead: 8000, wall: 8000},
		"the peer has restarted with its lead":  {peer: 8000, lead: 8000, peerBootID: 1},
		"the peer has restarted without it":     {lead: 8000, peerBootID: 1},
		"the wall clock is late":                {wall: -8000},
		"the wall clock disagrees":              {peer: 8000, lead: 8000, wall: 3_600_000},
		"the wall clock refutes the lead":       {lead: 8000, wall: 8000, peerBootID: 1},
		"a wall clock far ahead confirms none":  {lead: 8000, wall: 3_600_000, peerBootID: 1},
		"a wall clock far behind confirms none": {lead: 8000, wall: -3_600_000, peerBootID: 1},
		"an unconfirmed lead is not subtracted": {peer: 8000, lead: 8000, wall: 3_600_000, peerBootID: 1, expected: 8000},
		"the peer is behind":                    {peer: -8000, lead: -8000},
		"delay has imitated that":               {lead: -700},
		"the wall clock cannot confirm the lag": {peer: -8000, lead: -8000, wall: 3_600_000, expected: -8000},
	} {
		lead := clockLead{leadMs: test.lead}
		require.Equal(t, test.expected, lead.getFormerOffset(test.peer, test.peerBootID, test.wall), name)
	}
}

type bootedLog struct {
	idleLog
	bootNumber uint64
}

func (l bootedLog) GetPosition() logstore.Position {
	return logstore.Position{BootNumber: l.bootNumber}
}

func TestClockLeads_SurviveEncodingForKnownNodesAndMeasurableDifferences(t *testing.T) {
	newTransport := func(bootNumber uint64) *Transport {
		resolveAddress := func(nodeID uint32) string { return map[bool]string{true: "host"}[nodeID < 6] }
		return &Transport{config: Config{ResolveAddress: resolveAddress, Log: bootedLog{bootNumber: bootNumber}}}
	}
	source := newTransport(1)
	require.Empty(t, source.EncodeClockLeads())
	for nodeID, leadMs := range map[uint32]int64{1: maxLeadRiseMs, 2: -maxLeadFallMs, 3: 2, 4: -8000, 5: 3_600_000, 6: 8000} {
		source.GetPeer(nodeID).clockLead.addSample(leadMs, 7)
	}
	encoded := source.EncodeClockLeads()
	require.Equal(t, append([]byte{2}, encoded[1:]...), RenewClockLeads(encoded, 2))
	require.Nil(t, RenewClockLeads(encoded, 3))
	require.Nil(t, RenewClockLeads(nil, 1))
	// Only the boot that has renewed them or the next one knows that the leads were current at the end of the previous one.
	for bootNumber, peerBootID := range map[uint64]uint64{0: 0, 1: 7, 2: 7, 3: 0} {
		target := newTransport(bootNumber)
		require.NoError(t, target.LoadClockLeads(encoded))
		leads := map[uint32]clockLead{}
		for _, peer := range target.ListPeers() {
			leads[peer.nodeID] = peer.clockLead
		}
		require.Equal(t, map[uint32]clockLead{3: {2, peerBootID}, 4: {-8000, peerBootID}}, leads)
		require.Error(t, target.LoadClockLeads(encoded[:len(encoded)-1]))
	}
}
