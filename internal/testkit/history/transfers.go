package history

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	accountCount = 8
	// The amounts are near the balances, so that many debits meet their floor.
	maxAmount = 9
)

// ledger generates the calls across partition keys. Each account has a balance and a register.
type ledger struct{ seed uint64 }

func (l ledger) newOperation(operationType onelogv1.OperationType, account int, name string) *onelogv1.Operation {
	return &onelogv1.Operation{Type: operationType, Key: fmt.Appendf(nil, "{ledger-%d-%d}/%s", l.seed, account, name)}
}

// newAudit reads one key of every account.
func (l ledger) newAudit(random *rand.Rand, name string) *onelogv1.Request {
	audit := &onelogv1.Request{}
	for _, account := range random.Perm(accountCount) {
		audit.Operations = append(audit.Operations, l.newOperation(onelogv1.OperationType_OPERATION_TYPE_GET, account, name))
	}
	return audit
}

func (l ledger) newIncrement(random *rand.Rand, account int, delta int64) *onelogv1.Operation {
	increment := l.newOperation(onelogv1.OperationType_OPERATION_TYPE_INCREMENT, account, "balance")
	if increment.Delta, increment.OmitsResults = delta, random.IntN(2) == 0; delta < 0 {
		increment.Min = new(int64)
	}
	return increment
}

// generateRequest takes a value that is unique in the history.
func (l ledger) generateRequest(random *rand.Rand, value string, isFirst bool) *onelogv1.Request {
	accounts, amount := random.Perm(accountCount), 1+random.Int64N(maxAmount)
	var operations []*onelogv1.Operation
	switch choice := random.IntN(10); {
	case isFirst:
		operations = append(operations, l.newIncrement(random, accounts[0], 3*maxAmount))
	case choice < 5:
		operations = append(operations, l.newIncrement(random, accounts[0], -amount), l.newIncrement(random, accounts[1], amount))
		switch choice {
		case 0:
			operations[1].Delta--
			operations = append(operations, l.newIncrement(random, accounts[2], 1))
		case 1:
			// With two floors, a decline also reports that the earlier one has held.
			operations[1].Delta += amount
			operations = append(operations, l.newIncrement(random, accounts[2], -amount))
		}
		random.Shuffle(len(operations), func(a, b int) { operations[a], operations[b] = operations[b], operations[a] })
	case choice < 7:
		// Any weaker isolation turns these into a cycle.
		put := l.newOperation(onelogv1.OperationType_OPERATION_TYPE_PUT, accounts[1], "register")
		put.Value = []byte(value)
		operations = append(operations, l.newOperation(onelogv1.OperationType_OPERATION_TYPE_GET, accounts[0], "register"), put)
	case choice < 9:
		return l.newAudit(random, [...]string{"balance", "register"}[choice-7])
	default:
		operations = append(operations, l.newOperation(onelogv1.OperationType_OPERATION_TYPE_GET, accounts[0], "balance"))
		return &onelogv1.Request{Operations: operations, Consistency: onelogv1.Consistency_CONSISTENCY_FOLLOWER}
	}
	return &onelogv1.Request{Operations: operations}
}

// runLedgerStep gives every write an identity with which Finish can learn its outcome.
func (w *Workload) runLedgerStep(ctx context.Context, current *worker) {
	identity := fmt.Sprintf("%d-%d", current.index, len(current.calls))
	call := current.addCall(ledger{w.config.Seed}.generateRequest(current.random, identity, len(current.calls) == 0))
	if call.IsInLedger = true; call.IsWrite() {
		call.Request.Idempotency = &onelogv1.Idempotency{Key: []byte(identity)}
	}
	response := w.attemptCall(ctx, current, call)
	if call.IsWrite() && (!isDefinite(response) || current.random.IntN(8) == 0) {
		w.attemptCall(ctx, current, call)
	}
}

// auditLedger is the final read of the ledger.
func (w *Workload) auditLedger(ctx context.Context, current *worker) error {
	for _, name := range []string{"balance", "register"} {
		call := current.addCall(ledger{w.config.Seed}.newAudit(current.random, name))
		call.IsInLedger, call.IsFinalRead = true, true
		err := w.attemptUntilDefinite(ctx, current, call)
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFloors requires that no response shows a balance of the ledger below 0.
func checkFloors(calls History, result *CheckResult) {
	for _, call := range calls {
		for _, observed := range call.Summarize().Response.Results {
			if result.CheckedCount++; observed.Counter < 0 || bytes.HasPrefix(observed.Value, []byte("-")) {
				result.addViolation("a balance is below its floor: %v", call)
			}
		}
	}
}
