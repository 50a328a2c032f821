package router

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	tunnelNodeCount, tunnelShardCount, tunnelClientCount = 45, 450, 4
	// callInterval is the mean time between two calls of all clients. A call is two packets, and the tunnel has a fifth to spare.
	callInterval   = time.Second / (170 * tunnelClientCount)
	packetDuration = callInterval * 10 / 24
	// handshakePacketCount includes the CPU time of TLS.
	handshakePacketCount = 30
	preambleSize         = 18
)

// tunnel models a machine whose packets all pass one queue, and the healthy nodes behind it. Shard s has the leader (s-1)%45+1.
type tunnel struct {
	network.Network
	mutex sync.Mutex
	// freeAt is when the queue will be empty. Until lossEnd, each packet is lost.
	freeAt, lossEnd time.Time
	// maxQueueDelay is 0, or the length of the queue from which packets are dropped.
	maxQueueDelay time.Duration
	// cutNodeID is 0, or a node that receives nothing.
	cutNodeID atomic.Uint32
}

// passPackets returns when the packets have left the queue.
func (n *tunnel) passPackets(count int) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if now := time.Now(); n.freeAt.Before(now) {
		n.freeAt = now
	}
	n.freeAt = n.freeAt.Add(time.Duration(count) * packetDuration)
	return n.freeAt
}

// addOtherTraffic uses share of the tunnel's capacity for duration.
func (n *tunnel) addOtherTraffic(share float64, duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Duration(float64(packetDuration) / share)) {
		n.passPackets(1)
	}
}

// waitForRetransmission follows TCP's backoff while packets are lost.
// It reports whether a full queue has dropped one, after which TCP sends all waiting bytes in one packet.
func (n *tunnel) waitForRetransmission() (wasDropped bool) {
	for timeout := 200 * time.Millisecond; ; timeout *= 2 {
		n.mutex.Lock()
		isFull := n.maxQueueDelay > 0 && time.Until(n.freeAt) > n.maxQueueDelay
		isLost := isFull || time.Now().Before(n.lossEnd)
		n.mutex.Unlock()
		if !isLost {
			return wasDropped
		}
		wasDropped = wasDropped || isFull
		time.Sleep(timeout)
	}
}

// startDirection returns the sender of one direction of a connection, which delivers in order until ctx ends.
func (n *tunnel) startDirection(ctx context.Context) (send func(deliver func())) {
	type packet struct {
		deliver     func()
		arrivalTime time.Time
	}
	unsent, queued := make(chan func(), 4096), make(chan packet, 4096)
	go func() {
		defer close(queued)
		for ctx.Err() == nil {
			select {
			case deliver := <-unsent:
				wasDropped := n.waitForRetransmission()
				arrivalTime := n.passPackets(1)
				for queued <- (packet{deliver, arrivalTime}); wasDropped && len(unsent) > 0; {
					queued <- packet{<-unsent, arrivalTime}
				}
			case <-ctx.Done():
			}
		}
	}()
	go func() {
		for p := range queued {
			time.Sleep(time.Until(p.arrivalTime))
			p.deliver()
		}
	}()
	return func(deliver func()) { unsent <- deliver }
}

func (n *tunnel) Dial(_ context.Context, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	nodeID, _ := strconv.Atoi(host)
	clientEnd, nodeEnd := net.Pipe()
	go n.serveNode(uint32(nodeID), nodeEnd)
	return clientEnd, nil
}

func (n *tunnel) serveNode(nodeID uint32, connection net.Conn) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	sendToNode, sendToClient := n.startDirection(ctx), n.startDirection(ctx)
	n.passPackets(handshakePacketCount)
	_, _ = io.CopyN(io.Discard, connection, preambleSize)
	for header := make([]byte, rpc.FrameHeaderSize); ; {
		if _, err := io.ReadFull(connection, header); err != nil {
			return
		}
		size, _ := rpc.DecodeFrameHeader(header)
		body, _ := io.ReadAll(io.LimitReader(connection, int64(size)))
		batch := new(onelogv1.RequestBatch)
		_ = batch.UnmarshalVT(body)
		answer, _ := answerBatch(nodeID, batch).MarshalVT()
		sendToNode(func() {
			if n.cutNodeID.Load() != nodeID {
				sendToClient(func() {
					_, _ = connection.Write(rpc.SealFrame(append(make([]byte, rpc.FrameHeaderSize), answer...), 0))
				})
			}
		})
	}
}

