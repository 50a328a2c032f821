package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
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
	IsEncrypted      bool     `json:"is_encrypted"`
	// RestorePoints has the periods in which the location has restore points.
	RestorePoints []pointRange `json:"restore_points,omitempty"`
}

type pointRange struct {
	FirstTime time.Time `json:"first_time"`
	LastTime  time.Time `json:"last_time"`
	// FollowsGap is set if the log does not continue that of the previous range.
	FollowsGap bool `json:"follows_gap,omitempty"`
}

// maxPointInterval is the longest time between two restore points of one range.
const maxPointInterval = 5 * time.Second

// listPointRanges joins the points that neither a gap nor more than maxPointInterval separates. It omits those
// that --until cannot select, because the cluster's clock was later set back to before them.
func listPointRanges(spans []archive.Span) (ranges []pointRange) {
	for spanIndex, span := range spans {
		for index, pointTime := range span.PointTimes {
			if slices.ContainsFunc(spans[spanIndex+1:], func(later archive.Span) bool { return later.First.CutTime.Before(pointTime) }) {
				break
			}
			followsGap := index == 0 && span.First.FollowsGap && len(ranges) > 0
			if len(ranges) > 0 && !followsGap {
				if last := &ranges[len(ranges)-1]; pointTime.Sub(last.LastTime) <= maxPointInterval {
					last.LastTime = pointTime
					continue
				}
			}
			ranges = append(ranges, pointRange{pointTime, pointTime, followsGap})
		}
	}
	return ranges
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DESTINATION",
		Short: "Copy a running cluster to a new or empty directory or bucket prefix",
		Long: `Copy every shard, compressed, with versions, TTLs and idempotency records.
All shards are at one instant near the end of the backup, while writes go on.
After an interruption, the same command resumes.
` + locationHelp + `

With --from-survivors, a shard without a leader is copied from its most recent running replica.
It then lacks the acknowledged writes that only the other replicas have. With that flag,
each shard is copied at its own moment, and nothing resumes.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addAdminFlags(command, transferTimeout)
	check := command.Flags().Bool("check", false, "verify the checksums of an existing backup or archive instead, and list its restore points; needs no cluster")
	isFromSurvivors := command.Flags().Bool("from-survivors", false, "also copy the shards without a majority, which may lack acknowledged writes")
	location := newLocationFlags(command)
	location.addRecipientFlag()
	getSourceOptions := addSourceFlags(command, location)
	command.MarkFlagsMutuallyExclusive("check", "from-survivors")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory, err := location.getDirectory(arguments[0])
		if err != nil {
			return err
		}
		options, err := getSourceOptions()
		if err != nil {
			return err
		}
		if command.Flags().Changed("identity") && !*check && options.Backup == nil {
			return errors.New("--identity needs --check or --backup; to encrypt a backup, pass the public key to --encrypt-to")
		}
		create := backup.Create
		if *isFromSurvivors {
			create = func(ctx context.Context, admin *cluster.Client, directory backup.Directory, onProgress cluster.ProgressFunc) (*archive.Manifest, error) {
				return recovery.BackUpSurvivors(ctx, admin, options, directory, onProgress)
			}
		} else if options != (recovery.SourceOptions{}) {
			return errors.New("each of --accept-unidentified-backup, --discard-damaged, --recreate-empty and --backup needs --from-survivors")
		}
		spans, err := runBackup(command, flags, directory, *check, create)
		if err != nil {
			return err
		}
		manifest := spans[len(spans)-1].First
		summary := backupSummary{
			IsEncrypted: manifest.IsEncrypted, RestorePoints: listPointRanges(spans),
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
		title, details := "Complete backup", ""
		if shardIDs := summary.IncompleteShards; len(shardIDs) > 0 {
			title = "Backup"
			details = fmt.Sprintf("%d shards had no leader, and may lack acknowledged writes: %s\n", len(shardIDs), formatIDs(shardIDs))
			details += "\"onelog resume --list-parts --source\" lists the parts of transactions that this leaves undecided.\n"
		}
		for index, points := range summary.RestorePoints {
			if points.FollowsGap {
				details += "The log has a gap.\n"
			} else if index > 0 {
				details += "No restore point until the next range, although the log is complete.\n"
			}
			if len(spans) > 1 || len(summary.RestorePoints) > 1 || points.LastTime.After(points.FirstTime) {
				details += fmt.Sprintf("Restore points from %s to %s.\n", archive.FormatTime(points.FirstTime), archive.FormatTime(points.LastTime))
			}
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s of cluster %q from %s: %d shards, %d records, %s, format version %d.\n%s\n%s", title,
			summary.ClusterName, summary.StartTime.Format(time.RFC3339), summary.ShardCount, summary.RecordCount, humanize.IBytes(summary.SizeBytes),
			summary.FormatVersion, describeConsistency(summary.CutTime), details)
		return err
	}
	return command
}

func describeConsistency(cutTime time.Time) string {
	if cutTime.IsZero() {
		return "It is consistent per shard: each shard is at its own moment."
	}
	return fmt.Sprintf("All shards are at one cut, of %s.", archive.FormatTime(cutTime))
}

func runBackup(command *cobra.Command, flags *clientFlags, directory backup.Directory, check bool,
	create func(context.Context, *cluster.Client, backup.Directory, cluster.ProgressFunc) (*archive.Manifest, error),
) ([]archive.Span, error) {
	if check {
		return backup.Verify(command.Context(), directory, newShardProgress(command, "verified"))
	}
	admin, err := connectAdmin(command, flags)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	tolerateOutputErrors(command)
	if !objectstore.IsURL(directory.Path) {
		if err := disk.MakeDirectory(directory.FS, directory.Path); err != nil {
			return nil, err
		}
		lock, err := disk.AcquireTemporaryLock(directory.FS.PathJoin(directory.Path, archive.LockName))
		if err != nil {
			return nil, err
		}
		defer lock.Close()
	}
	manifest, err := create(command.Context(), admin, directory, newShardProgress(command, "copied"))
	if err != nil {
		return nil, err
	}
	return []archive.Span{{First: manifest, Last: manifest, PointTimes: slices.DeleteFunc([]time.Time{manifest.CutTime}, time.Time.IsZero)}}, nil
}
