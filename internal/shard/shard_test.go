package shard

import (
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/txn"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	testStoreID        = 1
	testClusterTime    = 1 << 40
	testEntrySizeLimit = 256 << 10
)

// testGroup is one shard whose messages a test filters. Its nodes offer no streams and never fail.
type testGroup struct {
	t            *testing.T
	hosts        []*testHost // indexed by node ID, which is also the replica ID
	messages     []wire.Message
	elapsedMilli int64
}

// testHost is a node, and the link to it. It panics on the methods of Host that it does not implement.
type testHost struct {
	Host
	group               *testGroup
	nodeID              uint32
	replica             *Shard
	clusterTime         uint64
	clockReadings       *clock.Readings
	isThrottled, isFull bool
	compactionProgress  uint64
	isRestoring         bool
	flags               transport.Flags
	// entries is the log from index 2 on.
	entries []*raftpb.Entry
	// completions are the syncs and loads in progress.
	completions     []func()
	responses       []*onelogv1.Response
	responsesByTask map[*Task]*onelogv1.Response
	calls           []Call
	// peer describes every other shard.
	peer txn.Peer
}

func (h *testHost) SendMessage(m *wire.Message)        { h.group.messages = append(h.group.messages, *m) }
func (h *testHost) GetStream(uint32) *consensus.Stream { return nil }
func (h *testHost) GetNodeID() uint32                  { return h.nodeID }
func (h *testHost) Require()                           {}
func (h *testHost) Disconnect()                        {}
func (h *testHost) GetLiveStoreID() uint64             { return testStoreID }
func (h *testHost) GetFlags() transport.Flags          { return h.flags }
func (h *testHost) IsQueueFull() bool                  { return false }
func (h *testHost) IsCongested() bool                  { return false }
func (h *testHost) IsSuspect() bool                    { return false }

func (h *testHost) FindSighting(uint64) (logstore.Position, bool) { return logstore.Position{}, false }

func (h *testHost) GetLink(nodeID uint32) consensus.Link { return h.group.hosts[nodeID] }
func (h *testHost) GetElapsedMilli() int64               { return h.group.elapsedMilli }
func (h *testHost) GetClockReadings() *clock.Readings    { return h.clockReadings }
func (h *testHost) GetClusterTime() uint64               { return h.clusterTime }
func (h *testHost) GetFormatVersion() uint32             { return format.CurrentVersion }
func (h *testHost) MayBeRestoring() bool                 { return h.isRestoring }
func (h *testHost) GetSessionBudget() int                { return math.MaxInt }
func (h *testHost) GetEntrySizeLimit() int               { return testEntrySizeLimit }
func (h *testHost) GetRandom() uint64                    { return 0 }
func (h *testHost) IsLightlyLoaded() bool                { return false }
func (h *testHost) IsUnfit() bool                        { return false }
func (h *testHost) IsThrottled(*consensus.Group) bool    { return h.isThrottled }
func (h *testHost) GetLogRoom() int64                    { return math.MaxInt64 }
func (h *testHost) IsFull(*consensus.Group) bool         { return h.isFull }
func (h *testHost) RecordElection(bool)                  {}

func (h *testHost) GetCompactionProgress() uint64 { return h.compactionProgress }

func (h *testHost) HasStalledFlush() bool { return false }

func (h *testHost) GetTermStartRoom(*consensus.Group) int64 { return math.MaxInt64 }

func (h *testHost) HasReserveFor(_ *consensus.Group, data []byte) bool { return !kv.HasEffects(data) }

func (h *testHost) AppendLog(_ uint32, _ logstore.HardState, entries []*raftpb.Entry) {
	if len(entries) > 0 {
		h.entries = append(h.entries[:entries[0].GetIndex()-2], entries...)
	}
}

func (h *testHost) LoadEntries(g *consensus.Group, low, high uint64) {
	h.completions = append(h.completions, func() { g.FinishLoad(low, slices.Clone(h.entries[low-2:high-2])) })
}

func (h *testHost) HoldResponse(g *consensus.Group, m wire.Message) {
	h.completions = append(h.completions, func() { g.ReleaseResponse(&m) })
}

func (h *testHost) Reply(task *Task, response *onelogv1.Response) {
	h.responses, h.responsesByTask[task] = append(h.responses, response), response
}

