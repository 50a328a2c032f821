package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

func init() { rootCommand.AddCommand(newExportCommand()) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write all records to a new JSON Lines file",
		Long: `Write every record, with its version and expiry, and every idempotency record, in
the format of import. FILE "-" is standard output; the summary then goes to standard error.
The records are those of one instant, while writes go on. They are first copied to a temporary
directory beside FILE, or for standard output in $TMPDIR, which needs space for all of them.

With --source, the records are those of a restore point of a backup or an archive, and no cluster is needed.
` + locationHelp,
		Args: cobra.ExactArgs(1),
	}
	flags := addAdminFlags(command, transferTimeout)
	prefix := command.Flags().String("prefix", "", "export only the keys that begin with this, and no idempotency records")
	sourceLocation := command.Flags().String("source", "", "export from this backup or archive instead of a cluster")
	location := newLocationFlags(command)
	var until time.Time
	addUntilFlag(command, &until)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if set := command.Flags(); *sourceLocation == "" && (set.Changed("source") || set.Changed("until") || set.Changed("identity")) {
			return errors.New("--until and --identity need --source, which must not be empty")
		}
		options := bulk.ExportOptions{Prefix: []byte(*prefix)}
		if arguments[0] != standardStream {
			options.ReplayDirectory = filepath.Dir(arguments[0])
		}
		var summary struct {
			bulk.ExportSummary
			// TransactionParts are missing from the export, although they may have committed.
			TransactionParts []recovery.TransactionPart `json:"transaction_parts,omitempty"`
		}
		options.InspectSource = func(ctx context.Context, source *archive.Source) (err error) {
			summary.TransactionParts, err = recovery.ListSourceParts(ctx, source)
			return err
		}
		writeRecords := func(output io.Writer) error {
			exporter, err := bulk.BeginExport(output)
			if err != nil {
				return err
			}
			if *sourceLocation == "" {
				summary.ExportSummary, err = exportCluster(command, flags, exporter, arguments[0], options)
				return err
			}
			source, err := location.getDirectory(*sourceLocation)
			if err == nil {
				options.OnProgress = newShardProgress(command, "exported")
				summary.ExportSummary, err = exporter.ExportBackup(command.Context(), source, until, options)
			}
			return err
		}
		if arguments[0] == standardStream {
			output := command.OutOrStdout()
			command.SetOut(command.ErrOrStderr())
			// SIGPIPE would leave the scratch directory behind.
			tolerateOutputErrors(command)
			err = writeRecords(output)
		} else {
			tolerateOutputErrors(command)
			err = createCompleteFile(arguments[0], writeRecords)
		}
		if err != nil {
			return fmt.Errorf("export %s: %w", arguments[0], err)
		}
		if parts := summary.TransactionParts; len(parts) > 0 {
			printParts(command.ErrOrStderr(), parts)
			fmt.Fprintf(command.ErrOrStderr(), "The export lacks these %d parts of transactions. For whole ones, export a cluster after docs/operate/reconcile.md.\n", len(parts))
		}
		if flags.json {
			return printJSON(command.OutOrStdout(), summary)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Exported %d records, of which %d are idempotency records, in %s.\n%s\n",
			summary.RecordCount, summary.IdempotencyCount, humanize.IBytes(summary.SizeBytes), describeConsistency(summary.CutTime))
		return err
	}
	return command
}

func exportCluster(command *cobra.Command, flags *clientFlags, exporter *bulk.Exporter, path string, options bulk.ExportOptions) (bulk.ExportSummary, error) {
	admin, err := connectAdmin(command, flags)
	if err != nil {
		return bulk.ExportSummary{}, err
	}
	defer admin.Close()
	progress := bulk.NewProgress(os.Stderr, int64(len(admin.GetTopology().Shards)-1), "shards")
	defer progress.Close()
	scratchPath, err := createScratchDirectory(path)
	if err != nil {
		return bulk.ExportSummary{}, err
	}
	defer os.RemoveAll(scratchPath)
	options.Scratch = backup.Directory{FS: disk.NewOS(), Path: scratchPath}
	options.OnProgress = func(doneCount, _ int) { progress.SetCount(int64(doneCount)) }
	return exporter.Export(command.Context(), admin, options)
}

// createScratchDirectory uses the file system of the output at path, which must have space for the records anyway.
func createScratchDirectory(path string) (string, error) {
	if path == standardStream {
		return os.MkdirTemp("", "onelog-export-")
	}
	return os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
}

// createCompleteFile gives the file its name only once it is complete and durable.
// The lock keeps a concurrent call from replacing the result.
func createCompleteFile(path string, write func(io.Writer) error) error {
	lock, lockErr := disk.AcquireTemporaryLock(path + disk.LockSuffix)
	if lockErr == nil {
		defer lock.Close()
	}
	// This error takes precedence: the directory of a device such as /dev/stdout is not writable.
	if info, err := os.Lstat(path); err == nil && (!info.Mode().IsRegular() || info.Size() > 0) {
		return fmt.Errorf("%w; name a new file, or %q for standard output", os.ErrExist, standardStream)
	} else if lockErr != nil {
		return lockErr
	}
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return disk.SyncDirectory(disk.NewOS(), directory)
}
