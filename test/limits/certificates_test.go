//go:build linux && external

package limits_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The limit of mapped memory also counts pages that are not resident, such as those that the runtime has returned.
const cappedBudgetMiB, maxMappedMiB = 512, 640

// cappedNode is a cluster of one node with TLS, whose process fails to map more than maxMappedMiB.
type cappedNode struct {
	devcluster.Node
	cluster       *devcluster.Cluster
	dataDirectory string
	clusterID     uint64
}

func startCappedNode(t *testing.T) cappedNode {
	binary, wrapper, n := devtest.BuildBinary(t), filepath.Join(t.TempDir(), "onelog"), cappedNode{dataDirectory: t.TempDir()}
	// The limit counts a thread's whole stack, although few of its pages are resident.
	require.NoError(t, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nulimit -s 256\nulimit -d %d\nexec %q \"$@\"\n", maxMappedMiB<<10, binary), 0o700))
	n.cluster = devtest.StartCluster(t, devcluster.Options{
		Binary: wrapper, DataDirectory: n.dataDirectory, TLS: true, NodeCount: 1, ReplicaCount: 1, ShardCount: 1,
		ServerArguments: []string{
			"--memory-budget", fmt.Sprint(cappedBudgetMiB, "MiB"),
			"--log-segment-size", "16MiB", "--log-replay-budget", "128MiB", "--log-retention-budget", "256MiB",
		},
	})
	n.Node = n.cluster.GetNodes()[0]
	for _, arguments := range []string{"backup backup", "client monitor", "client reader --read a"} {
		command := exec.CommandContext(t.Context(), binary, append([]string{"cert", "--dir", filepath.Join(n.dataDirectory, "certs")}, strings.Fields(arguments)...)...)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	routing, err := onelogv1.NewKVClient(devtest.RetryingConnection{ClientConnInterface: n.dialAs(t, "admin")}).GetRouting(devtest.NewContext(t), &onelogv1.GetRoutingRequest{})
	require.NoError(t, err)
	n.clusterID = routing.ClusterId
	return n
}

func (n cappedNode) loadConfig(t *testing.T, name string) *tls.Config {
	config, err := devcluster.GetCertificateFiles(n.dataDirectory, name).LoadClientConfig()
	require.NoError(t, err)
	return config
}

// dialAs returns a connection that takes 64 KiB of each unread response.
func (n cappedNode) dialAs(t *testing.T, name string) *grpc.ClientConn {
	connection, err := grpc.NewClient(n.ClientAddress, grpc.WithTransportCredentials(credentials.NewTLS(n.loadConfig(t, name))),
		grpc.WithStaticStreamWindowSize(rpc.ServerWindowSize))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// requireAdministration makes a put and a query on a new connection.
func (n cappedNode) requireAdministration(t *testing.T, value []byte) {
	connection := n.dialAs(t, "admin")
	devtest.WaitUntil(t, "an administrator's calls succeed", func() bool {
		require.NoError(t, n.cluster.CheckProcesses())
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, putErr := onelogv1.NewKVClient(connection).Put(ctx, &onelogv1.PutRequest{Key: []byte("key"), Value: value})
		_, statusErr := nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{})
		return putErr == nil && statusErr == nil
	})
	require.NoError(t, connection.Close())
}

func TestOneCertificate_LocksOutNoOtherUnderAHardMemoryLimit(t *testing.T) {
	n := startCappedNode(t)
	for range 4 {
		n.requireAdministration(t, make([]byte, valueSize))
	}
	for _, load := range []load{{"unread log", n.requestUnreadLog}, {"feeds", n.openFeeds}, {"busy connections", n.openBusyConnections}} {
		t.Run(load.name, func(t *testing.T) {
			load.run(t)
			n.requireAdministration(t, nil)
			peakMiB := getPeakResidentMiB(t, n.Node)
			t.Logf("peak of %d MiB", peakMiB)
			require.LessOrEqual(t, peakMiB, cappedBudgetMiB)
		})
	}
}

// requestUnreadLog asks for four times the memory budget, in responses of over 2 MB.
func (n cappedNode) requestUnreadLog(t *testing.T) {
	ctx := devtest.NewContext(t)
	backup := devtest.RetryingConnection{ClientConnInterface: n.dialAs(t, "backup")}
	nodeStatus, err := nodev1.NewNodeClient(backup).GetStatus(ctx, &nodev1.GetStatusRequest{})
	require.NoError(t, err)
	replica := nodeStatus.Replicas[slices.IndexFunc(nodeStatus.Replicas, func(replica *nodev1.ReplicaStatus) bool { return replica.ShardId == 1 })]
	position := &nodev1.CutPosition{ShardId: 1, HistoryNumber: replica.Membership.HistoryNumber, Index: replica.AppliedIndex}
	message := &nodev1.ReadLogRequest{ClusterId: n.clusterID, Positions: []*nodev1.CutPosition{position}, MaxBytes: 2 << 20}
	for response := new(nodev1.ReadLogResponse); response.SizeVT() < 2*valueSize; {
		require.Positive(t, position.Index, "%.300s", response)
		position.Index--
		response, err = nodev1.NewLogClient(backup).ReadLog(ctx, message)
		require.NoError(t, err)
	}
	for range 20 {
		connection := n.dialAs(t, "backup")
		var streams []grpc.ClientStream
		for range 50 {
			stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, nodev1.Log_ReadLog_FullMethodName)
			require.NoError(t, err)
			_, streams = stream.SendMsg(message), append(streams, stream)
		}
		for _, stream := range streams {
			// The header precedes a response or a refusal.
			_, _ = stream.Header()
		}
		require.NoError(t, n.cluster.CheckProcesses())
	}
}

func (n cappedNode) openFeeds(t *testing.T) {
	openFeed := func(connection *grpc.ClientConn) error {
		stream, err := onelogv1.NewFeedClient(connection).ReadChanges(devtest.NewContext(t), &onelogv1.ChangesRequest{Prefix: []byte("a")})
		require.NoError(t, err)
		_, err = stream.Recv()
		return err
	}
	reader := n.dialAs(t, "reader")
	devtest.WaitUntil(t, "a feed is refused", func() bool { return status.Code(openFeed(reader)) == codes.ResourceExhausted })
	require.NoError(t, openFeed(n.dialAs(t, "admin")))
}

// openBusyConnections exceeds the port's limit with a certificate without a role. No connection is ever idle, and each that ends is replaced.
func (n cappedNode) openBusyConnections(t *testing.T) {
	const connectionCount = 1600
	dialer, ctx := rpc.Dialer{Network: network.TCP{}, TLS: n.loadConfig(t, "monitor")}, t.Context()
	var group, attempted sync.WaitGroup
	t.Cleanup(group.Wait)
	attempted.Add(connectionCount)
	for range connectionCount {
		markAttempted := sync.OnceFunc(attempted.Done)
		time.AfterFunc(10*time.Second, markAttempted)
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				streamCtx, cancel := context.WithCancel(ctx)
				stream, err := dialer.OpenFramedStream(streamCtx, n.ClientAddress, n.clusterID)
				for ; err == nil; time.Sleep(200 * time.Millisecond) {
					if err = stream.SendFrame(encodeFrame(newGetRequest(0))); err == nil {
						_, err = stream.Recv()
					}
					markAttempted()
				}
				cancel()
			}
		})
	}
	attempted.Wait()
}
