package consensus

import (
	"container/heap"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

var (
	firstSeed = flag.Uint64("consensus.seed", 1, "first seed of the simulator")
	seedCount = flag.Uint64("consensus.seeds", 120, "number of seeds of the simulator")
)

const (
	// All times are simulated.
	faultDuration   = 8 * time.Second
	progressTimeout = 4 * AuditInterval
	maxSimNodeCount = 7
)

type simEvent struct {
	time     time.Duration
	sequence int
	action   func()
}

// eventHeap implements heap.Interface. Events with equal times keep their order.
type eventHeap []*simEvent

func (h eventHeap) Len() int        { return len(h) }
func (h eventHeap) Swap(a, b int)   { h[a], h[b] = h[b], h[a] }
func (h *eventHeap) Push(event any) { *h = append(*h, event.(*simEvent)) }

func (h eventHeap) Less(a, b int) bool {
	return h[a].time < h[b].time || (h[a].time == h[b].time && h[a].sequence < h[b].sequence)
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// simulator runs a cluster on one goroutine, in simulated time. Its seed determines the
// cluster's shape, the workload, the faults and the order of all events.
type simulator struct {
	formatVersion uint32

	random     *rand.Rand
	now        time.Duration
	events     eventHeap
	eventCount int
	// trace is a checksum of every frame and its time.
	trace uint32
	// counts has how often each situation occurred.
	counts map[string]int

	// nodes is indexed by node ID, from 1.
	nodes           []*simNode
	shards          []*shardModel
	preferredNodeID uint32
	hasLibraryNodes bool

	isConnected [maxSimNodeCount + 1][maxSimNodeCount + 1]bool
	// No connection starts before blockedUntil. arrivalTimes keep the frames of a direction in order.
	blockedUntil, arrivalTimes [maxSimNodeCount + 1][maxSimNodeCount + 1]time.Duration
	// Frames in one direction are lost until mutedUntil, although the connection stays.
	mutedUntil                               [maxSimNodeCount + 1][maxSimNodeCount + 1]time.Duration
	lossChance, duplicateChance, delayChance float64
	largeWriteChance                         float64
	isHealed                                 bool
}

func newSimulator(seed uint64, formatVersion uint32) *simulator {
	s := &simulator{formatVersion: formatVersion, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, counts: map[string]int{}, nodes: []*simNode{nil}}
	shardCount, nodeCount, isMixed := 1+s.random.IntN(5), 4+s.random.IntN(maxSimNodeCount-3), s.drawChance(0.5)
	for nodeID := range uint32(nodeCount) {
		n := &simNode{simulator: s, id: nodeID + 1, logs: make([]*storedLog, shardCount), erasedIDs: make([]uint64, shardCount)}
		if isMixed && s.drawChance(0.5) {
			n.kind = drawElement(s, nodeWithoutStreams, nodeWithLibrary, nodeWithLibrary)
		}
		s.nodes, s.hasLibraryNodes = append(s.nodes, n), s.hasLibraryNodes || n.kind == nodeWithLibrary
	}
	s.preferredNodeID, s.largeWriteChance = s.drawNode().id, drawElement(s, 0, 0, 0, 0.01)
	for shard := range uint32(shardCount) {
		replicaCount := min(drawElement(s, 3, 5), nodeCount)
		membership := &nodev1.Membership{Version: 1, NextReplicaId: uint64(replicaCount + 1)}
		for index, nodeIndex := range s.random.Perm(nodeCount)[:replicaCount] {
			membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: uint64(index + 1), NodeId: uint32(nodeIndex + 1), StoreId: testStoreID})
			s.nodes[nodeIndex+1].logs[shard] = &storedLog{
				applied:   &nodev1.AppliedState{Index: 1, Term: 1, Membership: membership, ReplicaId: uint64(index + 1)},
				hardState: logstore.HardState{Term: 1, Commit: 1}, truncated: logEnd{1, 1},
			}
		}
		s.shards = append(s.shards, &shardModel{
			shard: shard, replicaCount: replicaCount, membership: membership, settledMembership: membership,
			leaderIDs: map[uint64]uint64{}, logged: map[logEnd]loggedEntry{}, committed: make([]*raftpb.Entry, 2),
		})
	}
	return s
}

func drawElement[T any](s *simulator, elements ...T) T { return elements[s.random.IntN(len(elements))] }

func (s *simulator) drawChance(chance float64) bool { return s.random.Float64() < chance }
func (s *simulator) drawNode() *simNode             { return drawElement(s, s.nodes[1:]...) }

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulator) schedule(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &simEvent{s.now + delay, s.eventCount, action})
}

