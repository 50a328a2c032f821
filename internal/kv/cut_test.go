package kv

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestCut_CommitsExactlyTheDecidedIntentsAndCompletesErasures(t *testing.T) {
	newPut := func(key, value string) *nodev1.Intent_Write {
		record := keyspace.AppendRecord(nil, keyspace.Record{Version: 7, Value: []byte(value)})
		return &nodev1.Intent_Write{Key: []byte(key), OperationType: uint32(request.Put), Record: record}
	}
	newCredit := func(key string, delta int64) *nodev1.Intent_Write {
		return &nodev1.Intent_Write{Key: []byte(key), OperationType: uint32(request.Increment), Delta: delta}
	}
	participant, home := &nodev1.AppliedState{LastVersion: 20, Erasures: [][]byte{[]byte("q")}}, &nodev1.AppliedState{}
	addIntent := func(decidedID uint64, writes ...*nodev1.Intent_Write) {
		attemptID := uint64(len(participant.Intents))
		participant.Intents = append(participant.Intents, &nodev1.Intent{AttemptId: attemptID, Id: 10, Writes: writes})
		if part := (&nodev1.Decision_Part{Slot: uint32(keyspace.GetSlot(writes[0].Key)), IntentId: decidedID}); decidedID != 0 {
			home.Decisions = append(home.Decisions, &nodev1.Decision{AttemptId: attemptID, Parts: []*nodev1.Decision_Part{part}})
		}
	}
	addIntent(10, newPut("{p}z", "first"), newPut("{p}z", "last"), newPut("{p}a", "new"), &nodev1.Intent_Write{Key: []byte("{p}read")},
		&nodev1.Intent_Write{Key: []byte("{p}deleted"), OperationType: uint32(request.Delete)}, newCredit("{p}counter", 5), newPut("{q}new", "secret"))
	addIntent(10, newCredit("{p}counter", -2), newCredit("{p}empty", 4))
	addIntent(0, newCredit("{p}counter", 100))
	addIntent(9, newCredit("{p}counter", 1000))
	cut := NewCut()
	cut.AddShard(1, participant)
	cut.AddShard(2, home)

	keys := [][]byte{[]byte("{p}counter"), []byte("{p}deleted"), []byte("{p}read"), []byte("{q}old")}
	slices.SortFunc(keys, compareEngineOrder)
	result := appendResponse(make([]byte, fingerprintSize), &onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Value: []byte("secret")}}})
	var visited []string
	require.NoError(t, cut.VisitRecords(1, 100, func(visit RecordVisitor) error {
		for _, key := range keys {
			require.NoError(t, visit(keyspace.KindData, key, keyspace.Record{Version: 1, Value: []byte("10")}))
		}
		return visit(keyspace.KindIdempotency, []byte("\x01qidentity"), keyspace.Record{Version: 1, Value: result})
	}, func(kind keyspace.Kind, key []byte, record keyspace.Record) error {
		require.NotContains(t, string(record.Value), "secret")
		if kind == keyspace.KindData {
			visited = append(visited, fmt.Sprintf("%s=%s@%d", key, record.Value, record.Version))
		}
		return nil
	}))
	require.Equal(t, []string{"{p}a=new@7", "{p}counter=13@120", "{p}empty=4@120", "{p}read=10@1", "{p}z=last@7"}, visited)
}

// An archive has an expired record that a compaction has dropped before the prepare.
func TestCut_CommitsAnIncrementOfAnExpiredRecordAsTheShardDoes(t *testing.T) {
	for _, expiredValue := range []string{"70", "no integer"} {
		shard := newTestShard(t)
		shard.executeRequest(buildPut("counter", []byte(expiredValue), 10))
		shard.applyAll()
		archived := shard.state.GetMemtables()[0]
		shard.flushAll()
		shard.now += 1000
		clear(shard.engine)
		shard.restartShard()
		credit := []*onelogv1.Operation{{Type: request.Increment, Key: []byte("counter"), Delta: 5}}
		intentID := shard.executeRequest(&onelogv1.Request{Step: &onelogv1.Step{Type: request.Prepare, AttemptId: 1}, Operations: credit}).IntentId
		shard.applyAll()

		state := shard.state.Export()
		state.Index, state.Term, state.Membership = 1, 1, &nodev1.Membership{}
		require.Equal(t, nodev1.Intent_MODE_ESCROW, state.Intents[0].Writes[0].Mode)
		cut, part := NewCut(), &nodev1.Decision_Part{Slot: uint32(keyspace.GetSlot(credit[0].Key)), IntentId: intentID}
		cut.AddShard(1, state)
		cut.AddShard(2, &nodev1.AppliedState{Decisions: []*nodev1.Decision{{AttemptId: 1, Parts: []*nodev1.Decision_Part{part}}}})
		var visited []string
		require.NoError(t, cut.VisitRecords(1, 100, func(visit RecordVisitor) error {
			changes := snapshot.Changes{Records: snapshot.NewTableReader(archived)}
			return snapshot.Pipe(t.Context(), func(ctx context.Context, send snapshot.SendFunc) error {
				return snapshot.Pipe(ctx, func(_ context.Context, send snapshot.SendFunc) error { return snapshot.WriteEmpty(state, send) },
					func(receive snapshot.ReceiveFunc) error { return snapshot.Merge(ctx, receive, changes, send) })
			}, func(receive snapshot.ReceiveFunc) error {
				_, err := snapshot.Read(t.Context(), receive, nil, func(key, encoded []byte) error {
					record, err := keyspace.DecodeRecord(encoded)
					require.NoError(t, err)
					return visit(keyspace.KindData, key[keyspace.PrefixSize:], record)
				})
				return err
			})
		}, func(_ keyspace.Kind, _ []byte, record keyspace.Record) error {
			visited = append(visited, fmt.Sprintf("%s until %d", record.Value, record.ExpiresAt))
			return nil
		}))

		shard.executeRequest(&onelogv1.Request{Step: &onelogv1.Step{Type: request.Commit, AttemptId: 1, IntentId: intentID}})
		committed := shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{buildGet("counter")}}).Results[0]
		require.Equal(t, "5", string(committed.Value))
		require.Equal(t, []string{"5 until 0"}, visited)
	}
}
