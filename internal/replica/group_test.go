package replica

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	testStoreID     = 1
	testClockOffset = 1 << 40
)

// testGroup is one shard whose messages and syncs a test orders exactly.
type testGroup struct {
	t          *testing.T
	membership *nodev1.Membership
	hosts      []*testHost // indexed by node ID, which is also the replica ID
	messages   []wire.Message
	// usesOnlyLibrary keeps followers from bypassing the library.
	usesOnlyLibrary, processesEachMessage bool
}

// testHost panics on the methods of Host that it does not implement.
type testHost struct {
	Host
	group     *testGroup
	replica   *Replica
	isStalled bool

	isThrottled, isFull bool
	// records[:durableCount] survive a power loss.
	records      []logRecord
	durableCount int
	held         []wire.Message
	responses    []*onelogv1.Response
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

func (l testLink) SendMessage(m *wire.Message)   { l.group.messages = append(l.group.messages, *m) }
func (l testLink) GetNodeID() uint32             { return l.nodeID }
func (l testLink) Require()                      {}
func (l testLink) GetLiveStoreID() uint64        { return testStoreID }
func (l testLink) GetFlags() transport.Flags     { return 0 }
func (l testLink) GetClockOffset() (int64, bool) { return testClockOffset, true }
func (l testLink) IsSuspect() bool               { return false }

func (h *testHost) GetLink(nodeID uint32) Link { return testLink{h.group, nodeID} }
func (h *testHost) GetElapsedMilli() int64     { return 0 }
func (h *testHost) GetClockOffset() int64      { return testClockOffset }
func (h *testHost) IsUnfit() bool              { return false }
func (h *testHost) IsThrottled(*Replica) bool  { return h.isThrottled }
func (h *testHost) IsFull(*Replica) bool       { return h.isFull }
func (h *testHost) RecordElection(bool)        {}

// LoadEntries never finishes.
func (h *testHost) LoadEntries(*Replica, uint64, uint64) {}

func (h *testHost) AppendLog(_ uint32, state logstore.HardState, entries []*raftpb.Entry) {
	h.records = append(h.records, logRecord{state, slices.Clone(entries)})
}

func (h *testHost) HoldResponse(_ *Replica, m wire.Message) { h.held = append(h.held, m) }

func (h *testHost) Reply(_ *Task, response *onelogv1.Response) {
	h.responses = append(h.responses, response)
}

func newTestGroup(t *testing.T, voterCount uint32) *testGroup {
	g := &testGroup{t: t, membership: &nodev1.Membership{Version: 1}, hosts: make([]*testHost, voterCount+1)}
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
	var err error
	h.replica, err = New(Config{
		Host: h, Scratch: new(Scratch), Logger: slog.New(slog.DiscardHandler), NodeID: nodeID, Shard: 1, Log: log,
		Applied: &nodev1.AppliedState{Index: 1, Term: 1, Membership: g.membership, ReplicaId: uint64(nodeID)},
	})
	require.NoError(g.t, err)
	for _, entry := range entries {
		require.NoError(g.t, h.replica.RecoverEntry(entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.Data))
	}
	require.NoError(g.t, h.replica.Start())
	// Activate would start a campaign.
	h.replica.active, h.replica.log.retainTicks = true, catchUpTicks
}

// runUntilIdle syncs the logs that are not stalled and delivers the messages
// that isDelivered accepts, until nothing happens. Other messages are lost.
func (g *testGroup) runUntilIdle(isDelivered func(wire.Message) bool) {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, h := range g.hosts[1:] {
			if h.replica.Process(); !h.isStalled {
				held := h.held
				h.durableCount, h.held, isBusy = len(h.records), nil, isBusy || len(held) > 0
				for _, m := range held {
					h.replica.ReleaseResponse(&m)
				}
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
	r := g.hosts[m.To].replica
	r.needsReady = r.needsReady || g.usesOnlyLibrary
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
		_ = h.replica.loadLibrary().ForgetLeader()
		h.replica.leaderID = h.replica.loadLibrary().BasicStatus().Lead
	}
	g.hosts[nodeID].replica.startCampaign()
}

// newTestTask returns a get of the test's key, or a put of value if that is not empty.
func newTestTask(value string) *Task {
	operation := &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET, Key: []byte("key")}
	if value != "" {
		operation.Type, operation.Value = onelogv1.OperationType_OPERATION_TYPE_PUT, []byte(value)
	}
	task := new(Task)
	task.Initialize(1, &onelogv1.Request{Operations: []*onelogv1.Operation{operation}})
	return task
}

func (g *testGroup) submitOperation(nodeID uint32, value string) {
	g.hosts[nodeID].responses = nil
	g.hosts[nodeID].replica.SubmitTask(newTestTask(value))
	g.hosts[nodeID].replica.StartTasks()
}

func (g *testGroup) requireResponse(nodeID uint32, expected onelogv1.Outcome) *onelogv1.Response {
	g.t.Helper()
	responses := g.hosts[nodeID].responses
	require.Len(g.t, responses, 1)
	require.Equal(g.t, expected, responses[0].Outcome, "%v", responses[0])
	return responses[0]
}