// newTestGroup returns a shard that node 1 leads.
func newTestGroup(t *testing.T, voterCount uint32) *testGroup {
	g, membership := &testGroup{t: t, hosts: []*testHost{nil}}, &nodev1.Membership{Version: 1}
	for nodeID := uint32(1); nodeID <= voterCount; nodeID++ {
		membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: uint64(nodeID), NodeId: nodeID, StoreId: testStoreID})
		g.hosts = append(g.hosts, &testHost{group: g, nodeID: nodeID, clusterTime: testClusterTime, responsesByTask: map[*Task]*onelogv1.Response{}})
	}
	for _, h := range g.hosts[1:] {
		var err error
		h.replica, err = New(consensus.Config{
			Logger: slog.New(slog.DiscardHandler), NodeID: h.nodeID, Shard: 1,
			Log:     logstore.ShardLog{HardState: logstore.HardState{Term: 1}, TruncatedIndex: 1, TruncatedTerm: 1, LastIndex: 1},
			Applied: &nodev1.AppliedState{Index: 1, Term: 1, Membership: membership, ReplicaId: uint64(h.nodeID)},
		}, h, new(Scratch))
		require.NoError(t, err)
		require.NoError(t, h.replica.Start())
		h.replica.AssumeCurrent()
		h.replica.SetPreferredNode(1, false)
		h.replica.Activate()
	}
	g.runUntilIdle(connectAll)
	require.True(t, g.hosts[1].replica.IsReadyLeader())
	return g
}

func newLedGroup(t *testing.T) (*testGroup, *Shard) {
	g := newTestGroup(t, 3)
	return g, g.hosts[1].replica
}

// runUntilIdle delivers the messages that isDelivered accepts, until nothing happens. Other messages are lost.
func (g *testGroup) runUntilIdle(isDelivered func(wire.Message) bool) {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, h := range g.hosts[1:] {
			for h.replica.Process(); len(h.completions) > 0; h.completions, isBusy = h.completions[1:], true {
				h.completions[0]()
			}
		}
		for ; len(g.messages) > 0; g.messages, isBusy = g.messages[1:], true {
			if isDelivered(g.messages[0]) {
				g.deliverMessage(g.messages[0])
			}
		}
	}
}

func (g *testGroup) deliverMessage(m wire.Message) {
	g.hosts[m.To].replica.HandleMessage(g.hosts[m.From], &m)
}

func connectAll(wire.Message) bool { return true }

// connectNodes accepts the messages between nodeIDs.
func connectNodes(nodeIDs ...uint64) func(wire.Message) bool {
	return func(m wire.Message) bool { return slices.Contains(nodeIDs, m.From) && slices.Contains(nodeIDs, m.To) }
}

// newTestTask returns a get of the test's key, or a put of value if that is not empty.
func newTestTask(value string) *Task {
	operation := &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET, Key: []byte("key")}
	if value != "" {
		operation.Type, operation.Value = onelogv1.OperationType_OPERATION_TYPE_PUT, []byte(value)
	}
	task := new(Task)
	task.Initialize(1, 1, &onelogv1.Request{Operations: []*onelogv1.Operation{operation}})
	return task
}

func (g *testGroup) submitOperation(value string) {
	g.hosts[1].responses = nil
	g.hosts[1].replica.SubmitTask(newTestTask(value))
	g.hosts[1].replica.StartTasks(testQuotaBytes)
}

func (g *testGroup) requireResponse(expected onelogv1.Outcome) *onelogv1.Response {
	g.t.Helper()
	responses := g.hosts[1].responses
	require.Len(g.t, responses, 1)
	require.Equal(g.t, expected, responses[0].Outcome, "%v", responses[0])
	return responses[0]
}

func TestDeactivate_AnswersProposedWriteAsUnknownAndRedirectsUnconfirmedRead(t *testing.T) {
	g, leader := newLedGroup(t)
	g.submitOperation("in the memtable")
	g.runUntilIdle(connectAll)
	g.submitOperation("value")
	g.submitOperation("")
	g.runUntilIdle(connectNodes())
	leader.Deactivate()
	responses := g.hosts[1].responses
	require.Len(t, responses, 2)
	require.Equal(t, request.Unknown, responses[0].Outcome)
	require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER, responses[1].Error.Code)
}

func TestFollower_HoldsARequestUntilItCanNameTheCandidate(t *testing.T) {
	g := newTestGroup(t, 3)
	for _, h := range g.hosts[2:] {
		h.replica.SetPreferredNode(2, false)
		h.replica.HandlePeerChange(g.hosts[1], false)
	}
	follower := g.hosts[3]
	follower.replica.SubmitTask(newTestTask(""))
	follower.replica.StartTasks(testQuotaBytes)
	require.Empty(t, follower.responses)
	g.runUntilIdle(func(m wire.Message) bool { return m.To != 1 && !consensus.IsFromLeader(m.Kind) })
	require.Len(t, follower.responses, 1)
	require.EqualValues(t, 2, follower.responses[0].Error.LeaderNodeId)
}
