package sim

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A flipped bit of this file reserves no damage, so the monitor reports any store that is replaced for it.

const (
	repairCounter = "replicas_repaired"
	// storedValueSize exceeds a block, and what the record cache keeps.
	storedValueSize = 5 << 10
	storedKeyCount  = 12
	// failoverLatencyLimit is below an election that waits for a failure timeout and a repair.
	failoverLatencyLimit = 2 * time.Second
)

// storedRecord has a value that no compression changes, so it can be found in a file.
type storedRecord struct {
	key   []byte
	value string
}

func newDamageOptions() options {
	options := newOptions()
	options.memtableBudget, options.engineTuning = 1<<20, engine.GetDefaultTuning()
	options.engineTuning.BlockSize = 1 << 10
	return options
}

func newRandomValue(shard uint32, index int) string {
	value := make([]byte, storedValueSize)
	_, _ = rand.NewChaCha8([32]byte{byte(shard), byte(index)}).Read(value)
	return string(value)
}

func (s *simulation) putRecord(shard uint32, index int) storedRecord {
	record := storedRecord{s.getKey(shard, fmt.Sprint("stored-", index)), newRandomValue(shard, index)}
	s.applyRequest(newPut(record.key, record.value))
	return record
}

// storeRecords returns records, in the order of the tables, that every node has flushed.
func (s *simulation) storeRecords(shard uint32) (records []storedRecord) {
	for index := range storedKeyCount {
		records = append(records, s.putRecord(shard, index))
	}
	slices.SortFunc(records, func(a, b storedRecord) int { return int(keyspace.GetSlot(a.key)) - int(keyspace.GetSlot(b.key)) })
	s.waitUntilFlushed(shard)
	return records
}

func (s *simulation) waitUntilFlushed(shard uint32) {
	s.t.Helper()
	lastIndex := findReplica(s.waitUntilBalanced().leaders[shard].requireStatus(), shard).LastIndex
	s.waitUntil(recoveryTimeout, "a flush on every node", func() error {
		for _, machine := range s.nodes {
			if replica := findReplica(machine.requireStatus(), shard); replica.FlushedIndex < lastIndex {
				return fmt.Errorf("%s has %v, expected flushed index %d", machine.host, replica, lastIndex)
			}
		}
		return nil
	})
}

type flippedBit struct {
	path     string
	bitIndex int64
}

// flipBitInValue flips one bit in each matching file that has the middle of value.
func (n *simNode) flipBitInValue(matchesPath func(string) bool, value string) (flips []flippedBit) {
	t, device := n.simulation.t, n.getDisk()
	pattern, copied := []byte(value[len(value)/2:][:16]), device.Clone()
	for _, entry := range copied.ListFiles() {
		if !matchesPath(entry.Path) {
			continue
		}
		file, err := copied.Mount().Open(entry.Path)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(engine.RemoveSalt(entry.Path, data), pattern); offset >= 0 && device.FlipBit(entry.Path, 8*int64(offset)) == nil {
			flips = append(flips, flippedBit{entry.Path, 8 * int64(offset)})
		}
	}
	require.NotEmpty(t, flips, n.host)
	return flips
}

// restartWithFlippedBits returns once the node is ready. The restart empties its caches.
func (n *simNode) restartWithFlippedBits(records ...storedRecord) {
	n.stopProcess()
	for _, record := range records {
		n.flipBitInValue(isTableFile, record.value)
	}
	n.startProcess()
	n.waitUntilReady()
}

// listTables returns the live tables of a replica that has caught up, or else none.
// Damage to the tombstone of an erased replica is not confined.
func (n *simNode) listTables(shard uint32) (tables []simdisk.FileSize) {
	report, err := engine.Inspect(n.getDisk().Clone().Mount(), dataDirectory+"/tables")
	if err != nil {
		return nil
	}
	replica := n.simulation.monitor.findLatestReplica(n, shard)
	if !replica.GetCaughtUp() || !slices.ContainsFunc(report.Shards, func(stored engine.ShardReport) bool {
		return stored.Shard == shard && stored.ReplicaID == replica.ReplicaId && !stored.Erased
	}) {
		return nil
	}
	span := keyspace.GetSpan(shard, uint32(n.simulation.options.shardCount))
	for _, table := range report.Tables {
		if key := keyspace.AppendKey(nil, table.FirstSlot, keyspace.KindData, nil); bytes.Compare(span.Start, key) <= 0 && bytes.Compare(key, span.End) < 0 {
			tables = append(tables, simdisk.FileSize{Path: dataDirectory + "/tables/" + table.File, Size: int64(table.SizeBytes)})
		}
	}
	return tables
}

