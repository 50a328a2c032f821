package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/node/health"
	"github.com/dorellpay/onelog/internal/node/repair"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// idleInterval is the time between ticks while no replica has a timeout running.
	idleInterval = time.Second
	// taskQuotaBytes is about 200 small tasks. It bounds the time for which a hot
	// shard keeps the worker from its other shards.
	taskQuotaBytes = 128 << 10
)

type frame struct {
	nodeID   uint32
	messages []byte
}

// inbox is the input that other goroutines queue for a worker.
type inbox struct {
	frames     []frame
	reads      []readJob
	tasks      []*shard.Task
	calls      []*routedCall
	callFrames []callFrame
	actions    []func()
}

// heldResponse is a Raft response that waits for a ticket of the log.
type heldResponse struct {
	ticket uint64
	// replica is nil for the acknowledgement of a stream's batch.
	replica  *consensus.Group
	response wire.Message
}

type reply struct {
	task     *shard.Task
	response *onelogv1.Response
}

// worker is the one goroutine that runs a set of replicas. It never blocks on
// the disk or the network. Each cycle takes all queued input, and ends with one
// log submission and one write per peer for all its shards.
type worker struct {
	store      *store
	index      int
	queueLimit int
	loop       *eventloop.Loop
	// awaitsLog is set while responses or output wait for a sync.
	awaitsLog atomic.Bool
	// ready is set if every replica that this worker should host is serving.
	ready         atomic.Bool
	memtableBytes atomic.Int64
	health        health.Worker
	// lacksMajority is set if a voter is not connected to a majority that could elect it: see updateMajority.
	lacksMajority atomic.Bool
	// missesVoter is set if a replica has no connection to one of its voters.
	missesVoter atomic.Bool
	// isLagging is set if the replica of an expected shard lags.
	isLagging atomic.Bool
	// stopped is closed when the worker's goroutine has ended.
	stopped chan struct{}

	mutex      sync.Mutex
	inbox      inbox
	intake     intake
	admitted   [budgetCount]taskLoad
	frameBytes int
	closed     bool

	// The remaining fields belong to the worker's goroutine.

	// awaitsLogRoom is set while a replica may be throttled because the log's room was low.
	awaitsLogRoom bool

	// shards is indexed by shard ID, and replicas lists its elements that are not nil.
	shards, replicas, dirty []*hostedReplica
	// runnable are the replicas with tasks that have not started.
	runnable []*hostedReplica
	// expectedShards are this worker's shards that the topology places on the node.
	expectedShards []uint32
	// tombstones holds, by shard, the highest replica ID that was erased.
	tombstones map[uint32]uint64
	unloaded   map[uint32]*repair.UnloadedReplica
	// links is indexed by node ID, and unsent lists those with queued messages.
	links, unsent []*link

	spare   inbox
	scratch shard.Scratch
	message wire.Message
	batch   logstore.Batch
	// held is in ticket order. The responses from submittedCount on have no ticket yet.
	held           []heldResponse
	submittedCount int
	replies        []reply
	fetches        []readItem
	calls          callState
	flusher        flusher
	reclaimer      reclaimer
	loader         loader
	streams        *consensus.StreamSet

	// now is the monotonic time at the start of the cycle, in milliseconds.
	now       int64
	nextAudit int64
	// majorityAt is the last tick at which a replica was connected to a majority, or none was a voter.
	majorityAt int64
	// clockReadings is constant within a cycle, so that cluster time cannot become unknown between a replica's check and its use.
	clockReadings *clock.Readings
	// sealTimeout is the time from the start of the cycle until a batch of a stream, or of calls, is due.
	sealTimeout time.Duration
	// cycleTime is the start of the cycle, since that of the worker.
	cycleTime time.Duration
	// busyTime is that of loop at the start of the cycle. The cycle's input may have waited for inputDelay, which the previous one took.
	busyTime, inputDelay time.Duration
	// hadInput is set if anything happened since the last tick.
	hadInput bool
	hotQueue hotQueue
}

