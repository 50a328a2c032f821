package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/recovery"
)

func init() { rootCommand.AddCommand(newResumeCommand()) }

// resumeAdvice follows a command that has suspended shards.
const resumeAdvice = `The on_expiry of earlier records waits, as does each transaction that may have lost its outcome. ` +
	`Follow docs/operate/reconcile.md, from "onelog resume --list-parts" to "onelog resume".`

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "End the transactions and run the on_expiry that wait after restore, recover, trust-disks or import",
		Long: `After a loss of writes, a transaction may lack its outcome, and a hold may be back whose capture was lost. So such
parts of transactions wait, as does the on_expiry of the records from before. Follow docs/operate/reconcile.md:

  1. "resume --list-parts" prints the parts that wait.
  2. "resume --end-parts" prints and aborts them, which frees their keys.
  3. Repeat the lost payments, captures and voids.
  4. "resume" lets every overdue on_expiry run. It fails while a part waits.

An imported on_expiry waits too, and needs only the last step.`,
		Args: cobra.NoArgs,
	}
	flags, location, set := addAdminFlags(command, transferTimeout), newLocationFlags(command), command.Flags()
	listsParts := set.Bool("list-parts", false, "only print the parts of transactions that wait")
	endsParts := set.Bool("end-parts", false, "print and abort the parts that wait, and run no on_expiry")
	source := set.String("source", "", "with --list-parts: read this backup instead of a cluster")
	command.MarkFlagsMutuallyExclusive("list-parts", "end-parts")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if (set.Changed("source") || set.Changed("identity")) && (*source == "" || !*listsParts) {
			return errors.New("--identity needs --source, which needs --list-parts and must not be empty")
		}
		var parts []recovery.TransactionPart
		if *source == "" {
			parts, err = listClusterParts(command, flags)
		} else if directory, openErr := location.getDirectory(*source); openErr != nil {
			return openErr
		} else {
			parts, err = listBackupParts(command.Context(), directory)
		}
		switch {
		case err != nil:
			return err
		case *listsParts || *endsParts:
			// The output is the last record of the parts, so they end only if it was written.
			if err := printWaitingParts(command, flags, parts); err != nil || *listsParts {
				return err
			}
			return applyToShards(command, flags, bulk.EndWaitingParts, "Ended the waiting parts of", !flags.json)
		case len(parts) > 0:
			return fmt.Errorf(`nothing was changed: %d parts of transactions wait; see "onelog resume --list-parts" and docs/operate/reconcile.md`, len(parts))
		}
		return applyToShards(command, flags, bulk.Resume, "Resumed", true)
	}
	return command
}

func applyToShards(command *cobra.Command, flags *clientFlags, apply func(context.Context, bulk.ImportOptions) error, verb string, printsSummary bool) error {
	tolerateOutputErrors(command)
	store, routing, err := connectStore(command.Context(), flags)
	if err != nil {
		return err
	}
	defer store.Close()
	err = apply(command.Context(), bulk.ImportOptions{Store: store, ShardCount: uint32(len(routing.Shards)), Timeout: flags.retryTimeout})
	switch {
	case err != nil || !printsSummary:
		return err
	case flags.json:
		return printJSON(command.OutOrStdout(), map[string]int{"shard_count": len(routing.Shards)})
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s %d shards.\n", verb, len(routing.Shards))
	return err
}

func listClusterParts(command *cobra.Command, flags *clientFlags) ([]recovery.TransactionPart, error) {
	admin, err := connectAdmin(command, flags)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	return recovery.ListWaitingParts(command.Context(), admin)
}

func listBackupParts(ctx context.Context, directory backup.Directory) ([]recovery.TransactionPart, error) {
	source, err := directory.OpenSource(ctx, time.Time{}, backup.NewReplayOptions(""))
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return recovery.ListSourceParts(ctx, source)
}

func printWaitingParts(command *cobra.Command, flags *clientFlags, parts []recovery.TransactionPart) error {
	if flags.json {
		return printJSON(command.OutOrStdout(), map[string]any{"transaction_parts": append([]recovery.TransactionPart{}, parts...)})
	}
	printParts(command.OutOrStdout(), parts)
	_, err := fmt.Fprintf(command.OutOrStdout(), "Listed %d parts.\n", len(parts))
	return err
}

// printParts leaves an error of output to the caller's next write.
func printParts(output io.Writer, parts []recovery.TransactionPart) {
	for _, part := range parts {
		fmt.Fprintf(output, "%s: the part in shard %d of transaction %s, with home shard %d", part.State, part.ShardID, part.TransactionID, part.HomeShardID)
		if key := part.IdempotencyKey + string(part.IdempotencyKeyBase64); key != "" {
			fmt.Fprintf(output, " and idempotency key %q of partition %q", key, part.HomePartitionKey+string(part.HomePartitionKeyBase64))
		}
		if fmt.Fprintln(output); len(part.Transaction) > 0 {
			fmt.Fprintf(output, "  %s\n", part.Transaction)
		}
	}
}
