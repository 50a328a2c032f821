package history

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

type defect string

const (
	noDefect            defect = "none"
	losesWrites         defect = "loses acknowledged writes"
	appliesRefused      defect = "applies writes that it reports as not applied"
	skipsDeduplication  defect = "executes retries again"
	readsOldState       defect = "serves linearizable reads from an old state"
	restartsVersions    defect = "restarts versions after a delete"
	expiresEarly        defect = "expires records early"
	expiresLate         defect = "expires records 3 s late"
	lacksClocks         defect = "starts TTLs 10 s later, as documented"
	neverExpires        defect = "never expires records"
	refusesValidRequest defect = "refuses valid requests"
	forgetsCancellation defect = "executes a request after its cancellation"
	cancelsApplied      defect = "cancels an identity that has a result"
	misordersAppends    defect = "assigns digits that fall"
	ignoresReverse      defect = "ignores reverse"
	ignoresChecks       defect = "ignores checks"
)

// memoryStore is a single-node store that loses requests and responses, and
// has one optional defect.
type memoryStore struct {
	mutex       sync.Mutex
	random      *rand.Rand
	defect      defect
	lastVersion uint64
	records     map[string]*onelogv1.Result
	oldRecords  map[string]*onelogv1.Result
	responses   map[string]*onelogv1.Response
}

func newFailure(outcome onelogv1.Outcome, code onelogv1.ErrorCode) *onelogv1.Response {
	return &onelogv1.Response{Outcome: outcome, Error: &onelogv1.Error{Code: code}}
}