// repeatAction runs action at random intervals of up to maxInterval, until it returns false.
func (s *simulator) repeatAction(maxInterval time.Duration, action func() bool) {
	s.schedule(s.drawDuration(maxInterval), func() {
		if action() {
			s.repeatAction(maxInterval, action)
		}
	})
}

func (s *simulator) runFor(duration time.Duration) {
	endTime := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= endTime {
		event := heap.Pop(&s.events).(*simEvent)
		s.now = event.time
		event.action()
	}
	s.now = endTime
}

func (s *simulator) setConnected(a, b *simNode, up bool) {
	if s.isConnected[a.id][b.id] == up {
		return
	}
	for _, pair := range [][2]*simNode{{a, b}, {b, a}} {
		s.isConnected[pair[0].id][pair[1].id] = up
		for _, w := range pair[0].workers {
			w.post(func() { w.handlePeerChange(pair[1].id, up) })
		}
	}
}

func (s *simulator) connectNodes() bool {
	for _, a := range s.nodes[1:] {
		for _, b := range s.nodes[a.id+1:] {
			if a.workers != nil && b.workers != nil && s.now >= max(s.blockedUntil[a.id][b.id], s.blockedUntil[b.id][a.id]) {
				s.setConnected(a, b, true)
			}
		}
	}
	return true
}

// sendFrame may deliver a frame twice, out of order, over a later connection and to a later process.
func (s *simulator) sendFrame(from, to *simNode, frame []byte) {
	s.trace = crc32.Update(crc32.Update(s.trace, crc32.IEEETable, binary.AppendVarint(nil, int64(s.now))), crc32.IEEETable, frame)
	if to == nil || !s.isConnected[from.id][to.id] || s.now < s.mutedUntil[from.id][to.id] || s.drawChance(s.lossChance) {
		return
	}
	deliver := func() {
		for _, w := range to.workers {
			if s.isConnected[from.id][to.id] {
				w.post(func() { w.handleFrame(w.links[from.id], frame) })
			}
		}
	}
	maxDelay := drawElement(s, 5*time.Millisecond, 100*time.Millisecond, time.Second)
	if s.drawChance(s.duplicateChance) {
		s.schedule(s.drawDuration(maxDelay), deliver)
	}
	if s.drawChance(s.delayChance) {
		s.schedule(s.drawDuration(maxDelay), deliver)
		return
	}
	arrivalTime := &s.arrivalTimes[from.id][to.id]
	*arrivalTime = max(*arrivalTime, s.now+s.drawDuration(time.Millisecond))
	s.schedule(*arrivalTime-s.now, deliver)
}

// postToReplicas runs action with each running replica of a shard, on its worker.
func (s *simulator) postToReplicas(model *shardModel, predicate func(*simReplica) bool, action func(*simReplica)) {
	for _, n := range s.nodes[1:] {
		if r := n.findReplica(model.shard); r != nil && predicate(r) {
			r.post(func() {
				if !r.isSuspended {
					action(r)
				}
			})
		}
	}
}

// submitRequests sends a write and a read to each replica that believes that it leads, and sometimes a read to a follower.
func (s *simulator) submitRequests(model *shardModel, writeChance, readChance float64) {
	if s.drawChance(writeChance) {
		size := 8
		if s.drawChance(s.largeWriteChance) {
			size += s.random.IntN(2 * maxBatchSize)
		}
		s.postToReplicas(model, (*simReplica).IsReadyLeader, func(r *simReplica) {
			data := make([]byte, size)
			binary.LittleEndian.PutUint64(data, s.random.Uint64())
			r.submitWrite(data)
		})
	}
	if s.drawChance(readChance) {
		s.postToReplicas(model, func(r *simReplica) bool { return r.IsReadyLeader() || s.drawChance(0.1) }, (*simReplica).submitRead)
	}
}

func (s *simulator) changeMembership(r *simReplica) {
	g := r.group
	if g == nil {
		return
	}
	request := &nodev1.ChangeMembershipRequest{ExpectedVersion: g.membership.Version, NodeId: s.drawNode().id, StoreId: testStoreID}
	if s.drawChance(0.2) {
		request.NodeId = nodev1.PlaceholderNodeID
	}
	switch m := g.findMemberOnNode(request.NodeId); {
	case m == nil:
		request.Action = nodev1.ChangeMembershipRequest_ACTION_ADD_LEARNER
	case m.isLearner && s.drawChance(0.8):
		request.Action = nodev1.ChangeMembershipRequest_ACTION_PROMOTE
	default:
		request.Action = nodev1.ChangeMembershipRequest_ACTION_REMOVE
	}
	if g.ChangeMembership(request, r.model.replicaCount, func(error) {}) == nil {
		s.counts[request.Action.String()]++
	}
}

