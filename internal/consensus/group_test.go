package consensus

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const testStoreID = 1

// testGroup is one shard whose messages and syncs a test orders exactly.
type testGroup struct {
	t          *testing.T
	membership *nodev1.Membership
	hosts      []*testHost // indexed by node ID, which is also the replica ID
	messages   []wire.Message
	random     *rand.Rand
	// downNodeIDs have no connection to any node.
	downNodeIDs               []uint32
	isCongested, hasFullLinks bool
	// seenBootID is every node's sighting of every other one. Each log contains only the boot 0.
	seenBootID uint64
	// usesOnlyLibrary keeps followers from bypassing the library.
	usesOnlyLibrary, processesEachMessage bool
	now                                   time.Duration
}

// testHost panics on the methods of Host that it does not implement.
type testHost struct {
	Host
	testRegister
	group     *testGroup
	replica   *Group
	isStalled bool

	// streams is nil on a node that offers none. streamLinks is indexed by node ID.
	streams     *StreamSet
	streamLinks []*streamLink

	isThrottled, isFull bool
	// logRoom is unlimited if 0.
	logRoom int64
	// formatVersion is the current one if 0.
	formatVersion uint32
	// records[:durableCount] survive a power loss.
	records      []logRecord
	durableCount int
	held         []wire.Message
}

type logRecord struct {
	state   logstore.HardState
	entries []*raftpb.Entry
}

// testLink reports a live peer even while its messages are lost.
type testLink struct {
	group  *testGroup
	nodeID uint32
}

func (l testLink) SendMessage(m *wire.Message) {
	if l.GetLiveStoreID() != 0 {
		l.group.messages = append(l.group.messages, *m)
	}
}

func (l testLink) FindSighting(uint64) (logstore.Position, bool) {
	return logstore.Position{BootID: l.group.seenBootID}, true
}

func (l testLink) GetLiveStoreID() uint64 {
	if l.nodeID == nodev1.PlaceholderNodeID || slices.Contains(l.group.downNodeIDs, l.nodeID) {
		return 0
	}
	return testStoreID
}

// GetFlags is that of a node that reaches no down node either.
func (l testLink) GetFlags() transport.Flags {
	if len(l.group.downNodeIDs) > 0 {
		return transport.FlagDeclinesLeadership
	}
	return 0
}

func (l testLink) GetNodeID() uint32        { return l.nodeID }
func (l testLink) GetStream(uint32) *Stream { return nil }
func (l testLink) Require()                 {}
func (l testLink) Disconnect()              {}
func (l testLink) IsCongested() bool        { return l.group.isCongested }
func (l testLink) IsQueueFull() bool        { return l.group.hasFullLinks }
func (l testLink) IsSuspect() bool          { return false }

func (h *testHost) GetRandom() uint64        { return h.group.random.Uint64() }
func (h *testHost) GetFormatVersion() uint32 { return cmp.Or(h.formatVersion, format.CurrentVersion) }
func (h *testHost) IsLightlyLoaded() bool    { return false }

func (h *testHost) IsUnfit() bool                     { return false }
func (h *testHost) IsThrottled(*Group) bool           { return h.isThrottled }
func (h *testHost) GetLogRoom() int64                 { return cmp.Or(h.logRoom, math.MaxInt64) }
func (h *testHost) HasReserveFor(*Group, []byte) bool { return false }
func (h *testHost) GetCompactionProgress() uint64     { return 0 }
func (h *testHost) HasStalledFlush() bool             { return false }
func (h *testHost) GetTermStartRoom(*Group) int64     { return math.MaxInt64 }
func (h *testHost) IsFull(*Group) bool                { return h.isFull }
func (h *testHost) RecordElection(bool)               {}

func (h *testHost) GetLink(nodeID uint32) Link {
	if h.streams != nil {
		return h.streamLinks[nodeID]
	}
	return testLink{h.group, nodeID}
}

func (h *testHost) ContainsPosition(position logstore.Position) bool { return position.BootID == 0 }

// LoadEntries never finishes.
func (h *testHost) LoadEntries(*Group, uint64, uint64) {}

func (h *testHost) AppendLog(_ uint32, state logstore.HardState, entries []*raftpb.Entry) {
	h.records = append(h.records, logRecord{state, slices.Clone(entries)})
}

func (h *testHost) HoldResponse(_ *Group, m wire.Message) { h.held = append(h.held, m) }

func newTestGroup(t *testing.T, voterCount uint32) *testGroup {
	g := &testGroup{t: t, random: rand.New(rand.NewPCG(*firstSeed, 0)), membership: &nodev1.Membership{Version: 1}, hosts: make([]*testHost, voterCount+1)}
	for nodeID := uint32(1); nodeID <= voterCount; nodeID++ {
		g.membership.Members = append(g.membership.Members, &nodev1.Member{ReplicaId: uint64(nodeID), NodeId: nodeID, StoreId: testStoreID})
		g.hosts[nodeID] = &testHost{group: g}
	}
	for nodeID := uint32(1); nodeID <= voterCount; nodeID++ {
		g.restartAfterPowerLoss(nodeID)
	}
	return g
}

