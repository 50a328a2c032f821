package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

func init() { rootCommand.AddCommand(newRecoverCommand()) }

// addSourceFlags adds the flags that choose the copy of a shard without a majority. getOptions reads them.
func addSourceFlags(command *cobra.Command, location *locationFlags) (getOptions func() (recovery.SourceOptions, error)) {
	var options recovery.SourceOptions
	set := command.Flags()
	backupPath := set.String("backup", "", "existing backup or archive, for the shards of which no intact replica is as recent")
	addUntilFlag(command, &options.Until)
	set.BoolVar(&options.AcceptsUnidentifiedBackup, "accept-unidentified-backup", false,
		"confirm that a backup without a cluster ID, from an earlier release, is of this cluster")
	set.BoolVar(&options.DiscardsDamaged, "discard-damaged", false, "use an intact copy of a shard also if a damaged one is more recent, and erase replicas that were trusted on copies from before an earlier recover")
	set.BoolVar(&options.RecreatesEmpty, "recreate-empty", false, "let a shard with neither a replica nor a backup continue without its records")
	return func() (recovery.SourceOptions, error) {
		if *backupPath == "" && !options.Until.IsZero() {
			return options, errors.New("--until needs --backup")
		} else if *backupPath == "" {
			return options, nil
		}
		directory, err := location.getDirectory(*backupPath)
		options.Backup = &directory
		return options, err
	}
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Restart shards that have lost their majority for good",
		Long: `Give each shard without a majority a new membership, from its most recent log or backup.
Acknowledged writes that this copy does not hold are lost. Without --accept-data-loss,
the command only shows what it would do.

Every node of such a shard must answer. Make sure that a lost machine is off, and start an
empty node at its address. A shard with a silent node or without a copy is reported and skipped.
Each surviving replica passes through a temporary file under TMPDIR.`,
		Args: cobra.NoArgs,
	}
	flags, getSourceOptions, set := addAdminFlags(command, transferTimeout), addSourceFlags(command, newLocationFlags(command)), command.Flags()
	replacedNodes := set.StringSlice("replace-nodes", nil, `IDs of the empty or damaged nodes that wait for "node replace", and whose stores are lost`)
	acceptsLoss := set.Bool("accept-data-loss", false, "carry out the recovery")
	set.StringSlice("lost-nodes", nil, "")
	set.Lookup("lost-nodes").Hidden = true
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if set.Changed("lost-nodes") {
			return errors.New("--lost-nodes was removed, because a node that does not answer may still serve; for each lost node, " + recovery.SilentNodeAdvice)
		}
		var options recovery.Options
		if options.SourceOptions, err = getSourceOptions(); err != nil {
			return err
		}
		if options.ReplacedNodeIDs, err = parseIDs("node", *replacedNodes); err != nil {
			return err
		}
		admin, err := connectAdmin(command, flags)
		if err != nil {
			return err
		}
		defer admin.Close()
		var result *recovery.Recovery
		if *acceptsLoss {
			tolerateOutputErrors(command)
			result, err = executeRecovery(command, admin, options)
		} else {
			result, err = recovery.Plan(command.Context(), admin, options)
		}
		if err != nil && result != nil && result.HistoryNumber != 0 {
			// A repeat does not list the lost parts of the shards that serve again.
			err = errors.Join(err, printWaitingParts(command, flags, result.TransactionParts))
			fmt.Fprintln(command.ErrOrStderr(), resumeAdvice)
		}
		if err != nil {
			return err
		}
		if err := printRecovery(command, flags, result); err != nil {
			return err
		}
		if !*acceptsLoss && len(result.Shards) > 0 {
			err = fmt.Errorf("nothing was changed: add --accept-data-loss to recover %d shards", len(result.Shards))
		}
		return errors.Join(err, result.CheckSkippedShards())
	}
	return command
}

func executeRecovery(command *cobra.Command, admin *cluster.Client, options recovery.Options) (*recovery.Recovery, error) {
	scratch, err := os.MkdirTemp("", "onelog-recover-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	return recovery.Run(command.Context(), admin, options, backup.Directory{FS: disk.NewOS(), Path: scratch}, newShardProgress(command, "processed"))
}

func printRecovery(command *cobra.Command, flags *clientFlags, result *recovery.Recovery) error {
	if flags.json {
		return printJSON(command.OutOrStdout(), result)
	}
	table := newTable(command.OutOrStdout())
	if len(result.Shards)+len(result.SkippedShards) == 0 {
		fmt.Fprintln(table, "Every shard has a majority.")
	} else if len(result.Shards) > 0 {
		fmt.Fprintln(table, "SHARD\tSOURCE\tLAST INDEX KEPT\tNEW VOTERS")
	}
	for _, shard := range result.Shards {
		source := string(shard.Source)
		if shard.SourceNodeID != 0 {
			source += fmt.Sprintf(" on node %d", shard.SourceNodeID)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", shard.ShardID, source, shard.Index, formatIDs(shard.NodeIDs))
	}
	for _, shard := range result.Shards {
		if len(shard.DamagedNodeIDs) > 0 {
			fmt.Fprintf(table, "Shard %d discards its damaged replicas on nodes %s, which may have later writes.\n", shard.ShardID, formatIDs(shard.DamagedNodeIDs))
		}
		if shard.BackupDamage != "" {
			fmt.Fprintf(table, "Shard %d discards its copy in the backup, which may have later writes: %s\n", shard.ShardID, shard.BackupDamage)
		}
	}
	for _, shard := range result.SkippedShards {
		fmt.Fprintf(table, "Shard %d is skipped: %s\n", shard.ShardID, shard.Reason)
	}
	if slices.ContainsFunc(result.Shards, func(shard recovery.Shard) bool { return shard.RefusesWrites }) {
		fmt.Fprintln(table, "A shard with too few voters refuses writes until its other nodes are rebuilt, or set-replicas lowers the replica count.")
	}
	printParts(table, result.TransactionParts)
	if len(result.UnreadShardIDs) > 0 {
		fmt.Fprintf(table, "The transactions of shards %s could not be read.\n", formatIDs(result.UnreadShardIDs))
	}
	if result.HistoryNumber != 0 {
		fmt.Fprintln(table, resumeAdvice)
	}
	return table.Flush()
}
