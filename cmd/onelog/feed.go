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
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/feed"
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
	endsAtCut  bool
	output     feedOutput

	archivePath, sourcePath string
	location                *locationFlags
	since, until            time.Time
}

func newFeedCommand() *cobra.Command {
	f := &feedCommand{Command: &cobra.Command{
		Use:   "feed",
		Short: "Print every committed change as JSON Lines",
		Long: `Print one line for each committed request and shard, in order per partition key, until stopped.
About once a second, a line {"cut": ...} says that the lines so far are a state that the cluster had.
Without a cursor, the feed starts now. It continues by itself when nodes fail.

With --source, the changes are those of an archive, from the cursor or --since on, and no cluster is needed.
` + locationHelp,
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
	set.BoolVar(&f.endsAtCut, "until-cut", false, "exit after the first cut; with --archive, the first that is not from the archive")
	set.DurationVar(&f.timeout, "timeout", time.Minute, "how long to try while no node serves the feed")
	set.StringVar(&f.archivePath, "archive", "", "read from this archive what the nodes no longer have")
	set.StringVar(&f.sourcePath, "source", "", "read only from this archive, and exit at its end")
	set.Var((*timeValue)(&f.since), "since", "with --source and no cursor, start at the last restore point at or before this time")
	f.location = newLocationFlags(f.Command)
	addUntilFlag(f.Command, &f.until)
	f.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	f.MarkFlagsMutuallyExclusive("source", "archive")
	f.MarkFlagsMutuallyExclusive("source", "from-snapshot")
	f.RunE = func(*cobra.Command, []string) error { return f.runFeed() }
	return f.Command
}

func (f *feedCommand) checkFlags() error {
	// An unset variable would otherwise skip to the present.
	for _, name := range []string{"cursor", "cursor-file", "archive", "source"} {
		if flag := f.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	switch {
	case f.timeout <= 0:
		return fmt.Errorf("--timeout is %s, expected a positive duration", f.timeout)
	case f.options.ConsumerCount == 0:
		return errors.New("--consumer-count is 0, expected at least 1")
	case f.sourcePath == "" && (!f.since.IsZero() || !f.until.IsZero()):
		return errors.New("--since and --until need --source")
	case f.sourcePath+f.archivePath == "" && f.Flags().Changed("identity"):
		return errors.New("--identity needs --source or --archive")
	}
	return nil
}

func (f *feedCommand) runFeed() (err error) {
	if err := f.checkFlags(); err != nil {
		return err
	}
	f.output.writer, f.output.cursor = f.OutOrStdout(), f.options.Cursor
	if f.cursorPath != "" {
		if err := f.output.openCursorFile(f.cursorPath); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, f.output.closeCursorFile()) }()
	}
	if err := f.output.endIncompleteLine(); err != nil {
		return err
	}
	err = f.readChanges(f.Context())
	isEndless := !f.endsAtCut && f.sourcePath == ""
	if errors.Is(err, errCutReached) || isEndless && errors.Is(err, context.Canceled) && f.Context().Err() != nil {
		return nil
	}
	return err
}

func (f *feedCommand) readChanges(ctx context.Context) error {
	if f.sourcePath+f.archivePath == "" {
		return f.readCluster(ctx)
	}
	source, err := f.location.getDirectory(f.sourcePath + f.archivePath)
	switch {
	case err != nil:
		return err
	case f.sourcePath != "" && f.output.cursor == "" && f.since.IsZero():
		return errors.New("--source needs --since or a cursor")
	case f.sourcePath != "":
		return f.readArchive(ctx, source)
	}
	// A wrong location should not show only when the consumer is behind.
	if _, _, err := source.FindCut(ctx, time.Time{}); err != nil {
		return err
	}
	for {
		err := f.readCluster(ctx)
		if !errors.Is(err, client.ErrCursorExpired) {
			return err
		}
		expiredCursor := f.output.cursor
		if err := f.readArchive(ctx, source); err != nil {
			return err
		}
		if f.output.cursor == expiredCursor {
			return fmt.Errorf("%s ends before the cursor; check that onelog archive is running: %w", source.Path, err)
		}
	}
}

// readArchive continues after the output's cursor.
func (f *feedCommand) readArchive(ctx context.Context, source backup.Directory) error {
	// A consumer that is behind would otherwise advance by one restore point per run.
	f.output.endsAtCut = f.endsAtCut && f.sourcePath != ""
	consumer := feed.Consumer{Send: f.output.printBatch, Request: &onelogv1.ChangesRequest{
		Prefix: []byte(f.options.Prefix), Cursor: f.output.cursor, ConsumerIndex: f.options.ConsumerIndex, ConsumerCount: f.options.ConsumerCount,
	}}
	err := feed.Replay(ctx, source, consumer, f.since, f.until)
	return cmp.Or(f.output.finishWrite(), err)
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
	failureTime, lastCursor := time.Time{}, f.output.cursor
	options.Cursor, f.output.endsAtCut = f.output.cursor, f.endsAtCut
	options.OnRetry = func(err error) {
		failureTime = cmp.Or(failureTime, time.Now())
		if time.Since(failureTime) >= f.timeout {
			cancel(fmt.Errorf("no node has served the feed for %s; last error: %w", f.timeout, err))
		} else {
			limiter.Do(func() {
				fmt.Fprintf(f.ErrOrStderr(), "Retrying (--timeout %s): %s\n", f.timeout, escapeText(err.Error()))
			})
		}
	}
	err = connection.ReadChanges(ctx, options, func(batch *onelogv1.ChangeBatch) error {
		// A node that can read no shard still repeats the cursor.
		if batch.Cut != nil || batch.Cursor != lastCursor {
			failureTime, lastCursor = time.Time{}, batch.Cursor
		}
		return f.output.printBatch(batch)
	})
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return cmp.Or(f.output.finishWrite(), err)
}
