// Command scenarios runs one fault scenario against a new local cluster under
// verified load, and prints its figures and targets as one line of JSON.
//
//	go run ./bench/scenarios SCENARIO [flags] [-- SERVER_FLAGS]
//
// The exit status is 1 after a wrong answer, an unexpected exit of a node or a
// step that does not finish. A missed target shows only in targets_met.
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
	"time"

	"github.com/spf13/pflag"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

// scenario runs its steps, finishes the load and adds its figures.
type scenario struct {
	name, description string
	runSteps          func(*run)
	// defaultArguments precede those of the command line.
	defaultArguments []string
}

// rebuildArguments give each node about 1.2 GB.
var rebuildArguments = []string{"--records=1", "--record-size=1000"}

var scenarios = []scenario{
	{"held-flush", "the busiest shard cannot flush, a follower is down, most shards are nearly idle", runHeldFlush, []string{"--duration=10m", "--baseline=30s", "--keys=0"}},
	{"restart", "SIGKILL with a full replay budget, restart with a cold page cache", runRestart, []string{"--duration=30s"}},
	{"rejoin", "a follower is down for --duration, and catches up from logs outside the page cache", runRejoin, []string{"--duration=2m", "--node=5"}},
	{"large-data", "tables of --node-mib outside the page cache, SIGKILL of the leader, and its restart", runLargeData, []string{"--workload=keyed", "--retention=24h", "--duration=1m"}},
	{"wiped-disk", "a node returns with an empty disk", newRebuild(wipeDisk), rebuildArguments},
	{"old-disk", "a node returns with an earlier copy of its disk", newRebuild(rollBackDisk), rebuildArguments},
	{"corrupt-disk", "a node returns with a damaged log", newRebuild(corruptLog), rebuildArguments},
	{"dead-node", "a node stays down and is replaced elsewhere", runDeadNode, []string{"--nodes=10", "--shards=334"}},
	{"large-shard", "one shard of --shard-mib is sent to a new replica", runLargeShard, nil},
	{"kill", "SIGKILL", newFailover(killNode, killLimit), nil},
	{"peak-kill", "SIGKILL at the full shape and peak rate", newFailover(killNode, killLimit), []string{"--nodes=45", "--shards=1500", "--rate=250000", "--keys=10000000"}},
	{"pause", "SIGSTOP", newFailover(pauseNode, silentFaultLimit), nil},
	{"stall", "SIGSTOP for 300 ms, which must cause no election", runStall, []string{"--faults=20", "--duration=530ms"}},
	{"graceful-restart", "SIGTERM and restart", newFailover(restartGracefully, plannedChangeLimit), nil},
	{"partition", "a node silently loses all traffic", newFailover(injectFaults(faultnode.Faults{DropInbound: true, DropOutbound: true}), silentFaultLimit), nil},
	{"peer-partition", "the same, but clients still reach it", newFailover(injectFaults(faultnode.Faults{DropInbound: true, DropOutbound: true, SpareClients: true}), silentFaultLimit), nil},
	{"inbound-partition", "a node receives nothing from its peers", newFailover(injectFaults(faultnode.Faults{DropInbound: true, SpareClients: true}), silentFaultLimit), nil},
	{"outbound-partition", "a node's peers receive nothing from it", newFailover(injectFaults(faultnode.Faults{DropOutbound: true, SpareClients: true}), silentFaultLimit), nil},
	{"hung-disk", "a node's writes and syncs block", newFailover(injectFaults(faultnode.Faults{StallDisk: true}), silentFaultLimit), nil},
	{"failed-sync", "a node's syncs fail", newFailover(failSyncs, killLimit), nil},
	{"full-disk", "all disks are full, and then have space again", runFullDisk, []string{"--duration=40s", "--timeout=5s"}},
	{"overload", "three times the capacity, and then the normal rate", runOverload, []string{"--duration=20s", "--clients=60", "--timeout=2s"}},
	{"shared-account", "overload by transactions with one shared account, from callers that repeat, beside transfers of other accounts", runSharedAccount,
		[]string{"--workload=transfer-fee", "--keys=100000", "--duration=1m", "--clients=300", "--timeout=5s", "--caller-retries=2", "--attempt-timeout=500ms"}},
	{"hot-shard", "a second load gives one key 100,000 writes/s, and then saturates it", runHotShard, nil},
	{"import", "an import runs as fast as the cluster takes it", runImport, nil},
	{"no-quorum", "some shards lose their majority", runNoQuorum, []string{"--nodes=10", "--shards=334", "--timeout=5s"}},
	{"feed", "one consumer follows the change feed, without TLS, and later catches up", runFeed, nil},
	{"clock-jump", "a node's clock jumps a day ahead, and then a day behind", runClockJump, nil},
}

