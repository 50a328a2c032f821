package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/storage/disk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newImportCommand()) }

// standardStream is the file name of standard input or output.
const standardStream = "-"

type importCommand struct {
	*cobra.Command
	flags                      *clientFlags
	inputPath, checkpointPath  string
	format                     string
	check, restart, isIfAbsent bool
	rate                       float64
	// checkpoint and checkpointLock are set once an import that can resume has started.
	checkpoint     *bulk.Checkpoint
	checkpointLock io.Closer
}

func newImportCommand() *cobra.Command {
	c := &importCommand{Command: &cobra.Command{
		Use:   "import FILE",
		Short: "Write the records of a JSON Lines or CSV file",
		Long: `Write one record per line. FILE "-" is standard input.

  {"key": "{acct:7}/balance", "value": "100"}
  {"key": "token/1", "value_base64": "AP8=", "ttl": "24h"}
  {"key_base64": "/wA=", "value": "x", "expires_at": "2030-01-31T12:00:00Z"}

A CSV file has a header with these names. Either format may be compressed with gzip.

Existing keys are overwritten, and the last line of a key wins. The import stops
at the first invalid line. After a failure, repeat the command to resume: no
record is written twice. An export that lacks its last line is an error.

No imported on_expiry runs until "onelog resume".`,
		Args: cobra.ExactArgs(1),
	}}
	c.flags = addAdminFlags(c.Command, transferTimeout)
	c.Flags().BoolVar(&c.check, "check", false, "validate every line and write nothing; needs no cluster")
	c.Flags().StringVar(&c.format, "format", "", "jsonl or csv (default: csv for a name that ends in .csv or .csv.gz, else jsonl)")
	c.Flags().BoolVar(&c.isIfAbsent, "if-absent", false, "keep the records that exist, so that the first line of a key wins")
	c.Flags().Float64Var(&c.rate, "rate", 0, "records per second; 0 means no limit")
	c.Flags().BoolVar(&c.restart, "restart", false, "start at the first line instead of resuming")
	c.Flags().StringVar(&c.checkpointPath, "checkpoint", "", "`file` that records the progress (default: in the user's cache directory; none for a pipe)")
	c.RunE = func(_ *cobra.Command, arguments []string) error {
		c.inputPath = arguments[0]
		return c.runImport()
	}
	return c.Command
}

func (c *importCommand) runImport() error {
	if c.format == "" && strings.HasSuffix(strings.TrimSuffix(strings.ToLower(c.inputPath), ".gz"), ".csv") {
		c.format = "csv"
	}
	if !slices.Contains([]string{"", "jsonl", "csv"}, c.format) {
		return fmt.Errorf("--format is %q, expected jsonl or csv", c.format)
	}
	if !(c.rate >= 0) {
		return fmt.Errorf("--rate is %v, expected a number of records per second, or 0", c.rate)
	}
	file, size, err := openImportFile(c.inputPath)
	if err != nil {
		return err
	}
	defer file.Close()
	verb, consume := "Imported", c.writeRecords
	if c.check {
		verb, consume = "Validated", c.validateRecords
	} else {
		tolerateOutputErrors(c.Command)
	}
	startTime := time.Now()
	summary, err := consume(file, size)
	if c.checkpointLock != nil {
		defer c.checkpointLock.Close()
	}
	if err != nil {
		return err
	}
	if err := c.printSummary(verb, summary, time.Since(startTime)); err != nil || c.checkpoint == nil {
		return err
	}
	// This comes last: without the checkpoint, a repeat of the command writes every line again.
	if err := c.checkpoint.Remove(); err != nil {
		fmt.Fprintf(c.ErrOrStderr(), "onelog: the import is complete, but removing its checkpoint failed: %v\n", err)
	}
	return nil
}

func (c *importCommand) printSummary(verb string, summary bulk.ImportSummary, duration time.Duration) error {
	if summary.NeedsResume && !c.check {
		defer fmt.Fprintln(c.ErrOrStderr(), `The imported on_expiry operations wait. Once all imports have ended, run "onelog resume".`)
	}
	if c.flags.json {
		return printJSON(c.OutOrStdout(), struct {
			bulk.ImportSummary
			DurationSeconds float64 `json:"duration_seconds"`
		}{summary, duration.Seconds()})
	}
	message := fmt.Sprintf("%s %d records in %.1f s (%.0f per second).", verb, summary.RecordCount, duration.Seconds(), float64(summary.RecordCount)/duration.Seconds())
	if summary.ExpiredCount > 0 {
		message += fmt.Sprintf(" %d of them had already expired.", summary.ExpiredCount)
	}
	if summary.ExistingCount > 0 {
		message += fmt.Sprintf(" %d of them were left out, because their keys exist.", summary.ExistingCount)
	}
	if summary.NewVersionCount > 0 {
		message += fmt.Sprintf(" %d records got a new version, because their keys may have had the imported one in this cluster.", summary.NewVersionCount)
	}
	_, err := fmt.Fprintln(c.OutOrStdout(), message)
	return err
}

// openImportFile returns the size -1 for standard input and for a pipe.
func openImportFile(path string) (file *os.File, size int64, err error) {
	if path == standardStream {
		return os.Stdin, -1, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	}
	if info.IsDir() {
		return nil, 0, fmt.Errorf("%s is a directory, expected a JSON Lines or CSV file", path)
	}
	if size = -1; info.Mode().IsRegular() {
		size = info.Size()
	}
	file, err = os.Open(path)
	return file, size, err
}

