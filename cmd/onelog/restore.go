package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

func init() { rootCommand.AddCommand(newRestoreCommand()) }

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY [ADDRESS...]",
		Short: "Build a new cluster from a backup",
		Long: `Verify a whole backup, then build a new cluster from it, in place of init.
The nodes at the given client addresses (default: --endpoints) must be running and empty.
Their number may differ from the old cluster's; the shard count is that of the backup.
After an interruption, the same command resumes.`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addAdminFlags(command, transferTimeout)
	options := backup.RestoreOptions{OnVerify: newShardProgress(command, "verified"), OnInstall: newShardProgress(command, "restored")}
	command.Flags().IntVar(&options.Cluster.ReplicaCount, "replicas", 0, "replicas per shard; 0 means as in the backup; with fewer than 3, the cluster never changes its members")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		tolerateOutputErrors(command)
		if options.Cluster.Addresses, options.Cluster.Dial, err = getNewNodes(command, flags, arguments[1:]); err != nil {
			return err
		}
		topology, err := backup.Restore(command.Context(), backup.Directory{FS: disk.NewOS(), Path: arguments[0]}, options)
		if err != nil {
			return err
		}
		fmt.Fprintln(command.ErrOrStderr(), resumeAdvice)
		return printNewCluster(command, flags, "Restored", topology)
	}
	return command
}
