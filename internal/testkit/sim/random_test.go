package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// faultDuration is the simulated time after which no new round of faults starts.
const faultDuration = 15 * time.Second

// fixedSeeds are the first twelve, and every seed that has ever failed: see journal/simulation-seeds.md.
var fixedSeeds = []uint64{
	1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12,
	36, 72, 228, 272, 615, 638, 5241, 5293, 7193, 8435, 40259,
	50424, 50442, 51686, 51741, 51798, 52046, 58259, 58755, 60421, 60787, 61780, 61791, 62979, 65254,
	250016, 260157, 401088, 402216, 403370, 603050, 604400, 607248, 609413, 610621, 822090,
	9501593, 9501772, 9600260,
}

// faultTransferCounter counts the transfers that were applied before the faults ended.
const faultTransferCounter = "transfers_during_faults"

// coverageCounters name the mechanisms that the fixed seeds must exercise.
var coverageCounters = []string{
	flushCounter, snapshotCounter, "log_truncated_segments", "compaction_bytes", "expiry_bytes", "run_merge_bytes",
	"elections", "leadership_transfers", "membership_changes", faultTransferCounter,
}

func drawOptions(seed uint64, random *rand.Rand) options {
	options := newOptions()
	options.checksLogBudgets = true
	shape := pickOne(random, [2]int{3, 3}, [2]int{4, 3}, [2]int{5, 5}, [2]int{5, 5}, [2]int{5, 5}, [2]int{6, 5}, [2]int{7, 5}, [2]int{3, 1})
	options.seed, options.nodeCount, options.replicaCount = seed, shape[0], shape[1]
	options.shardCount, options.workerCount = pickOne(random, 1, 2, 3, 6), 1+random.IntN(3)
	options.memtableBudget = pickOne[int64](random, 16<<10, 64<<10, 1<<20)
	options.retentionBudget = pickOne[int64](random, 512<<10, 1<<20, 4<<20)
	options.snapshotRate = pickOne[int64](random, 0, 128<<10)
	options.replacementDelay = pickOne(random, 2*time.Second, time.Hour)
	options.scrubInterval = pickOne(random, 5*time.Second, time.Hour)
	options.workload.MaxValueSize = pickOne(random, 50, 500, 5000)
	if random.IntN(2) == 0 {
		options.workload.GroupCount, options.workload.MeanInterval = 1, 8*time.Millisecond
	}
	options.maxLogLatency = pickOne(random, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)
	options.maxTableLatency = pickOne(random, 200*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond)
	// A loaded leader confirms reads through its streams. Five is coprime to the 12 of startLoadSchedule.
	options.loadedTime = [...]time.Duration{0, 0, loadPeriod / 2, loadPeriod, loadPeriod}[seed%5]
	if random.IntN(2) == 0 {
		// Compactions, expiry rewrites and key filters then start at kilobytes.
		tuning := engine.GetDefaultTuning()
		tuning.Level0Depth, tuning.TableSize, tuning.BlockSize, tuning.MinMissCount = 4, 32<<10, 1<<10, 1
		tuning.ExpiredPercent, tuning.MinExpiredBytes, tuning.RewriteChunkSize = 5, 1, 16<<10
		tuning.RunFanIn, tuning.MinSeparatedSize, tuning.MinValueRunSize = 2, 16, 1
		options.engineTuning = tuning
	}
	return options
}

