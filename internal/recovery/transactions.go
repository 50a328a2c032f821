package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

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
	copies, sources := make([]ShardCopy, len(r.survey.Shards)-1), map[uint32]candidate{}
	hasTransactions := false
	for shardID := uint32(1); int(shardID) <= len(copies); shardID++ {
		// The log of a shard without a leader may lack a decision, unless the shard continues from it.
		if report := r.survey.Shards[shardID]; report.HasConfirmedLeader() {
			sources[shardID] = candidate{Replica: report.Leader, address: r.survey.GetAddress(report.Leader.NodeID)}
		}
	}
	for _, shard := range r.Shards {
		if shard.ShardID == keyspace.MetadataShard {
			continue
		}
		copied := &copies[shard.ShardID-1]
		if copied.IsIncomplete, sources[shard.ShardID] = true, shard.source; shard.Source != SourceReplica {
			copied.State, hasTransactions = cmp.Or(shard.source.backupState, &nodev1.AppliedState{}), hasTransactions || len(shard.source.backupState.GetIntents()) > 0
			delete(sources, shard.ShardID)
		}
		// The counts of a replica do not cover the entries that it has not applied.
		copied.MayHaveUncommitted = shard.Source == SourceReplica && shard.source.Status.AppliedIndex < shard.source.Status.LastIndex
		hasTransactions = hasTransactions || copied.MayHaveUncommitted
	}
	for _, source := range sources {
		hasTransactions = hasTransactions || source.Status.IntentCount+source.Status.DecisionCount > 0
	}
	if hasTransactions {
		readStates(ctx, client, sources, copies)
	}
	for index, copied := range copies {
		if _, hasSource := sources[uint32(index+1)]; copied.State == nil && (hasTransactions || !hasSource) {
			r.UnreadShardIDs = append(r.UnreadShardIDs, uint32(index+1))
		}
	}
	r.TransactionParts = ListParts(copies)
}

func readStates(ctx context.Context, client *cluster.Client, sources map[uint32]candidate, copies []ShardCopy) {
	getNodeIDs := func(shardID uint32) []uint32 { return []uint32{sources[shardID].NodeID} }
	// The report must not keep a shard from being recovered.
	_ = cluster.ForEachShard(ctx, slices.Sorted(maps.Keys(sources)), getNodeIDs, readStatesPerNode, nil, func(ctx context.Context, shardID uint32) error {
		copies[shardID-1].State, _ = readState(ctx, client, sources[shardID].address, &nodev1.ShardRequest{ShardId: shardID, Local: true})
		return nil
	})
}

func readState(ctx context.Context, client *cluster.Client, address string, request *nodev1.ShardRequest) (*nodev1.AppliedState, error) {
	ctx, cancel := context.WithTimeout(ctx, readStateTimeout)
	defer cancel()
	request.OmitsRecords = true
	stream, err := client.GetNode(address).ReadShard(ctx, request)
	if err != nil {
		return nil, err
	}
	chunk, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	return trimState(chunk.State), nil
}

// ListWaitingParts returns the parts of a running cluster that a loss of entries keeps undecided. It needs the leaders
// of all data shards, because a part whose home is silent may still commit.
func ListWaitingParts(ctx context.Context, client *cluster.Client) (parts []TransactionPart, _ error) {
	topology := client.GetTopology()
	copies, shardIDs := make([]ShardCopy, len(topology.Shards)-1), make([]uint32, len(topology.Shards)-1)
	for index := range shardIDs {
		shardIDs[index] = uint32(index + 1)
	}
	getNodeIDs := func(shardID uint32) []uint32 { return topology.Shards[shardID].NodeIds[:1] }
	readLeader := func(ctx context.Context, shardID uint32) error {
		return client.CallLeader(ctx, shardID, func(address string) error {
			state, err := readState(ctx, client, address, &nodev1.ShardRequest{ShardId: shardID})
			if err != nil {
				return err
			}
			if first := copies[shardID-1].State; first != nil {
				first.Intents = slices.DeleteFunc(first.Intents, func(intent *nodev1.Intent) bool {
					_, isFound := slices.BinarySearchFunc(state.Intents, intent.AttemptId, func(other *nodev1.Intent, id uint64) int { return cmp.Compare(other.AttemptId, id) })
					return !isFound
				})
			} else {
				copies[shardID-1].State = state
			}
			return nil
		})
	}
	// An intent may commit, and its home forget the decision, between the reads of the two. The second pass omits that intent.
	for range 2 {
		if err := cluster.ForEachShard(ctx, shardIDs, getNodeIDs, readStatesPerNode, nil, readLeader); err != nil {
			return nil, fmt.Errorf("list the waiting parts: %w", err)
		}
		parts, shardIDs = omitCommitted(ListParts(copies)), nil
		for _, part := range parts {
			shardIDs = append(shardIDs, part.ShardID)
		}
		slices.Sort(shardIDs)
		shardIDs = slices.Compact(shardIDs)
	}
	return parts, nil
}

// ListSourceParts returns the parts that a restore point with all shards leaves undecided, or has lost.
func ListSourceParts(ctx context.Context, source *archive.Source) ([]TransactionPart, error) {
	copies := make([]ShardCopy, len(source.Point.Shards))
	for index := range copies {
		state, err := source.ReadState(ctx, uint32(index+1))
		if err != nil {
			return nil, err
		}
		copies[index] = ShardCopy{
			State: trimState(state), IsIncomplete: source.Point.CutTime.IsZero(), MayHaveUncommitted: slices.Contains(source.Point.IncompleteShards, uint32(index+1)),
		}
	}
	return omitCommitted(ListParts(copies)), nil
}

func omitCommitted(parts []TransactionPart) []TransactionPart {
	return slices.DeleteFunc(parts, func(part TransactionPart) bool { return part.State == PartCommits })
}
