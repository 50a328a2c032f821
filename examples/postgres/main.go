// Command postgres keeps the PostgreSQL table "records" in step with the cluster, until it is stopped.
//
//	postgres DATABASE_URL [PREFIX]
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/dorellpay/onelog/client"
)

func main() {
	fmt.Fprintln(os.Stderr, runCommand(context.Background(), os.Args[1:]))
	os.Exit(1)
}

// runCommand always returns an error. The program may be killed at any time, and continues at its next start.
func runCommand(ctx context.Context, arguments []string) error {
	if len(arguments) != 1 && len(arguments) != 2 {
		return errors.New("usage: postgres DATABASE_URL [PREFIX]")
	}
	database, err := pgx.Connect(ctx, arguments[0])
	if err != nil {
		return err
	}
	defer database.Close(ctx)
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(cmp.Or(os.Getenv("ONELOG_ENDPOINTS"), "127.0.0.1:7401"), ",")})
	if err != nil {
		return err
	}
	defer store.Close()
	return mirrorRecords(ctx, store, database, append(arguments, "")[1])
}
