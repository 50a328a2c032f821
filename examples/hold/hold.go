package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dorellpay/onelog/client"
)

// hold is one payment. Its record is "authorized AMOUNT", and then "captured AMOUNT" or "expired". A void captures 0.
type hold struct {
	store   *client.Client
	tag, id string
}

func (h hold) getRecordKey() string { return h.tag + "/hold/" + h.id }

// authorizePayment debits amount, which returns by itself unless the hold is settled within ttl.
func (h hold) authorizePayment(ctx context.Context, amount int64, ttl time.Duration) error {
	records, err := h.store.Transact(ctx, []client.Operation{
		client.Increment(h.tag+"/balance", -amount, client.WithMin(0)),
		client.Put(h.getRecordKey(), fmt.Append(nil, "authorized ", amount), client.IfAbsent(), client.WithTTL(ttl), client.OnExpiry(
			client.Increment(h.tag+"/balance", amount),
			client.Put(h.getRecordKey(), []byte("expired")),
		)),
	}, client.WithIdempotencyKey("hold/"+h.id))
	if err != nil {
		return err
	}
	fmt.Println("authorized: balance", records[0].Counter)
	return nil
}

// settleHold keeps capturedAmount and returns the rest. Replacing the record cancels its refund, and the
// condition fails if that has run. The record's state makes a repeat safe, so this needs no idempotency key.
func (h hold) settleHold(ctx context.Context, capturedAmount int64) error {
	for settled := fmt.Sprint("captured ", capturedAmount); ; {
		current, err := h.store.Get(ctx, h.getRecordKey())
		if err != nil {
			return err
		} else if string(current.Value) == settled {
			fmt.Println(settled)
			return nil
		}
		heldAmount, err := strconv.ParseInt(strings.TrimPrefix(string(current.Value), "authorized "), 10, 64)
		if err != nil || heldAmount < capturedAmount {
			return fmt.Errorf("declined: the hold is %s", current.Value)
		}
		_, err = h.store.Transact(ctx, []client.Operation{
			client.Put(h.getRecordKey(), []byte(settled), client.IfVersion(current.Version)),
			client.Increment(h.tag+"/balance", heldAmount-capturedAmount),
		})
		if err != nil && !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
}
