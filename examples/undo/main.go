// Command undo reverses the requests of a bad job, and keeps all later changes. docs/operate/undo.md has the steps.
//
//	undo [-apply] [-counters REGEXP] BEFORE.jsonl CHANGES.jsonl JOB.jsonl
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dorellpay/onelog/client"
)

func main() {
	isApplied := flag.Bool("apply", false, "write to the cluster, instead of only printing the plan")
	counters := flag.String("counters", "/balance$", "the keys whose puts and deletes are reversed by adding the difference")
	flag.Parse()
	if err := runCommand(*isApplied, *counters, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(isApplied bool, counters string, paths []string) error {
	counterPattern, err := regexp.Compile(counters)
	if err != nil || len(paths) != 3 {
		return errors.Join(err, errors.New("usage: undo [-apply] [-counters REGEXP] BEFORE.jsonl CHANGES.jsonl JOB.jsonl"))
	}
	reversals, err := planReversals(paths[0], paths[1], paths[2], counterPattern)
	if err != nil {
		return err
	}
	applyReversal := func(*reversal) error { return nil }
	if isApplied {
		timeout, err := time.ParseDuration(cmp.Or(os.Getenv("TIMEOUT_SECONDS"), "30") + "s")
		if err != nil {
			return err
		}
		store, err := connectStore(timeout)
		if err != nil {
			return err
		}
		defer store.Close()
		applyReversal = func(next *reversal) error {
			idempotencyKey := "undo/" + next.id
			for index, operations := range next.splitOperations() {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				_, err := store.Transact(ctx, operations, client.WithIdempotencyKey(idempotencyKey), client.WithRetention(retention))
				if cancel(); err != nil && index > 0 {
					return fmt.Errorf("after %d applied parts: %w", index, err)
				} else if err != nil {
					return err
				}
				idempotencyKey = fmt.Sprintf("undo/%s/%d", next.id, index+1)
			}
			return nil
		}
	}
	conflictCount := 0
	// The newest request comes first, so that each finds the values that it wrote.
	for _, next := range slices.Backward(reversals) {
		err := next.conflict
		if err == nil {
			err = applyReversal(next)
		}
		switch description := strings.Join(next.descriptions, "; "); {
		case err == nil:
			fmt.Println(description)
		case next.conflict != nil || errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrNotInteger):
			fmt.Printf("CONFLICT: %s: %v\n", description, err)
			conflictCount++
		default:
			return fmt.Errorf("%s: %w; repeat the command with the same files", description, err)
		}
	}
	if conflictCount > 0 {
		return fmt.Errorf("%d of %d requests need a manual decision", conflictCount, len(reversals))
	}
	return nil
}
