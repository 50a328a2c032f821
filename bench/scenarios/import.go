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
