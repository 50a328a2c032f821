package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// loseMajority replaces the disks of machines, which stay down, and suspends the invariants that a recovery breaks.
func (s *simulation) loseMajority(machines ...*simNode) {
	for _, machine := range machines {
		machine.loseDisk()
	}
	s.monitor.allowRecovery(machines...)
}

// replaceMachines is loseMajority, followed by the start of empty nodes at the same addresses.
func (s *simulation) replaceMachines(machines ...*simNode) {
	s.loseMajority(machines...)
	for _, machine := range machines {
		machine.startProcess()
	}
}

func newMemoryDirectory() backup.Directory {
	return backup.Directory{FS: simdisk.New(1).Mount(), Path: "/"}
}

// runRecovery returns an error also if a shard is skipped.
func runRecovery(ctx context.Context, admin *cluster.Client, options recovery.SourceOptions) (*recovery.Recovery, error) {
	result, err := recovery.Run(ctx, admin, recovery.Options{SourceOptions: options}, newMemoryDirectory(), nil)
	if err != nil {
		return nil, err
	}
	return result, result.CheckSkippedShards()
}

// recoverShards first starts the nodes that have lost their disks.
func (s *simulation) recoverShards(admin *cluster.Client, lost ...*simNode) error {
	for _, machine := range lost {
		machine.startProcess()
	}
	_, err := runRecovery(s.newAdminContext(), admin, recovery.SourceOptions{})
	return err
}

func (s *simulation) recoverWithOptions(options recovery.SourceOptions) (*recovery.Recovery, error) {
	return runRecovery(s.newAdminContext(), s.requireAdminClient(s.adminDialer.Dial), options)
}

func (s *simulation) createBackup() *backup.Directory {
	directory := backup.Directory{FS: simdisk.New(1).Mount(), Path: "/backup"}
	_, err := backup.Create(s.newAdminContext(), s.requireAdminClient(s.adminDialer.Dial), directory, nil)
	require.NoError(s.t, err)
	return &directory
}

// interceptedStream calls beforeSend with each message of the client.
type interceptedStream struct {
	grpc.ClientStream
	beforeSend func(message any)
}

func (s interceptedStream) SendMsg(message any) error {
	s.beforeSend(message)
	return s.ClientStream.SendMsg(message)
}

// startDelayedRecovery returns once a recovery waits to send a message that isDelayed selects, and has
// sent the others. finish ends the delay, and returns the command's result. The end of ctx kills the command.
func (s *simulation) startDelayedRecovery(ctx context.Context, isDelayed func(recipient *simNode, message any) bool) (finish func() error) {
	isWaiting, isReleased, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	reportWaiting := sync.OnceFunc(func() { close(isWaiting) })
	admin := s.requireAdminClient(func(address string) (*grpc.ClientConn, error) {
		recipient := s.nodes[slices.IndexFunc(s.nodes, func(machine *simNode) bool { return machine.getClientAddress() == address })]
		delayMessage := func(message any) {
			if isDelayed(recipient, message) {
				reportWaiting()
				select {
				case <-isReleased:
				case <-s.ctx.Done():
				}
			}
		}
		return grpc.NewClient("passthrough:///"+address,
			grpc.WithContextDialer(s.adminDialer.Network.Dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithUnaryInterceptor(func(ctx context.Context, method string, in, out any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				delayMessage(in)
				return invoke(ctx, method, in, out, c, options...)
			}),
			grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer,
				options ...grpc.CallOption,
			) (grpc.ClientStream, error) {
				stream, err := open(ctx, description, c, method, options...)
				return interceptedStream{stream, delayMessage}, err
			}))
	})
	s.goroutines.Go(func() {
		_, err := runRecovery(ctx, admin, recovery.SourceOptions{})
		result <- err
	})
	s.waitForEvent(isWaiting, "a delayed message of the recovery")
	time.Sleep(2 * transport.ResponseTimeout) // The calls that are not delayed finish.
	return func() error {
		close(isReleased)
		return <-result
	}
}

// selectMessages selects the messages of type T to any of recipients.
func selectMessages[T any](recipients ...*simNode) func(*simNode, any) bool {
	return func(recipient *simNode, message any) bool {
		_, hasType := message.(*T)
		return hasType && slices.Contains(recipients, recipient)
	}
}

// interruptRecovery kills the command while it waits to send the messages that isDelayed selects.
func (s *simulation) interruptRecovery(isDelayed func(*simNode, any) bool) {
	ctx, kill := context.WithCancel(s.newAdminContext())
	finish := s.startDelayedRecovery(ctx, isDelayed)
	kill()
	require.Error(s.t, finish())
}

// getHistoryNumber requires that all running replicas of a shard have the same one.
func (s *simulation) getHistoryNumber(shard uint32) uint64 {
	replicas := s.requireAdminClient(s.adminDialer.Dial).TakeSurvey(s.ctx).Shards[shard].Replicas
	for _, replica := range replicas {
		require.Equal(s.t, replicas[0].Status.Membership.HistoryNumber, replica.Status.Membership.HistoryNumber, "node %d", replica.NodeID)
	}
	return replicas[0].Status.Membership.HistoryNumber
}

func (s *simulation) waitForVoters(machine *simNode, expectedCount int) {
	s.waitUntil(recoveryTimeout, fmt.Sprint(expectedCount, " voters in every data shard"), func() error {
		for _, shard := range s.listDataShards() {
			replica := findReplica(machine.requireStatus(), shard)
			if members := replica.GetMembership().GetMembers(); len(members) != expectedCount || slices.ContainsFunc(members, (*nodev1.Member).GetLearner) {
				return fmt.Errorf("shard %d has %v", shard, replica)
			}
		}
		return nil
	})
}

func (s *simulation) waitUntilFenced(timeout time.Duration, machines ...*simNode) {
	s.waitUntil(timeout, "the lost stores to be fenced", func() error {
		for _, machine := range machines {
			// The monitor must not compare the terms of a lost store with those of a recovered shard.
			status, err := machine.getService().GetStatus(s.ctx, &nodev1.GetStatusRequest{OmitReplicas: true})
			if status.GetState() != nodev1.NodeStatus_STATE_DAMAGED {
				return errors.Join(fmt.Errorf("%s has state %v", machine.host, status.GetState()), err)
			}
		}
		return nil
	})
}

func (s *simulation) requireLinearizableValue(key []byte, expected string, machines ...*simNode) {
	require.Equal(s.t, expected, string(s.applyOnAny(newGet(key, linearizable), machines...).Results[0].Value))
}

// requireStoresAreKept requires that the controller leaves the fenced stores of machines on their disks, and that the status says why.
func (s *simulation) requireStoresAreKept(machines ...*simNode) {
	s.waitUntilFenced(rejoinLimit, machines...)
	time.Sleep(unmountedDuration)
	status, err := cluster.CollectStatus(s.ctx, s.adminDialer.Dial, s.getEndpoints())
	require.NoError(s.t, err)
	require.True(s.t, status.AllShardsHaveLeader)
	for _, machine := range machines {
		require.Contains(s.t, status.Nodes[machine.id-1].Problem, "the store is kept")
	}
}
