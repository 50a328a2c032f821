package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/client"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// errCutReached ends a feed with --until-cut.
var errCutReached = errors.New("the feed has reached a cut")

func init() { rootCommand.AddCommand(newFeedCommand()) }

// feedCommand has the flags of the command feed.
type feedCommand struct {
	*cobra.Command
	flags      *clientFlags
	options    client.FeedOptions
	cursorPath string
	timeout    time.Duration
	output     feedOutput
}

func newFeedCommand() *cobra.Command {
	f := &feedCommand{Command: &cobra.Command{
		Use:   "feed",
		Short: "Print every committed change as JSON Lines",
		Long: `Print one line for each committed request and shard, in order per partition key, until stopped.
About once a second, a line {"cut": ...} says that the lines so far are a state that the cluster had.
Without a cursor, the feed starts now. It continues by itself when nodes fail.`,
		Example: "  onelog feed --cursor-file feed.cursor --from-snapshot >> changes.jsonl\n  onelog feed --prefix '{acct:7}/'",
		Args:    cobra.NoArgs,
	}}
	f.flags = addClientFlags(f.Command)
	set := f.Flags()
	set.StringVar(&f.options.Prefix, "prefix", "", "print only the keys that begin with this")
	set.StringVar(&f.cursorPath, "cursor-file", "", "continue after the cursor in this `file`, if it exists, and keep it up to date")
	set.StringVar(&f.options.Cursor, "cursor", "", "continue after this `cursor`")
	set.BoolVar(&f.options.FromSnapshot, "from-snapshot", false, "without a cursor, start with the existing records")
	set.Uint32Var(&f.options.ConsumerCount, "consumer-count", 1, "the `number` of consumers that share the shards")
	set.Uint32Var(&f.options.ConsumerIndex, "consumer-index", 0, "the `index` of this consumer among them, from 0")
	set.BoolVar(&f.output.printsCursors, "print-cursors", false, `print a line with a "cursor" after each batch, for a reader that stores it with the changes`)
	set.BoolVar(&f.output.endsAtCut, "until-cut", false, "exit after the first cut")
	set.DurationVar(&f.timeout, "timeout", time.Minute, "how long to try while no node serves the feed")
	f.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	f.RunE = func(*cobra.Command, []string) error { return f.runFeed() }
	return f.Command
}

func (f *feedCommand) runFeed() (err error) {
	switch {
	case f.timeout <= 0:
		return fmt.Errorf("--timeout is %s, expected a positive duration", f.timeout)
	case f.options.ConsumerCount == 0:
		return errors.New("--consumer-count is 0, expected at least 1")
	case f.Flags().Changed("cursor") && f.options.Cursor == "", f.Flags().Changed("cursor-file") && f.cursorPath == "":
		// An unset variable would otherwise skip to the present.
		return errors.New("--cursor or --cursor-file is empty: omit it to start now")
	}
	f.output.writer, f.output.cursor = f.OutOrStdout(), f.options.Cursor
	if f.cursorPath != "" {
		if err := f.output.openCursorFile(f.cursorPath); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, f.output.closeCursorFile()) }()
	}
	err = f.readCluster(f.Context())
	if errors.Is(err, errCutReached) || errors.Is(err, context.Canceled) && f.Context().Err() != nil && !f.output.endsAtCut {
		return nil
	}
	return err
}

// readCluster continues after the output's cursor.
func (f *feedCommand) readCluster(ctx context.Context) error {
	config, err := f.flags.getClientConfig()
	if err != nil {
		return err
	}
	connectCtx, cancelConnect := context.WithTimeout(ctx, f.timeout)
	defer cancelConnect()
	connection, err := client.New(connectCtx, config)
	if err != nil {
		return err
	}
	defer connection.Close()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options, limiter := f.options, rate.Sometimes{Interval: retryNoticeInterval}
	var failureTime time.Time
	options.Cursor = f.output.cursor
	options.OnRetry = func(err error) {
		failureTime = cmp.Or(failureTime, time.Now())
		if elapsed := time.Since(failureTime); elapsed >= f.timeout {
			cancel(fmt.Errorf("no node has served the feed for %s; last error: %w", f.timeout, err))
		} else if elapsed >= retryNoticeDelay {
			limiter.Do(func() {
				fmt.Fprintf(f.ErrOrStderr(), "Retrying (--timeout %s): %s\n", f.timeout, escapeText(err.Error()))
			})
		}
	}
	err = connection.ReadChanges(ctx, options, func(batch *onelogv1.ChangeBatch) error {
		failureTime = time.Time{}
		return f.output.printBatch(batch)
	})
	if errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}
