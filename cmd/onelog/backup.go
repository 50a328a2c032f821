package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

func init() { rootCommand.AddCommand(newBackupCommand()) }

type backupSummary struct {
	ClusterName   string    `json:"cluster_name"`
	FormatVersion uint32    `json:"format_version"`
	ShardCount    int       `json:"shard_count"`
	RecordCount   uint64    `json:"record_count"`
	SizeBytes     uint64    `json:"size_bytes"`
	StartTime     time.Time `json:"start_time"`
	EndTime       time.Time `json:"end_time"`
	// CutTime is zero if each shard is at its own moment.
	CutTime time.Time `json:"cut_time,omitzero"`
	// IncompleteShards may lack acknowledged writes.
	IncompleteShards []uint32 `json:"incomplete_shards,omitempty"`
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy a running cluster to a new or empty directory",
		Long: `Copy every shard from its leader, with versions, TTLs and idempotency records.
All shards are at one instant near the end of the backup, while writes go on.
After an interruption, the same command resumes.

With --from-survivors, a shard without a leader is copied from its most recent running replica.
It then lacks the acknowledged writes that only the other replicas have. With that flag, and
until a rolling upgrade is complete, each shard is copied at its own moment, and nothing resumes.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addAdminFlags(command, transferTimeout)
	check := command.Flags().Bool("check", false, "verify the checksums of an existing backup instead; needs no cluster")
	isFromSurvivors := command.Flags().Bool("from-survivors", false, "also copy the shards without a majority, which may lack acknowledged writes")
	getSourceOptions := addSourceFlags(command)
	command.MarkFlagsMutuallyExclusive("check", "from-survivors")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		create := backup.Create
		if options := getSourceOptions(); *isFromSurvivors {
			create = func(ctx context.Context, admin *cluster.Client, directory backup.Directory, onProgress cluster.ProgressFunc) (*backup.Manifest, error) {
				return recovery.BackUpSurvivors(ctx, admin, options, directory, onProgress)
			}
		} else if options != (recovery.SourceOptions{}) {
			return errors.New("each of --accept-unidentified-backup, --discard-damaged, --recreate-empty and --backup needs --from-survivors")
		}
		manifest, err := runBackup(command, flags, backup.Directory{FS: disk.NewOS(), Path: arguments[0]}, *check, create)
		if err != nil {
			return err
		}
		summary := backupSummary{
			ClusterName: manifest.ClusterName, FormatVersion: manifest.GetFormatVersion(), ShardCount: len(manifest.Shards),
			StartTime: manifest.StartTime, EndTime: manifest.EndTime, CutTime: manifest.CutTime, IncompleteShards: manifest.IncompleteShards,
		}
		for _, shard := range manifest.Shards {
			summary.RecordCount += shard.RecordCount
			summary.SizeBytes += shard.SizeBytes
		}
		if flags.json {
			return printJSON(command.OutOrStdout(), summary)
		}
		title, warning := "Complete backup", ""
		if shardIDs := summary.IncompleteShards; len(shardIDs) > 0 {
			title = "Backup"
			warning = fmt.Sprintf("%d shards had no leader, and may lack acknowledged writes: %s\n", len(shardIDs), formatIDs(shardIDs))
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s of cluster %q from %s: %d shards, %d records, %s, format version %d.\n%s\n%s", title,
			summary.ClusterName, summary.StartTime.Format(time.RFC3339), summary.ShardCount, summary.RecordCount, humanize.IBytes(summary.SizeBytes),
			summary.FormatVersion, describeConsistency(summary.CutTime), warning)
		return err
	}
	return command
}

func describeConsistency(cutTime time.Time) string {
	if cutTime.IsZero() {
		return "It is consistent per shard: each shard is at its own moment."
	}
	return fmt.Sprintf("All shards are at one cut, of %s.", cutTime.Format("2006-01-02T15:04:05.000Z07:00"))
}

func runBackup(command *cobra.Command, flags *clientFlags, directory backup.Directory, check bool,
	create func(context.Context, *cluster.Client, backup.Directory, cluster.ProgressFunc) (*backup.Manifest, error),
) (*backup.Manifest, error) {
	if check {
		return backup.Verify(command.Context(), directory, newShardProgress(command, "verified"))
	}
	admin, err := connectAdmin(command, flags)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	tolerateOutputErrors(command)
	if err := disk.MakeDirectory(directory.FS, directory.Path); err != nil {
		return nil, err
	}
	lock, err := disk.AcquireTemporaryLock(directory.FS.PathJoin(directory.Path, backup.LockName))
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	return create(command.Context(), admin, directory, newShardProgress(command, "copied"))
}
