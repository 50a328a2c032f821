// Command peer-bench starts a Dragonboat or etcd cluster, runs OneLog's load
// generator against it, prints the report as one line of JSON, and deletes the cluster.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/dorellpay/onelog/internal/bench"
)

// supportedWorkloads need neither transactions nor scans.
var supportedWorkloads = []string{"payments", "uniform", "hot-key", "read-heavy", "read-only", "large-value"}

type options struct {
	peer                            string
	nodeCount, shardCount, basePort int
	cpuCount                        int
	serverArguments                 []string
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "peer-bench:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context) error {
	var o options
	config := bench.Config{Progress: os.Stderr}
	config.AddFlags(pflag.CommandLine)
	pflag.StringVar(&o.peer, "peer", "dragonboat", "dragonboat or etcd")
	pflag.IntVar(&o.nodeCount, "nodes", 5, "node count; a multiple of 5 for Dragonboat")
	pflag.IntVar(&o.shardCount, "shards", 167, "shard count; etcd has one Raft group")
	pflag.IntVar(&o.basePort, "base-port", 7801, "first port; each node uses two")
	pflag.IntVar(&o.cpuCount, "cpus", 0, "GOMAXPROCS of each node; 0 means the tuned value")
	pflag.Parse()
	o.serverArguments = pflag.Args()
	start, found := map[string]func(context.Context, *servers, options) (bench.Target, error){"dragonboat": startDragonboat, "etcd": startEtcd}[o.peer]
	switch {
	case !found:
		return fmt.Errorf("--peer is %q, expected dragonboat or etcd", o.peer)
	case !slices.Contains(supportedWorkloads, config.Workload) || config.RecordCount != 0:
		return fmt.Errorf("peers run only the workloads %v, without --records", supportedWorkloads)
	case o.nodeCount < 1 || o.shardCount < 1 || o.shardCount > 65535:
		return fmt.Errorf("--nodes is %d and --shards is %d, expected at least 1 node and 1 to 65535 shards", o.nodeCount, o.shardCount)
	}
	if err := config.Validate(); err != nil {
		return err
	}
	if config.Rate == 0 && config.MaxInFlight == 0 && o.peer == "etcd" {
		config.MaxInFlight = etcdWorkerCount
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cluster, err := newServers(cancel)
	if err != nil {
		return err
	}
	defer cluster.removeAll()
	target, err := start(ctx, cluster, o)
	if err != nil {
		return err
	}
	if target.Monitor, err = bench.NewMonitor(cluster.directory, cluster.listServers); err != nil {
		return err
	}
	report, err := bench.Run(ctx, config, target)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(os.Stdout).Encode(report), report.CheckVerified())
}
