package sim

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// getWithFailedLookup sends one batch with a get of each record, whose first table read fails with EIO.
func (n *simNode) getWithFailedLookup(records []storedRecord) []*onelogv1.Response {
	var hasFailed atomic.Bool
	n.setInterceptor(func(operation simdisk.Operation) error {
		if operation.Kind == simdisk.KindRead && isCalledFrom("findValue") && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	defer n.setInterceptor(nil)
	var requests []*onelogv1.Request
	for index, record := range records {
		requests = append(requests, newGet(record.key, linearizable))
		requests[index].Id = uint64(index)
	}
	responses := n.sendBatch(requests, recoveryTimeout)
	require.True(n.simulation.t, hasFailed.Load(), "no lookup has read a table")
	return responses
}

func TestReadError_BelongsOnlyToItsOwnRequest(t *testing.T) {
	runScenario(t, newDamageOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		records := s.storeRecords(testedShard)
		// The failing lookup must be one of the batch.
		s.stopWorkload()
		responses := s.waitUntilBalanced().leaders[testedShard].getWithFailedLookup(records)
		require.Len(s.t, responses, len(records))
		failureCount := 0
		for _, response := range responses {
			record := records[response.Id]
			if response.Error == nil {
				require.Equal(s.t, record.value, string(response.Results[0].Value))
				continue
			}
			failureCount++
			require.Equal(s.t, request.ReasonReadFailed, response.Error.Reason)
			require.Contains(s.t, response.Error.Message, fmt.Sprintf("key %q", record.key))
		}
		require.Equal(s.t, 1, failureCount)
	})
}
