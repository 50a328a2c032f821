package sim

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// resultLifetime covers a session, and a retention of a minute with its grace period. copyTime covers the rewrite of all shards.
const resultLifetime, copyTime = 2*time.Minute + 10*time.Second, 5 * time.Second

// findValue returns the files that contain value.
func (s *simulation) findValue(value string) (paths []string) {
	for _, machine := range s.nodes {
		copied := machine.getDisk().Clone()
		fs := copied.Mount()
		for _, listed := range copied.ListFiles() {
			file, err := fs.Open(listed.Path)
			require.NoError(s.t, err)
			content, err := io.ReadAll(file)
			require.NoError(s.t, err)
			require.NoError(s.t, file.Close())
			if bytes.Contains(engine.RemoveSalt(listed.Path, content), []byte(value)) {
				paths = append(paths, fmt.Sprint(machine.host, ":", listed.Path))
			}
		}
	}
	return paths
}

func TestPurge_KeepsItsBoundAfterAPowerLossAMoveAndASession(t *testing.T) {
	const interval = 20 * time.Second
	options := newSpareNodeOptions()
	options.purgeInterval = interval
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		key, stored, returned := s.getKey(testedShard, "customer"), rand.Text(), rand.Text()
		s.applyRequest(newPut(key, returned))
		// This client sends no further write, which would drop the result from its session.
		_, err := s.clients[1].Transact(s.ctx, []client.Operation{client.Get(string(key)), client.Put(string(key), []byte(stored))})
		require.NoError(s.t, err)
		time.Sleep(time.Second)
		require.Len(s.t, s.findValue(stored), options.replicaCount)
		drained := s.monitor.findLatestLeader(testedShard)
		s.drainAndWait(drained)

		s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: key}))
		erasureTime := time.Now()
		time.Sleep(interval / 2)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.startNodes()
		time.Sleep(time.Until(erasureTime.Add(2*interval + copyTime)))
		require.Empty(s.t, s.findValue(stored))
		time.Sleep(resultLifetime)
		require.Empty(s.t, s.findValue(returned))
		require.NoError(s.t, s.addNodes(recoveryTimeout, drained.getClientAddress()))
	})
}

func TestPurge_RemovesAValueFromTheResultsOfOtherPartitionsAfterTheirExpiry(t *testing.T) {
	const interval, outage = 20 * time.Second, time.Minute
	options := newTransactionOptions()
	options.purgeInterval = interval
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		s.waitUntilBalanced()
		key, value := s.getKey(1, "customer"), rand.Text()
		s.applyRequest(newPut(key, value))
		get := &onelogv1.Operation{Type: request.Get, Key: key}
		failingCheck := &onelogv1.Operation{Type: request.Check, Key: key, Condition: onelogv1.Condition_CONDITION_VALUE}
		idempotency := &onelogv1.Idempotency{Key: []byte("order"), RetentionMs: 60_000}
		for index, message := range []*onelogv1.Request{
			{Operations: []*onelogv1.Operation{get}, Idempotency: idempotency},
			{Operations: []*onelogv1.Operation{get}, Idempotency: idempotency},
			{Operations: []*onelogv1.Operation{failingCheck}, Idempotency: idempotency},
			{Operations: []*onelogv1.Operation{get}},
		} {
			message.Operations = slices.Concat(newPut(s.getKey(uint32(index+1), "home"), "placed").Operations, message.Operations)
			results := s.sendThroughClient(message, recoveryTimeout).Results
			require.Equal(s.t, value, string(results[len(results)-1].Value))
		}
		s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: key}))

		// An outage does not count toward a retention.
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		time.Sleep(outage)
		s.startNodes()
		time.Sleep(resultLifetime + 2*interval + copyTime)
		require.Empty(s.t, s.findValue(value))
		roundCount := strings.Count(s.log.getText(), "finished a purge")
		time.Sleep(2 * interval)
		require.Equal(s.t, roundCount, strings.Count(s.log.getText(), "finished a purge"), "the rounds continue after the last expiry")
	})
}

