package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/wire"
)

// A stream carries the appends of all shards that one worker leads to one worker of
// another node. It is an encoding of Raft's messages:
//
//   - A record is a MsgApp with at most one entry, which follows an entry of the leader's term.
//   - A follower accepts a record only in that term and at the end of its log. It neither
//     logs nor answers a record that it refuses, but names the shard in the acknowledgement.
//   - The acknowledgement of a batch waits for the follower's sync, and is a MsgAppResp for each
//     record of the other shards. It covers no other batch, so a lost message needs no handling.
//   - An accepted record confirms the leader for the reads that arrived before it was created.
//
// A shard whose follower refuses, lags or takes a change of membership gets Raft's own
// messages, and returns to the stream with the first entry that follows those.

const (
	// maxStreamSize bounds what a stream has outstanding. Beyond it each shard's flow control applies.
	maxStreamSize = 8 << 20
	// batchTimeout is how long a stream at one of its limits waits for an acknowledgement.
	batchTimeout = time.Second
	// recordOverhead approximates the memory of a sentRecord.
	recordOverhead = 64
)

// sentRecord is what the acknowledgement of a record means.
type sentRecord struct {
	group                      *Group
	term, index, commit, round uint64
	// memberIndex locates the member with replicaID, unless the membership has changed.
	replicaID   uint64
	memberIndex int
}

type sentBatch struct {
	position          uint64
	recordCount, size int
	sealTime          time.Duration
	// isUrgent is set if a commit or a read is expected to wait for the batch.
	isUrgent bool
	// submissionNumber is that of the last submission that has waited for the batch.
	submissionNumber uint64
}

// Stream is the leader's end of a stream.
type Stream struct {
	set  *StreamSet
	link Link
	// id is random, so that no acknowledgement matches a stream of an earlier process or connection.
	id uint64

	// open is the batch that takes records, and encoded its content. shard is one of its shards.
	open    sentBatch
	encoded []byte
	shard   uint32
	// records holds those of batches, and then those of open. size is the sum over all of them.
	batches  fifo.Queue[sentBatch]
	records  fifo.Queue[sentRecord]
	size     int
	sealTime time.Duration
	isListed bool
	// roundTrip is the moving average of the time until a batch is acknowledged.
	roundTrip time.Duration
}

// acceptedRecord is an append of a follower that is not durable yet.
type acceptedRecord struct {
	group       *Group
	term, index uint64
}

type receivedBatch struct {
	link            Link
	acknowledgement wire.Message
	recordCount     int
}

// StreamHost is the worker of a StreamSet.
type StreamHost interface {
	// FindGroup returns nil for a shard that the worker does not host.
	FindGroup(shard uint32) *Group
	// ScheduleGroup calls Process before the worker waits again.
	ScheduleGroup(g *Group)
	// HoldAcknowledgement calls ReleaseAcknowledgement once all earlier appends are durable.
	HoldAcknowledgement()
}

// StreamSet holds both ends of one worker's streams.
type StreamSet struct {
	host StreamHost
	// listed are the streams that may have an open batch.
	listed     []*Stream
	now        time.Duration
	submission submission

	received   fifo.Queue[receivedBatch]
	accepted   fifo.Queue[acceptedRecord]
	applicable fifo.Queue[applicableGroup]
}

// NewStreamSet returns a set without streams.
func NewStreamSet(host StreamHost) *StreamSet {
	return &StreamSet{host: host, submission: submission{number: 1}}
}

// NewStream starts a stream. It ends when link no longer returns it.
func (s *StreamSet) NewStream(link Link, id uint64) *Stream {
	return &Stream{set: s, link: link, id: id, open: sentBatch{position: 1}}
}

// SetTime starts a cycle of the worker. now is monotonic.
func (s *StreamSet) SetTime(now time.Duration) { s.now = now }

func (s *Stream) sealBatch() {
	if s.open.recordCount == 0 {
		return
	}
	s.link.SendMessage(&wire.Message{Kind: wire.KindStreamBatch, Shard: s.shard, From: s.id, Index: s.open.position, Context: s.encoded})
	s.releaseSubmission()
	s.open.sealTime = s.set.now
	s.batches.Push(s.open)
	s.open, s.encoded, s.sealTime = sentBatch{position: s.open.position + 1}, s.encoded[:0], s.set.now
	if cap(s.encoded) > 2*maxBatchSize {
		s.encoded = nil
	}
}

// newStreamRecord returns the record that follows the leader's last entry.
func (g *Group) newStreamRecord(data []byte) wire.StreamRecord {
	return wire.StreamRecord{Shard: g.shard, Term: g.term, Index: g.log.lastIndex, Commit: g.hardState.Commit, Data: data}
}

// streamRecord sends a record to a follower, if that is expected to accept it.
func (g *Group) streamRecord(memberIndex int, record *wire.StreamRecord) bool {
	to := &g.members[memberIndex]
	if to.State != tracker.StateReplicate || to.Next != record.Index+1 || record.Index < g.leader.firstIndex {
		return false
	}
	s := to.link.GetStream(g.shard)
	if s == nil || !s.makeRoom() {
		return false
	}
	if len(record.Data) > 0 {
		to.Next++
	}
	to.sentRound = g.leader.round
	size := recordOverhead + len(record.Data)
	s.encoded, s.shard, s.size = wire.AppendStreamRecord(s.encoded, record), g.shard, s.size+size
	s.open.recordCount, s.open.size = s.open.recordCount+1, s.open.size+size
	s.open.isUrgent = s.open.isUrgent || !to.isLazy
	s.records.Push(sentRecord{
		group: g, term: g.term, index: to.Next - 1, commit: record.Commit, round: to.sentRound, replicaID: to.id, memberIndex: memberIndex,
	})
	if s.open.size >= maxBatchSize {
		s.sealBatch()
	} else if !s.isListed {
		s.isListed, s.set.listed = true, append(s.set.listed, s)
	}
	return true
}