// runFaultSchedule injects rounds of overlapping faults. It does not wait for
// repairs between rounds. Each seed uses a subset of the faults, which reaches
// deeper states than all of them at once.
func (s *simulation) runFaultSchedule(random *rand.Rand) {
	enabledFaults := random.Perm(len(faults))[:3+random.IntN(len(faults)-2)]
	rollbackRound, rollbackTarget := 1+random.IntN(12), pickOne(random, s.nodes...)
	backupRound := random.IntN(rollbackRound)
	// Short faults in quick succession interrupt elections, and overwrite more entries.
	timeUnit := pickOne(random, time.Second, time.Second, 150*time.Millisecond)
	if random.IntN(4) == 0 {
		// The entries of this replica are moved aside, and then meet the other faults.
		pickOne(random, s.nodes...).heldShard.Store(int64(testedShard))
	}
	var backup *simdisk.Disk
	defer runInBackground(s.ctx, s.writeExpiringRecords)()
	for round, endTime := 0, time.Now().Add(faultDuration); time.Now().Before(endTime) && !s.t.Failed(); round++ {
		time.Sleep(drawDuration(random, 3*timeUnit/2))
		s.clearFaultRecordsIfHealthy()
		if round == backupRound {
			backup = rollbackTarget.getDisk().Clone()
		}
		if round == rollbackRound && s.monitor.reserveDamage(rollbackTarget) {
			s.rollBackDisk(rollbackTarget, backup)
		}
		var injections sync.WaitGroup
		for _, index := range random.Perm(len(enabledFaults))[:1+random.IntN(3)] {
			current, delay := faults[enabledFaults[index]], drawDuration(random, timeUnit)
			next := &injection{
				simulation: s, random: rand.New(rand.NewPCG(random.Uint64(), 0)), target: pickOne(random, s.nodes...),
				duration: 10*time.Millisecond + drawDuration(random, pickOne(random, timeUnit/3, 2*timeUnit, 4*timeUnit)),
			}
			injections.Go(func() {
				time.Sleep(delay)
				if leader := s.monitor.findLatestLeader(next.drawShard()); next.random.IntN(2) == 0 && leader != nil {
					next.target = leader
				}
				s.logEvent("FAULT %s: target %s, duration %v", current.name, next.target.host, next.duration)
				current.inject(next)
			})
		}
		injections.Wait()
	}
}

// writeExpiringRecords gives the engines expired records to reclaim. The
// replica checksums cover them.
func (s *simulation) writeExpiringRecords(ctx context.Context) {
	for index := 0; clock.Sleep(ctx, 200*time.Millisecond) == nil; index++ {
		put := newPut(fmt.Appendf(nil, "token-%d", index), string(make([]byte, 2<<10)))
		put.Operations[0].TtlMs = 1500
		s.sendThroughClient(put, time.Second)
	}
}

// rollBackDisk restarts machine on an old disk. No other fault overlaps it,
// because only a reachable node that saw the later state can detect a rollback.
func (s *simulation) rollBackDisk(machine *simNode, backup *simdisk.Disk) {
	s.logEvent("FAULT old disk: target %s", machine.host)
	s.healAll()
	time.Sleep(2 * time.Second)
	machine.replaceDisk(backup)
	machine.startProcess()
	time.Sleep(time.Second)
}

func runSeed(t *testing.T, seed uint64) result {
	random := rand.New(rand.NewPCG(seed, 0))
	var transferCount int
	outcome := runSimulation(t, drawOptions(seed, random), func(s *simulation) {
		defer s.startLoadSchedule()()
		load := s.startTransactions(4, 3, 8*s.options.workload.MeanInterval)
		if seed%2 == 0 {
			s.injectStepFaults(10)
		}
		s.runFaultSchedule(random)
		transferCount = load.countTransfers()
		if transferCount == 0 {
			load.healUntilTransfer()
		}
		load.healAndCheck()
	})
	outcome.counters[faultTransferCounter] = uint64(transferCount)
	require.Positive(t, outcome.report.AcknowledgedWriteCount)
	return outcome
}

func TestSimulation_KeepsPromisesUnderRandomFaults(t *testing.T) {
	if *seedFlag != 0 {
		outcome := runSeed(t, *seedFlag)
		if !*countersFlag {
			return
		}
		outcome.counters["checked_operation_count"] = uint64(outcome.report.OperationCount)
		outcome.counters["checked_unknown_write_count"] = uint64(outcome.report.UnknownWriteCount)
		for name, value := range outcome.counters {
			fmt.Println("counter", name, value)
		}
		return
	}
	t.Parallel()
	var mutex sync.Mutex
	totals := map[string]uint64{}
	t.Cleanup(func() {
		for _, name := range coverageCounters {
			require.Positive(t, totals[name], "the fixed seeds never incremented counter %s", name)
		}
	})
	for _, seed := range fixedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			counters := runSeed(t, seed).counters
			mutex.Lock()
			defer mutex.Unlock()
			for name, value := range counters {
				totals[name] += value
			}
		})
	}
}