func newWorker(s *store, index int) *worker {
	w := &worker{
		store: s, index: index, queueLimit: int(s.config.getQueueLimit()), loop: eventloop.New(),
		shards: make([]*hostedReplica, s.shardCount+1), tombstones: map[uint32]uint64{}, stopped: make(chan struct{}),
		unloaded: map[uint32]*repair.UnloadedReplica{},
	}
	w.loop.OnWriteRefusal = func(err error) {
		s.logger.Warn("Linux AIO is unavailable, so log writes take longer; allow io_setup, or raise fs.aio-max-nr", "worker", index, "error", err)
	}
	w.health.Loop, w.health.Post = w.loop, w.post
	w.flusher.initialize(s.config)
	w.calls.initialize(s.shardCount)
	w.streams = consensus.NewStreamSet(w)
	return w
}

func (w *worker) signal() { w.loop.Wake() }

func (w *worker) signalDurable() {
	if w.awaitsLog.Load() {
		w.signal()
	}
}

// post runs action on the worker's goroutine, unless the store stops first.
func (w *worker) post(action func()) {
	w.mutex.Lock()
	w.inbox.actions = append(w.inbox.actions, action)
	w.mutex.Unlock()
	w.signal()
}

// callWorker runs action on the worker's goroutine and waits for its result.
// If ctx ends first, the action may still run.
func callWorker[T any](ctx context.Context, w *worker, action func() (T, error)) (T, error) {
	var result, zero T
	done := make(chan error, 1)
	w.post(func() {
		var err error
		result, err = action()
		done <- err
	})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	case <-w.store.ctx.Done():
		return zero, errStoreClosed
	}
}

// receiveFrame drops the frame if the worker is far behind. Raft sends it again.
func (w *worker) receiveFrame(received frame) {
	w.mutex.Lock()
	if w.frameBytes < w.queueLimit {
		w.frameBytes += len(received.messages)
		w.inbox.frames = append(w.inbox.frames, received)
	}
	w.mutex.Unlock()
	w.signal()
}

func (w *worker) run() {
	defer close(w.stopped)
	defer w.loop.Close()
	defer context.AfterFunc(w.store.ctx, w.signal)()
	w.scratch.Evaluation.MayContain, w.scratch.Evaluation.Cache = w.store.engine.MayContain, w.store.records
	w.applyTopology()
	startTime, isIdle := time.Now(), false
	for now, tickTime := time.Duration(0), time.Duration(0); ; {
		w.loop.Poll(min(tickTime-now, w.sealTimeout, w.intake.timeout))
		if w.store.ctx.Err() != nil {
			w.deactivateReplicas()
			return
		}
		// The time is read after the input is taken, or a pause in between would date requests before they were sent.
		input, previous := w.takeInbox(), now
		w.clockReadings = w.store.transport.GetClusterClock().GetReadings()
		if w.now, now = w.store.transport.GetElapsedMilli(), time.Since(startTime); now-previous > maxCycleGap {
			w.checkFenceAfterPause()
		}
		busyTime := w.loop.GetBusyTime()
		w.cycleTime, w.busyTime, w.inputDelay = now, busyTime, busyTime-w.busyTime
		w.streams.SetTime(now)
		w.handleInput(input)
		if now >= tickTime {
			if isIdle, tickTime = !w.handleTick(), now+consensus.TickInterval; isIdle {
				tickTime = now + idleInterval
			}
		} else if isIdle && w.hadInput {
			isIdle, tickTime = false, now+consensus.TickInterval
		}
		w.produceOutput()
		// The log is being written meanwhile.
		if w.streams.ScheduleApplies() {
			w.produceOutput()
		}
	}
}

func (w *worker) takeInbox() *inbox {
	input := &w.spare
	clear(input.frames)
	clear(input.reads)
	clear(input.tasks)
	clear(input.calls)
	clear(input.callFrames)
	clear(input.actions)
	*input = inbox{input.frames[:0], input.reads[:0], input.tasks[:0], input.calls[:0], input.callFrames[:0], input.actions[:0]}
	w.mutex.Lock()
	*input, w.inbox, w.frameBytes = w.inbox, *input, 0
	if !w.closed && w.intake.mustWait(len(input.tasks)) {
		input.tasks, w.inbox.tasks = w.inbox.tasks, input.tasks
	}
	w.mutex.Unlock()
	return input
}

