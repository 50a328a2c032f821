package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/dorellpay/onelog/client"
)

func getKey(account, name string) string { return "{acct:" + account + "}/" + name }

// sendTransfer moves money between two accounts, in any shards, and adds an entry to each statement. All of
// that takes effect or none, whatever crashes. After an unknown outcome, repeat it with the same transferID.
func sendTransfer(ctx context.Context, store *client.Client, source, destination, transferID string, amount int64) error {
	if strings.Contains(source+destination, "}") {
		return fmt.Errorf("account %q or %q contains }, which would end its partition key", source, destination)
	}
	_, err := store.Transact(ctx, []client.Operation{
		// Without its result, the debit need not wait for the other transfers of a busy account.
		client.Increment(getKey(source, "balance"), -amount, client.WithMin(0), client.OmitResult()),
		client.Increment(getKey(destination, "balance"), amount, client.IfPresent()),
		client.Append(getKey(source, "entries/"), fmt.Appendf(nil, "%+d %s", -amount, transferID)),
		client.Append(getKey(destination, "entries/"), fmt.Appendf(nil, "%+d %s", amount, transferID)),
	}, client.WithIdempotencyKey("transfer/"+transferID))
	switch failure, isDeclined := errors.AsType[*client.ConditionError](err); {
	case !isDeclined:
		return err
	case failure.Index == 0:
		return errors.New("declined: insufficient funds")
	default:
		return fmt.Errorf("declined: account %q does not exist", destination)
	}
}

// sumBalances reads all accounts at one instant, so no transfer between them changes the sum.
func sumBalances(ctx context.Context, store *client.Client, accounts []string) (sum int64, err error) {
	var reads []client.Operation
	for _, account := range accounts {
		reads = append(reads, client.Get(getKey(account, "balance")))
	}
	records, err := store.Transact(ctx, reads)
	for _, record := range records {
		balance, err := strconv.ParseInt(string(record.Value), 10, 64)
		if err != nil {
			return 0, fmt.Errorf("%s is absent or no integer", record.Key)
		}
		sum += balance
	}
	return sum, err
}
