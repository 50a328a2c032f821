package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
)

// throttleShard holds the flushes of testedShard on every node, and writes until the shard refuses.
func (s *simulation) throttleShard() {
	s.stopWorkload()
	for _, machine := range s.nodes {
		machine.heldShard.Store(int64(testedShard))
	}
	writeCount := 0
	s.waitUntil(recoveryTimeout, "throttling", func() error {
		writeCount++
		response := s.sendThroughClient(newPut(s.getKey(testedShard, fmt.Sprint("filler", writeCount)), strings.Repeat(".", 16<<10)), time.Minute)
		if response.Error.GetReason() != request.ReasonThrottled {
			return fmt.Errorf("last response: %v", response)
		}
		return nil
	})
}

func TestThrottledMinority_DelaysNoWrite(t *testing.T) {
	options := newOptions()
	options.memtableBudget = 1 << 20
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		s.stopWorkload()
		stopProbes := s.startProbes(testedShard)
		for _, target := range followers[:2] {
			target.heldShard.Store(int64(testedShard))
			s.waitUntil(recoveryTimeout, "a throttled follower", func() error {
				s.applyRequest(newPut(s.getKey(testedShard, "filler"), strings.Repeat(".", 2<<10)))
				if replica := findReplica(target.requireStatus(), testedShard); !replica.Throttled {
					return fmt.Errorf("%s has %v", target.host, replica)
				}
				return nil
			})
		}
		time.Sleep(3 * time.Second)
		s.requireLatency(stopProbes(), normalLatencyLimit)
	})
}

// visitBackup takes a backup, and visits the tested shard as an export does.
func (s *simulation) visitBackup(visit func(keyspace.Kind, []byte, keyspace.Record) error) {
	directory := newBackupDirectory()
	require.NoError(s.t, s.runAsOperator(s.ctx, recoveryTimeout, func(ctx context.Context, admin *cluster.Client) error {
		_, err := backup.Create(ctx, admin, directory, nil)
		return err
	}))
	source, err := directory.OpenSource(s.ctx, time.Time{}, backup.NewReplayOptions(""))
	require.NoError(s.t, err)
	defer source.Close()
	require.NoError(s.t, backup.VisitRecords(s.ctx, source, testedShard, func(uint64) error { return nil }, visit))
}

func TestBackup_ReadsThrottledShard(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		key := s.getKey(testedShard, "key")
		s.applyRequest(newPut(key, "acknowledged"))
		s.throttleShard()
		values := map[string]string{}
		s.visitBackup(newRecordCollector(values))
		require.Equal(s.t, "acknowledged", values[string(key)])
		for _, machine := range s.nodes {
			machine.heldShard.Store(noShard)
		}
	})
}