func (g *testGroup) restartAfterPowerLoss(nodeID uint32) {
	h := g.hosts[nodeID]
	h.records, h.held, h.isStalled = h.records[:h.durableCount], nil, false
	log := logstore.ShardLog{HardState: logstore.HardState{Term: 1, Commit: 1}, TruncatedIndex: 1, TruncatedTerm: 1}
	var entries []*raftpb.Entry
	for _, record := range h.records {
		if log.HardState = record.state; len(record.entries) > 0 {
			entries = append(entries[:record.entries[0].GetIndex()-2], record.entries...)
		}
	}
	log.LastIndex = uint64(1 + len(entries))
	for _, entry := range entries {
		log.Terms = append(log.Terms, logstore.TermRun{FirstIndex: entry.GetIndex(), Term: entry.GetTerm()})
	}
	h.replica = new(Group)
	h.testRegister = testRegister{owner: h.replica}
	h.replica.Initialize(Config{
		Logger: slog.New(slog.DiscardHandler), NodeID: nodeID, Shard: 1, Log: log,
		Applied: &nodev1.AppliedState{Index: 1, Term: 1, Membership: g.membership, ReplicaId: uint64(nodeID)},
	}, h, &h.testRegister, new(Scratch))
	for _, entry := range entries {
		require.NoError(g.t, h.replica.RecoverEntry(entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.Data))
	}
	require.NoError(g.t, h.replica.Start())
	h.replica.AssumeCurrent()
	// Activate would start a campaign.
	h.replica.active, h.replica.log.retainTicks = true, stableTicks
}

// runUntilIdle syncs the logs that are not stalled and delivers the messages
// that isDelivered accepts, until nothing happens. Other messages are lost.
func (g *testGroup) runUntilIdle(isDelivered func(wire.Message) bool) {
	for isBusy := true; isBusy; {
		isBusy, g.now = false, g.now+lazyInterval+batchInterval
		for _, h := range g.hosts[1:] {
			if h.replica.Process(); !h.isStalled {
				held := h.held
				h.durableCount, h.held, isBusy = len(h.records), nil, isBusy || len(held) > 0
				for _, m := range held {
					if m.Kind == wire.KindStreamAcknowledgement {
						h.streams.ReleaseAcknowledgement()
					} else {
						h.replica.ReleaseResponse(&m)
					}
				}
			}
			if h.streams != nil {
				h.streams.SetTime(g.now)
				h.streams.SealBatches()
			}
		}
		messages := g.messages
		g.messages = nil
		for _, m := range messages {
			if isDelivered(m) {
				g.deliverMessage(m)
				isBusy = true
			}
		}
	}
}

func (g *testGroup) deliverMessage(m wire.Message) {
	if wire.IsStreamMessage(m.Kind) {
		g.deliverStreamMessage(m)
		return
	}
	r := g.hosts[m.To].replica
	if g.usesOnlyLibrary && !r.IsLeader() {
		r.loadLibrary()
		r.needsReady = true
	}
	r.HandleMessage(testLink{g, uint32(m.From)}, &m)
	if g.processesEachMessage {
		r.Process()
	}
}

// connectNodes accepts the messages between nodeIDs.
func connectNodes(nodeIDs ...uint64) func(wire.Message) bool {
	return func(m wire.Message) bool { return slices.Contains(nodeIDs, m.From) && slices.Contains(nodeIDs, m.To) }
}

// startCampaign makes all followers suspect their leader, and nodeID campaign.
func (g *testGroup) startCampaign(nodeID uint32) {
	for _, h := range g.hosts[1:] {
		if !h.replica.IsLeader() {
			_ = h.replica.loadLibrary().ForgetLeader()
			h.replica.leaderID = h.replica.loadLibrary().BasicStatus().Lead
		}
	}
	g.hosts[nodeID].replica.startCampaign()
}

func deliverAll(wire.Message) bool { return true }

func newLedGroup(t *testing.T) (*testGroup, *Group) {
	g := newTestGroup(t, 3)
	g.startCampaign(1)
	g.runUntilIdle(deliverAll)
	return g, g.hosts[1].replica
}

// submitOperation starts a write of value, or a read if that is empty.
func (g *testGroup) submitOperation(nodeID uint32, value string) {
	g.hosts[nodeID].responses = nil
	g.hosts[nodeID].submitOperation(value)
}

// requireResponse returns the value of the only response.
func (g *testGroup) requireResponse(nodeID uint32, expected testOutcome) string {
	g.t.Helper()
	responses := g.hosts[nodeID].responses
	require.Len(g.t, responses, 1)
	require.Equal(g.t, expected, responses[0].outcome)
	return responses[0].value
}