// findPurgeProblem returns the details of the status's problem about purges, or nil.
func (s *simulation) findPurgeProblem() []string {
	for _, problem := range s.requireClusterStatus().Health.Problems {
		if strings.Contains(problem.Summary, "overdue purge") {
			return problem.Details
		}
	}
	return nil
}

func TestPurge_WaitsForNoShardThatCannotFlushAndReportsIt(t *testing.T) {
	const interval, heldShard, otherShard = 20 * time.Second, 1, 2
	options := newOptions()
	options.purgeInterval = interval
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		// eraseValue returns the value that it has stored and erased.
		eraseValue := func(shard uint32) string {
			key, value := s.getKey(shard, "customer"), rand.Text()
			s.applyRequest(newPut(key, value))
			s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: key}))
			return value
		}
		s.nodes[0].heldShard.Store(heldShard)
		heldValue := eraseValue(heldShard)
		for range 2 {
			value := eraseValue(otherShard)
			time.Sleep(2*interval + copyTime)
			require.Empty(s.t, s.findValue(value))
		}
		require.NotEmpty(s.t, s.findValue(heldValue))
		time.Sleep(interval)
		require.Len(s.t, s.findPurgeProblem(), 1)
		require.Contains(s.t, s.findPurgeProblem()[0], "shard 1")

		s.nodes[0].heldShard.Store(noShard)
		time.Sleep(resultLifetime + 2*interval + copyTime)
		require.Empty(s.t, s.findValue(heldValue))
		require.Empty(s.t, s.findPurgeProblem())
	})
}

func TestPurge_WaitsForNoSlowSnapshotOfAnotherShard(t *testing.T) {
	runPurgeBesideReader(t, func(s *simulation) {
		target := s.nodes[2]
		target.reserveDamage()
		target.replaceDisk(simdisk.New(1))
		target.startProcess()
	})
}

func TestPurge_WaitsForNoSlowChecksumOfAnotherShard(t *testing.T) {
	runPurgeBesideReader(t, (*simulation).scrubTestedShard)
}

// runPurgeBesideReader erases a value while testedShard is being read, and requires that no file has it after the purge's bound.
func runPurgeBesideReader(t *testing.T, startReader func(*simulation)) {
	const interval, otherShard, valueCount, valueSize = 20 * time.Second, 3 - testedShard, 32, 64 << 10
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 3, 3, 2
	options.purgeInterval, options.snapshotRate = interval, 16<<10
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		key, value := s.getKey(otherShard, "customer"), rand.Text()
		s.applyRequest(newPut(key, value))
		putValues := func(size int) {
			for index := range valueCount {
				s.applyRequest(newPut(s.getKey(testedShard, fmt.Sprint(index)), strings.Repeat("v", size)))
			}
		}
		// This shard has no run, and a read of it takes two minutes.
		putValues(valueSize)
		require.Contains(s.t, fmt.Sprint(s.findValue(value)), ".sst")
		startReader(s)
		time.Sleep(10 * time.Second)
		s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: key}))
		time.Sleep(2*interval + copyTime)
		require.Empty(s.t, s.findValue(value))
		putValues(1)
		time.Sleep(3 * time.Minute)
	})
}

// The tables of such a replica are intact, but lack the erasure that its log has.
func TestPurge_DoesNotCoverAReplicaThatIsNotLoaded(t *testing.T) {
	const interval = 20 * time.Second
	options := newDamageOptions()
	options.purgeInterval = interval
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		target, erased := followers[0], s.putRecord(testedShard, 0)
		s.waitUntilFlushed(testedShard)
		s.stopWorkload()
		target.heldShard.Store(int64(testedShard))
		s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: erased.key}))
		damaged := s.putRecord(testedShard, 1)
		// The round seals the segment.
		time.Sleep(interval / 2)
		target.crashProcess(simdisk.PowerLoss)
		target.flipBitInValue(isLogFile, damaged.value)
		s.isolateNodes(target)
		target.startProcess()
		time.Sleep(interval)
		require.Contains(s.t, target.requireStatus().PurgeProblem, "not loaded")
	})
}
