package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// failoverLimit is the promised time until clients' writes resume.
const failoverLimit = time.Second

func TestFailover_ResumesWritesWithinOneSecondAndRebalances(t *testing.T) {
	const faultTime = 3 * time.Second
	for name, inject := range map[string]func(s *simulation, target *simNode){
		"kill":            func(_ *simulation, target *simNode) { target.crashProcess(simdisk.ProcessCrash) },
		"power_loss":      func(_ *simulation, target *simNode) { target.crashProcess(simdisk.PowerLoss) },
		"pause":           func(_ *simulation, target *simNode) { target.pauseProcess(faultTime) },
		"hung_disk":       func(_ *simulation, target *simNode) { target.stallDisk(faultTime, isAnyFile) },
		"peer_partition":  func(s *simulation, target *simNode) { s.isolateNodes(target) },
		"host_partition":  func(s *simulation, target *simNode) { s.fabric.Partition(getHosts(target), s.listOtherHosts(target)) },
		"outbound_block":  func(s *simulation, target *simNode) { s.fabric.Block(getHosts(target), s.listOtherHosts(target)) },
		"inbound_block":   func(s *simulation, target *simNode) { s.fabric.Block(s.listOtherHosts(target), getHosts(target)) },
		"instant_restart": func(_ *simulation, target *simNode) { target.crashProcess(simdisk.ProcessCrash); target.startProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
				stopProbes := s.startProbes(s.listDataShards()...)
				time.Sleep(200 * time.Millisecond)
				inject(s, leader)
				time.Sleep(faultTime)
				s.healAll()
				s.waitUntilBalanced()
				s.requireLatency(stopProbes(), failoverLimit)
			})
		})
	}
}

// Idle shards do not tick, so only node liveness can start their elections.
func TestFailover_ElectsLeadersOfIdleShards(t *testing.T) {
	for name, restartsAtOnce := range map[string]bool{"power_loss": false, "instant_restart": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				s.stopWorkload()
				time.Sleep(10 * time.Second)
				leader.crashProcess(simdisk.PowerLoss)
				if restartsAtOnce {
					leader.startProcess()
				}
				time.Sleep(failoverLimit)
				leaderCount := 0
				for _, machine := range append(followers, leader) {
					if machine.getProcess() != nil && findReplica(machine.requireStatus(), testedShard).GetIsLeader() {
						leaderCount++
					}
				}
				require.Equal(s.t, 1, leaderCount)
			})
		})
	}
}

func TestRollingRestart_CausesNoClientErrorAndNoFailover(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		stopProbes := s.startProbes(s.listDataShards()...)
		for _, machine := range s.nodes {
			machine.stopProcess()
			machine.startProcess()
			s.waitUntilBalanced()
		}
		s.requireLatency(stopProbes(), failoverLimit/4)
	})
}

// The disks are slow, and one batch exceeds the admission limit.
func TestOverload_IsRefusedAsNotAppliedAndCausesNoElection(t *testing.T) {
	options := newOptions()
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 32<<20, 1<<20, 128<<20, 128<<20
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		before := s.waitUntilBalanced()
		for _, machine := range s.nodes {
			machine.setInterceptor(func(operation simdisk.Operation) error {
				if isLogSync(operation) {
					time.Sleep(10 * time.Millisecond)
				}
				return nil
			})
		}
		counterKey := s.getKey(testedShard, "counter")
		padding := newPut([]byte("{"+string(counterKey)+"}/padding"), strings.Repeat("x", 8<<10)).Operations[0]
		requests := make([]*onelogv1.Request, 5000)
		for index := range requests {
			requests[index] = newIncrement(counterKey)
			requests[index].Id, requests[index].Operations = uint64(index), append(requests[index].Operations, padding)
			requests[index].Idempotency = &onelogv1.Idempotency{Key: fmt.Append(nil, index)}
		}
		responses := leader.sendBatch(requests, time.Minute)
		require.Len(s.t, responses, len(requests))
		appliedCount := 0
		for _, response := range responses {
			if response.Outcome == outcomeApplied {
				appliedCount++
				continue
			}
			require.Equal(s.t, outcomeNotApplied, response.Outcome, "%v", response)
			require.Equal(s.t, onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, response.Error.Code, "%v", response)
			require.Equal(s.t, onelogv1.RefusalReason_REFUSAL_REASON_WORKER_LIMIT, response.Error.Reason)
		}
		require.Positive(s.t, appliedCount)
		require.Less(s.t, appliedCount, len(requests))
		leader.requireCounterAtLeast("refused_requests", len(requests)-appliedCount)
		require.Equal(s.t, fmt.Sprint(appliedCount), s.readValue(counterKey))

		s.healAll()
		time.Sleep(2 * time.Second)
		stopProbes := s.startProbes(s.listDataShards()...)
		time.Sleep(time.Second)
		s.requireLatency(stopProbes(), normalLatencyLimit)
		after := s.waitUntilBalanced()
		for _, shard := range s.listDataShards() {
			require.Equal(s.t, before.getTerm(shard), after.getTerm(shard), "term of shard %d", shard)
		}
	})
}

func TestShardWithoutMajority_DelaysNoOtherShard(t *testing.T) {
	options := newOptions()
	options.shardCount, options.replicaCount = 10, 3
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		placements := s.waitUntilBalanced().topology.Shards
		deadIDs := placements[testedShard].NodeIds[1:]
		var shards []uint32
		for _, shard := range s.listDataShards() {
			if nodeIDs := placements[shard].NodeIds; !slices.Contains(nodeIDs, deadIDs[0]) || !slices.Contains(nodeIDs, deadIDs[1]) {
				shards = append(shards, shard)
			}
		}
		require.NotEmpty(s.t, shards)
		s.crashNodes(simdisk.PowerLoss, s.nodes[deadIDs[0]-1], s.nodes[deadIDs[1]-1])
		stopBlockedProbes := s.startProbes(testedShard)
		time.Sleep(2 * time.Second)
		stopProbes := s.startProbes(shards...)
		s.requireRefusal(s.getKey(testedShard, "key"), leader)
		time.Sleep(2 * time.Second)
		s.requireLatency(stopProbes(), normalLatencyLimit)
		s.healAll()
		stopBlockedProbes()
	})
}

func TestScanFlood_IsRefusedWithoutAffectingOtherRequests(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		const scanCount = 4000
		counterKey := s.getKey(testedShard, "counter")
		requests := make([]*onelogv1.Request, scanCount+1)
		for index := range scanCount {
			requests[index] = &onelogv1.Request{Id: uint64(index), Scan: &onelogv1.ScanRequest{Prefix: []byte("{" + string(counterKey) + "}")}}
		}
		requests[scanCount] = newIncrement(counterKey)
		requests[scanCount].Id, requests[scanCount].Idempotency = scanCount, &onelogv1.Idempotency{Key: []byte("last")}
		// The second round shows that the first has released its admissions.
		for range 2 {
			outcomes := map[onelogv1.Outcome]int{}
			for _, response := range leader.sendBatch(requests, time.Minute) {
				if outcomes[response.Outcome]++; response.Outcome != outcomeApplied {
					require.Less(s.t, response.Id, uint64(scanCount), "%v", response)
					require.Equal(s.t, onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, response.Error.Code, "%v", response)
					require.Equal(s.t, onelogv1.RefusalReason_REFUSAL_REASON_SCAN_LIMIT, response.Error.Reason)
				}
			}
			require.Greater(s.t, outcomes[outcomeApplied], 1000)
			require.Positive(s.t, outcomes[outcomeNotApplied])
		}
	})
}