func (w *worker) handleInput(input *inbox) {
	w.hadInput = w.hadInput || len(input.frames)+len(input.reads)+len(input.tasks)+len(input.calls)+len(input.callFrames)+len(input.actions) > 0
	w.releaseResponses()
	// A move, or another worker's flush, frees room without a callback on this worker.
	if w.awaitsLogRoom {
		if _, w.awaitsLogRoom = w.getLogRoom(); !w.awaitsLogRoom {
			w.resumeWaiting()
		}
	}
	for _, received := range input.frames {
		w.handleFrame(received)
	}
	for _, routed := range input.calls {
		w.resumeRoutedCall(routed)
	}
	for _, received := range input.callFrames {
		w.handleCallFrame(received, input)
	}
	for _, action := range input.actions {
		action()
	}
	w.runTasks(input)
}

func (w *worker) runTasks(input *inbox) {
	for _, job := range input.reads {
		w.resumeTasks(job)
	}
	input.tasks = w.hotQueue.selectTasks(input.tasks, w.now, w.closed, w.Reply)
	for _, task := range input.tasks {
		if hosted := w.shards[task.Shard]; hosted != nil {
			if hosted.SubmitTask(task); !hosted.runnable {
				hosted.runnable, w.runnable = true, append(w.runnable, hosted)
			}
		} else {
			w.Reply(task, shard.NewRedirect(w.store.getPreferredNode(task.Shard)))
		}
	}
	// With a fixed quota, a hot shard would fall behind whenever the others lengthen the cycle.
	// So the shards with a backlog get as much again as the others have taken.
	if otherBytes := w.startTasks(taskQuotaBytes); len(w.runnable) > 0 {
		w.startTasks(otherBytes / len(w.runnable))
	}
	if len(w.runnable) > 0 || w.hotQueue.tasks.GetCount() > 0 {
		w.hadInput = true
		w.signal()
	}
}

// startTasks gives each runnable shard a quota, and returns the bytes of those that needed no more.
func (w *worker) startTasks(quotaBytes int) (finishedBytes int) {
	w.runnable = slices.DeleteFunc(w.runnable, func(hosted *hostedReplica) bool {
		startedBytes, hasBacklog := hosted.StartTasks(quotaBytes)
		w.loop.RecordProgress()
		if hosted.runnable = hasBacklog; !hasBacklog {
			finishedBytes += startedBytes
		}
		w.markShardDirty(hosted.GetShard())
		return !hasBacklog
	})
	return finishedBytes
}

func (w *worker) handleFrame(received frame) {
	w.loop.RecordProgress()
	source, m := w.getLink(received.nodeID), &w.message
	for decoder := wire.NewDecoder(received.messages); decoder.Len() > 0; {
		shard, body := decoder.ReadEnvelope()
		if w.store.getWorkerIndex(shard) != w.index {
			continue
		}
		err := wire.DecodeMessage(shard, body, m)
		if err == nil && wire.IsStreamMessage(m.Kind) {
			if err = source.handleStreamMessage(m); err == nil {
				continue
			}
		}
		if err != nil || shard > w.store.shardCount {
			w.store.logger.Error("dropped a malformed frame", "peer_node_id", received.nodeID, "shard", shard)
			return
		}
		hosted := w.shards[shard]
		switch {
		case hosted != nil && hosted.GetID() == m.To && (hosted.IsActive() || !w.isRevoked(hosted)):
			// Processing at once finds the replica's state still in the CPU cache.
			if hosted.HandleMessage(source, m); hosted.HasOutput() {
				w.processReplica(hosted)
			} else if consensus.IsFromLeader(m.Kind) {
				// A steady follower applies entries without any output.
				w.flusher.updateUsage(hosted)
			}
		case consensus.IsFromLeader(m.Kind) && m.To > w.getHighestReplicaID(shard):
			source.SendMessage(&wire.Message{Kind: wire.KindReplicaMissing, Shard: shard, From: m.To, To: m.From, Term: m.Term})
		}
	}
}

// releaseResponses delivers the responses whose appends are durable.
func (w *worker) releaseResponses() {
	durableTicket, count := w.store.log.GetDurableTicket(), 0
	for ; count < w.submittedCount && w.held[count].ticket <= durableTicket; count++ {
		held := &w.held[count]
		if held.replica == nil {
			w.streams.ReleaseAcknowledgement()
			continue
		}
		held.replica.ReleaseResponse(&held.response)
		if held.response.To == held.replica.GetID() {
			w.markShardDirty(held.replica.GetShard())
		}
	}
	w.held, w.submittedCount = slices.Delete(w.held, 0, count), w.submittedCount-count
}

