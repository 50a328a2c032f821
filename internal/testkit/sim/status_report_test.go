package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The nodes answer a poll at different times, between which members and leaders change.
func TestSampler_ShowsMovesAndNamesNoHealthyNode(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.shardCount, options.replacementDelay = 10, 24, 3*time.Second
	runIdleCluster(t, options, func(s *simulation) {
		s.fabric.SetLatency(time.Millisecond, 15*time.Millisecond)
		moved, sampleHealth := s.nodes[options.nodeCount-1], s.newHealthSampler()
		watchMoves := func(expectedSummary string) {
			hasMoves := false
			for startTime := time.Now(); ; {
				require.Less(s.t, time.Since(startTime), recoveryTimeout, "the status has not shown the start and the end of %q", expectedSummary)
				health, isMoving := sampleHealth(), false
				for _, problem := range health.Problems {
					isMoving = isMoving || problem.Summary == expectedSummary
					if summary := problem.Summary; strings.Contains(summary, "node") && !strings.Contains(summary, fmt.Sprint("node ", moved.id)) {
						require.Equal(s.t, cluster.SeverityOK, problem.Severity, "%+v", problem)
					}
				}
				if hasMoves = hasMoves || isMoving; hasMoves && health.Severity != cluster.SeverityDegraded {
					return
				}
				time.Sleep(50 * time.Millisecond)
			}
		}
		moved.crashProcess(simdisk.ProcessCrash)
		watchMoves(fmt.Sprint("replicas are moving off node ", moved.id))
		moved.startProcess()
		watchMoves("replicas are moving")
		require.NoError(s.t, s.drainNode(recoveryTimeout, moved))
		watchMoves(fmt.Sprint("replicas are moving off node ", moved.id))
		require.NoError(s.t, s.cancelDrains())
	})
}

func TestStatus_CountsATransferAcrossShardsAsOneWrite(t *testing.T) {
	const transferCount = 20
	runIdleCluster(t, newOptions(), func(s *simulation) {
		s.createWorkload()
		s.waitUntilBalanced()
		countRequests := func() (writeCount, readCount uint64) {
			for _, shard := range s.collectStatus().Shards[1:] {
				writeCount, readCount = writeCount+shard.WriteCount, readCount+shard.ReadCount
			}
			return writeCount, readCount
		}
		initialWriteCount, initialReadCount := countRequests()
		for range transferCount {
			transfer := newIncrement(s.getKey(1, "debit"))
			transfer.Operations = append(transfer.Operations, newIncrement(s.getKey(2, "credit")).Operations...)
			s.applyRequest(transfer)
		}
		time.Sleep(time.Second)
		writeCount, readCount := countRequests()
		require.Equal(s.t, []uint64{transferCount, 0}, []uint64{writeCount - initialWriteCount, readCount - initialReadCount})
	})
}
