// Command transfer moves money between accounts in one transaction.
//
//	transfer send SOURCE DESTINATION TRANSFER_ID AMOUNT
//	transfer sum ACCOUNT...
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
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	isSend, isSum := len(arguments) == 5 && arguments[0] == "send", len(arguments) > 1 && arguments[0] == "sum"
	if !isSend && !isSum {
		return errors.New("usage: transfer send SOURCE DESTINATION TRANSFER_ID AMOUNT, or transfer sum ACCOUNT [ACCOUNT...]")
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

	if isSum {
		sum, err := sumBalances(ctx, store, arguments[1:])
		if err == nil {
			fmt.Println(sum)
		}
		return err
	}
	amount, err := strconv.ParseInt(arguments[4], 10, 64)
	if err != nil || amount <= 0 {
		return fmt.Errorf("amount %q is not a positive integer", arguments[4])
	}
	err = sendTransfer(ctx, store, arguments[1], arguments[2], arguments[3], amount)
	if err == nil {
		fmt.Println("transferred")
	}
	return err
}
