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
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

const (
	probePrefix   = "feed-probe/"
	probeInterval = 5 * time.Millisecond
	// phaseCuts has a consumer of one partition, and so only the cost of the cuts. phaseConsumer has one of all shards.
	phaseCuts, phaseConsumer = "cuts", "consumer"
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

func (r *run) newCommand(binary string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(r.ctx, binary, append(arguments,
		"--endpoints", strings.Join(r.nodes.GetEndpoints(), ","), "--cluster-id", fmt.Sprint(r.nodes.GetShape().ClusterID))...)
	command.Stderr = os.Stderr
	return command
}

func (r *run) startConsumer(binary string, arguments ...string) *feedConsumer {
	c := &feedConsumer{hasCut: make(chan struct{}), hasEnded: make(chan struct{}), probeTimes: map[string]time.Time{}}
	c.command = r.newCommand(binary, append([]string{"feed"}, arguments...)...)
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
	select {
	case <-c.hasCut:
	case <-c.hasEnded:
	}
	return c
}

func (c *feedConsumer) stopProcess() {
	requireSuccess(c.command.Process.Signal(syscall.SIGTERM))
	c.waitForExit()
}

// startArchive returns once the archive has its backup. stop returns the highest age of its newest restore point since then.
func (r *run) startArchive(binary string) (stop func() time.Duration) {
	directory := backup.Directory{FS: disk.NewOS(), Path: filepath.Join(r.cluster.DataDirectory, "archive")}
	command, opened := r.newCommand(binary, "archive", directory.Path), requireValue(directory.Open())
	requireSuccess(command.Start())
	findPoint := func(ctx context.Context) error {
		_, err := opened.FindPoint(ctx, time.Time{})
		return err
	}
	requireSuccess(r.retryStep(findPoint))
	ctx, cancel := context.WithCancel(r.ctx)
	result := make(chan time.Duration, 1)
	go func() {
		var maxAge time.Duration
		for clock.Sleep(ctx, statusInterval) == nil {
			if point, err := opened.FindPoint(ctx, time.Time{}); err == nil {
				maxAge = max(maxAge, time.Since(point.CutTime))
			}
		}
		result <- maxAge
	}()
	return func() time.Duration {
		cancel()
		requireSuccess(command.Process.Signal(syscall.SIGTERM))
		requireSuccess(command.Wait())
		return <-result
	}
}

// getLogBytesPerWrite includes the padding.
func (r *run) getLogBytesPerWrite(phase string) float64 {
	logBytes := r.getCounter(phase, "log_payload_bytes") + r.getCounter(phase, "log_padding_bytes") + r.getCounter(phase, "log_overhead_bytes")
	return logBytes / float64(r.Load.GetPhase(phase).WriteCount)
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

// runFeed compares the phase with a consumer and an archive to those around it. The consumer then catches up with the last phases, on an idle cluster.
func runFeed(r *run) {
	binary := filepath.Join(r.cluster.DataDirectory, "onelog")
	requireValue(exec.CommandContext(r.ctx, "go", "build", "-o", binary, "github.com/dorellpay/onelog/cmd/onelog").Output())
	r.startCluster()
	r.startLoad()
	r.runPhase(phaseBefore, r.baseline)
	r.beginPhase(phaseRecovery)
	cursorFlag := "--cursor-file=" + filepath.Join(r.cluster.DataDirectory, "cursor")
	consumer := r.startConsumer(binary, cursorFlag)
	r.runPhase(phaseConsumer, r.baseline)
	r.beginPhase(phaseRecovery)
	stopArchive := r.startArchive(binary)
	r.sleepFor(time.Second)
	r.beginPhase(phaseFault)
	acknowledgementTimes := r.writeProbes(r.load.Duration)
	r.runPhase(phaseRecovery, time.Second)
	consumer.stopProcess()
	r.addUpperTarget("restore_point_age_s", stopArchive().Seconds(), 5)
	narrow := r.startConsumer(binary, "--prefix", "{"+probePrefix+"}")
	r.runPhase(phaseCuts, r.baseline)
	narrow.stopProcess()
	r.finishLoad()

	startTime, late := time.Now(), r.startConsumer(binary, cursorFlag, "--until-cut")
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
	for _, phase := range []string{phaseCuts, phaseConsumer, phaseAfter} {
		r.addFigure("write_"+phase+"_p99_ms", r.Load.GetPhase(phase).WriteLatency.P99)
	}
	r.addUpperTarget("log_bytes_ratio", r.getLogBytesPerWrite(phaseFault)/r.getLogBytesPerWrite(phaseBefore), 1.05)
	r.addSlowdownTarget("write", r.Load.GetPhase(phaseBefore).WriteLatency, r.Load.GetPhase(phaseFault).WriteLatency, 1.1)
}
