package logreader

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// pollInterval separates two calls to a node that has sent all its entries.
	pollInterval = 20 * time.Millisecond
	// retryInterval separates two rounds over the replicas of a shard, or over the publishers.
	retryInterval = 250 * time.Millisecond
	// While most replicas have truncated an entry, the reader waits this long for those that do not answer, and
	// beyond that for those with planner.MayRetainEntries.
	truncationTimeout = 5 * time.Second
	// A call's timeout doubles each time that it expires, because a large response may take long on a slow link.
	minCallTimeout, maxCallTimeout = time.Second, 32 * time.Second
	// maxSourceLag is the time after a cut by which a replica must have it, or another one is read.
	maxSourceLag = 500 * time.Millisecond
	// failureMemory is the time after a node's failure in which no shard moves to it for being its leader.
	failureMemory = 10 * time.Second
	// The responses of all nodes together have about maxResponseBytes.
	maxResponseBytes = 8 << 20
)

// followedShard is the state of one shard in a Reader.
type followedShard struct {
	id                         uint32
	historyNumber, index, term uint64
	// nodeID is the source, which is not called before retryTime.
	nodeID    uint32
	retryTime time.Time
	// failures has, by node ID, the replicas that have failed since the last success.
	failures map[uint32]nodev1.ShardLog_Failure
	// outageTime is when all replicas had first failed since the last success, or zero.
	outageTime time.Time
	// isRequested is set until the reader has accepted the response of the call for this shard.
	isRequested bool
}

// source is one node from which a Reader reads.
type source struct {
	isBusy       bool
	nextCallTime time.Time
	callTimeout  time.Duration
	failureTime  time.Time
	// lastError is the result of the last call.
	lastError error
}

// response is the result of one call.
type response struct {
	nodeID    uint32
	shards    []*followedShard
	startTime time.Time

	// results is indexed by shard ID, and lacks the shards that have nothing to report.
	results       map[uint32]shardResult
	hasMore       bool
	leaderNodeIDs map[uint32]uint32
	err           error
}

type shardResult struct {
	entries []*raftpb.Entry
	failure nodev1.ShardLog_Failure
}

// chooseSource takes the first replica that has not failed, and reports whether there is one. The order is the
// same for all shards, so that few nodes are read. The preferred leader has the most work, and comes last.
func (r *Reader) chooseSource(shard *followedShard) bool {
	nodeIDs := slices.Clone(r.client.GetTopology().Shards[shard.id].NodeIds)
	getRank := func(nodeID uint32) uint64 {
		return xxhash.Sum64(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, r.id), nodeID))
	}
	slices.SortFunc(nodeIDs[1:], func(a, b uint32) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, nodeID := range append(nodeIDs[1:], nodeIDs[0]) {
		if _, hasFailed := shard.failures[nodeID]; !hasFailed {
			shard.nodeID = nodeID
			return true
		}
	}
	return false
}

func (r *Reader) getSource(nodeID uint32) *source {
	if r.sources[nodeID] == nil {
		r.sources[nodeID] = &source{callTimeout: minCallTimeout}
	}
	return r.sources[nodeID]
}

// startCalls calls each idle source whose turn it is. It omits the shards that wait at a cut.
func (r *Reader) startCalls() {
	now, calls := time.Now(), map[uint32]*response{}
	for _, shard := range r.shards {
		from := r.getSource(shard.nodeID)
		isAtCut := len(r.cuts) > 0 && shard.index == r.cuts[0].Positions[shard.id].Index
		if from.isBusy || shard.isRequested || isAtCut || now.Before(from.nextCallTime) || now.Before(shard.retryTime) {
			continue
		}
		if calls[shard.nodeID] == nil {
			calls[shard.nodeID] = &response{nodeID: shard.nodeID, startTime: now}
		}
		calls[shard.nodeID].shards = append(calls[shard.nodeID].shards, shard)
	}
	topology := r.client.GetTopology()
	for nodeID, call := range calls {
		request := &nodev1.ReadLogRequest{ClusterId: topology.ClusterId, MaxBytes: uint32(maxResponseBytes / len(r.sources)), NamesLeaders: r.options.PrefersLeaders}
		for _, shard := range call.shards {
			shard.isRequested = true
			request.Positions = append(request.Positions, &nodev1.CutPosition{
				ShardId: shard.id, HistoryNumber: shard.historyNumber, Index: shard.index, Term: shard.term,
			})
		}
		r.sources[nodeID].isBusy = true
		timeout := r.sources[nodeID].callTimeout
		r.group.Go(func() {
			ctx, cancel := context.WithTimeout(r.ctx, timeout)
			defer cancel()
			call.err = r.readNode(ctx, planner.FindNode(topology, nodeID).GetClientAddress(), request, call)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if ctx.Err() != nil {
				r.sources[nodeID].callTimeout = min(2*timeout, maxCallTimeout)
			} else if time.Since(now) < minCallTimeout/2 && call.err == nil {
				r.sources[nodeID].callTimeout = minCallTimeout
			}
			r.responses = append(r.responses, call)
			r.signalChange()
		})
	}
}

