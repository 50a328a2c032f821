package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

func init() { rootCommand.AddCommand(newRecoverCommand()) }

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Restart shards that have lost their majority for good",
		Long: `Give each shard without a majority a new membership, from its most recent log or backup.
Acknowledged writes that this copy does not hold are lost. Without --accept-data-loss,
the command only shows what it would do. A recovered shard serves reads at once, and takes
writes when it has enough voters for the replica count: replace the lost nodes, or run set-replicas.

If a node named in --lost-nodes returns and reaches a survivor, its data is erased and rebuilt,
unless it may have writes that the cluster lacks. Repeat the command to restore those.
Each surviving replica passes through a temporary file under TMPDIR.`,
		Args: cobra.NoArgs,
	}
	flags := addAdminFlags(command, transferTimeout)
	set := command.Flags()
	lostNodes := set.StringSlice("lost-nodes", nil, "IDs of the unreachable nodes whose data is gone")
	backupPath := set.String("backup", "", "backup directory, for the shards of which no intact replica is as recent")
	var options backup.RecoveryOptions
	set.BoolVar(&options.AcceptsUnidentifiedBackup, "accept-unidentified-backup", false, "confirm that a backup without a cluster ID, from an earlier release, is of this cluster")
	set.BoolVar(&options.AcceptsUnfencedNodes, "accept-unfenced-nodes", false, "in a cluster of format version 1, confirm that no lost node will run release 1.0.0 again")
	set.BoolVar(&options.DiscardsDamaged, "discard-damaged", false, "use an intact copy of a shard also if a damaged one is more recent")
	acceptsLoss := set.Bool("accept-data-loss", false, "carry out the recovery")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.LostNodeIDs, err = parseIDs("node", *lostNodes); err != nil {
			return err
		}
		if *backupPath != "" {
			options.Backup = &backup.Directory{FS: disk.NewOS(), Path: *backupPath}
		}
		admin, err := connectAdmin(command, flags)
		if err != nil {
			return err
		}
		defer admin.Close()
		var recovery *backup.Recovery
		if *acceptsLoss {
			tolerateOutputErrors(command)
			recovery, err = executeRecovery(command, admin, options)
		} else {
			recovery, err = backup.PlanRecovery(command.Context(), admin, options)
		}
		if err != nil {
			return err
		}
		if err := printRecovery(command, flags, recovery); err != nil {
			return err
		}
		if !*acceptsLoss && len(recovery.Shards) > 0 {
			err = fmt.Errorf("nothing was changed: add --accept-data-loss to recover %d shards", len(recovery.Shards))
		}
		return errors.Join(err, recovery.CheckBlockedShards())
	}
	return command
}

func executeRecovery(command *cobra.Command, admin *cluster.Client, options backup.RecoveryOptions) (*backup.Recovery, error) {
	scratch, err := os.MkdirTemp("", "onelog-recover-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	return backup.Recover(command.Context(), admin, options, backup.Directory{FS: disk.NewOS(), Path: scratch}, newShardProgress(command, "recovered"))
}

func printRecovery(command *cobra.Command, flags *clientFlags, recovery *backup.Recovery) error {
	if flags.json {
		return printJSON(command.OutOrStdout(), recovery)
	}
	table := newTable(command.OutOrStdout())
	if len(recovery.Shards)+len(recovery.BlockedShards) == 0 {
		fmt.Fprintln(table, "Every shard has a majority.")
	} else if len(recovery.Shards) > 0 {
		fmt.Fprintln(table, "SHARD\tSOURCE\tLAST INDEX KEPT\tNEW VOTERS")
	}
	for _, shard := range recovery.Shards {
		source := string(shard.Source)
		if shard.SourceNodeID != 0 {
			source += fmt.Sprintf(" on node %d", shard.SourceNodeID)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", shard.ShardID, source, shard.Index, formatIDs(shard.NodeIDs))
	}
	for _, shard := range recovery.Shards {
		if len(shard.DamagedNodeIDs) > 0 {
			fmt.Fprintf(table, "Shard %d discards its damaged replicas on nodes %s, which may have later writes.\n", shard.ShardID, formatIDs(shard.DamagedNodeIDs))
		}
	}
	if slices.ContainsFunc(recovery.Shards, func(shard backup.ShardRecovery) bool { return shard.RefusesWrites }) {
		fmt.Fprintln(table, "A shard with too few voters refuses writes until the lost nodes are replaced, or set-replicas lowers the replica count.")
	}
	return table.Flush()
}
