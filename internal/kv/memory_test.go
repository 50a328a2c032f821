package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const largeRecordCount = 32

// newLargeShard returns a shard whose tables hold large values, and a get of each.
func newLargeShard(t *testing.T, ttl uint64) (shard *testShard, gets []*onelogv1.Operation) {
	shard = newTestShard(t)
	for index := range largeRecordCount {
		key := fmt.Sprint("{large}", index)
		shard.executeRequest(buildPut(key, make([]byte, request.MaxValueSize), ttl))
		gets = append(gets, buildGet(key))
	}
	shard.applyAll()
	shard.flushAll()
	return shard, gets
}

// executeCharged returns nil if the task lacks memory.
func (s *testShard) executeCharged(task *Task, account *budget.Account) *onelogv1.Response {
	for task.SetAccount(account, 0); !task.LacksMemory(); {
		if response := s.evaluator.EvaluateRequest(task, s.now, &s.scratch); response != nil {
			return response
		} else if !task.LacksMemory() {
			s.fetchRecords(task)
		}
	}
	return nil
}

func TestLargeTransaction_HoldsOnlyTheValuesThatDecideIt(t *testing.T) {
	for name, test := range map[string]struct {
		convert  func(*onelogv1.Operation)
		expected onelogv1.Outcome
	}{
		"gets":       {func(*onelogv1.Operation) {}, request.NotApplied},
		"increments": {func(o *onelogv1.Operation) { o.Type = request.Increment }, request.NotApplied},
		"conditions that hold": {
			func(o *onelogv1.Operation) {
				o.Type, o.Condition = request.Delete, onelogv1.Condition_CONDITION_PRESENT
			}, request.Applied,
		},
		"conditions that fail": {
			func(o *onelogv1.Operation) {
				o.Type, o.Condition = request.Delete, onelogv1.Condition_CONDITION_VERSION
			}, request.ConditionFailed,
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard, operations := newLargeShard(t, 0)
			for _, operation := range operations {
				test.convert(operation)
			}
			pool, task := budget.New(1<<30), newTask(&onelogv1.Request{Operations: operations})
			response := shard.executeCharged(task, pool.NewAccount())
			require.Equal(t, test.expected, response.Outcome)
			require.GreaterOrEqual(t, pool.GetUsage(), request.GetResultCharge(request.GetResultSize(response)))
			require.Less(t, pool.GetUsage(), request.GetResultCharge(6<<20))
			task.ReleaseMemory()
			require.Zero(t, pool.GetUsage())
		})
	}
}

func TestLargeTransaction_ReadsPastValuesThatExpireOrAreReplaced(t *testing.T) {
	_, gets := newLargeShard(t, 10)
	var replaced []*onelogv1.Operation
	for _, get := range gets {
		replaced = append(replaced, buildPut(string(get.Key), nil, 10).Operations[0], get)
	}
	for _, operations := range [][]*onelogv1.Operation{gets, replaced} {
		shard, _ := newLargeShard(t, 10)
		shard.executeRequest(buildPut("{large}last", []byte("last"), 0))
		if shard.applyAll(); len(operations) == len(gets) {
			shard.now += 100
		}
		response := shard.executeCharged(newTask(&onelogv1.Request{Operations: append(operations, buildGet("{large}last"))}), nil)
		require.Equal(t, "last", string(response.Results[len(operations)].Value))
	}
}

func TestTask_HasNoEffectWithoutMemoryForItsResults(t *testing.T) {
	shard, message := newTestShard(t), buildIncrement(1, 1, 5000)
	shard.executeRequest(buildPut("{large}0", make([]byte, request.MaxValueSize), 0))
	shard.applyAll()
	message.Operations[0].Key = []byte("{large}counter")
	message.Operations = append(message.Operations, buildGet("{large}0"))
	full := budget.New(16 << 20)
	// What one account holds beyond its share takes nothing from others.
	for range 4 {
		full.NewAccount().Charge(full.GetLimit() / 4)
	}
	task := newTask(message)
	require.Nil(t, shard.executeCharged(task, full.NewAccount()))
	require.Zero(t, shard.evaluator.GetEntrySize())

	message.MaxResultSize = request.MaxValueSize
	require.Nil(t, shard.executeCharged(newTask(message), nil))
	message.MaxResultSize = task.NewMemoryRefusal().Error.RequiredResultSize
	require.EqualValues(t, 1, shard.executeCharged(newTask(message), nil).Results[0].Counter)
}