func (c *importCommand) validateRecords(input io.Reader, size int64) (bulk.ImportSummary, error) {
	return c.importWithProgress(input, size, bulk.ImportOptions{})
}

// countingReader measures progress in the unit of the file's size, which a position in converted input lacks.
type countingReader struct {
	io.Reader
	byteCount atomic.Int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	r.byteCount.Add(int64(size))
	return size, err
}

func (c *importCommand) importWithProgress(input io.Reader, size int64, options bulk.ImportOptions) (bulk.ImportSummary, error) {
	progress := bulk.NewProgress(os.Stderr, size, "bytes")
	counter := &countingReader{Reader: input}
	options.IsCSV, options.OnProgress = c.format == "csv", func(bulk.Position) { progress.SetCount(counter.byteCount.Load()) }
	summary, err := bulk.Import(c.Context(), counter, options)
	progress.Close()
	if err != nil && c.Context().Err() != nil {
		err = errors.New("interrupted")
	} else if errors.Is(err, bulk.ErrInputChanged) || errors.Is(err, bulk.ErrRecovered) {
		err = fmt.Errorf("%w; --restart imports all lines again", err)
	}
	if err != nil {
		return summary, fmt.Errorf("import %s: %w", c.inputPath, err)
	}
	return summary, nil
}

// importIntoCluster fails if the import has outlasted a recovery. routing is from before its first write.
func (c *importCommand) importIntoCluster(input io.Reader, size int64, options bulk.ImportOptions, routing *onelogv1.Routing) (bulk.ImportSummary, error) {
	summary, err := c.importWithProgress(input, size, options)
	if err != nil {
		return summary, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), c.flags.retryTimeout)
	defer cancel()
	latest, err := c.flags.findCluster(ctx, routing.Nodes...)
	if err != nil {
		return summary, fmt.Errorf("check for a recovery during the import: %w", err)
	}
	if err := bulk.CheckNotRecovered(routing.Version, latest); err != nil {
		return summary, fmt.Errorf("import %s: %w; --restart imports all lines again", c.inputPath, err)
	}
	return summary, nil
}

// connectStore returns a client, which the caller closes, and the routing from before its first write.
func connectStore(ctx context.Context, flags *clientFlags) (*client.Client, *onelogv1.Routing, error) {
	ctx, cancel := context.WithTimeout(ctx, flags.retryTimeout)
	defer cancel()
	routing, err := flags.findCluster(ctx)
	if err != nil {
		return nil, nil, err
	}
	config, err := flags.getClientConfig()
	if err != nil {
		return nil, nil, err
	}
	store, err := client.New(ctx, config)
	return store, routing, err
}

func (c *importCommand) writeRecords(input io.Reader, size int64) (bulk.ImportSummary, error) {
	store, routing, err := connectStore(c.Context(), c.flags)
	if err != nil {
		return bulk.ImportSummary{}, err
	}
	defer store.Close()
	options := bulk.ImportOptions{Store: store, ShardCount: uint32(len(routing.Shards)), Timeout: c.flags.retryTimeout, IsIfAbsent: c.isIfAbsent, Rate: c.rate}
	if size < 0 && c.checkpointPath == "" {
		return c.importIntoCluster(input, size, options, routing)
	}

	if err := c.openCheckpoint(routing); err != nil {
		return bulk.ImportSummary{}, err
	}
	if lineCount := c.checkpoint.GetPosition().LineCount; lineCount > 0 {
		fmt.Fprintf(c.ErrOrStderr(), "Resuming after line %d.\n", lineCount)
	}
	options.Checkpoint = c.checkpoint
	summary, err := c.importIntoCluster(input, size, options, routing)
	if err == nil {
		return summary, nil
	}
	lineCount := c.checkpoint.GetPosition().LineCount
	if saveError := c.checkpoint.Save(); saveError != nil || lineCount == 0 || errors.Is(err, bulk.ErrInputChanged) || errors.Is(err, bulk.ErrRecovered) {
		return summary, errors.Join(err, saveError)
	}
	return summary, fmt.Errorf("%w\nThe same command resumes after line %d", err, lineCount)
}

// openCheckpoint keeps the default file out of the input's directory, which may be read-only.
func (c *importCommand) openCheckpoint(routing *onelogv1.Routing) error {
	fs, path := disk.NewOS(), c.checkpointPath
	if path == "" {
		cacheDirectory, cacheError := os.UserCacheDir()
		inputPath, pathError := filepath.Abs(c.inputPath)
		if err := errors.Join(cacheError, pathError); err != nil {
			return fmt.Errorf("%w (see --checkpoint)", err)
		}
		path = filepath.Join(cacheDirectory, "onelog", fmt.Sprintf("import-%016x-%016x", routing.ClusterId, xxhash.Sum64String(inputPath)))
		if err := disk.MakeDirectory(fs, filepath.Dir(path)); err != nil {
			return fmt.Errorf("%w (see --checkpoint)", err)
		}
	}
	lock, err := disk.AcquireTemporaryLock(path + disk.LockSuffix)
	if err != nil {
		return fmt.Errorf("%w (see --checkpoint)", err)
	}
	c.checkpointLock = lock
	if c.checkpoint, err = bulk.OpenCheckpoint(fs, path, routing, c.restart); err != nil {
		return fmt.Errorf("%w (see --checkpoint and --restart)", err)
	}
	return nil
}