// flipBitInStates damages the first block of each table of a shard, where its applied state is.
func (n *simNode) flipBitInStates(shard uint32) {
	tables := n.listTables(shard)
	require.NotEmpty(n.simulation.t, tables)
	for _, table := range tables {
		require.NoError(n.simulation.t, n.getDisk().FlipBit(table.Path, 8*20))
	}
}

func (s *simulation) requireRecords(records []storedRecord) {
	s.t.Helper()
	for _, record := range records {
		require.True(s.t, record.value == s.readValue(record.key), "value of %s", record.key)
	}
}

// scrubUntilRepaired repeats the scrub's comparison until all replicas are intact and equal.
func (s *simulation) scrubUntilRepaired() {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, "checksums of all replicas", s.compareReplicas)
}

// scrubTestedShard makes every running replica read all its records.
func (s *simulation) scrubTestedShard() {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, "the start of a checksum", func() (err error) {
		for _, machine := range s.nodes {
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
			_, err = machine.getService().StartChecksum(ctx, &nodev1.ShardRequest{ShardId: testedShard})
			if cancel(); err == nil {
				break
			}
		}
		return err
	})
}

// waitUntilDamaged waits for the replica of testedShard.
func (n *simNode) waitUntilDamaged() (damage string) {
	n.simulation.t.Helper()
	n.simulation.waitUntil(recoveryTimeout, "a damaged replica on "+n.host, func() error {
		replica := findReplica(n.requireStatus(), testedShard)
		if damage = replica.GetDamage(); damage == "" {
			return fmt.Errorf("the replica is %v", replica)
		}
		return nil
	})
	return damage
}

func TestBitFlips_OnAllNodesFailNoWriteAndCopyOnlyTheirShards(t *testing.T) {
	options := newDamageOptions()
	options.shardCount = 5
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		var records [][]storedRecord
		for _, shard := range s.listDataShards() {
			records = append(records, s.storeRecords(shard))
		}
		for index, machine := range s.nodes {
			machine.restartWithFlippedBits(records[index][storedKeyCount/2])
		}
		before := s.waitUntilBalanced()
		stopProbes := s.startProbes(s.listDataShards()...)
		require.NoError(s.t, s.runAsOperator(s.ctx, recoveryTimeout, func(ctx context.Context, admin *cluster.Client) error {
			_, err := backup.Create(ctx, admin, backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}, nil)
			return err
		}))
		s.scrubUntilRepaired()
		s.requireLatency(stopProbes(), failoverLatencyLimit)
		s.requireRecords(slices.Concat(records...))
		for machine, status := range s.waitUntilBalanced().statuses {
			require.EqualValues(s.t, 1, status.Counters[repairCounter], machine.host)
			require.Less(s.t, status.Counters["snapshot_received_bytes"], uint64(2*storedKeyCount*storedValueSize), machine.host)
			for shard, replica := range status.Replicas {
				require.Equal(s.t, before.statuses[machine].Replicas[shard].Membership.Version, replica.Membership.Version)
			}
		}
	})
}

// Of five replicas, two are damaged and two are down.
func TestDamagedReplicas_CountTowardTheMajorityAndServeNoRead(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		records, intact, damaged := s.storeRecords(testedShard), followers[0], []*simNode{leader, followers[1]}
		for _, machine := range damaged {
			machine.restartWithFlippedBits(records[1])
			// A repair cannot write its tables.
			machine.setInterceptor(failInstallations)
		}
		s.waitUntilBalanced()
		s.crashNodes(simdisk.ProcessCrash, followers[2:]...)
		s.requireRecords(records)
		s.scrubTestedShard()
		for _, machine := range damaged {
			machine.waitUntilDamaged()
		}
		stopProbes := s.startProbes(testedShard)
		for range 10 {
			time.Sleep(300 * time.Millisecond)
			require.True(s.t, findReplica(intact.requireStatus(), testedShard).IsLeader)
			for _, machine := range damaged {
				require.NotNil(s.t, machine.sendRequest(newGet(records[storedKeyCount-1].key, stale), time.Second).Error)
				require.Error(s.t, intact.transferLeadership(testedShard, machine))
			}
		}
		s.requireLatency(stopProbes(), normalLatencyLimit)

		// The mark survives a restart, without another read.
		leader.crashProcess(simdisk.ProcessCrash)
		leader.startProcess()
		leader.waitUntilDamaged()
	})
}

