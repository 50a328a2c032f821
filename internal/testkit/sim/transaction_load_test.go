package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/history"
	"github.com/dorellpay/onelog/internal/testkit/history/serializability"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// The balances are low, so that many debits meet their floor.
	initialBalance, maxAmount = 12, 9
	transactionTimeout        = 3 * time.Second
)

// transactionLoad sends transactions on a few accounts in all shards, and checks that their history is strictly
// serializable, conserves money, and never shows a balance below its floor. An account has a balance, a register and a statement.
type transactionLoad struct {
	*simulation
	tags      []string
	startTime time.Time
	// stop ends the callers, and waits for the outcomes of their last requests.
	stop       func()
	valueCount atomic.Uint64
	// hasConditions adds transactions with several conditions.
	hasConditions atomic.Bool

	mutex   sync.Mutex
	history []serializability.Transaction
	calls   history.History
	// searchedCount counts the responses that history.CheckOutcomes has covered.
	searchedCount int
	// transferCount counts the applied transfers, and declinedCount those that have met a floor.
	transferCount, declinedCount int
	// maxLatency is that of the slowest request.
	maxLatency time.Duration
}

// startTransactions starts callerCount callers, which each pause for up to maxPause between requests.
func (s *simulation) startTransactions(accountCount, callerCount int, maxPause time.Duration) *transactionLoad {
	l := &transactionLoad{simulation: s, startTime: time.Now()}
	var opening []*onelogv1.Operation
	for index := range accountCount {
		shard := s.listDataShards()[index%s.options.shardCount]
		l.tags = append(l.tags, "{"+string(s.getKey(shard, fmt.Sprint("account", index)))+"}")
		opening = append(opening, &onelogv1.Operation{Type: request.Put, Key: []byte(l.tags[index] + "balance"), Value: []byte(strconv.Itoa(initialBalance))})
	}
	l.sendUntilDefinite(&onelogv1.Request{Operations: opening}, nil)
	// The checker needs the put to end before any increment starts.
	time.Sleep(time.Millisecond)
	l.stop = runInBackground(s.ctx, func(ctx context.Context) {
		var callers sync.WaitGroup
		defer callers.Wait()
		for index := range callerCount {
			random := rand.New(rand.NewPCG(s.options.seed, uint64(1000+index)))
			callers.Go(func() {
				for clock.Sleep(ctx, time.Microsecond+drawDuration(random, maxPause)) == nil {
					l.sendRandomRequest(random)
				}
			})
		}
	})
	return l
}

func (l *transactionLoad) newUniqueValue() []byte { return fmt.Append(nil, "v", l.valueCount.Add(1)) }

// drawAccounts returns distinct accounts. The first one of the load is among them most of the time.
func (l *transactionLoad) drawAccounts(random *rand.Rand, count int) (tags []string) {
	for _, index := range random.Perm(len(l.tags))[:count] {
		tags = append(tags, l.tags[index])
	}
	if !slices.Contains(tags, l.tags[0]) && random.IntN(2) == 0 {
		tags[random.IntN(count)] = l.tags[0]
	}
	return tags
}

func newOperation(operationType onelogv1.OperationType, tag, name string) *onelogv1.Operation {
	return &onelogv1.Operation{Type: operationType, Key: []byte(tag + name)}
}

func (l *transactionLoad) drawTransfer(random *rand.Rand) []*onelogv1.Operation {
	tags, amount := l.drawAccounts(random, 3), 1+random.Int64N(maxAmount)
	debit, credit := newOperation(request.Increment, tags[0], "balance"), newOperation(request.Increment, tags[1], "balance")
	debit.Delta, debit.Min, debit.OmitsResults = -amount, new(int64), random.IntN(3) > 0
	credit.Delta, credit.OmitsResults = amount, random.IntN(3) > 0
	operations := []*onelogv1.Operation{debit, credit}
	if random.IntN(4) == 0 {
		fee := newOperation(request.Increment, tags[2], "balance")
		fee.Delta, fee.Condition, credit.Delta = 1, onelogv1.Condition_CONDITION_PRESENT, amount-1
		operations = append(operations, fee)
	}
	if random.IntN(4) == 0 {
		for _, tag := range tags[:2] {
			entry := newOperation(request.Append, tag, "entries/")
			entry.Value, operations = l.newUniqueValue(), append(operations, entry)
		}
	}
	random.Shuffle(len(operations), func(a, b int) { operations[a], operations[b] = operations[b], operations[a] })
	if random.IntN(8) == 0 {
		operations = append(operations, newOperation(request.Get, tags[random.IntN(3)], "balance"))
	}
	return operations
}

// drawRegisterUpdate reads some registers and writes others, which any weaker isolation turns into a cycle.
func (l *transactionLoad) drawRegisterUpdate(random *rand.Rand) (operations []*onelogv1.Operation) {
	for _, tag := range l.drawAccounts(random, 2+random.IntN(2)) {
		operation := newOperation(pickOne(random, request.Get, request.Put), tag, "register")
		if operation.Type == request.Put {
			operation.Value = l.newUniqueValue()
		}
		operations = append(operations, operation)
	}
	return operations
}

