package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// streamLink is a testLink with a stream. In testGroup.messages, a stream's message has node
// IDs in From and To, as all others do, and the stream's ID in LogTerm.
type streamLink struct {
	testLink
	owner  *testHost
	stream *Stream
}

func (l *streamLink) GetStream(uint32) *Stream { return l.stream }

func (l *streamLink) SendMessage(m *wire.Message) {
	sent := *m
	if wire.IsStreamMessage(m.Kind) {
		sent.From, sent.To, sent.LogTerm, sent.Context = l.owner.replica.id, uint64(l.nodeID), m.From, slices.Clone(m.Context)
	}
	l.testLink.SendMessage(&sent)
}

func (h *testHost) FindGroup(uint32) *Group { return h.replica }
func (h *testHost) ScheduleGroup(*Group)    {}

func (h *testHost) HoldAcknowledgement() {
	h.held = append(h.held, wire.Message{Kind: wire.KindStreamAcknowledgement})
}

func (g *testGroup) deliverStreamMessage(m wire.Message) {
	h := g.hosts[m.To]
	link := h.streamLinks[m.From]
	if m.From = m.LogTerm; m.Kind == wire.KindStreamBatch {
		require.NoError(g.t, h.streams.HandleBatch(link, &m))
	} else {
		link.stream.HandleAcknowledgement(&m)
	}
}

// newStreamingGroup returns a group that node 1 leads. The learners have the highest node IDs.
func newStreamingGroup(t *testing.T, voterCount, learnerCount uint32) (*testGroup, *Group) {
	g := newTestGroup(t, voterCount+learnerCount)
	for _, learner := range g.membership.Members[voterCount:] {
		learner.Learner = true
	}
	for index, h := range g.hosts[1:] {
		h.streams = NewStreamSet(h)
		for nodeID := range g.hosts {
			link := &streamLink{testLink: testLink{g, uint32(nodeID)}, owner: h}
			link.stream, h.streamLinks = h.streams.NewStream(link, 1), append(h.streamLinks, link)
		}
		g.restartAfterPowerLoss(uint32(index + 1))
	}
	g.startCampaign(1)
	g.runUntilIdle(deliverAll)
	return g, g.hosts[1].replica
}

func connectStreams(m wire.Message) bool { return wire.IsStreamMessage(m.Kind) }

// withholdAcknowledgement runs the stream to node 2, and returns its acknowledgement instead of delivering it.
func (g *testGroup) withholdAcknowledgement() (withheld wire.Message) {
	g.runUntilIdle(func(m wire.Message) bool {
		if m.Kind == wire.KindStreamAcknowledgement {
			withheld = m
		}
		return m.Kind == wire.KindStreamBatch && m.To == 2
	})
	require.NotZero(g.t, withheld.Kind)
	return withheld
}

// reelectLeader gives node 1 a new term with the vote of node 3. No entry of that term arrives.
func (g *testGroup) reelectLeader() {
	g.hosts[1].replica.stepDown()
	g.startCampaign(1)
	g.runUntilIdle(func(m wire.Message) bool { return connectNodes(1, 3)(m) && m.Kind != kindAppend })
	require.True(g.t, g.hosts[1].replica.IsLeader())
}

func TestStream_AcknowledgesOnlyAfterTheSync(t *testing.T) {
	g, _ := newStreamingGroup(t, 3, 0)
	g.hosts[2].isStalled, g.hosts[3].isStalled = true, true
	g.submitOperation(1, "value")
	g.runUntilIdle(connectStreams)
	require.Empty(t, g.hosts[1].responses)
	g.hosts[2].isStalled = false
	g.runUntilIdle(connectStreams)
	g.requireResponse(1, outcomeApplied)
}

func TestStream_RefusesARecordOfAnEarlierTerm(t *testing.T) {
	g, leader := newStreamingGroup(t, 3, 0)
	lastIndex := leader.log.lastIndex
	g.deliverMessage(wire.Message{Kind: kindHeartbeat, From: 3, To: 2, Term: leader.term + 1})
	g.submitOperation(1, "of a deposed leader")
	g.runUntilIdle(connectNodes(1, 2))
	require.Equal(t, lastIndex, g.hosts[2].replica.log.lastIndex)
	g.requireResponse(1, outcomeUnknown)
}

func TestStream_RefusesARecordAfterAGapUntilAnAppendFillsIt(t *testing.T) {
	g, leader := newStreamingGroup(t, 3, 0)
	lastIndex := leader.log.lastIndex
	g.submitOperation(1, "lost")
	g.runUntilIdle(connectNodes())
	g.submitOperation(1, "after the gap")
	g.runUntilIdle(connectStreams)
	require.Equal(t, lastIndex, g.hosts[2].replica.log.lastIndex)
	require.Empty(t, g.hosts[1].responses)

	leader.broadcastHeartbeat()
	g.runUntilIdle(deliverAll)
	require.Len(t, g.hosts[1].responses, 2)
	g.submitOperation(1, "streamed again")
	g.runUntilIdle(connectStreams)
	g.requireResponse(1, outcomeApplied)
}

