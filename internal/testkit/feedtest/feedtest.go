// Package feedtest replays a change feed, and checks it, for the simulation and for tests on real processes.
package feedtest

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// AccountPrefix begins the keys of RunTransfers.
	AccountPrefix = "transfers/"
	accountCount  = 12
)

// Replica is the state that a feed has produced.
type Replica struct {
	Cursor      string
	ChangeCount int
	hasCut      bool
	// records has the last change of each key that exists.
	records map[string]*onelogv1.Change
	// indexes has, by shard, the index of the last change set of an earlier batch.
	indexes map[uint32]uint64
}

// NewReplica returns an empty replica without a cursor.
func NewReplica() *Replica {
	return &Replica{records: map[string]*onelogv1.Change{}, indexes: map[uint32]uint64{}}
}

// MergeReplicas joins the replicas of consumers that share the shards.
func MergeReplicas(replicas ...*Replica) *Replica {
	merged := NewReplica()
	for _, replica := range replicas {
		maps.Copy(merged.records, replica.records)
		maps.Copy(merged.indexes, replica.indexes)
		merged.Cursor = strings.TrimPrefix(merged.Cursor+","+replica.Cursor, ",")
	}
	return merged
}

// ApplyBatch fails for a repeated or reordered change, and for a gap between the increments of a key.
func (r *Replica) ApplyBatch(batch *onelogv1.ChangeBatch) error {
	earlierIndexes := maps.Clone(r.indexes)
	for _, set := range batch.ChangeSets {
		if set.Index < r.indexes[set.Shard] || set.Index == earlierIndexes[set.Shard] && !set.IsSnapshot {
			return fmt.Errorf("shard %d has index %d after index %d", set.Shard, set.Index, r.indexes[set.Shard])
		}
		if set.IsSnapshot && r.hasCut {
			return fmt.Errorf("shard %d has a snapshot after a cut", set.Shard)
		}
		r.indexes[set.Shard] = set.Index
		for _, change := range set.Changes {
			if err := checkChange(r.records[string(change.Key)], change, set.IsSnapshot); err != nil {
				return fmt.Errorf("shard %d, index %d, key %q: %w", set.Shard, set.Index, change.Key, err)
			}
			r.ChangeCount++
			if r.records[string(change.Key)] = change; change.Version == 0 {
				delete(r.records, string(change.Key))
			}
		}
	}
	r.Cursor, r.hasCut = batch.Cursor, r.hasCut || batch.Cut != nil
	return nil
}

func checkChange(previous, change *onelogv1.Change, isSnapshot bool) error {
	switch {
	case previous == nil || change.Version == 0:
	case change.Version < previous.Version || change.Version == previous.Version && !isSnapshot:
		return fmt.Errorf("version %d follows version %d", change.Version, previous.Version)
	case change.Type == onelogv1.Change_TYPE_INCREMENT && previous.ExpiresAtMs == 0 && parseCounter(previous)+change.Delta != parseCounter(change):
		return fmt.Errorf("value %s follows value %s with delta %d", change.Value, previous.Value, change.Delta)
	}
	return nil
}

func parseCounter(change *onelogv1.Change) int64 {
	counter, _ := strconv.ParseInt(string(change.Value), 10, 64)
	return counter
}

// GetLastingRecords returns the values of the records without an expiry.
func (r *Replica) GetLastingRecords() map[string]string {
	values := map[string]string{}
	for key, record := range r.records {
		if record.ExpiresAtMs == 0 {
			values[key] = string(record.Value)
		}
	}
	return values
}

// CheckBalances fails unless the accounts of RunTransfers add up to 0.
func (r *Replica) CheckBalances() error {
	var sum int64
	for key, record := range r.records {
		if strings.HasPrefix(key, AccountPrefix) {
			sum += parseCounter(record)
		}
	}
	if sum != 0 {
		return fmt.Errorf("the balances add up to %d, expected 0", sum)
	}
	return nil
}

// RunTransfers sends transactions that move money between accounts of different shards, until ctx ends.
func RunTransfers(ctx context.Context, store *client.Client, senderCount int, interval time.Duration, seed uint64) {
	var group sync.WaitGroup
	for sender := range senderCount {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(sender)))
			for clock.Sleep(ctx, interval) == nil && ctx.Err() == nil {
				amount, accounts := 1+random.Int64N(100), random.Perm(accountCount)
				store.Do(ctx, &onelogv1.Request{Operations: []*onelogv1.Operation{
					{Type: request.Increment, Key: fmt.Appendf(nil, "%s%d", AccountPrefix, accounts[0]), Delta: -amount},
					{Type: request.Increment, Key: fmt.Appendf(nil, "%s%d", AccountPrefix, accounts[1]), Delta: amount},
				}})
			}
		})
	}
	group.Wait()
}