func (s *memoryStore) Do(_ context.Context, request *onelogv1.Request) *onelogv1.Response {
	time.Sleep(time.Millisecond)
	defer time.Sleep(time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.random.IntN(100) {
	case 0:
		s.executeOnce(request)
		fallthrough
	case 1:
		return newFailure(onelogv1.Outcome_OUTCOME_UNKNOWN, onelogv1.ErrorCode_ERROR_CODE_TIMEOUT)
	case 2:
		if s.defect == appliesRefused {
			s.executeOnce(request)
		}
		return newFailure(onelogv1.Outcome_OUTCOME_NOT_APPLIED, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	case 3:
		if s.defect == refusesValidRequest {
			return newFailure(onelogv1.Outcome_OUTCOME_NOT_APPLIED, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
		}
		if s.defect == losesWrites || s.defect == readsOldState && !(&Call{Request: request}).IsWrite() {
			return s.executeRequest(request, maps.Clone(s.oldRecords))
		}
	}
	return s.executeOnce(request)
}

func (s *memoryStore) executeOnce(request *onelogv1.Request) *onelogv1.Response {
	identity := fmt.Sprint(request.Session.GetClientId(), request.Session.GetSequence(), string(request.Idempotency.GetKey()))
	if len(request.Operations) > 0 && request.Operations[0].Type == onelogv1.OperationType_OPERATION_TYPE_RESOLVE {
		return s.resolveIdentity(identity)
	}
	if response := s.responses[identity]; response != nil && s.defect != skipsDeduplication {
		return response
	}
	s.oldRecords = maps.Clone(s.records)
	response := s.executeRequest(request, s.records)
	if request.Session != nil || request.Idempotency != nil {
		s.responses[identity] = response
	}
	return response
}

func (s *memoryStore) resolveIdentity(identity string) *onelogv1.Response {
	stored := s.responses[identity]
	if stored == nil || s.defect == cancelsApplied {
		stored = newFailure(onelogv1.Outcome_OUTCOME_NOT_APPLIED, onelogv1.ErrorCode_ERROR_CODE_CANCELLED)
	}
	if s.defect != forgetsCancellation {
		s.responses[identity] = stored
	}
	return &onelogv1.Response{
		Outcome: onelogv1.Outcome_OUTCOME_APPLIED, Results: stored.Results, FailedIndex: stored.FailedIndex,
		Resolution: &onelogv1.Resolution{Outcome: stored.Outcome, Error: stored.Error},
	}
}

func (s *memoryStore) executeRequest(request *onelogv1.Request, records map[string]*onelogv1.Result) *onelogv1.Response {
	response := &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_APPLIED}
	if request.Scan != nil {
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if strings.HasPrefix(key, string(request.Scan.Prefix)) {
				response.Results = append(response.Results, records[key])
			}
		}
		if request.Scan.Reverse && s.defect != ignoresReverse {
			slices.Reverse(response.Results)
		}
		if limit := int(request.Scan.Limit); limit != 0 && len(response.Results) > limit {
			response.Results, response.More = response.Results[:limit], true
		}
		return response
	}
	now, original := uint64(time.Now().UnixMilli()), maps.Clone(records)
	for index, operation := range request.Operations {
		key := string(operation.Key)
		if operation.Type == appendType && s.defect == misordersAppends {
			key += fmt.Sprintf("%020d", 1<<60-s.lastVersion)
		} else if operation.Type == appendType {
			key += fmt.Sprintf("%020d", s.lastVersion+1)
		}
		current := records[key]
		if current == nil || current.ExpiresAtMs != 0 && current.ExpiresAtMs <= now && s.defect != neverExpires {
			current = &onelogv1.Result{}
		}
		state := record{isPresent: current.Version != 0, value: string(current.Value), version: current.Version}
		if !state.satisfiesCondition(operation) && (operation.Type != checkType || s.defect != ignoresChecks) {
			clear(records)
			maps.Copy(records, original)
			return &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_CONDITION_FAILED, FailedIndex: uint32(index), Results: []*onelogv1.Result{current}}
		}
		s.lastVersion++
		next := &onelogv1.Result{Key: []byte(key), Version: s.lastVersion, Value: operation.Value}
		if s.defect == restartsVersions {
			next.Version = current.Version + 1
		}
		if operation.TtlMs != 0 {
			next.ExpiresAtMs = now + operation.TtlMs + map[defect]uint64{expiresLate: 3000, lacksClocks: 10_000}[s.defect]
		}
		if operation.TtlMs != 0 && s.defect == expiresEarly {
			next.ExpiresAtMs = now
		}
		switch records[key] = next; operation.Type {
		case onelogv1.OperationType_OPERATION_TYPE_GET, checkType:
			next, records[key] = current, current
		case onelogv1.OperationType_OPERATION_TYPE_DELETE:
			next.Version = 0
		case onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
			next.Counter = current.Counter + operation.Delta
			next.Value = strconv.AppendInt(nil, next.Counter, 10)
		}
		if next.Version == 0 {
			delete(records, key)
		}
		response.Results = append(response.Results, next)
	}
	return response
}

func recordHistory(t *testing.T, storeDefect defect) History {
	return recordWorkload(t, storeDefect, false)
}

func recordWorkload(t *testing.T, storeDefect defect, hasStatements bool) (calls History) {
	synctest.Test(t, func(t *testing.T) {
		store := &memoryStore{
			random: rand.New(rand.NewPCG(1, 1)), defect: storeDefect, oldRecords: map[string]*onelogv1.Result{},
			records: map[string]*onelogv1.Result{}, responses: map[string]*onelogv1.Response{},
		}
		workload := NewWorkload(Config{Clients: []Client{store}, Seed: 1, GroupCount: 1, MeanInterval: 5 * time.Millisecond, HasStatements: hasStatements})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		workload.Run(ctx)
		require.NoError(t, workload.Finish(t.Context()))
		calls = workload.GetHistory()
	})
	return calls
}

func TestCheck_AcceptsCorrectStoreWithUnknownOutcomes(t *testing.T) {
	report, err := Check(recordHistory(t, noDefect), CheckOptions{OutputDirectory: t.TempDir()})
	require.NoError(t, err)
	require.Zero(t, report.ViolationCount, report.String())
	require.Positive(t, report.UnknownWriteCount)
	require.Empty(t, report.OutputFiles)
	for _, check := range report.Checks {
		require.Positive(t, check.CheckedCount, check.Name)
	}
}

