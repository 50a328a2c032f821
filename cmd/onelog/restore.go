package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
)

func init() { rootCommand.AddCommand(newRestoreCommand()) }

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore SOURCE [ADDRESS...]",
		Short: "Build a new cluster from a backup or an archive",
		Long: `Verify all that a restore point needs, then build a new cluster from it, in place of init.
` + locationHelp + `
The nodes at the given client addresses (default: --endpoints) must be running and empty.
Their number may differ from the old cluster's.
After an interruption, the same command resumes. While an archive still grows, that needs --until.`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addAdminFlags(command, transferTimeout)
	options := backup.RestoreOptions{OnVerify: newShardProgress(command, "verified"), OnInstall: newShardProgress(command, "restored")}
	command.Flags().IntVar(&options.Cluster.ReplicaCount, "replicas", 0, "replicas per shard; 0 means as in the backup; with fewer than 3, the cluster never changes its members")
	command.Flags().IntVar(&options.Cluster.ShardCount, "shards", 0, "data shards, a multiple of the backup's; 0 means as in the backup")
	addUntilFlag(command, &options.Until)
	location := newLocationFlags(command)
	options.OnPoint = func(point *archive.Manifest) {
		if !point.CutTime.IsZero() {
			fmt.Fprintf(command.ErrOrStderr(), "restoring the cut of %s\n", archive.FormatTime(point.CutTime))
		}
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		tolerateOutputErrors(command)
		directory, err := location.getDirectory(arguments[0])
		if err != nil {
			return err
		}
		if options.Cluster.Addresses, options.Cluster.Dial, err = getNewNodes(command, flags, arguments[1:]); err != nil {
			return err
		}
		topology, err := backup.Restore(command.Context(), directory, options)
		if err != nil {
			return err
		}
		fmt.Fprintln(command.ErrOrStderr(), resumeAdvice)
		return printNewCluster(command, flags, "Restored", topology)
	}
	return command
}
