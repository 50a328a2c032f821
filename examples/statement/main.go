// Command statement posts entries to an account, and lists the newest ones.
//
//	statement post ACCOUNT ENTRY_ID AMOUNT
//	statement cancel ACCOUNT ENTRY_ID
//	statement list ACCOUNT [CURSOR]
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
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
	errUsage := errors.New("usage: statement post ACCOUNT ENTRY_ID AMOUNT | cancel ACCOUNT ENTRY_ID | list ACCOUNT [CURSOR]")
	if len(arguments) < 2 || strings.Contains(arguments[1], "}") {
		return errUsage
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(cmp.Or(os.Getenv("ONELOG_ENDPOINTS"), "127.0.0.1:7401"), ",")})
	if err != nil {
		return err
	}
	defer store.Close()

	switch command, target := arguments[0], (account{store, "{acct:" + arguments[1] + "}"}); {
	case command == "post" && len(arguments) == 4:
		return target.postEntry(ctx, arguments[2], arguments[3])
	case command == "cancel" && len(arguments) == 3:
		return target.cancelEntry(ctx, arguments[2])
	case command == "list" && len(arguments) <= 3:
		return target.listEntries(ctx, append(arguments, "")[2])
	}
	return errUsage
}