func getTunnelLeader(shardID uint32) uint32 { return (shardID-1)%tunnelNodeCount + 1 }

func answerBatch(nodeID uint32, batch *onelogv1.RequestBatch) *onelogv1.ResponseBatch {
	answer := new(onelogv1.ResponseBatch)
	if batch.SubscribeToLeaders {
		answer.NodeId = nodeID
		for shardID := nodeID; shardID <= tunnelShardCount; shardID += tunnelNodeCount {
			answer.Leaders = append(answer.Leaders, &onelogv1.Leadership{NodeId: nodeID, ShardIds: []uint32{shardID}, Terms: []uint64{1}})
		}
	}
	for _, message := range batch.Requests {
		response := &onelogv1.Response{Id: message.Id, Outcome: request.Applied}
		if leaderID := getTunnelLeader(keyspace.GetShard(keyspace.GetSlot(message.Operations[0].Key), tunnelShardCount)); leaderID != nodeID && batch.DisableForwarding {
			response = request.NewRefusal(message.Id, &onelogv1.Error{Code: onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER, LeaderNodeId: leaderID})
		}
		answer.Responses = append(answer.Responses, response)
	}
	return answer
}

// tunnelLoad is an open loop of writes from clients that share a tunnel.
type tunnelLoad struct {
	*tunnel
	routers []*Router
	random  *rand.Rand
}

// runTunnelTest uses one processor, because the race detector aborts when several threads run this many timers of one bubble.
func runTunnelTest(t *testing.T, test func(*testing.T, *tunnelLoad)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) { test(t, startTunnelLoad(t)) })
}

func startTunnelLoad(t *testing.T) *tunnelLoad {
	routing, load := new(onelogv1.Routing), &tunnelLoad{tunnel: new(tunnel), random: rand.New(rand.NewPCG(1, 2))}
	for index := range uint32(tunnelNodeCount) {
		routing.Nodes = append(routing.Nodes, &onelogv1.Routing_Node{Id: index + 1, ClientAddress: strconv.Itoa(int(index+1)) + ":1"})
	}
	for index := range uint32(tunnelShardCount) {
		leaderIndex, placement := getTunnelLeader(index+1)-1, new(onelogv1.Routing_Shard)
		for offset := range uint32(5) {
			placement.NodeIds = append(placement.NodeIds, leaderIndex/5*5+(leaderIndex+offset)%5+1)
		}
		routing.Shards = append(routing.Shards, placement)
	}
	t.Cleanup(func() { time.Sleep(time.Hour) })
	for range tunnelClientCount {
		r := New(Config{Dialer: rpc.Dialer{Network: load.tunnel}}, routing)
		t.Cleanup(r.Close)
		load.routers = append(load.routers, r)
		for _, l := range r.table.Load().links {
			l.startLink()
			time.Sleep(50 * time.Millisecond)
		}
	}
	return load
}

// sendCalls returns after duration. getMaxLatency waits for those calls, and counts a failure as a minute.
func (l *tunnelLoad) sendCalls(t *testing.T, duration time.Duration) (getMaxLatency func() time.Duration) {
	var latencies []chan time.Duration
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Duration(l.random.ExpFloat64() * float64(callInterval))) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		startTime, latency := time.Now(), make(chan time.Duration, 1)
		latencies = append(latencies, latency)
		message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Increment, Key: strconv.AppendUint(nil, l.random.Uint64(), 10)}}}
		l.routers[l.random.IntN(tunnelClientCount)].Submit(ctx, message, func(response *onelogv1.Response) {
			if cancel(); response.Outcome != request.Applied {
				startTime = time.Now().Add(-time.Minute)
			}
			latency <- time.Since(startTime)
		})
	}
	return func() (maxLatency time.Duration) {
		for _, latency := range latencies {
			maxLatency = max(maxLatency, <-latency)
		}
		return maxLatency
	}
}

func (l *tunnelLoad) sumStats() (sum Stats) {
	for _, r := range l.routers {
		stats := r.GetStats()
		sum.PingCount, sum.RetryCount = sum.PingCount+stats.PingCount, sum.RetryCount+stats.RetryCount
		sum.BatchCount, sum.ProbeCount = sum.BatchCount+stats.BatchCount, sum.ProbeCount+stats.ProbeCount
		sum.ConnectionCount += stats.ConnectionCount - tunnelNodeCount
	}
	return sum
}

