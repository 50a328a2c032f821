package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/dorellpay/onelog/client"
)

var (
	errInsufficientFunds = errors.New("declined: insufficient funds")
	errDuplicatePayment  = errors.New("declined: the payment already exists")
	errNotAuthorized     = errors.New("the payment is not authorized for this amount")
)

// payment is one card payment. Its record moves from "authorized" to "captured"
// or "released". All keys of an account share the partition key "acct:NAME", so
// each step is one transaction.
//
// Each step has its own idempotency key. After client.ErrUnknown or a crash,
// call it again: it returns the first result. A declined authorization stays declined.
type payment struct {
	account, id string
	amount      int64
}

func (p payment) getKey(name string) string { return "{acct:" + p.account + "}/" + name }

func (p payment) getRecordKey() string { return p.getKey("payment/" + p.id) }

func (p payment) encodeState(state string) []byte {
	return []byte(state + " " + strconv.FormatInt(p.amount, 10))
}

// authorizePayment moves the amount from the balance to the held funds, and
// returns the balance that this left. The record has no TTL, because its expiry
// alone would not return the funds: see the example "hold".
func authorizePayment(ctx context.Context, store *client.Client, p payment) (balance int64, err error) {
	records, err := store.Transact(ctx, []client.Operation{
		client.Put(p.getRecordKey(), p.encodeState("authorized"), client.IfAbsent()),
		client.Increment(p.getKey("balance"), -p.amount, client.WithMin(0)),
		client.Increment(p.getKey("held"), p.amount),
	}, client.WithIdempotencyKey("authorize/"+p.id))
	if failure, ok := errors.AsType[*client.ConditionError](err); ok {
		if failure.Index == 0 {
			return 0, errDuplicatePayment
		}
		return 0, errInsufficientFunds
	}
	if err != nil {
		return 0, err
	}
	return records[1].Counter, nil
}

// capturePayment takes the held amount for good, and returns the balance.
func capturePayment(ctx context.Context, store *client.Client, p payment) (balance int64, err error) {
	return settlePayment(ctx, store, p, "captured", 0)
}

// releasePayment returns the held amount to the balance, and returns the balance.
func releasePayment(ctx context.Context, store *client.Client, p payment) (balance int64, err error) {
	return settlePayment(ctx, store, p, "released", p.amount)
}

// settlePayment requires the state "authorized", so of a concurrent capture and
// release exactly one succeeds.
func settlePayment(ctx context.Context, store *client.Client, p payment, state string, refund int64) (balance int64, err error) {
	// An idempotency key stores a refusal too. A call with a wrong amount, or before
	// the authorization, must therefore end here, or it would block the correct call.
	current, err := store.Get(ctx, p.getRecordKey())
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return 0, err
	}
	if !bytes.Equal(current.Value, p.encodeState("authorized")) && !bytes.Equal(current.Value, p.encodeState(state)) {
		return 0, newStateError(current)
	}
	records, err := store.Transact(ctx, []client.Operation{
		client.Put(p.getRecordKey(), p.encodeState(state), client.IfValue(p.encodeState("authorized"))),
		client.Increment(p.getKey("balance"), refund),
		client.Increment(p.getKey("held"), -p.amount),
	}, client.WithIdempotencyKey(state+"/"+p.id))
	if failure, ok := errors.AsType[*client.ConditionError](err); ok {
		return 0, newStateError(failure.Current)
	}
	if err != nil {
		return 0, err
	}
	return records[1].Counter, nil
}

func newStateError(current client.Record) error {
	return fmt.Errorf("%w: its state is %q", errNotAuthorized, current.Value)
}