// makeRoom reports whether the stream can take a record. A stream at a limit sends no batch, so if
// all outstanding ones were lost, no acknowledgement would come. It then stops waiting for them.
func (s *Stream) makeRoom() bool {
	if (s.size > maxStreamSize || s.batches.GetCount() >= maxStreamWindow) && s.set.now-s.sealTime > batchTimeout {
		for s.batches.GetCount() > 0 {
			for range s.batches.Pop().recordCount {
				s.records.Pop()
			}
		}
		s.size = s.open.size
	}
	return s.size <= maxStreamSize && (s.open.recordCount > 0 || !s.link.IsQueueFull())
}

// HandleAcknowledgement processes a KindStreamAcknowledgement. Earlier batches that are
// still outstanding were lost, or their acknowledgements were.
func (s *Stream) HandleAcknowledgement(m *wire.Message) {
	if m.From != s.id {
		return
	}
	var refusedShards []uint32
	decoder := wire.NewDecoder(m.Context)
	for decoder.Len() > 0 {
		refusedShards = append(refusedShards, uint32(decoder.ReadUvarint()))
	}
	slices.Sort(refusedShards)
	for s.batches.GetCount() > 0 && s.batches.Peek().position <= m.Index {
		batch := s.batches.Pop()
		s.size, s.roundTrip = s.size-batch.size, s.roundTrip+(s.set.now-batch.sealTime-s.roundTrip)/16
		for range batch.recordCount {
			record := s.records.Pop()
			if g := record.group; batch.position == m.Index && decoder.Err() == nil {
				_, isRefused := slices.BinarySearch(refusedShards, g.shard)
				if g.finishRecord(&record, isRefused); g.HasOutput() {
					s.set.host.ScheduleGroup(g)
				}
			}
		}
	}
	s.assertInvariants()
}

func (g *Group) finishRecord(record *sentRecord, isRefused bool) {
	if g.leader == nil || g.term != record.term || record.memberIndex >= len(g.members) || g.members[record.memberIndex].id != record.replicaID {
		return
	}
	from := &g.members[record.memberIndex]
	if isRefused {
		if from.State == tracker.StateReplicate {
			g.probeFollower(from)
		}
		return
	}
	from.RecentActive, from.commitIndex = true, max(from.commitIndex, record.commit)
	g.recordAcknowledgement(from, record.index)
	g.recordConfirmation(from, record.round)
}

// HandleBatch processes a KindStreamBatch that arrived over link.
func (s *StreamSet) HandleBatch(link Link, m *wire.Message) error {
	batch := receivedBatch{link: link, acknowledgement: wire.Message{Kind: wire.KindStreamAcknowledgement, Shard: m.Shard, From: m.From, Index: m.Index}}
	for decoder, index := wire.NewDecoder(m.Context), 0; decoder.Len() > 0; index++ {
		if index%prefetchCount == 0 {
			s.prefetchGroups(decoder)
		}
		record := decoder.ReadStreamRecord()
		if err := decoder.Err(); err != nil {
			// Position 0 acknowledges nothing.
			batch.acknowledgement.Index = 0
			s.holdBatch(batch)
			return err
		}
		g := s.host.FindGroup(record.Shard)
		if g == nil || !g.acceptRecord(&record) {
			batch.acknowledgement.Context = binary.AppendUvarint(batch.acknowledgement.Context, uint64(record.Shard))
			continue
		}
		if len(record.Data) > 0 {
			s.accepted.Push(acceptedRecord{g, record.Term, record.Index + 1})
			batch.recordCount++
		}
		if g.appliedIndex < g.hardState.Commit {
			s.scheduleApply(g)
		}
	}
	s.holdBatch(batch)
	return nil
}

func (s *StreamSet) holdBatch(batch receivedBatch) {
	s.received.Push(batch)
	s.host.HoldAcknowledgement()
}

// ReleaseAcknowledgement acknowledges the oldest received batch.
func (s *StreamSet) ReleaseAcknowledgement() {
	batch := s.received.Pop()
	batch.link.SendMessage(&batch.acknowledgement)
	for range batch.recordCount {
		record := s.accepted.Pop()
		record.group.recordDurability(record.term, record.index)
	}
}

// acceptRecord appends a record's entry. Process applies what it commits.
func (g *Group) acceptRecord(record *wire.StreamRecord) bool {
	if g.needsReady {
		g.Process()
	}
	if !g.active || record.Term != g.term || !g.isSteadyFollower() || !g.log.endsAt(record.Index, record.Term) {
		return false
	}
	g.election.silentAudits = 0
	isThrottled := g.host.IsThrottled(g)
	if isThrottled || g.throttledTerm != 0 {
		g.reportThrottling()
	}
	switch {
	case len(record.Data) == 0:
		g.followLeader(record.Commit, nil)
	case !isThrottled || !g.host.IsFull(g) || g.host.HasReserveFor(g, record.Data):
		g.followLeader(record.Commit, g.scratch.newEntry(record.Index+1, record.Term, raftpb.EntryNormal, record.Data))
	default:
		return false
	}
	return true
}
