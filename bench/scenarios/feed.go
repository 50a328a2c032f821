package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
)

const (
	probePrefix   = "feed-probe/"
	probeInterval = 5 * time.Millisecond
)

// feedConsumer is a process of "onelog feed", whose output is counted.
type feedConsumer struct {
	command *exec.Cmd
	// hasCut is closed at the first cut, and hasEnded at the end of the output. The other fields are valid after that.
	hasCut, hasEnded      chan struct{}
	changeCount, cutCount int
	// probeTimes has the arrival of each probe, by key.
	probeTimes map[string]time.Time
}

func (r *run) startConsumer(binary string, arguments ...string) *feedConsumer {
	c := &feedConsumer{hasCut: make(chan struct{}), hasEnded: make(chan struct{}), probeTimes: map[string]time.Time{}}
	c.command = exec.CommandContext(r.ctx, binary, append([]string{
		"feed", "--cursor-file", filepath.Join(r.cluster.DataDirectory, "cursor"),
		"--endpoints", strings.Join(r.nodes.GetEndpoints(), ","), "--cluster-id", fmt.Sprint(r.nodes.GetShape().ClusterID),
	}, arguments...)...)
	c.command.Stderr = os.Stderr
	scanner := bufio.NewScanner(requireValue(c.command.StdoutPipe()))
	scanner.Buffer(make([]byte, 1<<20), 64<<20)
	requireSuccess(c.command.Start())
	go func() {
		defer close(c.hasEnded)
		for scanner.Scan() {
			line := scanner.Bytes()
			c.changeCount += bytes.Count(line, []byte(`{"type":`))
			if start := bytes.Index(line, []byte(probePrefix)); start >= 0 {
				key, _, _ := bytes.Cut(line[start:], []byte{'"'})
				c.probeTimes[string(key)] = time.Now()
			} else if bytes.HasPrefix(line, []byte(`{"cut":`)) {
				if c.cutCount++; c.cutCount == 1 {
					close(c.hasCut)
				}
			}
		}
	}()
	return c
}

func (c *feedConsumer) waitForExit() {
	<-c.hasEnded
	requireSuccess(c.command.Wait())
}

// writeProbes returns the time of each acknowledgement, by key.
func (r *run) writeProbes(duration time.Duration) map[string]time.Time {
	store := requireValue(client.New(r.ctx, client.Config{Endpoints: r.nodes.GetEndpoints(), ClusterID: r.nodes.GetShape().ClusterID}))
	defer store.Close()
	ctx, cancel := context.WithTimeout(r.ctx, duration)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	var mutex sync.Mutex
	acknowledgementTimes := map[string]time.Time{}
	for index := 0; clock.Sleep(ctx, probeInterval) == nil; index++ {
		group.Go(func() {
			key := fmt.Sprint(probePrefix, index)
			if _, err := store.Put(r.ctx, key, nil); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				acknowledgementTimes[key] = time.Now()
			}
		})
	}
	return acknowledgementTimes
}

// runFeed compares the phase with a consumer to those around it. The consumer then catches up with the last phase, on an idle cluster.
func runFeed(r *run) {
	binary := filepath.Join(r.cluster.DataDirectory, "onelog")
	requireValue(exec.CommandContext(r.ctx, "go", "build", "-o", binary, "github.com/dorellpay/onelog/cmd/onelog").Output())
	r.startCluster()
	r.startLoad()
	r.runPhase(phaseBefore, r.baseline)
	r.beginPhase(phaseRecovery)
	consumer := r.startConsumer(binary)
	select {
	case <-consumer.hasCut:
	case <-consumer.hasEnded:
		consumer.waitForExit()
	}
	r.beginPhase(phaseFault)
	acknowledgementTimes := r.writeProbes(r.load.Duration)
	r.sleepFor(time.Second)
	requireSuccess(consumer.command.Process.Signal(syscall.SIGTERM))
	consumer.waitForExit()
	r.finishLoad()

	startTime, late := time.Now(), r.startConsumer(binary, "--until-cut")
	late.waitForExit()
	r.addLowerTarget("catch_up_changes_per_second", float64(late.changeCount)/time.Since(startTime).Seconds(), 1e6)
	r.addFigure("catch_up_change_count", float64(late.changeCount))

	var delays []float64
	for key, acknowledgementTime := range acknowledgementTimes {
		arrivalTime, hasArrived := consumer.probeTimes[key]
		if !hasArrived {
			if arrivalTime, hasArrived = late.probeTimes[key]; !hasArrived {
				requireSuccess(fmt.Errorf("the feed lacks the acknowledged write of %s", key))
			}
		}
		delays = append(delays, float64(arrivalTime.Sub(acknowledgementTime))/float64(time.Millisecond))
	}
	slices.Sort(delays)
	r.addFigure("delay_p50_ms", delays[len(delays)/2])
	r.addUpperTarget("delay_p99_ms", delays[len(delays)*99/100], 100)
	r.addFigure("cut_count", float64(consumer.cutCount))
	r.addFigure("write_after_p99_ms", r.Load.GetPhase(phaseAfter).WriteLatency.P99)
	r.addSlowdownTarget("write", r.Load.GetPhase(phaseBefore).WriteLatency, r.Load.GetPhase(phaseFault).WriteLatency, 1.1)
}
