package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// YugabyteDB #31877: failing transfers retained more and more log.
func TestSnapshot_SucceedsAfterInterruptionsAndPinsNoLog(t *testing.T) {
	options := newOptions()
	options.snapshotRate, options.workload.MaxValueSize = 64<<10, 1000
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		target := followers[0]
		target.fallBehind()
		var interruptionCount atomic.Int64
		target.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindCreate && isStagedFile(operation.Path) {
				interruptionCount.Add(1)
				s.fabric.ResetConnections(target.host, clientPort)
			}
			return nil
		})
		target.startProcess()
		for range 4 {
			time.Sleep(3 * time.Second)
			s.requireBoundedLog(s.getOtherNodes(target)...)
		}
		require.Greater(s.t, interruptionCount.Load(), int64(options.shardCount))
		target.setInterceptor(nil)
		s.waitUntilHealthy()
		target.requireCounterAtLeast(snapshotCounter, options.shardCount)
	})
}

// CockroachDB #74694: receivers of many snapshots were overloaded. Simulated
// time shows whether a transfer blocks other shards, not how much CPU it takes.
func TestSnapshots_DelayNoWriteAndCauseNoElection(t *testing.T) {
	for name, setBudgets := range map[string]func(*options){
		"small_budgets": func(*options) {},
		"large_budgets": func(o *options) { o.memtableBudget, o.replayBudget, o.retentionBudget = 16<<20, 1<<20, 1<<20 },
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.shardCount, options.snapshotRate, options.workload.GroupCount = 12, 64<<10, 1
			setBudgets(&options)
			runSnapshotScenario(t, options)
		})
	}
}

func runSnapshotScenario(t *testing.T, options options) {
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		target, before := followers[0], s.waitUntilBalanced()
		var shards []uint32 // The others return to the target after its rebuild.
		for _, shard := range s.listDataShards() {
			s.applyRequest(newPut(s.getKey(shard, "large"), strings.Repeat("x", 32<<10)))
			if before.leaders[shard] != target {
				shards = append(shards, shard)
			}
		}
		// These puts can throttle a majority, which rightly delays writes, and precedes any snapshot.
		s.waitUntil(recoveryTimeout, "the end of the throttling", func() error {
			for _, machine := range s.nodes {
				if slices.ContainsFunc(machine.requireStatus().Replicas, (*nodev1.ReplicaStatus).GetThrottled) {
					return fmt.Errorf("%s is throttled", machine.host)
				}
			}
			return nil
		})
		stopProbes := s.startProbes(shards...)
		target.fallBehind()
		target.startProcess()
		after := s.waitUntilBalanced()
		s.requireLatency(stopProbes(), normalLatencyLimit)
		target.requireCounterAtLeast(snapshotCounter, len(shards))
		for _, shard := range shards {
			require.Equal(s.t, before.getTerm(shard), after.getTerm(shard), "term of shard %d", shard)
		}
	})
}

// NATS #7038: a replica with an empty log voted for an outdated candidate.
// Three replicas commit a write, and one of them returns without it.
func TestLostDisk_GivesNoVoteToReplicasThatLackAWrite(t *testing.T) {
	for name, isEmpty := range map[string]bool{"empty": true, "old": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				key, target := s.getKey(testedShard, "key"), followers[1]
				storeID, replacement := target.reserveDamage(), target.getDisk().Clone()
				if isEmpty {
					replacement = simdisk.New(1)
				}
				// The outdated replicas see the target's later state, but not the write.
				s.applyRequest(newPut(key, "old"))
				time.Sleep(time.Second)
				s.isolateNodes(followers[2:]...)
				s.applyOnAny(newPut(key, "acknowledged"), leader, followers[0], target)

				target.replaceDisk(replacement)
				s.healNetwork()
				s.isolateNodes(leader, followers[0])
				target.startProcess()
				for range 3 {
					s.requireRefusal(key, followers[1:]...)
					time.Sleep(time.Second)
					for _, machine := range followers[1:] {
						require.False(s.t, findReplica(machine.requireStatus(), testedShard).GetIsLeader(), machine.host)
					}
				}
				s.healNetwork()
				require.Equal(s.t, "acknowledged", s.readValue(key))
				target.waitUntilRebuilt(storeID)
			})
		})
	}
}

// The peers must have stored the position that proves the rollback.
func TestOldDisk_IsDetectedAfterPowerLossOnAllNodes(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, target *simNode, _ []*simNode) {
		storeID, backup := target.reserveDamage(), target.getDisk().Clone()
		s.applyRequest(newIncrement(s.getKey(testedShard, "key")))
		s.stopWorkload()
		time.Sleep(500 * time.Millisecond)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		target.replaceDisk(backup)
		s.startNodes()
		s.startWorkload()
		target.waitUntilRebuilt(storeID)
	})
}

func TestEmptyDisks_AreRebuiltWhenOneHeldTheMetadataLeader(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		first := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
		second := s.getOtherNodes(first)[0]
		storeIDs := map[*simNode]uint64{first: first.reserveDamage(), second: second.reserveDamage()}
		for machine := range storeIDs {
			machine.replaceDisk(simdisk.New(uint64(machine.id)))
		}
		s.startNodes()
		for machine, storeID := range storeIDs {
			machine.waitUntilRebuilt(storeID)
		}
	})
}

