package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// PartState is what a recovery does to one shard's part of a transaction.
type PartState string

const (
	// PartCommits has a decision, and needs nothing.
	PartCommits PartState = "commits"
	// PartWaits has no decision, which may be among the lost entries. It keeps its keys until a resume aborts it.
	PartWaits PartState = "waits"
	// PartLost belongs to a committed transaction, and is not in the shard's copy.
	PartLost PartState = "lost"
)

// TransactionPart belongs to an unfinished transaction that involves a recovered shard.
type TransactionPart struct {
	TransactionID string    `json:"transaction_id"`
	State         PartState `json:"state"`
	ShardID       uint32    `json:"shard_id"`
	HomeShardID   uint32    `json:"home_shard_id"`
	// Writes describes the part, unless it is lost.
	Writes []string `json:"writes,omitempty"`
}

const (
	// readStatesPerNode bounds the states that one node sends at a time.
	readStatesPerNode = 2
	readStateTimeout  = 30 * time.Second
)

// findTransactions sets TransactionParts, and UnreadShardIDs. It precedes the installations, which end the parts that commit.
func (r *Recovery) findTransactions(ctx context.Context, client *cluster.Client) {
	if len(r.Shards) == 0 {
		return
	}
	sources, isRecovered := map[uint32]candidate{}, map[uint32]bool{}
	hasTransactions := false
	for shardID := uint32(1); int(shardID) < len(r.survey.Shards); shardID++ {
		if replicas := listCandidates(r.survey, shardID); len(replicas) > 0 {
			if source := slices.MaxFunc(replicas, compareCandidates); source.Status.IntentCount+source.Status.DecisionCount > 0 {
				sources[shardID], hasTransactions = source, true
			}
		}
	}
	states := map[uint32]*nodev1.AppliedState{}
	for _, shard := range r.Shards {
		isRecovered[shard.ShardID] = true
		delete(sources, shard.ShardID)
		// The counts of a replica do not cover the entries that it has not applied.
		if status := shard.source.Status; shard.Source != SourceReplica {
			states[shard.ShardID] = cmp.Or(shard.source.backupState, &nodev1.AppliedState{})
		} else if hasTransactions || status.AppliedIndex < status.LastIndex {
			sources[shard.ShardID] = shard.source
		}
	}
	r.readStates(ctx, client, sources, states)
	r.TransactionParts = listParts(states, isRecovered, uint32(len(r.survey.Shards)-1))
}

func (r *Recovery) readStates(ctx context.Context, client *cluster.Client, sources map[uint32]candidate, states map[uint32]*nodev1.AppliedState) {
	shardIDs := slices.Sorted(maps.Keys(sources))
	var mutex sync.Mutex
	getNodeIDs := func(shardID uint32) []uint32 { return []uint32{sources[shardID].NodeID} }
	// The report must not keep a shard from being recovered.
	_ = cluster.ForEachShard(ctx, shardIDs, getNodeIDs, readStatesPerNode, nil, func(ctx context.Context, shardID uint32) error {
		state, err := readState(ctx, client, shardID, sources[shardID])
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			r.UnreadShardIDs = append(r.UnreadShardIDs, shardID)
		} else {
			states[shardID] = state
		}
		return nil
	})
	slices.Sort(r.UnreadShardIDs)
}

func readState(ctx context.Context, client *cluster.Client, shardID uint32, source candidate) (*nodev1.AppliedState, error) {
	ctx, cancel := context.WithTimeout(ctx, readStateTimeout)
	defer cancel()
	stream, err := client.GetNode(source.address).ReadShard(ctx, &nodev1.ShardRequest{ShardId: shardID, Local: true})
	if err != nil {
		return nil, err
	}
	chunk, err := stream.Recv()
	return chunk.GetState(), err
}

func listParts(states map[uint32]*nodev1.AppliedState, isRecovered map[uint32]bool, shardCount uint32) (parts []TransactionPart) {
	cut := kv.NewCut()
	for shardID, state := range states {
		cut.AddShard(shardID, state)
	}
	for shardID, state := range states {
		for _, intent := range state.Intents {
			part := TransactionPart{formatTransactionID(intent.AttemptId), PartWaits, shardID, keyspace.GetShard(uint16(intent.HomeSlot), shardCount), describeWrites(intent)}
			if cut.IsCommitted(intent) {
				part.State = PartCommits
			}
			if isRecovered[shardID] || isRecovered[part.HomeShardID] {
				parts = append(parts, part)
			}
		}
		for _, decision := range state.Decisions {
			for _, decided := range decision.Parts {
				// The ID of an intent is a version of its shard.
				partShardID := keyspace.GetShard(uint16(decided.Slot), shardCount)
				if copied := states[partShardID]; isRecovered[partShardID] && copied != nil && decided.IntentId > copied.LastVersion {
					parts = append(parts, TransactionPart{formatTransactionID(decision.AttemptId), PartLost, partShardID, shardID, nil})
				}
			}
		}
	}
	slices.SortFunc(parts, func(a, b TransactionPart) int {
		return cmp.Or(cmp.Compare(a.TransactionID, b.TransactionID), cmp.Compare(a.ShardID, b.ShardID))
	})
	return parts
}

func formatTransactionID(attemptID uint64) string { return fmt.Sprintf("%016x", attemptID) }

func describeWrites(intent *nodev1.Intent) (descriptions []string) {
	for _, write := range intent.Writes {
		record, _ := keyspace.DecodeRecord(write.Record) // A malformed record has no value.
		switch onelogv1.OperationType(write.OperationType) {
		case request.Increment:
			descriptions = append(descriptions, fmt.Sprintf("increment %q by %d", write.Key, write.Delta))
		case request.Delete:
			descriptions = append(descriptions, fmt.Sprintf("delete %q", write.Key))
		case request.Put, request.PutWithOnExpiry, request.Append:
			descriptions = append(descriptions, fmt.Sprintf("put %q to %q", write.Key, record.Value))
		}
	}
	return descriptions
}
