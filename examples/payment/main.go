// Command payment authorizes, captures or releases a card payment.
//
//	payment authorize|capture|release ACCOUNT PAYMENT_ID AMOUNT
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/dorellpay/onelog/client"
)

var steps = map[string]func(context.Context, *client.Client, payment) (int64, error){
	"authorize": authorizePayment, "capture": capturePayment, "release": releasePayment,
}

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) != 4 || steps[arguments[0]] == nil {
		return errors.New("usage: payment authorize|capture|release ACCOUNT PAYMENT_ID AMOUNT")
	}
	if strings.Contains(arguments[1], "}") {
		return fmt.Errorf("account %q contains }, which would end its partition key", arguments[1])
	}
	amount, err := strconv.ParseInt(arguments[3], 10, 64)
	if err != nil || amount <= 0 {
		return fmt.Errorf("amount %q is not a positive integer", arguments[3])
	}
	timeout, err := time.ParseDuration(cmp.Or(os.Getenv("TIMEOUT_SECONDS"), "30") + "s")
	if err != nil {
		return fmt.Errorf("TIMEOUT_SECONDS is not a number: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(cmp.Or(os.Getenv("ONELOG_ENDPOINTS"), "127.0.0.1:7401"), ",")})
	if err != nil {
		return err
	}
	defer store.Close()

	balance, err := steps[arguments[0]](ctx, store, payment{account: arguments[1], id: arguments[2], amount: amount})
	if err != nil {
		return err
	}
	fmt.Println("approved: balance", balance)
	return nil
}
