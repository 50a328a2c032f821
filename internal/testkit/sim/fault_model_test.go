package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// These tests run at the bounds of the fault model in docs/concepts/guarantees.md.

// The disk equals one that has lost power before the write, and no marker contradicts it.
func TestErasedLastFrame_OfOneHolderLosesNoWrite(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		key, holders, erased := s.getKey(testedShard, "key"), s.nodes[:3], s.nodes[2]
		value, flips := s.flipBitsInLastFrames(key, simdisk.PowerLoss, 1, holders, []*simNode{erased})
		file, err := erased.getDisk().Mount().OpenReadWrite(flips[erased].path, "")
		require.NoError(s.t, err)
		_, err = file.WriteAt(make([]byte, disk.BlockSize), flips[erased].bitIndex/8/disk.BlockSize*disk.BlockSize)
		require.NoError(s.t, errors.Join(err, file.Sync(), file.Close()))
		report, err := logstore.Inspect(erased.getDisk().Clone().Mount(), dataDirectory+"/log")
		require.NoError(s.t, err)
		require.Empty(s.t, report.Warnings)
		s.monitor.allowDamage(erased)

		// These are a majority, and none of them has the write.
		outdated := s.nodes[2:]
		for _, machine := range outdated {
			machine.startProcess()
		}
		time.Sleep(5 * time.Second)
		s.requireRefusal(key, outdated...)
		s.startNodes()
		require.Equal(s.t, value, s.readValue(key))
	})
}

// HTTP and unary gRPC carry no date, so a copy that a proxy has held equals a request that is sent that late.
func TestHeldCopy_ThatArrivesWithinTheRetentionAppliesNoWriteAgain(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		const retention = 2 * time.Minute
		s.stopWorkload()
		sendCopies := func() {
			for index, increment := range []incrementer{s.newHTTPIncrementer(retention), s.newUnaryIncrementer(retention)} {
				key := s.getKey(testedShard, fmt.Sprint("counter-", index, "-"))
				require.NoError(s.t, increment(s.ctx, key, index))
				require.Equal(s.t, "1", s.readValue(key))
			}
		}
		startTime := time.Now()
		sendCopies()
		s.crashNodes(simdisk.PowerLoss, leader)
		s.startNodes()
		time.Sleep(time.Until(startTime.Add(retention)))
		sendCopies()
	})
}

func TestRepeat_HeldBeyondTheRetentionGetsItsDecline(t *testing.T) {
	const retention, delay = 500 * time.Millisecond, 250 * time.Millisecond
	for _, name := range []string{"client", "unary"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
				s.stopWorkload()
				debit := newIncrement(s.getKey(testedShard, "balance"))
				operation := debit.Operations[0]
				operation.Delta, operation.Min, debit.Idempotency = -1, new(int64(0)), newIdempotency(0, retention)
				sendDebit := func(ctx context.Context) error {
					if name == "client" {
						return client.GetError(s.clients[0].Do(ctx, debit.CloneVT()))
					}
					response, err := onelogv1.NewKVClient(leader.connection).Increment(ctx, &onelogv1.IncrementRequest{
						Key: operation.Key, Delta: operation.Delta, Min: operation.Min, Idempotency: debit.Idempotency,
					})
					if status.Code(err) == codes.Unknown {
						return client.ErrUnknown
					}
					return errors.Join(err, client.GetError(response))
				}
				startTime := time.Now()
				require.ErrorIs(s.t, sendDebit(s.ctx), client.ErrConditionFailed)
				time.Sleep(time.Until(startTime.Add(retention - 53*time.Millisecond)))
				setDelay := func(delay time.Duration) {
					for _, host := range append([]string{"admin"}, s.clientHosts...) {
						s.fabric.SetHostFaults(host, simnet.HostFaults{Delay: delay})
					}
				}
				setDelay(delay)
				require.ErrorIs(s.t, sendDebit(s.ctx), client.ErrConditionFailed)
				setDelay(0)
			})
		})
	}
}

func TestRepeat_WithinRetentionGetsItsDeclineFromAnyClient(t *testing.T) {
	const retention, margin, delay = 500 * time.Millisecond, 53 * time.Millisecond, 78 * time.Millisecond
	for _, offset := range []time.Duration{0, 200 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				s.stopWorkload()
				// Cluster time is the median over a node and its peers, so only that of followers[0] has the offset.
				s.setSteadyClocks(offset, followers[:2]...)
				s.fabric.Partition(getHosts(followers[0]), getHosts(followers[2:]...))
				time.Sleep(5 * time.Second)
				connectClient := func(machine *simNode, host string) *client.Client {
					created, err := client.New(s.ctx, client.Config{
						Endpoints: []string{s.getEndpoints()[slices.Index(s.nodes, machine)]}, ClusterID: s.getClusterID(), DialContext: s.fabric.Start(host).Dial,
					})
					require.NoError(s.t, err)
					require.NoError(s.t, client.GetError(created.Do(s.ctx, newIncrement(s.getKey(testedShard, host)))))
					return created
				}
				// Each client dates its calls by the cluster time of its endpoint.
				first, second := connectClient(leader, "first"), connectClient(followers[0], "second")
				defer first.Close()
				defer second.Close()

				debit := newIncrement(s.getKey(testedShard, "balance"))
				debit.Operations[0].Delta, debit.Operations[0].Min, debit.Idempotency = -1, new(int64(0)), newIdempotency(0, retention)
				startTime := time.Now()
				require.ErrorIs(s.t, client.GetError(first.Do(s.ctx, debit.CloneVT())), client.ErrConditionFailed)
				time.Sleep(time.Until(startTime.Add(retention - margin)))
				s.fabric.SetHostFaults("second", simnet.HostFaults{Delay: delay})
				require.ErrorIs(s.t, client.GetError(second.Do(s.ctx, debit.CloneVT())), client.ErrConditionFailed)
			})
		})
	}
}
