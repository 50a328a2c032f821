package main

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/node/datadir"
)

const (
	evictionInterval = time.Second
	// warmUpLimit is the time after a kill from which the new leader must have its normal latency again.
	warmUpLimit    = 2 * time.Second
	phaseNewLeader = "new-leader"
)

// runLargeData measures a load on tables of --node-mib that stay out of the page cache. It then kills the target node,
// measures the new leader if there are other nodes, and restarts the target with a cold page cache.
func runLargeData(r *run) {
	r.startCluster()
	r.fillTables()
	r.startLoad()
	r.waitBalanced()
	ctx, stopEviction := context.WithCancel(r.ctx)
	var eviction sync.WaitGroup
	defer eviction.Wait()
	defer stopEviction()
	eviction.Go(func() { r.evictTablesRepeatedly(ctx) })
	r.runPhase("cold", r.load.Warmup)
	r.runPhase(phaseBefore, r.load.Duration)
	status := r.getNodeStatus(r.targetNodeID)

	r.beginPhase(phaseFault)
	restart := killNode(r, r.targetNodeID)
	if r.cluster.NodeCount > 1 {
		r.sleepFor(warmUpLimit)
		r.runPhase(phaseNewLeader, r.baseline)
	}
	stopEviction()
	r.restartCold(restart, 10)
	r.addFigure("healthy_seconds", r.waitHealthy())
	r.finishLoad()

	before := r.Load.GetPhase(phaseBefore)
	r.addFigure("table_bytes", float64(status.TableBytes))
	r.addFigure("replay_bytes", float64(status.ReplayBytes))
	r.addUpperTarget("write_p99_ms", before.WriteLatency.P99, 10)
	r.addUpperTarget("table_reads_per_1000_new_keys", 1000*r.getCounter(phaseBefore, "idempotency_table_reads")/float64(max(before.WriteCount, 1)), 10)
	var peakMemory uint64
	for _, phase := range r.Load.Phases {
		if phase.Server != nil {
			peakMemory = max(peakMemory, phase.Server.PeakNodeResidentBytes)
		}
	}
	r.addUpperTarget("peak_node_rss_bytes", float64(peakMemory), r.getSizeFlag("--memory-budget"))
	if r.cluster.NodeCount > 1 {
		r.addSlowdownTarget("new_leader", before.WriteLatency, r.Load.GetPhase(phaseNewLeader).WriteLatency, 2)
		r.addUpperTarget("error_count", r.countErrors(), 0)
	}
}

// fillTables stops all nodes, gives them the accounts, and starts them again.
func (r *run) fillTables() {
	start, nodes := time.Now(), r.nodes.GetNodes()
	fill := newTableFill(uint32(r.cluster.ShardCount), r.load.KeyCount, uint64(r.nodeMiB)<<20)
	for _, node := range nodes {
		requireSuccess(r.nodes.Kill(node.ID))
	}
	for _, node := range nodes {
		requireSuccess(fill.fillNode(r.ctx, node.DataDirectory))
	}
	for _, node := range nodes {
		requireSuccess(r.nodes.Restart(node.ID))
	}
	r.waitBalanced()
	r.addFigure("fill_seconds", time.Since(start).Seconds())
	r.addFigure("filled_record_count", float64(r.load.KeyCount)*float64(fill.recordCount+1))
	r.addFigure("filled_idempotency_record_count", float64(r.load.KeyCount)*float64(fill.resultCount))
}

// evictTablesRepeatedly stands in for machines without memory for a page cache.
func (r *run) evictTablesRepeatedly(ctx context.Context) {
	nodes := r.nodes.GetNodes()
	for clock.Sleep(ctx, evictionInterval) == nil {
		for _, node := range nodes {
			paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, datadir.TablesName, "*.sst"))
			for _, path := range paths {
				// The node may have removed the table.
				if file, err := os.Open(path); err == nil {
					_, _ = evictFile(file), file.Close()
				}
			}
		}
	}
}
