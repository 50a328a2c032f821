// Command hold authorizes a payment with a hold that refunds itself, and captures or voids it.
//
//	hold authorize ACCOUNT PAYMENT_ID AMOUNT TTL
//	hold capture ACCOUNT PAYMENT_ID AMOUNT
//	hold void ACCOUNT PAYMENT_ID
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

func main() {
	timeout, err := time.ParseDuration(cmp.Or(os.Getenv("TIMEOUT_SECONDS"), "30") + "s")
	if err == nil {
		err = runCommand(timeout, os.Args[1:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(timeout time.Duration, arguments []string) error {
	errUsage := errors.New("usage: hold authorize ACCOUNT PAYMENT_ID AMOUNT TTL | capture ACCOUNT PAYMENT_ID AMOUNT | void ACCOUNT PAYMENT_ID")
	if len(arguments) < 3 || strings.Contains(arguments[1], "}") {
		return errUsage
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(cmp.Or(os.Getenv("ONELOG_ENDPOINTS"), "127.0.0.1:7401"), ",")})
	if err != nil {
		return err
	}
	defer store.Close()

	target := hold{store: store, tag: "{acct:" + arguments[1] + "}", id: arguments[2]}
	if arguments[0] == "void" && len(arguments) == 3 {
		return target.settleHold(ctx, 0)
	}
	amount, err := strconv.ParseInt(append(arguments, "")[3], 10, 64)
	switch {
	case err != nil || amount <= 0:
	case arguments[0] == "capture" && len(arguments) == 4:
		return target.settleHold(ctx, amount)
	case arguments[0] == "authorize" && len(arguments) == 5:
		ttl, err := time.ParseDuration(arguments[4])
		if err != nil {
			return err
		}
		return target.authorizePayment(ctx, amount, ttl)
	}
	return errUsage
}