func TestCheck_AcceptsTheLaterStartOfATTLWithoutMostClocks(t *testing.T) {
	report, err := Check(recordHistory(t, lacksClocks), CheckOptions{})
	require.NoError(t, err)
	require.Zero(t, report.ViolationCount, report.String())
}

func TestCheck_DetectsEachDefect(t *testing.T) {
	for storeDefect, expectedChecks := range map[defect][]string{
		losesWrites:         {CheckLinearizable, CheckExactlyOnce, CheckSerializable, CheckConservation},
		appliesRefused:      {CheckLinearizable, CheckExactlyOnce, CheckSerializable, CheckConservation},
		skipsDeduplication:  {CheckLinearizable, CheckExactlyOnce, CheckRetries, CheckSerializable, CheckConservation},
		readsOldState:       {CheckLinearizable, CheckSerializable},
		restartsVersions:    {CheckLinearizable, CheckVersions, CheckSerializable},
		expiresEarly:        {CheckExpiry},
		expiresLate:         {CheckExpiry},
		neverExpires:        {CheckExpiry},
		refusesValidRequest: {CheckErrors},
	} {
		t.Run(string(storeDefect), func(t *testing.T) {
			report, err := Check(recordHistory(t, storeDefect), CheckOptions{OutputDirectory: t.TempDir()})
			require.NoError(t, err)
			for _, check := range report.Checks {
				if slices.Contains(expectedChecks, check.Name) {
					require.Positive(t, check.ViolationCount, check.Name)
				}
			}
			require.NotEmpty(t, report.OutputFiles)
			for _, path := range report.OutputFiles {
				require.FileExists(t, path)
			}
		})
	}
}

func TestCheck_DetectsEachDefectOfStatements(t *testing.T) {
	for storeDefect, expectedChecks := range map[defect][]string{
		noDefect:            nil,
		forgetsCancellation: {CheckRetries},
		cancelsApplied:      {CheckRetries},
		misordersAppends:    {CheckLinearizable, CheckSerializable},
		ignoresReverse:      {CheckLinearizable, CheckSerializable},
		ignoresChecks:       {CheckLinearizable},
	} {
		t.Run(string(storeDefect), func(t *testing.T) {
			report, err := Check(recordWorkload(t, storeDefect, true), CheckOptions{})
			require.NoError(t, err)
			require.Equal(t, storeDefect == noDefect, report.ViolationCount == 0, report.String())
			for _, check := range report.Checks {
				require.True(t, check.ViolationCount > 0 || !slices.Contains(expectedChecks, check.Name), check.Name)
			}
		})
	}
}

func TestCheck_ReportsExceededStepLimitAsViolation(t *testing.T) {
	// No order of the unknown increments explains the read, and there are 2^40 subsets.
	target, random := &partition{name: "a"}, rand.New(rand.NewPCG(1, 1))
	read := &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_APPLIED, Results: []*onelogv1.Result{{Version: 1}}}
	calls := History{{Request: &onelogv1.Request{Operations: []*onelogv1.Operation{target.newGet(totalKey)}}, Attempts: []Attempt{{2, 3, read}}}}
	for range 40 {
		calls = append(calls, &Call{
			Request:  &onelogv1.Request{Operations: []*onelogv1.Operation{target.newIncrement(totalKey, random)}},
			Attempts: []Attempt{{0, 1, newFailure(onelogv1.Outcome_OUTCOME_UNKNOWN, onelogv1.ErrorCode_ERROR_CODE_TIMEOUT)}},
		})
	}
	report, err := Check(calls, CheckOptions{MaxStepCount: 10_000})
	require.NoError(t, err)
	require.Equal(t, CheckLinearizable, report.Checks[0].Name)
	require.Equal(t, 1, report.Checks[0].ViolationCount)
	require.Contains(t, report.String(), "exceeded its limit of 10000 steps")
}
