package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/dorellpay/onelog/client"
)

var (
	errInsufficientFunds = errors.New("declined: insufficient funds")
	errReusedID          = errors.New("the transfer ID was used with another destination or amount")
)

// transfer moves money between accounts that may be in different shards. No
// transaction spans shards, so it takes three steps:
//
//  1. debitSource takes the money, and records the transfer as pending.
//  2. creditDestination adds the money, and records a receipt.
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

func runSteps(ctx context.Context, store *client.Client, t transfer, selected []step) error {
	for _, runStep := range selected {
		if err := runStep(ctx, store, t); err != nil {
			return err
		}
	}
	return nil
}

func debitSource(ctx context.Context, store *client.Client, t transfer) error {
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

func creditDestination(ctx context.Context, store *client.Client, t transfer) error {
	_, err := store.Transact(ctx, []client.Operation{
		client.Put(getKey(t.Destination, fmt.Sprintf("received/%q/%s", t.Source, t.ID)), nil, client.IfAbsent()),
		client.Increment(getKey(t.Destination, "balance"), t.Amount),
	})
	if errors.Is(err, client.ErrConditionFailed) {
		return nil // An earlier attempt made the credit.
	}
	return err
}

func clearPending(ctx context.Context, store *client.Client, t transfer) error {
	return store.Delete(ctx, getKey(t.Source, "pending/"+t.ID))
}

// recoverTransfers finishes the pending transfers of one account. It is safe
// beside callers that are still running, and beside itself.
func recoverTransfers(ctx context.Context, store *client.Client, account string) (recoveredCount int, err error) {
	for record, err := range store.Scan(ctx, getKey(account, "pending/")) {
		if err != nil {
			return recoveredCount, err
		}
		var pending transfer
		if err := json.Unmarshal(record.Value, &pending); err != nil {
			return recoveredCount, fmt.Errorf("decode %q: %w", record.Key, err)
		}
		if err := runSteps(ctx, store, pending, steps[1:]); err != nil {
			return recoveredCount, err
		}
		recoveredCount++
	}
	return recoveredCount, nil
}