// eraseIfRemoved erases a replica once a majority has stored the commit of its removal, as the controller does.
func (s *simulator) eraseIfRemoved(r *simReplica) {
	for _, m := range r.model.settledMembership.Members {
		if m.ReplicaId == r.id && !m.IsPlaceholder() {
			return
		} else if m.ReplicaId == r.id {
			s.counts["placeholders"]++
		}
	}
	if r.id < r.model.settledMembership.NextReplicaId {
		r.worker.replaceReplica(r.model, &nodev1.AppliedState{ReplicaId: r.id, Erased: true}, func() {})
	}
}

func (s *simulator) cutPower(n *simNode, duration time.Duration) {
	if n.workers != nil {
		n.losePower()
		s.schedule(duration, n.startProcess)
	}
}

// injectFault starts a fault that ends by itself. Half of them hit a leader.
func (s *simulator) injectFault() {
	n, model := s.drawNode(), drawElement(s, s.shards...)
	for _, other := range s.nodes[1:] {
		if r := other.findReplica(model.shard); r != nil && r.IsReadyLeader() && s.drawChance(0.5) {
			n = other
		}
	}
	duration := s.drawDuration(drawElement(s, 20*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond))
	endTime, peerChance := s.now+duration, drawElement(s, 0.3, 1)
	switch fault := s.random.IntN(11); fault {
	case 0:
		s.cutPower(n, duration)
	case 1:
		for _, other := range s.nodes[1:] {
			if s.drawChance(peerChance) && duration < 300*time.Millisecond {
				s.cutPower(other, s.drawDuration(duration))
			}
		}
	case 2, 3, 4, 5:
		for _, peer := range s.nodes[1:] {
			switch {
			case !s.drawChance(peerChance):
			case fault == 2:
				s.mutedUntil[n.id][peer.id] = endTime
			case fault == 3:
				s.mutedUntil[peer.id][n.id] = endTime
			default:
				s.blockedUntil[n.id][peer.id] = endTime
				s.setConnected(n, peer, false)
			}
		}
	case 6:
		n.stalledUntil = endTime
	case 7:
		n.throttledUntil, n.fullUntil, n.throttledShards = endTime, drawElement(s, 0, endTime), s.random.Uint64()
	case 8:
		n.unfitUntil = endTime
	case 9:
		target := s.drawNode()
		s.postToReplicas(model, (*simReplica).IsReadyLeader, func(r *simReplica) { _ = r.TransferLeadership(target.id) })
	case 10:
		s.lossChance, s.duplicateChance, s.delayChance = drawElement(s, 0, 0.01, 0.2), drawElement(s, 0, 0.1), drawElement(s, 0, 0.01, 0.2)
	}
}

// repeatUntilHealed runs action with random shards, at a rate that the seed chooses.
func (s *simulator) repeatUntilHealed(action func(*shardModel), maxIntervals ...time.Duration) {
	s.repeatAction(drawElement(s, maxIntervals...), func() bool {
		if !s.isHealed {
			action(drawElement(s, s.shards...))
		}
		return !s.isHealed
	})
}

func (s *simulator) runFaults() {
	for _, n := range s.nodes[1:] {
		n.startProcess()
	}
	s.repeatAction(40*time.Millisecond, s.connectNodes)
	writeChance, readChance := drawElement(s, 0.1, 0.9), drawElement(s, 0.1, 0.9)
	isChosen := func(*simReplica) bool { return s.drawChance(0.5) }
	s.repeatUntilHealed(func(m *shardModel) { s.submitRequests(m, writeChance, readChance) }, 4*time.Millisecond, 20*time.Millisecond, 200*time.Millisecond)
	s.repeatUntilHealed(func(*shardModel) { s.injectFault() }, 100*time.Millisecond, 400*time.Millisecond, time.Second)
	s.repeatUntilHealed(func(m *shardModel) { s.postToReplicas(m, (*simReplica).IsReadyLeader, s.changeMembership) }, 50*time.Millisecond, 500*time.Millisecond, time.Hour)
	s.repeatUntilHealed(func(m *shardModel) { s.postToReplicas(m, isChosen, (*simReplica).flushAndTruncate) }, 100*time.Millisecond, 2*time.Second)
	s.repeatUntilHealed(func(m *shardModel) { s.postToReplicas(m, isChosen, s.eraseIfRemoved) }, 50*time.Millisecond, 2*time.Second)
	s.runFor(faultDuration)
	s.isHealed, s.lossChance, s.duplicateChance, s.delayChance, s.largeWriteChance = true, 0, 0, 0, 0
}

