package main

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
)

func init() { rootCommand.AddCommand(newArchiveCommand(), newPruneCommand()) }

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive DESTINATION",
		Short: "Copy the log continuously, for a restore to any second",
		Long: `Take a backup if DESTINATION has none. Then copy the log until stopped, with a restore point each second.
` + locationHelp + `

After a restart, the command continues where it stopped. If the nodes no longer have that part of a
shard's log, or recover has replaced it, the archive has a gap until that shard is copied again.
A second command with the same destination stands by, and takes over when the first stops.`,
		Args: cobra.ExactArgs(1),
	}
	flags, location := addAdminFlags(command, transferTimeout), &locationFlags{command: command}
	location.addRecipientFlag()
	options := backup.ArchiveOptions{OnProgress: newShardProgress(command, "copied")}
	command.Flags().DurationVar(&options.BackupInterval, "backup-interval", 24*time.Hour, "time between two backups, which bounds the log that a restore replays")
	command.Flags().DurationVar(&options.Retention, "keep", 0, "delete what only older restore points need, such as 30d (default: keep all)")
	metricsAddress := command.Flags().String("metrics-address", "", "listen address for /metrics, without TLS (default: none)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.BackupInterval <= 0 || options.Retention < 0 {
			return fmt.Errorf("--backup-interval is %s and --keep is %s, expected positive durations", options.BackupInterval, options.Retention)
		}
		directory, err := location.getDirectory(arguments[0])
		if err != nil {
			return err
		}
		var pointTimeMs atomic.Int64
		options.OnPoint = func(pointTime time.Time) { pointTimeMs.Store(pointTime.UnixMilli()) }
		if *metricsAddress != "" {
			server, err := serveArchiveMetrics(*metricsAddress, &pointTimeMs)
			if err != nil {
				return err
			}
			defer server.Close()
		}
		admin, err := connectAdmin(command, flags)
		if err != nil {
			return err
		}
		defer admin.Close()
		tolerateOutputErrors(command)
		if err := backup.RunArchive(command.Context(), admin, directory, options); err != nil {
			return err
		}
		if pointTimeMs.Load() == 0 {
			return errors.New("the archive has no restore point yet, and the same command resumes its first backup")
		}
		pointTime := time.UnixMilli(pointTimeMs.Load()).UTC()
		if flags.json {
			return printJSON(command.OutOrStdout(), map[string]time.Time{"cut_time": pointTime})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The newest restore point is of %s.\n", archive.FormatTime(pointTime))
		return err
	}
	return command
}

// serveArchiveMetrics counts the age from the call until the first restore point.
func serveArchiveMetrics(address string, pointTimeMs *atomic.Int64) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--metrics-address: %w", err)
	}
	registry, startTime := prometheus.NewRegistry(), time.Now()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "onelog_archive_restore_point_age_seconds", Help: "Time since the archive's newest restore point, or without one since the start of the command.",
	}, func() float64 {
		if pointTimeMs.Load() == 0 {
			return time.Since(startTime).Seconds()
		}
		return time.Since(time.UnixMilli(pointTimeMs.Load())).Seconds()
	}))
	handler := http.NewServeMux()
	handler.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: handler, ReadTimeout: reportTimeout, WriteTimeout: reportTimeout}
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

func newPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune DESTINATION --keep DURATION",
		Short: "Delete the old backups and log of an archive",
		Long: `Delete what only the restore points need that are more than --keep older than the newest one.
The newest backup always stays. The command needs no cluster and no private key, and may run beside archive.
` + locationHelp,
		Args: cobra.ExactArgs(1),
	}
	retention := command.Flags().Duration("keep", 0, "age up to which every restore point stays, such as 30d")
	isJSON := command.Flags().Bool("json", false, "print one JSON document on standard output")
	_ = command.MarkFlagRequired("keep")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *retention < 0 {
			return fmt.Errorf("--keep is %s, expected a duration that is not negative", *retention)
		}
		directory, err := (&locationFlags{command: command}).getDirectory(arguments[0])
		if err != nil {
			return err
		}
		opened, err := directory.Open()
		if err != nil {
			return err
		}
		newest, err := opened.FindPoint(command.Context(), time.Time{})
		if err != nil {
			return err
		}
		result, err := opened.Prune(command.Context(), newest.CutTime.Add(-*retention))
		if err != nil {
			return err
		}
		if result.DeleteMarkerCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", archive.DeleteMarkerNotice)
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), result)
		}
		action := "Deleted"
		if result.DeleteMarkerCount > 0 {
			action = "Added delete markers for"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s %d backups: %d objects, %s. The oldest restore point is of %s.\n",
			action, result.BackupCount, result.ObjectCount, humanize.IBytes(uint64(result.SizeBytes)), archive.FormatTime(result.FirstPointTime))
		return err
	}
	return command
}
