package main

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/dorellpay/onelog/internal/backup/bulk"
)

const reconnectLimitMs = 5000

// runImport imports records of about 130 bytes under random keys, as fast as the cluster takes them.
func runImport(r *run) {
	r.startCluster()
	r.startLoad()
	r.runPhase(phaseBefore, r.baseline)
	r.beginPhase(phaseFault)
	input, output := io.Pipe()
	startTime := time.Now()
	go func() {
		lines, value := bufio.NewWriter(output), strings.Repeat("v", 100)
		for time.Since(startTime) < r.load.Duration {
			fmt.Fprintf(lines, "{\"key\":\"imported/%016x\",\"value\":%q}\n", rand.Uint64(), value)
		}
		output.CloseWithError(lines.Flush())
	}()
	summary := requireValue(bulk.Import(r.ctx, input, bulk.ImportOptions{Store: r.connectClients(1).Setup, ShardCount: r.connection.ShardCount}))
	r.addFigure("imported_records_per_second", float64(summary.RecordCount)/time.Since(startTime).Seconds())
	r.runPhase(phaseRecovery, time.Second)
	r.finishLoad()
	r.addSlowdownTarget("other_keys", r.Load.GetPhase(phaseBefore).WriteLatency, r.Load.GetPhase(phaseFault).WriteLatency, isolationLimit)
	r.addUpperTarget("error_count", r.countErrors(), 0)
}

// runReconnect kills the leader and its likely successor, so every client needs a new connection for its next write.
func runReconnect(r *run) {
	r.startCluster()
	r.startLoad()
	r.waitBalanced()
	r.runPhase(phaseBefore, r.baseline)
	r.beginPhase(phaseFault)
	for _, nodeID := range r.connection.Routing.Shards[0].NodeIds[:2] {
		requireSuccess(r.nodes.Kill(nodeID))
	}
	r.sleepFor(r.load.Duration)
	r.finishLoad()
	during := r.Load.GetPhase(phaseFault)
	r.addFigure("normal_write_p99_ms", r.Load.GetPhase(phaseBefore).WriteLatency.P99)
	r.addFigure("new_connection_count", float64(during.Clients.ConnectionCount))
	r.addUpperTarget("longest_write_ms", during.WriteLatency.Max, reconnectLimitMs)
	r.addUpperTarget("error_count", r.countErrors(), 0)
}