func (w *worker) markShardDirty(shard uint32) {
	if hosted := w.shards[shard]; hosted != nil {
		w.markDirty(hosted)
	}
}

func (w *worker) markDirty(hosted *hostedReplica) {
	if !hosted.dirty {
		hosted.dirty = true
		w.dirty = append(w.dirty, hosted)
	}
}

func (w *worker) processReplica(hosted *hostedReplica) {
	hosted.Process()
	w.loop.RecordProgress()
	if hosted.GetTerm() != hosted.publishedTerm {
		w.publishLeader(hosted)
	}
	w.flusher.updateUsage(hosted)
}

// produceOutput processes the replicas that had input, and sends all that they produced.
func (w *worker) produceOutput() {
	for _, hosted := range w.dirty {
		hosted.dirty = false
		w.processReplica(hosted)
	}
	clear(w.dirty)
	w.dirty = w.dirty[:0]

	w.startLoad()
	w.sealTimeout = w.streams.SealBatches()
	for _, destination := range w.unsent {
		destination.flushMessages()
	}
	w.unsent = w.unsent[:0]
	if w.streams.CanDelaySubmission(len(w.held) - w.submittedCount) {
		// Earlier submissions may wait for this loop to start their write.
		w.store.log.SubmitAsync(&logstore.Batch{}, w.loop)
	} else {
		w.submitBatch()
	}
	w.dispatchFetches()
	w.deliverReplies()
	w.sealTimeout = min(w.sealTimeout, w.flushChannels())
	if w.flusher.isUrgent() {
		w.startFlush(nil)
	}
}

// submitBatch hands the appends to the log, and returns a ticket that covers them.
func (w *worker) submitBatch() uint64 {
	w.awaitsLog.Store(len(w.held) > 0 || !w.batch.IsEmpty())
	ticket := w.store.log.SubmitAsync(&w.batch, w.loop)
	w.streams.RecordSubmission()
	for ; w.submittedCount < len(w.held); w.submittedCount++ {
		w.held[w.submittedCount].ticket = ticket
	}
	if len(w.held) > 0 && w.held[0].ticket <= w.store.log.GetDurableTicket() {
		w.signal()
	}
	return ticket
}

func (w *worker) deliverReplies() {
	if len(w.replies) == 0 {
		return
	}
	var released [budgetCount]taskLoad
	var servedCount uint64
	for _, finished := range w.replies {
		servedCount += countIf(finished.response.Error == nil)
		released[selectBudget(finished.task.Class, finished.task.Size)].addTasks(1, finished.task.Size)
		finished.response.Id = finished.task.Request.Id
		finished.task.Sink.Reply(finished.response)
		finished.task.ReleaseMemory()
	}
	w.health.ServedCount.Add(servedCount)
	if callCount := len(w.replies) - released[request.ClassClient].count; callCount > 0 {
		w.health.CallCount.Add(uint64(callCount))
	}
	w.mutex.Lock()
	for index, load := range released {
		w.admitted[index].addTasks(-load.count, -load.size)
	}
	w.mutex.Unlock()
	clear(w.replies)
	w.replies = w.replies[:0]
}

// deactivateReplicas answers every task that is not with a reader.
func (w *worker) deactivateReplicas() {
	for _, hosted := range w.replicas {
		hosted.Deactivate()
		w.store.node.leaders.DeleteShard(hosted.GetShard())
	}
	w.resumeTasks(readJob{items: w.fetches, err: errStoreClosed})
	w.deliverReplies()
}

// refuseRemaining runs after the worker and the readers have ended.
func (w *worker) refuseRemaining() {
	w.mutex.Lock()
	w.closed = true
	w.mutex.Unlock()
	for len(w.store.readJobs) > 0 {
		job := <-w.store.readJobs
		job.err = errStoreClosed
		job.worker.finishReadJob(job)
	}
	w.runTasks(w.takeInbox())
	w.deliverReplies()
}
