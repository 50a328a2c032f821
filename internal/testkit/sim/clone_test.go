package sim

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// clonePolicy ends the retries of a connection that a clone keeps refusing.
var clonePolicy = cluster.RetryPolicy{Timeout: 3 * time.Second}

// cloneResolver is the network as seen on a clone, where the names in clonedHosts
// resolve to the clones of their machines.
type cloneResolver struct {
	network.Network
	clonedHosts []string
}

func (r cloneResolver) Dial(ctx context.Context, address string) (net.Conn, error) {
	if host, _, _ := strings.Cut(address, ":"); slices.Contains(r.clonedHosts, host) {
		address = "copy-of-" + address
	}
	return r.Network.Dial(ctx, address)
}

func TestClone_WhoseHostNameResolvesToItselfLeadsNoCommandToTheOriginal(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, original *simNode, _ []*simNode) {
		clone := s.startCopy(original, true, original.host)
		time.Sleep(3 * time.Second)
		_, err := cluster.Connect(cluster.WithRetryPolicy(s.ctx, clonePolicy), s.adminDialer.Dial, []string{clone.getClientAddress()})
		require.ErrorContains(s.t, err, "another process answers")
		dialerOnClone := rpc.Dialer{Network: cloneResolver{s.adminDialer.Network, []string{original.host}}}
		_, err = cluster.Connect(cluster.WithRetryPolicy(s.ctx, clonePolicy), dialerOnClone.Dial, []string{original.getClientAddress()})
		require.ErrorContains(s.t, err, "no peer has accepted this node")
	})
}

func TestClone_OfTheOnlyNodeLeadsNoRequestToTheOriginal(t *testing.T) {
	for name, clonedHosts := range map[string][]string{"resolves_to_original": nil, "resolves_to_itself": {"node1"}} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 1, 1
			runScenario(t, options, func(s *simulation, original *simNode, _ []*simNode) {
				key := s.getKey(testedShard, "key")
				s.applyRequest(newPut(key, "original"))
				original.crashProcess(simdisk.ProcessCrash)
				clone := s.startCopy(original, true, clonedHosts...)
				time.Sleep(3 * time.Second)
				store := onelogv1.NewKVClient(clone.connection)
				s.waitUntil(rejoinLimit, "a put on the clone", func() error {
					routing, err := store.GetRouting(s.ctx, &onelogv1.GetRoutingRequest{})
					if err != nil {
						return err
					}
					require.Equal(s.t, clone.getClientAddress(), routing.Nodes[0].ClientAddress)
					_, err = store.Put(s.ctx, &onelogv1.PutRequest{Key: key, Value: []byte("clone")})
					return err
				})

				original.startProcess()
				s.waitUntilHealthy()
				_, err := cluster.Connect(cluster.WithRetryPolicy(s.ctx, clonePolicy), s.adminDialer.Dial, []string{clone.getClientAddress()})
				require.Error(s.t, err)
				require.Equal(s.t, "original", s.readValue(key))
			})
		})
	}
}

// fetchFramedRouting asks for the routing as docs/reference/framed-protocol.md specifies. A clusterID of 0 selects discovery.
func (s *simulation) fetchFramedRouting(address string, clusterID uint64) *onelogv1.Routing {
	connection, err := s.adminDialer.Network.Dial(s.ctx, address)
	require.NoError(s.t, err)
	defer connection.Close()
	const emptyCaller, routingPing = "\x00\x00", "\x02\x00\x00\x00\x2a\x00"
	preamble := binary.LittleEndian.AppendUint64([]byte("\x89ONELOG\x01"), clusterID)
	_, err = connection.Write(append(preamble, emptyCaller+routingPing...))
	require.NoError(s.t, err)
	header := make([]byte, rpc.FrameHeaderSize)
	_, err = io.ReadFull(connection, header)
	require.NoError(s.t, err)
	size, _ := rpc.DecodeFrameHeader(header)
	body := make([]byte, size)
	_, err = io.ReadFull(connection, body)
	require.NoError(s.t, err)
	var batch onelogv1.ResponseBatch
	require.NoError(s.t, batch.UnmarshalVT(body))
	require.NotNil(s.t, batch.Routing)
	return batch.Routing
}

func (s *simulation) requireFramedRoutingRevealsCopy(clone, original *simNode) {
	expected := s.fetchFramedRouting(original.getClientAddress(), 0)
	for _, clusterID := range []uint64{0, expected.ClusterId} {
		copied := s.fetchFramedRouting(clone.getClientAddress(), clusterID)
		require.Equal(s.t, original.getClientAddress(), copied.RegisteredAddress)
		registered := s.fetchFramedRouting(copied.RegisteredAddress, clusterID)
		require.NotEqual(s.t, registered.ProcessId, copied.ProcessId)
		require.Equal(s.t, expected.ProcessId, registered.ProcessId)
	}
}

// The clones confirm each other under the originals' names, and the other three names lead to originals.
// One node leads every shard. Clones of followers forward to it, and its own clone campaigns with the best priority.
func TestClone_OfTwoMachinesHasNoEffectOnTheOriginalCluster(t *testing.T) {
	for name, includesLeader := range map[string]bool{"two_followers": false, "leader_and_follower": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				before, originals := s.waitUntilBalanced(), followers[:2]
				if includesLeader {
					originals = []*simNode{leader, followers[0]}
				}
				var clones []*simNode
				for _, machine := range originals {
					clones = append(clones, s.startCopy(machine, true, getHosts(originals...)...))
				}
				store := onelogv1.NewKVClient(clones[0].connection)
				s.waitUntil(rejoinLimit, "the routing of the clones", func() error {
					_, err := store.GetRouting(s.ctx, &onelogv1.GetRoutingRequest{})
					return err
				})
				endpoints := []string{clones[0].getClientAddress()}
				_, err := discovery.Finder{Dial: s.adminDialer.Dial}.FindCluster(s.ctx, endpoints)
				require.ErrorContains(s.t, err, "another process answers")
				_, err = cluster.Connect(cluster.WithRetryPolicy(s.ctx, clonePolicy), s.adminDialer.Dial, endpoints)
				require.ErrorContains(s.t, err, "another process answers")
				s.requireFramedRoutingRevealsCopy(clones[0], originals[0])

				// Each shard that an original leads would accept a forwarded write.
				for _, shard := range s.listDataShards() {
					key := s.getKey(shard, "key")
					ctx, cancel := context.WithTimeout(s.ctx, time.Second)
					_, err := store.Put(ctx, &onelogv1.PutRequest{Key: key, Value: []byte("clone")})
					cancel()
					require.Empty(s.t, s.readValue(key), "the put on the clone returned %v", err)
				}
				after := s.waitUntilBalanced()
				require.Equal(s.t, before.topology.Version, after.topology.Version)
				for shard := range uint32(len(before.leaders)) {
					require.Equal(s.t, before.getTerm(shard), after.getTerm(shard), "term of shard %d", shard)
				}
			})
		})
	}
}