func isInstallation(operation simdisk.Operation) bool {
	return operation.Kind == simdisk.KindCreate && isCalledFrom("(*Installer).")
}

func failInstallations(operation simdisk.Operation) error {
	if isInstallation(operation) {
		return io.ErrShortWrite
	}
	return nil
}

// Four replicas cannot read their applied state, so the shard has no leader until two are repaired.
func TestUnreadableState_OfFourReplicasIsRepairedWithoutALeader(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		records := s.storeRecords(testedShard)
		// The only intact replica lacks an acknowledged write, which the others have in their logs alone.
		key, intact := s.getKey(testedShard, "key"), followers[0]
		for _, machine := range s.nodes {
			machine.heldShard.Store(int64(testedShard))
		}
		time.Sleep(500 * time.Millisecond)
		intact.crashProcess(simdisk.PowerLoss)
		s.applyOnAny(newPut(key, "acknowledged"), leader)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for _, machine := range s.getOtherNodes(intact) {
			machine.flipBitInStates(testedShard)
		}
		s.healAll()
		require.Equal(s.t, "acknowledged", s.readValue(key))
		s.requireRecords(records)
	})
}

func TestBitFlips_InDifferentRecordsOfAllReplicasAreRepairedFromEachOther(t *testing.T) {
	for name, losesDisk := range map[string]bool{"five_damaged": false, "four_damaged_and_one_lost": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
				records := s.storeRecords(testedShard)
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				for index, machine := range s.nodes {
					machine.flipBitInValue(isTableFile, records[2+2*index].value)
				}
				damaged := s.nodes
				if losesDisk {
					damaged = s.getOtherNodes(followers[0])
					s.monitor.allowDamage(followers[0])
					followers[0].loseDisk()
				}
				// No repair ends before each replica knows of its damage, and the new store is a member.
				for _, machine := range damaged {
					machine.setInterceptor(failInstallations)
				}
				s.startNodes()
				s.scrubTestedShard()
				for _, machine := range damaged {
					machine.waitUntilDamaged()
				}
				time.Sleep(5 * time.Second)
				s.healAll()
				stopProbes := s.startProbes(testedShard)
				s.scrubUntilRepaired()
				stopProbes()
				s.requireRecords(records)
			})
		})
	}
}

func TestBitFlips_InOneRecordOfAllReplicasRefuseOnlyItsBlock(t *testing.T) {
	options := newDamageOptions()
	options.shardCount = 1
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		// A node reads this key when a client asks whether it leads the shard.
		lost := storedRecord{[]byte("\x00probe0"), newRandomValue(testedShard, storedKeyCount)}
		// The key's predecessor in the table keeps the applied state out of its block.
		predecessor := newPut(fmt.Appendf(nil, "\x00\x00{%s}", lost.key), newRandomValue(testedShard, storedKeyCount+1))
		lostPut := newPut(lost.key, lost.value)
		s.applyRequest(&onelogv1.Request{Operations: slices.Concat(predecessor.Operations, lostPut.Operations), Idempotency: &onelogv1.Idempotency{Key: []byte("lost")}})
		records := s.storeRecords(testedShard)
		// The workload's keys may share the block.
		s.stopWorkload()
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		var flips [][]flippedBit
		for _, machine := range s.nodes {
			flips = append(flips, machine.flipBitInValue(isTableFile, lost.value))
		}
		s.startNodes()
		s.requireRecords(records[:1])
		failure := s.sendThroughClient(newGet(lost.key, linearizable), 10*time.Second).Error
		require.Equal(s.t, request.ReasonReadFailed, failure.GetReason(), "error %v", failure)
		require.Contains(s.t, failure.Message, fmt.Sprintf("%q", lost.key))
		s.scrubTestedShard()
		for _, machine := range s.nodes {
			require.Contains(s.t, machine.waitUntilDamaged(), "fails a checksum")
			machine.waitUntilReady()
		}
		s.applyOnAny(&onelogv1.Request{ProbeShardId: testedShard}, s.nodes...)
		stopProbes := s.startProbes(testedShard)
		require.NotNil(s.t, s.sendThroughClient(newGet(lost.key, linearizable), 2*time.Second).Error)
		s.requireRecords(records)
		s.requireLatency(stopProbes(), failoverLatencyLimit)

		// The repairs go on, and succeed once one copy is readable.
		for _, flip := range flips[0] {
			require.NoError(s.t, s.nodes[0].getDisk().FlipBit(flip.path, flip.bitIndex))
		}
		s.scrubUntilRepaired()
		s.requireRecords(append(records, lost))
	})
}