func TestStream_IgnoresAnAcknowledgementOfAnEarlierStream(t *testing.T) {
	g, _ := newStreamingGroup(t, 3, 0)
	g.submitOperation(1, "first")
	withheld, link := g.withholdAcknowledgement(), g.hosts[1].streamLinks[2]
	link.stream = g.hosts[1].streams.NewStream(link, 2)
	g.submitOperation(1, "lost, at the same position")
	g.runUntilIdle(connectNodes())
	g.deliverMessage(withheld)
	g.runUntilIdle(connectNodes())
	require.Empty(t, g.hosts[1].responses)
}

// Another leader may have replaced the acknowledged entry between the two terms.
func TestStream_IgnoresAnAcknowledgementOfAnEarlierTerm(t *testing.T) {
	g, leader := newStreamingGroup(t, 3, 0)
	g.submitOperation(1, "value")
	withheld := g.withholdAcknowledgement()
	g.reelectLeader()
	g.deliverMessage(withheld)
	require.Zero(t, leader.findMember(2).Match)
}

func TestStream_ConfirmsNoReadThatArrivedAfterTheRecord(t *testing.T) {
	g, _ := newStreamingGroup(t, 3, 0)
	g.submitOperation(1, "")
	withheld := g.withholdAcknowledgement()
	g.submitOperation(1, "")
	g.runUntilIdle(connectNodes())
	g.deliverMessage(withheld)
	require.Len(t, g.hosts[1].responses, 1)
}

// A node that is far behind drops frames, and keeps its connection.
func TestStream_ResumesAfterEveryOutstandingBatchIsLost(t *testing.T) {
	for name, value := range map[string]string{"window": "", "size": strings.Repeat("x", maxBatchSize)} {
		t.Run(name, func(t *testing.T) {
			g, _ := newStreamingGroup(t, 3, 0)
			for range maxStreamWindow {
				g.submitOperation(1, value)
				g.runUntilIdle(func(m wire.Message) bool { return m.Kind != wire.KindStreamAcknowledgement })
			}
			g.now += batchTimeout + time.Millisecond
			g.runUntilIdle(deliverAll)
			g.submitOperation(1, value)
			g.runUntilIdle(connectStreams)
			require.NotEmpty(t, g.hosts[1].responses)
		})
	}
}

func TestLeader_CommitsNoEntryOfAnEarlierTermByCounting(t *testing.T) {
	g, leader := newStreamingGroup(t, 3, 0)
	g.submitOperation(1, "value")
	g.withholdAcknowledgement()
	index := leader.log.lastIndex
	g.reelectLeader()
	g.deliverMessage(wire.Message{Kind: kindAppendResponse, From: 2, To: 1, Term: leader.term, Index: index})
	leader.Process()
	require.Equal(t, index, leader.findMember(2).Match)
	require.Less(t, leader.hardState.Commit, index)
}

func TestLeader_CountsNoLearner(t *testing.T) {
	for _, value := range []string{"write", ""} {
		g, leader := newStreamingGroup(t, 3, 2)
		g.submitOperation(1, "first")
		g.submitOperation(1, value)
		g.runUntilIdle(connectNodes(1, 4, 5))
		require.Equal(t, leader.log.lastIndex, leader.findMember(5).Match)
		require.Empty(t, g.hosts[1].responses)
	}
}

// The removed replica is about to be erased, so the write would stay on two disks, and not three.
func TestLeader_CountsNoAcknowledgementOfAReplicaThatBecameAPlaceholder(t *testing.T) {
	g, leader := newStreamingGroup(t, 4, 0)
	require.NoError(t, removeMember(leader, 2))
	g.runUntilIdle(connectNodes(1, 2))
	g.submitOperation(1, "value")
	withheld := g.withholdAcknowledgement()
	writeIndex := leader.log.lastIndex
	g.deliverMessage(wire.Message{Kind: kindAppendResponse, From: 3, To: 1, Term: leader.term, Index: writeIndex - 1})
	leader.Process()
	require.EqualValues(t, nodev1.PlaceholderNodeID, leader.findMember(2).nodeID)

	g.deliverMessage(withheld)
	for _, replicaID := range []uint64{2, 3} {
		g.deliverMessage(wire.Message{Kind: kindAppendResponse, From: replicaID, To: 1, Term: leader.term, Index: writeIndex})
	}
	leader.Process()
	require.Empty(t, g.hosts[1].responses)
}

func TestLeader_IsNotDeposedByTheResponseOfARemovedReplica(t *testing.T) {
	g, leader := newStreamingGroup(t, 3, 1)
	require.NoError(t, removeMember(leader, 4))
	g.runUntilIdle(deliverAll)
	g.deliverMessage(wire.Message{Kind: kindAppendResponse, From: 4, To: 1, Term: leader.term + 1})
	require.True(t, leader.IsLeader())
}

func TestPlaceholder_IgnoresALateTransfer(t *testing.T) {
	g, leader := newStreamingGroup(t, 4, 0)
	require.NoError(t, removeMember(leader, 2))
	removalIndex := leader.log.lastIndex
	g.runUntilIdle(deliverAll)
	g.deliverMessage(wire.Message{Kind: kindHeartbeat, From: 1, To: 2, Term: leader.term, Commit: removalIndex})
	g.deliverMessage(wire.Message{Kind: kindTimeoutNow, From: 1, To: 2, Term: leader.term})
	require.Equal(t, leader.term, g.hosts[2].replica.term)
}