// corruption damages the disk of a stopped node. marker is the value of an
// unflushed log record that many synced records follow.
type corruption func(t *testing.T, machine *simNode, marker string)

func flipBitInFiles(matchesPath func(string) bool) corruption {
	return func(t *testing.T, machine *simNode, _ string) {
		files := machine.listFiles(matchesPath)
		require.NotEmpty(t, files)
		for _, file := range files {
			require.NoError(t, machine.getDisk().FlipBit(file.Path, 8*min(file.Size/2, 20)))
		}
	}
}

func flipBitInLogRecord(t *testing.T, machine *simNode, marker string) {
	flipCount, isUnsealed := 0, machine.hasUnsealedRecord(marker)
	for _, entry := range machine.listFiles(isLogFile) {
		file, err := machine.getDisk().Mount().Open(entry.Path)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(data, []byte(marker)); offset >= 0 {
			require.NoError(t, machine.getDisk().FlipBit(entry.Path, 8*int64(offset)))
			if isUnsealed {
				// The frame's parity would restore one sector.
				require.NoError(t, machine.getDisk().FlipBit(entry.Path, 8*int64(offset^simdisk.SectorSize)))
			}
			flipCount++
		}
	}
	require.Positive(t, flipCount)
}

// hasUnsealedRecord reports whether marker is in a frame that the next start scans, where damage has no known shard.
func (n *simNode) hasUnsealedRecord(marker string) bool {
	t, mount := n.simulation.t, n.getDisk().Clone().Mount()
	report, err := logstore.Inspect(mount, dataDirectory+"/log")
	require.NoError(t, err)
	return slices.ContainsFunc(report.Files, func(segment logstore.FileReport) bool {
		file, err := mount.Open(dataDirectory + "/log/" + segment.Name)
		require.NoError(t, err)
		frames, err := io.ReadAll(io.LimitReader(file, segment.DataBytes))
		require.NoError(t, err)
		return (segment.State == "active" || segment.State == "full") && bytes.Contains(frames, []byte(marker))
	})
}

func removePath(path string) corruption {
	return func(t *testing.T, machine *simNode, _ string) {
		require.NoError(t, machine.getDisk().Mount().RemoveAll(dataDirectory+path))
	}
}

func newPathFilter(substring string) func(string) bool {
	return func(path string) bool { return strings.Contains(path, substring) }
}

func (n *simNode) isStoreKept(storeID uint64) bool {
	status := n.requireStatus()
	return status.State == nodev1.NodeStatus_STATE_ACTIVE && status.Node.StoreId == storeID
}

// NATS #7549 and #7556: single-bit errors on a minority lost acknowledged records.
func TestCorruption_OfTwoReplicasIsRepairedAndNeverReturned(t *testing.T) {
	for name, corrupt := range map[string]corruption{
		"log_record":     flipBitInLogRecord,
		"table":          flipBitInFiles(newPathFilter(".sst")),
		"manifest":       flipBitInFiles(newPathFilter("/MANIFEST")),
		"identity":       flipBitInFiles(newPathFilter("/identity")),
		"missing_log":    removePath("/log"),
		"missing_tables": removePath("/tables"),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				const marker = "the value of the corrupted record"
				key := s.getKey(testedShard, "key")
				time.Sleep(2 * time.Second)
				storeIDs := map[*simNode]uint64{leader: leader.reserveDamage(), followers[0]: followers[0].reserveDamage()}
				for machine := range storeIDs {
					machine.heldShard.Store(int64(testedShard))
				}
				s.applyRequest(newPut(key, marker))
				time.Sleep(200 * time.Millisecond)
				isConfined := map[*simNode]bool{}
				for machine := range storeIDs {
					machine.crashProcess(simdisk.PowerLoss)
					isConfined[machine] = name == "table" || name == "log_record" && !machine.hasUnsealedRecord(marker)
					corrupt(s.t, machine, marker)
					machine.heldShard.Store(noShard)
				}
				s.startNodes()
				stopReads := s.watchReads(key, marker, s.nodes...)
				for machine, storeID := range storeIDs {
					if isConfined[machine] {
						s.scrubUntilRepaired()
						require.True(s.t, machine.isStoreKept(storeID))
						machine.requireCounterAtLeast(repairCounter, 1)
					} else {
						machine.waitUntilRebuilt(storeID)
					}
				}
				for _, machine := range s.nodes {
					require.Equal(s.t, marker, string(s.applyAsLeader(machine, newGet(key, linearizable)).Results[0].Value))
				}
				require.Positive(s.t, stopReads())
			})
		})
	}
}

// The tables are restored from a backup, and the log is current.
func TestOldTables_AreDetectedBehindTheTruncatedLog(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, target *simNode, _ []*simNode) {
		storeID, backup := target.reserveDamage(), target.getDisk().Clone()
		time.Sleep(truncationDelay)
		target.crashProcess(simdisk.PowerLoss)
		mount := target.getDisk().Mount()
		require.NoError(s.t, mount.RemoveAll(dataDirectory+"/tables"))
		_, err := vfs.Clone(backup.Mount(), mount, dataDirectory+"/tables", dataDirectory+"/tables", vfs.CloneSync)
		require.NoError(s.t, err)
		target.startProcess()
		target.waitUntilRebuilt(storeID)
	})
}
