package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/backup"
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
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy a running cluster to a new or empty directory",
		Long: `Copy every shard from its leader, with versions, TTLs and idempotency records.
Each shard is consistent by itself, at some moment between the start and the end of the backup.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addAdminFlags(command, transferTimeout)
	check := command.Flags().Bool("check", false, "verify the checksums of an existing backup instead; needs no cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		manifest, err := runBackup(command, flags, backup.Directory{FS: disk.NewOS(), Path: arguments[0]}, *check)
		if err != nil {
			return err
		}
		summary := backupSummary{
			ClusterName: manifest.ClusterName, FormatVersion: manifest.GetFormatVersion(), ShardCount: len(manifest.Shards),
			StartTime: manifest.StartTime, EndTime: manifest.EndTime,
		}
		for _, shard := range manifest.Shards {
			summary.RecordCount += shard.RecordCount
			summary.SizeBytes += shard.SizeBytes
		}
		if flags.json {
			return printJSON(command.OutOrStdout(), summary)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Complete backup of cluster %q from %s: %d shards, %d records, %s, format version %d.\n", summary.ClusterName,
			summary.StartTime.Format(time.RFC3339), summary.ShardCount, summary.RecordCount, humanize.IBytes(summary.SizeBytes), summary.FormatVersion)
		return err
	}
	return command
}

func runBackup(command *cobra.Command, flags *clientFlags, directory backup.Directory, check bool) (*backup.Manifest, error) {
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
	return backup.Create(command.Context(), admin, directory, newShardProgress(command, "copied"))
}
