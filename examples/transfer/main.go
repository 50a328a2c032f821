// Command transfer moves money between two shards, and survives its own crash.
//
//	transfer [-crash-after STEP] send SOURCE DESTINATION TRANSFER_ID AMOUNT
//	transfer recover SOURCE
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dorellpay/onelog/client"
)

func main() {
	crashStep := flag.Uint("crash-after", 0, "exit abruptly after this `step` of a transfer, 1 to 3")
	flag.Parse()
	if err := runCommand(flag.Args(), *crashStep); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(arguments []string, crashStep uint) error {
	isSend, isRecovery := len(arguments) == 5 && arguments[0] == "send", len(arguments) == 2 && arguments[0] == "recover"
	if !isSend && !isRecovery || crashStep > uint(len(steps)) {
		return errors.New("usage: transfer [-crash-after 1|2|3] send SOURCE DESTINATION TRANSFER_ID AMOUNT, or transfer recover SOURCE")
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

	if isRecovery {
		recoveredCount, err := recoverTransfers(ctx, store, arguments[1])
		fmt.Println("recovered transfers:", recoveredCount)
		return err
	}
	amount, err := strconv.ParseInt(arguments[4], 10, 64)
	if err != nil || amount <= 0 {
		return fmt.Errorf("amount %q is not a positive integer", arguments[4])
	}
	selected := steps
	if crashStep > 0 {
		selected = append(slices.Clone(steps[:crashStep]), crashProcess)
	}
	if err := runSteps(ctx, store, transfer{Source: arguments[1], Destination: arguments[2], ID: arguments[3], Amount: amount}, selected); err != nil {
		return err
	}
	fmt.Println("transferred")
	return nil
}

func crashProcess(context.Context, *client.Client, transfer) error {
	fmt.Fprintln(os.Stderr, "crashed")
	os.Exit(137)
	return nil
}