// drawConditions creates, deletes or checks some registers, or debits two accounts, so that any operation can be the one that fails.
func (l *transactionLoad) drawConditions(random *rand.Rand) (operations []*onelogv1.Operation) {
	tags, operationType := l.drawAccounts(random, 3), pickOne(random, request.Put, request.Delete, request.Check, request.Check, request.Increment)
	if operationType == request.Increment {
		amount := 1 + random.Int64N(maxAmount)
		operations = []*onelogv1.Operation{newDelta([]byte(tags[0]+"balance"), 2*amount), newDelta([]byte(tags[1]+"balance"), -amount), newDelta([]byte(tags[2]+"balance"), -amount)}
		operations[1].Min, operations[2].Min = new(int64), new(int64)
		return operations
	}
	for _, tag := range tags {
		operation := newOperation(operationType, tag, "register")
		if operationType == request.Check || random.IntN(4) == 0 {
			operation.Condition = pickOne(random, onelogv1.Condition_CONDITION_ABSENT, onelogv1.Condition_CONDITION_PRESENT)
		}
		if operationType == request.Put {
			operation.Value = l.newUniqueValue()
		}
		operations = append(operations, operation)
	}
	return operations
}

func (l *transactionLoad) newAudit(random *rand.Rand) (audit *onelogv1.Request) {
	audit = &onelogv1.Request{}
	for _, index := range random.Perm(len(l.tags)) {
		audit.Operations = append(audit.Operations, newOperation(request.Get, l.tags[index], "balance"))
	}
	return audit
}

func (l *transactionLoad) sendRandomRequest(random *rand.Rand) {
	tag, consistency := l.drawAccounts(random, 1)[0], pickOne(random, linearizable, onelogv1.Consistency_CONSISTENCY_FOLLOWER)
	var operations []*onelogv1.Operation
	switch choice := random.IntN(20); {
	case l.hasConditions.Load() && random.IntN(3) > 0:
		operations = l.drawConditions(random)
	case choice < 10:
		operations = l.drawTransfer(random)
	case choice < 13:
		operations = l.drawRegisterUpdate(random)
	case choice < 14:
		l.sendOnce(l.newAudit(random))
	case choice < 16:
		l.sendOnce(&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte(tag + "entries/"), Limit: request.MaxScanLimit, Consistency: consistency}})
	default:
		l.sendOnce(newGet([]byte(tag+pickOne(random, "balance", "balance", "register")), consistency))
	}
	switch message := (&onelogv1.Request{Operations: operations}); {
	case len(operations) == 0:
	case request.IsRead(message) || random.IntN(4) == 0:
		// The client gives a write a session.
		l.sendOnce(message)
	default:
		l.sendUntilDefinite(message, random)
	}
}

func (l *transactionLoad) sendOnce(message *onelogv1.Request) *onelogv1.Response {
	startTime := time.Since(l.startTime)
	response := l.sendThroughClient(message, transactionTimeout)
	l.recordResponse(message, response, startTime)
	return response
}

// sendUntilDefinite repeats a write under one idempotency key, whatever ends the load. Unless random is
// nil, it sometimes gives up a transmission early, and lets a repeat or a resolve race the running attempt.
func (l *transactionLoad) sendUntilDefinite(message *onelogv1.Request, random *rand.Rand) {
	startTime := time.Since(l.startTime)
	message.Idempotency = &onelogv1.Idempotency{Key: l.newUniqueValue()}
	for next := message; ; {
		timeout := transactionTimeout
		if random != nil && random.IntN(8) == 0 {
			timeout = time.Millisecond + drawDuration(random, 4*l.options.maxLogLatency)
		}
		response := l.sendThroughClient(next, timeout)
		if response.Resolution != nil {
			response.Outcome = response.Resolution.Outcome
		}
		if response.Error == nil || l.ctx.Err() != nil {
			l.recordResponse(message, response, startTime)
			return
		}
		if random != nil && random.IntN(2) == 0 {
			next = &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resolve, Key: message.Operations[0].Key}}, Idempotency: message.Idempotency}
		}
		if timeout == transactionTimeout {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (l *transactionLoad) recordResponse(message *onelogv1.Request, response *onelogv1.Response, startTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	transaction := serializability.Transaction{StartTime: startTime, EndTime: time.Since(l.startTime), IsUnknown: response.Outcome == request.Unknown}
	l.maxLatency = max(l.maxLatency, transaction.EndTime-startTime)
	l.calls = append(l.calls, &history.Call{Request: message, Attempts: []history.Attempt{{CallTime: startTime, ReturnTime: transaction.EndTime, Response: response}}})
	switch {
	case response.Outcome == request.ConditionFailed:
		l.declinedCount++
		if failed := message.Operations[response.FailedIndex]; failed.Min == nil && !bytes.HasSuffix(failed.Key, []byte("register")) {
			l.reportViolation("operation %d has failed without a floor: %v", response.FailedIndex, message)
		}
		return
	case response.Outcome == request.NotApplied, transaction.IsUnknown && request.IsRead(message):
		if code := response.Error.GetCode(); code == onelogv1.ErrorCode_ERROR_CODE_INVALID || code == onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			l.reportViolation("a valid request was refused: %v", response)
		}
		return
	case message.Scan != nil:
		list := serializability.Operation{Type: serializability.ReadList, Key: string(message.Scan.Prefix)}
		for _, result := range response.Results {
			list.Values = append(list.Values, string(result.Value))
		}
		transaction.Operations = append(transaction.Operations, list)
	}
	for index, operation := range message.Operations {
		result := &onelogv1.Result{}
		if !transaction.IsUnknown {
			result = response.Results[index]
		}
		if result.Counter < 0 || len(result.Value) > 0 && result.Value[0] == '-' {
			l.reportViolation("operation %d shows a balance below its floor: %v", index, response)
		}
		if operation.Min != nil && !transaction.IsUnknown {
			l.transferCount++
		}
		transaction.Operations = append(transaction.Operations, convertOperation(operation, result))
	}
	l.history = append(l.history, transaction)
}