// storeLogRecords returns one record per node, each in a sealed segment. shards has the record's shard, which that node stops flushing.
func (s *simulation) storeLogRecords(shards []uint32) (records []storedRecord) {
	for index, machine := range s.nodes {
		machine.heldShard.Store(int64(shards[index]))
	}
	time.Sleep(200 * time.Millisecond)
	for index, shard := range shards {
		records = append(records, s.putRecord(shard, index))
	}
	for range 4 * s.options.segmentSize / (4 << 10) {
		s.applyRequest(newPut(s.getKey(1, "filler"), "value"))
	}
	time.Sleep(200 * time.Millisecond)
	return records
}

func TestLogRecords_DamagedOnAllNodesAreRepairedAtTheStart(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		// Shard 1 has no majority without its damaged replicas.
		records := s.storeLogRecords([]uint32{1, 1, 1, 2, 3})
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for index, machine := range s.nodes {
			machine.flipBitInValue(isLogFile, records[index].value)
		}
		s.healAll()
		s.requireRecords(records)
		s.waitUntilHealthy()
		for _, machine := range s.nodes {
			machine.requireCounterAtLeast(repairCounter, 1)
		}
	})
}

// The intact replicas have not stored the commit of their last entry, so their snapshots lack it.
func TestLogRecords_DamagedAfterTheStoredCommitIndexAreCopiedFromAPeer(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		const shard = 2
		s.stopWorkload()
		s.waitUntilBalanced()
		records := s.storeLogRecords(slices.Repeat([]uint32{shard}, len(s.nodes)))
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for _, machine := range s.nodes[:3] {
			machine.flipBitInValue(isLogFile, records[len(records)-1].value)
		}
		s.healAll()
		s.requireRecords(records)
		s.waitUntilHealthy()

		// Each repaired replica flushes the entry, so no later start reads the damaged record.
		time.Sleep(5 * time.Second)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.startNodes()
		s.requireRecords(records)
		for _, status := range s.waitUntilBalanced().statuses {
			require.Zero(s.t, status.Counters[repairCounter])
		}
	})
}

// A follower's catch-up reads the record.
func TestLogRecords_DamagedOnAllRunningNodesNeedNoRepair(t *testing.T) {
	options := newDamageOptions()
	options.retentionBudget = 16 << 20
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		lagging := followers[0]
		lagging.crashProcess(simdisk.ProcessCrash)
		records, running := s.storeLogRecords(slices.Repeat([]uint32{testedShard}, len(s.nodes))), s.getOtherNodes(lagging)
		for _, machine := range running {
			machine.flipBitInValue(isLogFile, records[0].value)
		}
		s.healAll()
		s.waitUntilFlushed(testedShard)
		lagging.requireCounterAtLeast(snapshotCounter, 1)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.startNodes()
		s.requireRecords(records)
		for _, status := range s.waitUntilBalanced().statuses {
			require.Zero(s.t, status.Counters[repairCounter])
		}
	})
}

// The shard's turns to flush pass between the snapshot and its installation.
func TestRepair_KeepsTheWritesDuringItsTransferThroughAPowerLoss(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		records, target := s.storeRecords(testedShard), followers[0]
		target.restartWithFlippedBits(records[storedKeyCount/2])
		isInstalling, resume := make(chan struct{}), make(chan struct{})
		target.interceptNth(1, isInstallation, func(simdisk.Operation) error {
			close(isInstalling)
			<-resume
			return nil
		})
		s.scrubTestedShard()
		s.waitForEvent(isInstalling, "a repair")
		for index := range storedKeyCount {
			records = append(records, s.putRecord(testedShard, storedKeyCount+index))
			time.Sleep(400 * time.Millisecond)
		}
		close(resume)
		s.waitUntilHealthy()
		for range 2 {
			s.scrubUntilRepaired()
			target.crashProcess(simdisk.PowerLoss)
			target.startProcess()
		}
		s.requireRecords(records)
	})
}

func TestRepairAtTheStart_SurvivesACrashAtEveryOperation(t *testing.T) {
	runAtEveryCrashPoint(t, func(c *crashPoint) {
		_, target := c.createLoadedCluster()
		target.waitUntilReady()
		target.crashProcess(simdisk.PowerLoss)
		target.flipBitInStates(testedShard)
		c.armTarget(target)
		target.startProcess()
		c.verifyRecovery(target)
	})
}
