package bench

import (
	"bytes"
	"context"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

type storedRecord struct {
	value     []byte
	version   uint64
	expiresAt time.Time
}

type storedTimer struct {
	put    *onelogv1.Operation
	record storedRecord
}

// storeFault replaces the execution of a request, or returns nil to leave it.
type storeFault func(store *memoryStore, request *onelogv1.Request) *onelogv1.Response

// memoryStore is a linearizable store that executes and answers out of order.
type memoryStore struct {
	reportsExpiry bool
	queue         chan func()

	// lock is a channel, so that simulated time advances while a fault sleeps with it held.
	lock chan struct{}
	// previous holds each key's record before its last write.
	records, previous map[string]storedRecord
	responses         map[string]*onelogv1.Response // by idempotency key
	lastVersion       uint64
	fault             storeFault
	// timers is in the order of the puts. Each runs refundDelay after its deadline, at the next request.
	timers      []storedTimer
	refundDelay time.Duration
	// timeOffset is negative while a timer runs after its time.
	timeOffset time.Duration
}

func newMemoryStore(t *testing.T) *memoryStore {
	store := &memoryStore{
		queue: make(chan func(), 1<<16), records: map[string]storedRecord{}, previous: map[string]storedRecord{},
		responses: map[string]*onelogv1.Response{}, lock: make(chan struct{}, 1),
	}
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for task := range store.queue {
				task()
			}
		})
	}
	t.Cleanup(func() {
		close(store.queue)
		group.Wait()
	})
	return store
}

func (s *memoryStore) getTarget() Target {
	return Target{Drivers: []Driver{s}, Setup: s, ShardCount: 4}
}

func (s *memoryStore) setFault(fault storeFault) {
	s.lock <- struct{}{}
	s.fault = fault
	<-s.lock
}

func (s *memoryStore) Submit(_ context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	message = message.CloneVT()
	s.queue <- func() {
		var response *onelogv1.Response
		s.lock <- struct{}{}
		if s.fault != nil {
			response = s.fault(s, message)
		}
		if response == nil {
			response = s.executeRequest(message)
		}
		<-s.lock
		runtime.Gosched()
		done(response)
	}
}

func (s *memoryStore) executeRequest(message *onelogv1.Request) *onelogv1.Response {
	response := &onelogv1.Response{Outcome: request.Applied}
	s.runTimers()
	if message.Scan != nil {
		for _, key := range slices.Sorted(maps.Keys(s.records)) {
			if record := s.records[key]; strings.HasPrefix(key, string(message.Scan.Prefix)) {
				response.Results = append(response.Results, &onelogv1.Result{Key: []byte(key), Value: record.value, Version: record.version})
			}
		}
		return response
	}
	if message.Idempotency != nil {
		if first, found := s.responses[string(message.Idempotency.Key)]; found {
			return first
		}
		s.responses[string(message.Idempotency.Key)] = response
	}
	for _, operation := range message.Operations {
		result, isApplied := s.executeOperation(operation)
		if !isApplied {
			return &onelogv1.Response{Outcome: request.ConditionFailed, Results: []*onelogv1.Result{result}}
		}
		if operation.OmitsResults {
			result = new(onelogv1.Result)
		}
		response.Results = append(response.Results, result)
	}
	return response
}

func (s *memoryStore) runTimers() {
	for len(s.timers) > 0 && time.Since(s.timers[0].record.expiresAt) >= s.refundDelay {
		timer := s.timers[0]
		s.timers, s.timeOffset = s.timers[1:], time.Until(timer.record.expiresAt)+s.refundDelay
		if key := string(timer.put.Key); s.records[key].version == timer.record.version {
			delete(s.records, key)
			for _, operation := range request.DecodeOnExpiry(timer.put.OnExpiry) {
				s.executeOperation(operation)
			}
		}
	}
	s.timeOffset = 0
}

func (s *memoryStore) executeOperation(operation *onelogv1.Operation) (*onelogv1.Result, bool) {
	key := string(operation.Key)
	current := s.records[key]
	if !current.expiresAt.IsZero() && time.Now().After(current.expiresAt) {
		current = storedRecord{}
	}
	result, next := &onelogv1.Result{Version: current.version, Value: current.value}, storedRecord{value: bytes.Clone(operation.Value)}
	switch operation.Type {
	case onelogv1.OperationType_OPERATION_TYPE_GET:
		if s.reportsExpiry || !strings.Contains(key, "token") || len(s.timers) > 0 {
			result.ExpiresAtMs = uint64(max(current.expiresAt.UnixMilli(), 0))
		}
		return result, true
	case onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
		result.Counter, _ = strconv.ParseInt(string(current.value), 10, 64)
		if operation.Min != nil && result.Counter+operation.Delta < *operation.Min {
			return result, false
		}
		result.Counter += operation.Delta
		next.value = strconv.AppendInt(nil, result.Counter, 10)
	default:
		if operation.Condition != onelogv1.Condition_CONDITION_NONE && operation.ExpectedVersion != current.version {
			return result, false
		}
		if operation.Type == request.Delete {
			s.previous[key], s.records[key] = current, storedRecord{}
			return new(onelogv1.Result), true
		}
		if operation.TtlMs != 0 {
			next.expiresAt = time.Now().Add(s.timeOffset + getLifetime(time.Duration(operation.TtlMs)*time.Millisecond))
		}
	}
	s.lastVersion++
	next.version, result.Version, result.Value = s.lastVersion, s.lastVersion, nil
	s.previous[key], s.records[key] = current, next
	if operation.Type == request.PutWithOnExpiry {
		s.timers = append(s.timers, storedTimer{operation, next})
	}
	return result, true
}