func TestSubmit_DrainsAfterAStallOfASharedLink(t *testing.T) {
	for name, test := range map[string]struct{ stall, loss time.Duration }{
		"stall of 300 ms": {stall: 300 * time.Millisecond}, "stall of 1 s": {stall: time.Second}, "stall of 2 s": {stall: 2 * time.Second},
		"stall of 3 s": {stall: 3 * time.Second}, "loss for 1 s": {loss: time.Second}, "loss for 2 s": {loss: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runTunnelTest(t, func(t *testing.T, load *tunnelLoad) {
				require.Less(t, load.sendCalls(t, time.Second)(), 100*time.Millisecond)
				load.passPackets(int(test.stall / packetDuration))
				load.mutex.Lock()
				load.lossEnd = time.Now().Add(test.loss)
				load.mutex.Unlock()
				getDrainLatency := load.sendCalls(t, 3*time.Second+3*(test.stall+test.loss))
				latency, drainLatency, stats := load.sendCalls(t, time.Second)(), getDrainLatency(), load.sumStats()
				t.Logf("%s: longest call %v, and %v afterwards; %+v", name, drainLatency, latency, stats)
				require.Less(t, latency, 200*time.Millisecond)
				require.Less(t, drainLatency, time.Minute)
				require.LessOrEqual(t, stats.PingCount, uint64(3*tunnelNodeCount*tunnelClientCount))
				require.LessOrEqual(t, stats.ConnectionCount, uint64(tunnelClientCount))
			})
		})
	}
}

func TestSubmit_BoundsPacketsWhenASharedQueueDropsThem(t *testing.T) {
	for name, otherShare := range map[string]float64{"95% utilization": 0.12, "133% utilization": 0.5} {
		t.Run(name, func(t *testing.T) {
			runTunnelTest(t, func(t *testing.T, load *tunnelLoad) {
				load.sendCalls(t, time.Second)()
				load.mutex.Lock()
				load.maxQueueDelay = 25 * time.Millisecond
				load.mutex.Unlock()
				go func() {
					load.addOtherTraffic(0.8, 5*time.Second)
					load.addOtherTraffic(otherShare, 20*time.Second)
				}()
				load.sendCalls(t, 15*time.Second)
				before := load.sumStats()
				const measuredDuration = 10 * time.Second
				load.sendCalls(t, measuredDuration)
				after, callCount := load.sumStats(), float64(measuredDuration/callInterval)
				packetCount := after.BatchCount - before.BatchCount + after.PingCount - before.PingCount + handshakePacketCount*(after.ConnectionCount-before.ConnectionCount)
				t.Logf("%s: %d packets and %d repeats for %.0f calls", name, packetCount, after.RetryCount-before.RetryCount, callCount)
				require.Less(t, float64(packetCount), 1.25*callCount)
				require.Less(t, float64(after.RetryCount-before.RetryCount), callCount/4)

				load.sendCalls(t, 15*time.Second)()
				for _, r := range load.routers {
					require.Equal(t, pingDelay, r.path.extendDelay(pingDelay, r.getNow()))
				}
			})
		})
	}
}

func TestSubmit_RelaysPastOneCutLinkOfManyWithin850ms(t *testing.T) {
	runTunnelTest(t, func(t *testing.T, load *tunnelLoad) {
		load.passPackets(int(time.Second / packetDuration))
		load.sendCalls(t, 7*time.Second)()
		load.cutNodeID.Store(7)
		require.Less(t, load.sendCalls(t, 2*time.Second)(), 850*time.Millisecond)
	})
}

func TestUpdateTailDelay_IgnoresAMinorityOfLateLinks(t *testing.T) {
	const now = time.Minute
	for lateCount, expected := range map[uint32]time.Duration{1: 0, 22: 0, 23: 22 * time.Second} {
		links := make(map[uint32]*link)
		for nodeID := uint32(1); nodeID <= tunnelNodeCount; nodeID++ {
			l, delay := new(link), time.Duration(nodeID)*time.Second
			l.pingSentAt.Store(int64(now - pingTimeout))
			l.recordAnswerDelay(now-delay, now, nodeID <= lateCount)
			l.receivedAt.Store(int64(now))
			links[nodeID] = l
		}
		var path pathMonitor
		path.updateTailDelay(links, now)
		require.Equal(t, expected, path.getRoundTrip(now), "%d late links", lateCount)
		path.updateTailDelay(links, now+answerDelayLifetime)
		require.Zero(t, path.getRoundTrip(now+answerDelayLifetime))
	}
}