func (r *Reader) readNode(ctx context.Context, address string, request *nodev1.ReadLogRequest, call *response) error {
	if address == "" {
		return fmt.Errorf("the topology lacks node %d", call.nodeID)
	}
	received, err := nodev1.NewLogClient(r.client.GetConnection(address)).ReadLog(ctx, request)
	if err != nil {
		return fmt.Errorf("read the log of node %d at %s: %w", call.nodeID, address, err)
	}
	indexes := make(map[uint32]uint64, len(request.Positions))
	for _, position := range request.Positions {
		indexes[position.ShardId] = position.Index
	}
	call.results, call.hasMore = make(map[uint32]shardResult, len(received.Shards)), received.HasMore
	call.leaderNodeIDs = received.LeaderNodeIds
	for _, log := range received.Shards {
		result := shardResult{failure: log.Failure}
		if log.Batch != nil {
			if result.entries, err = snapshot.DecodeEntries(log.Batch, indexes[log.ShardId]+1); err != nil {
				return err
			}
		}
		call.results[log.ShardId] = result
	}
	return nil
}

// acceptResponse advances the positions, but not beyond the oldest cut, and returns the entries up to them.
func (r *Reader) acceptResponse(call *response) (accepted []ShardEntries) {
	from := r.sources[call.nodeID]
	from.isBusy, from.nextCallTime = false, call.startTime.Add(pollInterval)
	if call.hasMore {
		from.nextCallTime = time.Time{}
	}
	from.lastError = call.err
	for _, shard := range call.shards {
		if shard.isRequested = false; r.shards[shard.id] != shard {
			continue
		}
		result := call.results[shard.id]
		if call.err != nil {
			result = shardResult{failure: nodev1.ShardLog_FAILURE_UNAVAILABLE}
		}
		if len(r.cuts) > 0 {
			cut := r.cuts[0]
			missingCount := cut.Positions[shard.id].Index - shard.index
			if uint64(len(result.entries)) > missingCount {
				result.entries, from.nextCallTime = result.entries[:missingCount], time.Time{}
			} else if uint64(len(result.entries)) < missingCount && !call.hasMore && call.startTime.Sub(cut.arrivalTime) > maxSourceLag {
				result.failure = cmp.Or(result.failure, nodev1.ShardLog_FAILURE_UNAVAILABLE)
			}
		}
		if len(result.entries) > 0 {
			accepted = append(accepted, ShardEntries{ShardID: shard.id, HistoryNumber: shard.historyNumber, Entries: result.entries})
			last := result.entries[len(result.entries)-1]
			shard.index, shard.term = last.GetIndex(), last.GetTerm()
		}
		if len(result.entries) > 0 || result.failure == nodev1.ShardLog_FAILURE_NONE {
			shard.failures, shard.outageTime = nil, time.Time{}
		}
		if result.failure != nodev1.ShardLog_FAILURE_NONE {
			from.failureTime = time.Now()
			r.changeSource(shard, result.failure)
		} else if leaderID := call.leaderNodeIDs[shard.id]; leaderID != 0 && !call.hasMore && time.Since(r.getSource(leaderID).failureTime) > failureMemory {
			shard.nodeID = leaderID
		}
	}
	return accepted
}

// changeSource ends a shard if its history has changed, or if its replicas have truncated its next entry.
func (r *Reader) changeSource(shard *followedShard, failure nodev1.ShardLog_Failure) {
	if failure == nodev1.ShardLog_FAILURE_OTHER_HISTORY {
		r.endShard(shard, ErrHistoryChanged)
		return
	}
	if shard.failures == nil {
		shard.failures = map[uint32]nodev1.ShardLog_Failure{}
	}
	shard.failures[shard.nodeID] = failure
	select {
	case r.staleShards <- shard.id:
	default:
	}
	if r.chooseSource(shard) {
		return
	}
	truncatedCount, isRefused, mayBeRetained := 0, true, false
	for nodeID, failure := range shard.failures {
		if failure == nodev1.ShardLog_FAILURE_TRUNCATED {
			truncatedCount++
		} else if planner.MayRetainEntries(r.client.GetTopology(), shard.id, nodeID) {
			mayBeRetained = true
		}
		isRefused = isRefused && retry.IsPermanent(r.getSource(nodeID).lastError)
	}
	if isRefused {
		// The refusal of one node, such as one whose certificate has expired, says nothing about the others.
		r.failures = append(r.failures, r.getSource(shard.nodeID).lastError)
	}
	if shard.outageTime.IsZero() {
		shard.outageTime = time.Now()
	}
	switch outage := time.Since(shard.outageTime); {
	case truncatedCount == len(shard.failures), 2*truncatedCount > len(shard.failures) && outage > truncationTimeout && !mayBeRetained:
		r.endShard(shard, ErrTruncated)
	case r.options.OutageTimeout != 0 && outage > r.options.OutageTimeout:
		r.endShard(shard, ErrUnavailable)
	default:
		shard.failures, shard.retryTime = nil, time.Now().Add(retryInterval)
		r.chooseSource(shard)
	}
}

func (r *Reader) endShard(shard *followedShard, err error) {
	delete(r.shards, shard.id)
	delete(r.retainedIndexes, shard.id)
	r.failures = append(r.failures, &ShardError{ShardID: shard.id, Index: shard.index, Err: err})
}

// refreshTopology follows the failure of a replica, which may have moved.
func (r *Reader) refreshTopology(ctx context.Context) {
	for {
		select {
		case shardID := <-r.staleShards:
			r.client.RefreshTopology(ctx, shardID)
			_ = clock.Sleep(ctx, retryInterval)
		case <-ctx.Done():
			return
		}
	}
}
