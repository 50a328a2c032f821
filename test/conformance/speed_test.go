//go:build external

package conformance_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// startBenchmarkCluster replaces the small budgets of test nodes with the defaults.
func startBenchmarkCluster(b *testing.B, shardCount int) *devcluster.Cluster {
	return devtest.StartCluster(b, devcluster.Options{ShardCount: shardCount, ServerArguments: strings.Fields(
		"--cpus 4 --memory-budget 4GiB --log-segment-size 32MiB --log-replay-budget 512MiB --log-retention-budget 6GiB")})
}

// BenchmarkIncrements runs the program "speed" of each language: "speed VARIANT PREFIX CONCURRENCY [HTTP_ADDRESS]". Each caller
// increments one of 1,000 counters after another, with a random idempotency key. After 2 s of warmup and 3 s of measurement, it
// prints the number of all calls, the calls per second, and the median latency in ms.
func BenchmarkIncrements(b *testing.B) {
	cluster, runCount := startBenchmarkCluster(b, 64), 0
	to := newTarget(cluster)
	verifier := libraries[0].startDriver(b, to)
	for _, current := range libraries[1:] {
		loads := []string{"http/1", "http/64", "library/1", "library/256", "library/1024"}
		if current.driverArgument == "threads" {
			loads = append(loads, "http/64/one-core", "library/256/one-core")
		}
		for _, load := range loads {
			b.Run(current.name+"/"+load, func(b *testing.B) {
				runCount++
				protocol, concurrency, _ := strings.Cut(load, "/")
				concurrency, isPinned := strings.CutSuffix(concurrency, "/one-core")
				arguments := []string{current.driverArgument, fmt.Sprint(runCount, ":"), concurrency}
				if protocol == "http" {
					arguments = append(arguments, cluster.GetNodes()[findBusiestLeader(b, cluster)-1].HTTPAddress)
				}
				command := current.newCommand(b, to, "speed", arguments...)
				if isPinned {
					command.Path, command.Args = "/usr/bin/taskset", append([]string{"taskset", "--cpu-list", "0"}, command.Args...)
				}
				output, err := command.CombinedOutput()
				require.NoError(b, err, "%s", output)
				var callCount, total int64
				var rate, latencyMs float64
				_, err = fmt.Sscan(string(output), &callCount, &rate, &latencyMs)
				require.NoError(b, err, "%s", output)
				for index := range 1000 {
					var counter int64
					_, _ = fmt.Sscan(string(verifier.requireApplied(newGet(fmt.Sprint(arguments[1], index)))[0].Value), &counter) // Absent is 0.
					total += counter
				}
				require.Equal(b, callCount, total)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(rate, "writes/s")
				b.ReportMetric(latencyMs, "p50-ms")
			})
		}
	}
	b.Run("go/library/1", func(b *testing.B) {
		latencies := measureWrites(verifier, func() { time.Sleep(3 * time.Second) })
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	})
}

// measureWrites returns the sorted latencies of consecutive writes while wait runs.
func measureWrites(d driver, wait func()) (latencies []time.Duration) {
	isDone := make(chan struct{}, 1)
	go func() { wait(); isDone <- struct{}{} }()
	for len(isDone) == 0 {
		startTime := time.Now()
		message := newRequest(newIncrement("measured", 1))
		message.Idempotency = &onelogv1.Idempotency{Key: fmt.Appendf(nil, "%p%d", &latencies, startTime.UnixNano())}
		d.requireOutcome(request.Applied, message)
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	return latencies
}

// BenchmarkPause reports the longest write of each client while nodes of one shard are paused for 1.5 s, one after another.
func BenchmarkPause(b *testing.B) {
	cluster := startBenchmarkCluster(b, 1)
	var drivers []driver
	for _, current := range libraries {
		drivers = append(drivers, current.startDriver(b, newTarget(cluster)))
		measureWrites(drivers[len(drivers)-1], func() { time.Sleep(time.Second) })
	}
	for _, role := range []string{"none", "follower", "leader"} {
		b.Run(role, func(b *testing.B) {
			var group sync.WaitGroup
			isFinished := make(chan struct{})
			maxima := make([]time.Duration, len(drivers))
			for index, d := range drivers {
				group.Go(func() { maxima[index] = slices.Max(measureWrites(d, func() { <-isFinished })) })
			}
			for offset := range uint32(4) {
				nodeID := findBusiestLeader(b, cluster)
				if role == "follower" {
					nodeID = (nodeID+offset)%5 + 1
				}
				if role != "none" {
					require.NoError(b, cluster.Pause(nodeID))
				}
				time.Sleep(1500 * time.Millisecond)
				require.NoError(b, cluster.Resume(nodeID))
				time.Sleep(500 * time.Millisecond)
			}
			close(isFinished)
			group.Wait()
			b.ReportMetric(0, "ns/op")
			for index, current := range libraries {
				b.ReportMetric(maxima[index].Seconds()*1000, current.name+"-ms")
			}
		})
	}
}