// waitUntil runs the cluster until condition holds for every shard.
func (s *simulator) waitUntil(description string, condition func(*shardModel) bool) {
	for deadline := s.now + progressTimeout; ; s.runFor(TickInterval) {
		var pending *shardModel
		for _, model := range s.shards {
			if !condition(model) {
				pending = model
			}
		}
		if pending == nil {
			return
		}
		if s.now >= deadline {
			checkProperty(false, "shard %d: %v after healing, expected %s\n%s", pending.shard, progressTimeout, description, s.describeShard(pending))
		}
	}
}

// checkProgress first checks that the shards converge without requests, which would hide a missing retry.
func (s *simulator) checkProgress() {
	hasConverged := func(model *shardModel) bool {
		hasLeader := false
		for _, m := range model.membership.Members {
			if m.IsPlaceholder() {
				continue
			}
			r := s.nodes[m.NodeId].findReplica(model.shard)
			if r == nil || r.id != m.ReplicaId || r.getPosition().Index < model.getCommitIndex() || len(r.leaderReads) > 0 {
				return false
			}
			hasLeader = hasLeader || (r.IsReadyLeader() && r.log.getLastIndex() == model.getCommitIndex())
		}
		return hasLeader
	}
	s.runFor(2 * time.Second)
	s.waitUntil("a leader whose whole log every member has applied", hasConverged)
	var healedIndexes []uint64
	for _, model := range s.shards {
		healedIndexes = append(healedIndexes, model.getCommitIndex())
	}
	s.waitUntil("a new commit, and a read that sees it", func(model *shardModel) bool {
		s.submitRequests(model, 1, 1)
		// A library leader confirms no read.
		return model.confirmedIndex > healedIndexes[model.shard] || (s.hasLibraryNodes && model.getCommitIndex() > healedIndexes[model.shard])
	})
	s.waitUntil("that every member applies the new commit", hasConverged)
}

func (s *simulator) describeShard(model *shardModel) string {
	lines := []string{fmt.Sprintf("commit index %d, %v", model.getCommitIndex(), model.membership)}
	for _, n := range s.nodes[1:] {
		if r := n.findReplica(model.shard); r != nil && r.group != nil {
			lines = append(lines, fmt.Sprintf("%v: active %t, %v, %v, %+v", r, r.group.active, r.group.role, r.group.GetStatus(), r.group.hardState))
		} else if r != nil {
			lines = append(lines, fmt.Sprintf("%v: last index %d, %v, library %v", r, r.log.getLastIndex(), r.getPosition(), r.raftMember.(*libraryMember).node.Status()))
		}
	}
	return strings.Join(lines, "\n")
}

func runSimulation(t *testing.T, seed uint64, formatVersion uint32) *simulator {
	s := newSimulator(seed, formatVersion)
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("%v\nat %v; replay with -consensus.seed %d -consensus.seeds 1\n%s", failure, s.now, seed, debug.Stack())
		}
	}()
	s.runFaults()
	s.checkProgress()
	return s
}

func TestSimulator_KeepsSafetyUnderFaultsAndProgressesAfterHealing(t *testing.T) {
	for offset := range *seedCount {
		seed := *firstSeed + offset
		for _, formatVersion := range []uint32{format.PreviousVersion, format.CurrentVersion} {
			t.Run(fmt.Sprintf("%d_format_%d", seed, formatVersion), func(t *testing.T) {
				t.Parallel()
				runSimulation(t, seed, formatVersion)
			})
		}
	}
}

func TestSimulator_ReplaysASeedExactlyAndReachesEverySituation(t *testing.T) {
	counts, traces := map[string]int{}, map[uint32]bool{}
	const replayCount = 20
	for seed := range uint64(replayCount) {
		first, second := runSimulation(t, seed, format.CurrentVersion), runSimulation(t, seed, format.CurrentVersion)
		require.Equal(t, first.trace, second.trace, "seed %d", seed)
		require.Equal(t, first.eventCount, second.eventCount, "seed %d", seed)
		traces[first.trace] = true
		for situation, count := range first.counts {
			counts[situation] += count
		}
	}
	require.Len(t, traces, replayCount)
	t.Log(counts)
	for _, situation := range []string{
		"batches", "refusals", "conflicts", "lost records", "loads", "snapshots", "transfers", "leader reads", "follower reads",
		"library leaders", "placeholders", "ACTION_ADD_LEARNER", "ACTION_PROMOTE", "ACTION_REMOVE",
	} {
		require.Positive(t, counts[situation], situation)
	}
}
