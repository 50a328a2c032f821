//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const drainTimeout = 5 * time.Second

// load sends Poisson arrivals to the leaders. A request's ID is its scheduled
// time, from which its latency counts.
type load struct {
	rate                           float64
	warmup, duration, sendInterval time.Duration
	connections                    []net.Conn
	origin                         time.Time
	unansweredCount                atomic.Int64
}

// report has the field names of "onelog bench --json".
type report struct {
	Rate            float64            `json:"rate"`
	WritesPerSecond float64            `json:"writes_per_second"`
	WriteLatency    map[string]float64 `json:"write_latency_ms"`
}

func runLoad(arguments []string) error {
	flags, l := pflag.NewFlagSet("load", pflag.ExitOnError), new(load)
	addresses := flags.StringSlice("addresses", nil, "HOST:PORT of all nodes, group after group")
	leaderCount := flags.Int("leaders", 1, "nodes per group that receive requests")
	clientCount := flags.Int("clients", 1, "connections per leader")
	generatorCount := flags.Int("generators", 3, "sending threads, which divide the connections")
	flags.Float64Var(&l.rate, "rate", 27800, "writes per second")
	flags.DurationVar(&l.warmup, "warmup", 2*time.Second, "unmeasured time")
	flags.DurationVar(&l.duration, "duration", 8*time.Second, "measured time after it")
	flags.DurationVar(&l.sendInterval, "send-interval", 500*time.Microsecond, "sleep of a generator, which counts as latency")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if min(len(*addresses), *leaderCount, *clientCount, *generatorCount) < 1 || !(l.rate > 0) || l.duration <= 0 {
		return errors.New("--addresses must not be empty, and --leaders, --clients, --generators, --rate and --duration must be positive")
	}
	for index, address := range *addresses {
		for range *clientCount {
			connection, err := dialWithRetry(address)
			if err != nil {
				return err
			}
			if index%groupSize >= *leaderCount {
				connection.Close() // the dial has waited for this follower to start
				break
			}
			l.connections = append(l.connections, connection)
		}
	}
	latencies, err := l.measureLatencies(*generatorCount)
	if err != nil {
		return err
	}
	slices.Sort(latencies)
	result := report{l.rate, math.Round(float64(len(latencies)) / l.duration.Seconds()), map[string]float64{}}
	for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1} {
		result.WriteLatency[name] = float64(latencies[int(quantile*float64(len(latencies)-1))].Microseconds()) / 1000
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

// measureLatencies runs the load and closes the connections.
func (l *load) measureLatencies(generatorCount int) ([]time.Duration, error) {
	l.origin = time.Now()
	var readers sync.WaitGroup
	latenciesByConnection := make([][]time.Duration, len(l.connections))
	for index, connection := range l.connections {
		readers.Go(func() { latenciesByConnection[index] = l.readReplies(connection) })
	}
	var generators errgroup.Group
	for connections := range slices.Chunk(l.connections, (len(l.connections)+generatorCount-1)/generatorCount) {
		generators.Go(func() error { return l.sendRequests(connections) })
	}
	err := generators.Wait()
	for deadline := time.Now().Add(drainTimeout); l.unansweredCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	for _, connection := range l.connections {
		connection.Close()
	}
	readers.Wait()
	latencies := slices.Concat(latenciesByConnection...)
	if unansweredCount := l.unansweredCount.Load(); err == nil && (unansweredCount != 0 || len(latencies) == 0) {
		err = fmt.Errorf("%d measured writes have a reply, and %d writes have none after %s", len(latencies), unansweredCount, drainTimeout)
	}
	return latencies, err
}

// sendRequests sends the share of the rate that belongs to connections.
func (l *load) sendRequests(connections []net.Conn) error {
	meanGap := float64(time.Second) / l.rate * float64(len(l.connections)) / float64(len(connections))
	batches, record, sleep := make([][]byte, len(connections)), make([]byte, recordSize), unix.NsecToTimespec(int64(l.sendInterval))
	var output []byte
	var batchIndexes []int
	for next, end := 0.0, float64(l.warmup+l.duration); next < end; {
		_ = unix.Nanosleep(&sleep, nil) // an interrupted sleep only sends earlier
		for now := min(float64(time.Since(l.origin)), end); next <= now; next += rand.ExpFloat64() * meanGap {
			byteOrder.PutUint64(record, uint64(next))
			byteOrder.PutUint64(record[8:], rand.Uint64())
			index := rand.IntN(len(connections))
			if len(batches[index]) == 0 {
				batchIndexes = append(batchIndexes, index)
			}
			batches[index] = append(batches[index], record...)
		}
		for _, index := range batchIndexes {
			l.unansweredCount.Add(int64(len(batches[index]) / recordSize))
			output, batches[index] = appendFrame(output[:0], frame{kind: kindRequests, payload: batches[index]}), batches[index][:0]
			if _, err := connections[index].Write(output); err != nil {
				return err
			}
		}
		batchIndexes = batchIndexes[:0]
	}
	return nil
}

// readReplies returns the latencies after the warm-up, once connection is closed.
func (l *load) readReplies(connection net.Conn) []time.Duration {
	latencies := make([]time.Duration, 0, int(1.1*l.rate*l.duration.Seconds())/len(l.connections))
	var input []byte
	for readBuffer := make([]byte, 4096); ; {
		size, err := connection.Read(readBuffer)
		if err != nil {
			return latencies
		}
		now := time.Since(l.origin)
		input = consumeFrames(append(input, readBuffer[:size]...), func(f frame) {
			for reply := range slices.Chunk(f.payload, replySize) {
				if scheduled := time.Duration(byteOrder.Uint64(reply)); scheduled >= l.warmup {
					latencies = append(latencies, now-scheduled)
				}
			}
			l.unansweredCount.Add(-int64(len(f.payload) / replySize))
		})
	}
}
