package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/dorellpay/onelog/client"
)

// This example authorizes a payment. It needs a cluster, such as "onelog dev".
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	store, err := client.New(ctx, client.Config{Endpoints: []string{"127.0.0.1:7401"}})
	if err != nil {
		log.Print(err)
		return
	}
	defer store.Close()

	records, err := store.Transact(ctx, []client.Operation{
		client.Increment("{acct:7}/balance", -25, client.WithMin(0)),
		client.Put("{acct:7}/hold/19", []byte("25"), client.IfAbsent()),
	}, client.WithIdempotencyKey("payment-19"))
	switch {
	case err == nil:
		fmt.Println("authorized; the balance is", records[0].Counter)
	case errors.Is(err, client.ErrConditionFailed):
		fmt.Println("declined")
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("repeat the call with the same idempotency key to learn the result")
	default:
		fmt.Println("nothing changed:", err)
	}
}
