package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dorellpay/onelog/client"
)

const (
	maxKeySize = 1024
	// refusedReceipt is the receipt of a transfer that will never be credited. That of a credit is empty.
	refusedReceipt = "refused"
)

var (
	errInsufficientFunds = errors.New("declined: insufficient funds")
	errReusedID          = errors.New("the transfer ID was used with another destination or amount")
	errRefunded          = errors.New("declined: the destination's balance cannot take the amount, which was returned")
)

// transfer moves money between accounts that may be in different shards. No
// transaction spans shards, so it takes three steps:
//
//  1. debitSource takes the money, and records the transfer as pending.
//  2. creditDestination adds the money, and records a receipt. If the balance
//     cannot take it, the receipt records that, and the money is returned.
//  3. clearPending removes the pending record.
//
// Each step is atomic and can be repeated. After a crash, either the caller
// repeats the transfer or recoverTransfers finishes it. Permanent records guard
// the steps instead of idempotency keys, so recovery has no deadline.
type transfer struct {
	ID          string `json:"id"`
	Source      string `json:"source"`
	Destination string `json:"destination"`
	Amount      int64  `json:"amount"`
}

// step is one of the three writes of a transfer.
type step func(context.Context, *client.Client, transfer) error

var steps = []step{debitSource, creditDestination, clearPending}

func getKey(account, name string) string { return "{acct:" + account + "}/" + name }

func (t transfer) getReceiptKey() string {
	return getKey(t.Destination, fmt.Sprintf("received/%q/%s", t.Source, t.ID))
}

// validateNames refuses a transfer that the later steps would misread, or could not record.
func (t transfer) validateNames() error {
	for _, name := range []string{t.Source, t.Destination, t.ID} {
		if !utf8.ValidString(name) {
			return fmt.Errorf("name %q is not UTF-8, so JSON cannot store it", name)
		}
	}
	if strings.Contains(t.Source+t.Destination, "}") {
		return fmt.Errorf("account %q or %q contains }, which would end its partition key", t.Source, t.Destination)
	}
	if size := len(t.getReceiptKey()); size > maxKeySize {
		return fmt.Errorf("the names need a key of %d bytes, the limit is %d", size, maxKeySize)
	}
	return nil
}

func runSteps(ctx context.Context, store *client.Client, t transfer, selected []step) error {
	for _, runStep := range selected {
		if err := runStep(ctx, store, t); err != nil {
			return err
		}
	}
	return nil
}

func debitSource(ctx context.Context, store *client.Client, t transfer) error {
	if err := t.validateNames(); err != nil {
		return err
	}
	encoded, err := json.Marshal(t)
	if err != nil {
		return err
	}
	// IfVersion(0) means absent. Unlike IfAbsent, it returns the value that it finds.
	_, err = store.Transact(ctx, []client.Operation{
		client.Put(getKey(t.Source, "sent/"+t.ID), encoded, client.IfVersion(0)),
		client.Increment(getKey(t.Source, "balance"), -t.Amount, client.WithMin(0)),
		client.Put(getKey(t.Source, "pending/"+t.ID), encoded),
	})
	failure, isConditionFailure := errors.AsType[*client.ConditionError](err)
	switch {
	case !isConditionFailure:
		return err
	case failure.Index == 1:
		return errInsufficientFunds
	case string(failure.Current.Value) != string(encoded):
		return errReusedID
	default:
		return nil // An earlier attempt made the debit.
	}
}

// creditDestination lets the first receipt decide, so no transfer is both credited and refunded.
func creditDestination(ctx context.Context, store *client.Client, t transfer) error {
	_, err := store.Transact(ctx, []client.Operation{
		client.Put(t.getReceiptKey(), nil, client.IfVersion(0)),
		client.Increment(getKey(t.Destination, "balance"), t.Amount),
	})
	if errors.Is(err, client.ErrNotInteger) || errors.Is(err, client.ErrOverflow) {
		if _, err = store.Put(ctx, t.getReceiptKey(), []byte(refusedReceipt), client.IfVersion(0)); err == nil {
			return refundSource(ctx, store, t)
		}
	}
	failure, hasReceipt := errors.AsType[*client.ConditionError](err)
	switch {
	case !hasReceipt:
		return err
	case string(failure.Current.Value) == refusedReceipt:
		return refundSource(ctx, store, t)
	default:
		return nil // An earlier attempt made the credit.
	}
}

// refundSource returns errRefunded once the money is back.
func refundSource(ctx context.Context, store *client.Client, t transfer) error {
	_, err := store.Transact(ctx, []client.Operation{
		client.Delete(getKey(t.Source, "pending/"+t.ID), client.IfPresent()),
		client.Increment(getKey(t.Source, "balance"), t.Amount),
	})
	if err == nil || errors.Is(err, client.ErrConditionFailed) {
		return errRefunded
	}
	return err
}

func clearPending(ctx context.Context, store *client.Client, t transfer) error {
	return store.Delete(ctx, getKey(t.Source, "pending/"+t.ID))
}

// recoverTransfers finishes the pending transfers of one account, and continues after
// one that fails. It is safe beside callers that are still running, and beside itself.
func recoverTransfers(ctx context.Context, store *client.Client, account string) (recoveredCount int, failures error) {
	for record, err := range store.Scan(ctx, getKey(account, "pending/")) {
		if err != nil {
			return recoveredCount, errors.Join(failures, err)
		}
		var pending transfer
		if err = json.Unmarshal(record.Value, &pending); err == nil {
			err = runSteps(ctx, store, pending, steps[1:])
		}
		if err == nil || errors.Is(err, errRefunded) {
			recoveredCount++
		} else if failures = errors.Join(failures, fmt.Errorf("%q: %w", record.Key, err)); ctx.Err() != nil {
			break
		}
	}
	return recoveredCount, failures
}
