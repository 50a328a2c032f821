package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
)

func init() { rootCommand.AddCommand(newInspectCommand()) }

type inspectReport struct {
	Intact   bool             `json:"intact"`
	Problems []string         `json:"problems"`
	Shards   []inspectedShard `json:"shards"`
	// Log and Tables are null if they are unreadable.
	Log    *logstore.Report `json:"log"`
	Tables *engine.Report   `json:"tables"`
}

type inspectedShard struct {
	ID             uint32 `json:"id"`
	ReplicaID      uint64 `json:"replica_id"`
	TruncatedIndex uint64 `json:"truncated_index"`
	FlushedIndex   uint64 `json:"flushed_index"`
	LastIndex      uint64 `json:"last_index"`
}

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect",
		Short: "Describe a stopped node's data directory and verify its checksums",
		Long:  "Describe a stopped node's log segments, shards and tables. It changes no data, and exits with status 1 if it finds damage.",
		Args:  cobra.NoArgs,
	}
	directory := command.Flags().String("data-dir", "", "data directory of a stopped node")
	asJSON := command.Flags().Bool("json", false, "print one JSON document on standard output")
	_ = command.MarkFlagRequired("data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		report, err := inspectDirectory(disk.NewOS(), *directory)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			err = printInspectReport(command.OutOrStdout(), report)
		}
		if err == nil && !report.Intact {
			return fmt.Errorf("data directory %s is damaged: %s", *directory, report.Problems[0])
		}
		return err
	}
	return command
}

func inspectDirectory(fs disk.FS, directory string) (*inspectReport, error) {
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(names, func(name string) bool {
		return name == "identity" || name == datadir.LogName || name == datadir.TablesName
	}) {
		return nil, fmt.Errorf("directory %s holds no store", directory)
	}
	lock, err := fs.Lock(fs.PathJoin(directory, datadir.LockName))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is locked by a running node, or its LOCK file is not writable: %w", directory, err)
	}
	defer lock.Close()
	report := &inspectReport{Problems: []string{}, Shards: []inspectedShard{}}
	var logErr, tablesErr error
	report.Log, logErr = logstore.Inspect(fs, fs.PathJoin(directory, datadir.LogName))
	report.Tables, tablesErr = engine.Inspect(fs, fs.PathJoin(directory, datadir.TablesName))
	_, identityErr := disk.ReadFile(fs, fs.PathJoin(directory, "identity"), 1)
	_, _, topologyErr := disk.ReadVersionedFile(fs, fs.PathJoin(directory, "topology"), format.CurrentVersion)
	for _, err := range []error{identityErr, topologyErr, logErr, tablesErr} {
		if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, os.ErrNotExist) {
			report.Problems = append(report.Problems, err.Error())
		} else if err != nil {
			return nil, err
		}
	}
	for _, path := range []string{"identity", "topology", fs.PathJoin(datadir.TablesName, "FORMAT")} {
		if _, _, err := disk.ReadVersionedFile(fs, fs.PathJoin(directory, path+disk.CopySuffix), format.CurrentVersion); errors.Is(err, disk.ErrCorrupt) {
			report.Problems = append(report.Problems, err.Error())
		}
	}
	if reason, err := disk.ReadFile(fs, fs.PathJoin(directory, "damaged"), 1); !errors.Is(err, os.ErrNotExist) {
		report.Problems = append(report.Problems, "the node marked its store as damaged: "+string(reason))
	}
	if report.Tables != nil {
		report.Problems = append(report.Problems, report.Tables.Problems...)
	}
	report.mergeShards()
	report.Intact = len(report.Problems) == 0
	return report, nil
}

// mergeShards joins each shard's log with its tables, and checks that no
// entries are missing between them.
func (r *inspectReport) mergeShards() {
	shards := make(map[uint32]inspectedShard)
	if r.Tables != nil {
		for _, stored := range r.Tables.Shards {
			if !stored.Erased {
				shards[stored.Shard] = inspectedShard{ID: stored.Shard, ReplicaID: stored.ReplicaID, FlushedIndex: stored.FlushedIndex}
			}
		}
	}
	if r.Log != nil {
		for id, log := range r.Log.Shards {
			shard := shards[id]
			// The next start resets the log of a replica that the tables have replaced.
			if log.ReplicaID < shard.ReplicaID {
				continue
			}
			shard.ID, shard.ReplicaID = id, log.ReplicaID
			shard.TruncatedIndex, shard.LastIndex = log.TruncatedIndex, log.LastIndex
			shards[id] = shard
		}
	}
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		shard := shards[id]
		r.Shards = append(r.Shards, shard)
		if shard.FlushedIndex > 0 && shard.FlushedIndex < shard.TruncatedIndex {
			r.Problems = append(r.Problems, fmt.Sprintf("shard %d: flushed index %d is below the log's truncated index %d", id, shard.FlushedIndex, shard.TruncatedIndex))
		}
	}
}

func printInspectReport(output io.Writer, report *inspectReport) error {
	table := newTable(output)
	if report.Log != nil {
		fmt.Fprintln(table, "LOG FILE\tSTATE\tSIZE\tDATA")
		for _, file := range report.Log.Files {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", file.Name, file.State, humanize.IBytes(uint64(file.SizeBytes)), humanize.IBytes(uint64(file.DataBytes)))
		}
		for _, warning := range report.Log.Warnings {
			fmt.Fprintln(table, "Repaired at the next start:", warning)
		}
	}
	fmt.Fprintln(table, "\nSHARD\tREPLICA\tTRUNCATED INDEX\tFLUSHED INDEX\tLAST INDEX")
	for _, shard := range report.Shards {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\n", shard.ID, shard.ReplicaID, shard.TruncatedIndex, shard.FlushedIndex, shard.LastIndex)
	}
	if report.Tables != nil {
		fmt.Fprintln(table, "\nTABLE\tLEVEL\tSIZE\tSLOTS\tHIGHEST LOG INDEX\tCHECKSUMS")
		for _, file := range report.Tables.Tables {
			logIndex, checksums := "-", "valid"
			if file.HighestLogIndex > 0 {
				logIndex = fmt.Sprint(file.HighestLogIndex)
			}
			if !file.ChecksumsValid {
				checksums = "INVALID"
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%d-%d\t%s\t%s\n", file.File, file.Level, humanize.IBytes(file.SizeBytes), file.FirstSlot, file.LastSlot, logIndex, checksums)
		}
	}
	fmt.Fprintln(table)
	for _, problem := range report.Problems {
		fmt.Fprintln(table, "Problem:", escapeText(problem))
	}
	if report.Intact {
		fmt.Fprintln(table, "All checksums are valid.")
	}
	return table.Flush()
}
