package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/servercmd"
)

// benchHeapSize is about the largest heap of a generator with many clients, whose state for each shard is never in the TLB.
const benchHeapSize = 3 << 30

func init() { rootCommand.AddCommand(newBenchCommand()) }

type benchOptions struct {
	client                    *clientFlags
	load                      bench.Config
	connect                   bench.ConnectOptions
	valueSize                 int64
	clusterFile               string
	subsetShards, subsetNodes []uint
}

func newBenchCommand() *cobra.Command {
	var options benchOptions
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load, measure it and verify every answer",
		Long: `Generate load, measure it and verify every answer.

Arrivals follow a Poisson schedule, and latency counts from the scheduled time.
The run writes only keys under {bench:N}/, and leaves them in the cluster.
Nothing else may write those keys during the run.
The exit status is 0 if every answer was right; error_count reports timeouts.`,
		Example: "  onelog bench --keys 100000 --rate 5000 --duration 10s\n  onelog bench --rate 0 --cluster-file onelog-data/cluster.json --json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runBench(command, options) },
	}
	options.client = addClientFlags(command)
	flags := command.Flags()
	options.load.AddFlags(flags)
	flags.Var((*sizeValue)(&options.valueSize), "value-size", "replaces the size of the workload's values")
	flags.StringVar(&options.connect.Interface, "interface", bench.Interfaces[0], "one of "+strings.Join(bench.Interfaces, ", "))
	flags.IntVar(&options.connect.ClientCount, "clients", 0, "separate Go clients, each with its own connections and session; 0 means 1, but 300 for services on the stream interface")
	flags.StringVar(&options.clusterFile, "cluster-file", "", "cluster.json of a dev cluster: use its endpoints and certificates, and measure its CPU, disk writes and memory (Linux)")
	flags.UintSliceVar(&options.subsetShards, "subset-shards", nil, "also report the write latency of these shards")
	flags.UintSliceVar(&options.subsetNodes, "subset-not-led-by", nil, "also report the write latency of the shards whose preferred leader is none of these nodes")
	return command
}

func runBench(command *cobra.Command, options benchOptions) error {
	options.load.ValueSize, options.load.Progress = int(options.valueSize), command.ErrOrStderr()
	err := options.load.Validate()
	if err != nil {
		return err
	}
	if options.connect.ClientCount == 0 {
		if options.connect.ClientCount = 1; options.connect.Interface == "stream" {
			options.connect.ClientCount = bench.GetDefaultClientCount(options.load.Workload)
		}
	}
	if options.clusterFile != "" && !command.Flags().Changed("endpoints") {
		nodes, err := devcluster.ReadFile(options.clusterFile)
		if err != nil {
			return err
		}
		options.client.endpoints = devcluster.ListEndpoints(nodes)
		directory := filepath.Dir(options.clusterFile)
		if shape, err := devcluster.ReadShape(directory); err == nil && shape.TLS && !options.client.tlsFiles.IsEnabled() {
			options.client.tlsFiles = devcluster.GetCertificateFiles(directory, "admin")
		}
	}
	if options.connect.Client, err = options.client.getClientConfig(); err != nil {
		return err
	}
	if options.connect.ClientCount > 1 {
		servercmd.AdviseHugePages(benchHeapSize)
	}
	options.connect.Timeout = options.load.Timeout
	connection, err := bench.Connect(command.Context(), options.connect)
	if err != nil {
		return err
	}
	defer connection.Close()
	if options.clusterFile != "" {
		if err := connection.MonitorNodes(options.clusterFile); err != nil {
			return err
		}
	}
	if len(options.subsetShards) > 0 || len(options.subsetNodes) > 0 {
		options.load.SubsetShards = connection.FindShards(func(shard uint32, nodeIDs []uint32) bool {
			return (len(options.subsetShards) == 0 || slices.Contains(options.subsetShards, uint(shard))) &&
				!slices.Contains(options.subsetNodes, uint(nodeIDs[0]))
		})
		if len(options.load.SubsetShards) == 0 {
			return fmt.Errorf("the subset contains none of the shards 1 to %d", connection.ShardCount)
		}
	}

	report, err := bench.Run(command.Context(), options.load, connection.Target)
	if err != nil {
		return err
	}
	if !options.client.json {
		report.WriteText(command.OutOrStdout())
	} else if err := printJSON(command.OutOrStdout(), report); err != nil {
		return err
	}
	return report.CheckVerified()
}
