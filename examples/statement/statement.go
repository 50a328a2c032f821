package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/dorellpay/onelog/client"
)

// pageSize is small, so that a few entries show the paging.
const pageSize = 3

// account has all its records under one partition key.
type account struct {
	store *client.Client
	tag   string
}

// postEntry changes the balance and appends the entry together. Concurrent posts never conflict.
func (a account) postEntry(ctx context.Context, entryID, amountText string) error {
	amount, err := strconv.ParseInt(amountText, 10, 64)
	if err != nil {
		return fmt.Errorf("amount %q is not an integer", amountText)
	}
	options := []client.Option{client.IfPresent()}
	if amount < 0 {
		options = append(options, client.WithMin(0))
	}
	records, err := a.store.Transact(ctx, []client.Operation{
		client.Check(a.tag+"/frozen", client.IfAbsent()),
		client.Increment(a.tag+"/balance", amount, options...),
		client.Append(a.tag+"/entries/", fmt.Appendf(nil, "%+d %s", amount, entryID)),
	}, client.WithIdempotencyKey("post/"+entryID))
	decline, isDeclined := errors.AsType[*client.ConditionError](err)
	switch {
	case isDeclined && decline.Index == 0:
		return errors.New("declined: the account is frozen")
	case isDeclined && decline.Current.Version == 0:
		return errors.New("declined: the account does not exist")
	case isDeclined:
		return errors.New("declined: insufficient funds")
	case err != nil:
		return err
	}
	fmt.Println("posted: balance", records[1].Counter)
	return nil
}

// cancelEntry ends a post whose outcome is unknown, without its amount.
func (a account) cancelEntry(ctx context.Context, entryID string) error {
	resolution, err := a.store.Resolve(ctx, a.tag, "post/"+entryID)
	switch {
	case err != nil:
		return err
	case resolution.Err == nil:
		fmt.Println("already posted")
	default:
		fmt.Println("never posted")
	}
	return nil
}

// listEntries prints one page, newest first. cursor is empty, or from the previous page.
func (a account) listEntries(ctx context.Context, cursor string) error {
	page, err := a.store.ScanPage(ctx, a.tag+"/entries/", "", pageSize, client.Reverse(), client.EndBefore(cursor))
	if err != nil {
		return err
	}
	for _, record := range page.Records {
		fmt.Println(string(record.Value))
	}
	if page.More {
		fmt.Println("cursor:", page.Records[len(page.Records)-1].Key)
	}
	return nil
}
