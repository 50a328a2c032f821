package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/backup/bulk"
)

func init() { rootCommand.AddCommand(newResumeCommand()) }

// resumeAdvice follows a command that has suspended shards.
const resumeAdvice = `The on_expiry of earlier records waits, as does each transaction that may have lost its outcome. Reconcile them, and run "onelog resume".`

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Run the on_expiry and abort the transactions that wait after restore, recover or import",
		Long: `After restore or recover, a hold may be back whose capture was lost, and a transaction may have lost its decision. So the
on_expiry of the records from before, and such transactions, wait. So does every imported on_expiry.
Reconcile them first. This command then lets every overdue on_expiry run, and aborts each transaction without a decision.`,
		Args: cobra.NoArgs,
	}
	flags := addAdminFlags(command, transferTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		tolerateOutputErrors(command)
		store, routing, err := connectStore(command.Context(), flags)
		if err != nil {
			return err
		}
		defer store.Close()
		err = bulk.Resume(command.Context(), bulk.ImportOptions{Store: store, ShardCount: uint32(len(routing.Shards)), Timeout: flags.retryTimeout})
		switch {
		case err != nil:
			return err
		case flags.json:
			return printJSON(command.OutOrStdout(), map[string]int{"shard_count": len(routing.Shards)})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Resumed %d shards.\n", len(routing.Shards))
		return err
	}
	return command
}
