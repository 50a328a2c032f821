// Command dragonboat-node is one node of a store built on Dragonboat and Pebble.
// It keeps its data in the working directory.
package main

import (
	"flag"
	"log"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/statemachine"

	"github.com/dorellpay/onelog/bench/peers/internal/protocol"
)

var (
	nodeIndex       = flag.Int("node", 0, "index of this node")
	nodeCount       = flag.Int("nodes", 5, "node count")
	shardCount      = flag.Int("shards", 167, "shard count")
	basePort        = flag.Int("base-port", 0, "first port of the cluster")
	logStore        = flag.String("logdb", "tan", "tan (shared logs) or pebble")
	logCount        = flag.Int("logs", 2, "step workers and shared logs, 1 to 16")
	applyWorkers    = flag.Uint64("apply-workers", 3, "apply workers; must be odd")
	heapBytes       = flag.Int("heap-bytes", 2<<30, "Go heap size, faulted in at the start")
	memtableBytes   = flag.Uint64("memtable-bytes", 64<<20, "size of a state machine memtable; the block cache is 16 times that")
	snapshotEntries = flag.Uint64("snapshot-entries", 500_000, "entries per shard between log truncations, each of which flushes the state machine")
)

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// getShardID returns an ID whose remainder modulo 16 is below logCount.
// Dragonboat selects the step worker and the shared log by that remainder.
func getShardID(shardIndex int) uint64 {
	return uint64(16*(shardIndex+1) + shardIndex / *nodeCount % *logCount)
}

// prefaultHeap faults in the Go heap on huge pages and makes its size the
// collection threshold. A long-running server has no first-touch faults either.
func prefaultHeap(size int) {
	debug.SetGCPercent(-1)
	heap := make([]byte, size)
	_ = syscall.Madvise(heap, syscall.MADV_HUGEPAGE) // only a hint
	for offset := 0; offset < size; offset += os.Getpagesize() {
		heap[offset] = 1
	}
	runtime.GC()
	debug.SetMemoryLimit(int64(size) * 9 / 8)
}

func startHost() *dragonboat.NodeHost {
	for _, name := range []string{"raft", "rsm", "transport", "dragonboat", "logdb", "config", "tan", "pebblekv"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	expert := config.GetDefaultExpertConfig()
	expert.Engine.ApplyShards = *applyWorkers
	switch *logStore {
	case "pebble":
		expert.Engine.ExecShards, expert.LogDB.Shards = uint64(*logCount), uint64(*logCount)
		expert.LogDB.KVWriteBufferSize = 2 * *memtableBytes
	case "tan":
		expert.LogDBFactory, expert.LogDB.KVWriteBufferSize = multiplexedTanFactory{}, 8<<20
	default:
		log.Fatalf("-logdb is %q, expected tan or pebble", *logStore)
	}
	host, err := dragonboat.NewNodeHost(config.NodeHostConfig{
		NodeHostDir: "raft", RTTMillisecond: 200, RaftAddress: protocol.GetRaftAddress(*basePort, *nodeIndex), Expert: expert,
	})
	checkError(err)
	return host
}

// startShards returns the shards that prefer this node as their leader, by index,
// and the preferred leader's replica ID for every local shard ID.
func startShards(host *dragonboat.NodeHost) ([]*shard, map[uint64]uint64) {
	database := openDatabase("state", *memtableBytes)
	shards, preferredLeaders := make([]*shard, *shardCount), map[uint64]uint64{}
	for shardIndex := range shards {
		nodes := protocol.GetReplicaNodes(shardIndex, *nodeCount)
		if !slices.Contains(nodes[:], *nodeIndex) {
			continue
		}
		members := map[uint64]string{}
		for _, node := range nodes {
			members[uint64(node+1)] = protocol.GetRaftAddress(*basePort, node)
		}
		shardID, machine := getShardID(shardIndex), newStateMachine(database, shardIndex)
		preferredLeaders[shardID] = uint64(nodes[0] + 1)
		checkError(host.StartOnDiskReplica(members, false, func(uint64, uint64) statemachine.IOnDiskStateMachine { return machine }, config.Config{
			ShardID: shardID, ReplicaID: uint64(*nodeIndex + 1), CheckQuorum: true, PreVote: true,
			ElectionRTT: 10, HeartbeatRTT: 1, SnapshotEntries: *snapshotEntries, CompactionOverhead: *snapshotEntries / 4,
		}))
		if nodes[0] == *nodeIndex {
			user, err := host.GetNodeUser(shardID)
			checkError(err)
			shards[shardIndex] = newShard(user, host.GetNoOPSession(shardID), machine)
		}
	}
	return shards, preferredLeaders
}

// balanceLeaders hands each leadership to the preferred leader, to which the
// driver sends. It returns the number of local shards that are led elsewhere.
func balanceLeaders(host *dragonboat.NodeHost, preferredLeaders map[uint64]uint64) (misplacedCount int) {
	for shardID, preferred := range preferredLeaders {
		if leader, _, isValid, _ := host.GetLeaderID(shardID); !isValid || leader != preferred {
			misplacedCount++
			if isValid && leader == uint64(*nodeIndex+1) {
				_ = host.RequestLeaderTransfer(shardID, preferred) // repeated in the next round
			}
		}
	}
	return misplacedCount
}

func main() {
	flag.Parse()
	prefaultHeap(*heapBytes)
	host := startHost()
	shards, preferredLeaders := startShards(host)
	for balanceLeaders(host, preferredLeaders) > 0 {
		time.Sleep(300 * time.Millisecond)
	}
	go func() {
		for range time.Tick(2 * time.Second) {
			balanceLeaders(host, preferredLeaders)
		}
	}()
	listener, err := net.Listen("tcp", protocol.GetClientAddress(*basePort, *nodeIndex))
	checkError(err)
	for {
		connection, err := listener.Accept()
		checkError(err)
		go serveConnection(connection, shards)
	}
}