func convertOperation(operation *onelogv1.Operation, result *onelogv1.Result) serializability.Operation {
	converted := serializability.Operation{Key: string(operation.Key), Value: string(operation.Value), Delta: operation.Delta, Version: result.Version}
	switch operation.Type {
	case request.Get:
		converted.Type, converted.Value, converted.HasValue = serializability.Read, string(result.Value), true
	case request.Check:
		converted.Type = serializability.Read
	case request.Delete:
		converted.Type = serializability.Delete
	case request.Put:
		converted.Type = serializability.Put
	case request.Append:
		converted.Type = serializability.Append
	default:
		converted.Type, converted.Value = serializability.Increment, strconv.FormatInt(result.Counter, 10)
	}
	return converted
}

// checkTransactionsEnded fails while any replica has an intent or a decision.
func (s *simulation) checkTransactionsEnded() error {
	for _, machine := range s.nodes {
		status, _ := machine.getStatus()
		for _, replica := range status.GetReplicas() {
			if replica.IsLeader && replica.IntentCount+replica.DecisionCount > 0 {
				return fmt.Errorf("shard %d on %s has %d intents and %d decisions", replica.ShardId, machine.host, replica.IntentCount, replica.DecisionCount)
			}
		}
	}
	return nil
}

func (l *transactionLoad) countTransfers() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.transferCount
}

// healUntilTransfer follows faults that have kept a shard unavailable from the start. The
// checker audits only balances that a transfer has connected, so healAndCheck needs one.
func (l *transactionLoad) healUntilTransfer() {
	l.healAll()
	defer runInBackground(l.ctx, l.trustDisksOfReducedShards)()
	l.waitUntil(recoveryTimeout, "an applied transfer", func() error {
		if l.countTransfers() == 0 {
			return errors.New("transferCount is 0")
		}
		return nil
	})
}

// healAndCheck ends every fault and the load, and checks the history with the final state.
func (l *transactionLoad) healAndCheck() {
	l.healAll()
	// The last requests need the same operator as healAndVerify does.
	defer runInBackground(l.ctx, l.trustDisksOfReducedShards)()
	l.stop()
	// No request meets the intents meanwhile, so the servers finish them by themselves.
	l.waitUntil(recoveryTimeout, "the end of all transactions", l.checkTransactionsEnded)
	finalReads := []*onelogv1.Request{l.newAudit(rand.New(rand.NewPCG(0, 0)))}
	for _, tag := range l.tags {
		finalReads = append(finalReads, newGet([]byte(tag+"register"), linearizable),
			&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte(tag + "entries/"), Limit: request.MaxScanLimit}})
	}
	for _, read := range finalReads {
		l.waitUntil(recoveryTimeout, "a final read", func() error {
			if response := l.sendOnce(read); response.Error != nil {
				return errors.New(response.Error.Message)
			}
			return nil
		})
	}
	result := serializability.Check(l.history)
	l.logEvent("%d transactions, %d transfers, %d declined: %+v", len(l.history), l.transferCount, l.declinedCount, result)
	for _, finding := range result.Findings {
		for _, index := range finding.Transactions {
			l.logEvent("transaction %d: %.600s", index, fmt.Sprintf("%+v", l.history[index]))
		}
		l.reportViolation("%s: %s", finding.Kind, finding.Message)
	}
	require.Positive(l.t, result.AuditCount)
	outcomes := history.CheckOutcomes(l.calls)
	l.searchedCount = outcomes.CheckedCount
	l.logEvent("the search for a serial order has covered %d responses of %d calls", l.searchedCount, len(l.calls))
	for _, example := range outcomes.Examples {
		l.reportViolation("%s", example)
	}
}