type options struct {
	cluster devcluster.Options
	load    bench.Config
	// baseline is the length of the phases before and after the fault.
	baseline, stepTimeout time.Duration
	targetNodeID          uint32
	shardMiB, clientCount int
	faultCount, nodeMiB   int
	overload              overloadOptions
	failsZone             bool
	keepsData             bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "scenarios:", err)
		os.Exit(1)
	}
}

func newFlagSet(o *options) *pflag.FlagSet {
	// 5 nodes with 167 shards at 27,800 writes/s have the load per node of 45 nodes
	// with 1,500 shards at 250,000.
	o.load = bench.Config{Rate: 27_800, KeyCount: 1_111_000, Duration: 10 * time.Second, Progress: os.Stderr}
	flags := pflag.NewFlagSet("scenarios", pflag.ContinueOnError)
	o.load.AddFlags(flags)
	flags.Lookup("duration").Usage = "time under the fault; for restart, the uptime before it"
	flags.IntVar(&o.cluster.NodeCount, "nodes", 5, "number of nodes")
	flags.IntVar(&o.cluster.ShardCount, "shards", 167, "number of shards")
	flags.IntVar(&o.cluster.ReplicaCount, "replicas", 0, "replicas per shard; 0 means 5, or the number of nodes")
	flags.IntVar(&o.cluster.BasePort, "base-port", 0, "first port; 0 chooses free ports")
	flags.IntVar(&o.clientCount, "clients", 1, "separate Go clients, each with the default configuration")
	flags.BoolVar(&o.cluster.TLS, "tls", false, "use mutual TLS")
	flags.StringVar(&o.cluster.Binary, "binary", "", "a build of "+faultnode.MainPackage+" (default: build it)")
	flags.DurationVar(&o.baseline, "baseline", 10*time.Second, "measured time before the fault, and again after the recovery")
	flags.DurationVar(&o.stepTimeout, "step-timeout", 5*time.Minute, "timeout of each wait, such as for a rebuild")
	flags.Uint32Var(&o.targetNodeID, "node", 1, "ID of the node that fails")
	flags.BoolVar(&o.failsZone, "zone", false, "in a failover scenario, fail the zone of the metadata leader instead of --node")
	flags.IntVar(&o.faultCount, "faults", 1, "number of times that a failover scenario or stall injects its fault")
	flags.IntVar(&o.shardMiB, "shard-mib", 4096, "size of the shard in large-shard")
	flags.IntVar(&o.nodeMiB, "node-mib", 4096, "size of each node's tables in large-data")
	o.overload.addFlags(flags)
	flags.BoolVar(&o.keepsData, "keep-data", false, "keep the cluster's directory, which is under TMPDIR")
	return flags
}

func runCommand(ctx context.Context, arguments []string) error {
	var o options
	flags := newFlagSet(&o)
	index := slices.IndexFunc(scenarios, func(s scenario) bool { return len(arguments) > 0 && s.name == arguments[0] })
	if index < 0 {
		fmt.Fprintln(os.Stderr, "Usage: scenarios SCENARIO [flags] [-- SERVER_FLAGS]\n\nScenarios, with their own defaults:")
		for _, s := range scenarios {
			fmt.Fprintf(os.Stderr, "  %-19s %s %v\n", s.name, s.description, s.defaultArguments)
		}
		fmt.Fprint(os.Stderr, "\nFlags:\n", flags.FlagUsages())
		return errors.New("expected a scenario as the first argument")
	}
	selected := scenarios[index]
	if err := errors.Join(flags.Parse(slices.Concat(selected.defaultArguments, arguments[1:])), o.load.Validate()); err != nil {
		return err
	}
	if o.targetNodeID == 0 || int(o.targetNodeID) > o.cluster.NodeCount || o.load.Rate == 0 || o.baseline < time.Second {
		return fmt.Errorf("--node is %d, --rate is %v and --baseline is %s, expected a node from 1 to %d, a fixed rate and at least 1s",
			o.targetNodeID, o.load.Rate, o.baseline, o.cluster.NodeCount)
	}
	if o.faultCount < 1 {
		return fmt.Errorf("--faults is %d, expected at least 1", o.faultCount)
	}
	o.cluster.ServerArguments = flags.Args()
	result, err := runScenario(ctx, selected, o)
	if result != nil {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
	}
	return err
}
