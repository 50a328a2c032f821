//go:build external && linux

package conformance_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

const (
	faultDuration = 7 * time.Second
	// healthyDuration lets the workers that a fault has blocked start new calls before the next one.
	healthyDuration = 3 * time.Second
)

// faultRecord is what the injection of the faults has observed.
type faultRecord struct {
	windows        []faultWindow
	starts         []nodeStart
	rejoins        []rejoin
	logSamples     []logSample
	entriesPerSync float64
}

// faultWindow is a period in which only the nodes of one group can reach each other.
type faultWindow struct {
	name               string
	startTime, endTime time.Time
	groups             [][]uint32
	// lostNodeID, unless 0, has an empty or old disk, and so completes no majority.
	lostNodeID uint32
	// progressRule, unless empty, requires a write in each shard that has a majority, except heldShard.
	progressRule string
	heldShard    uint32
}

type nodeStart struct {
	nodeID uint32
	time   time.Time
}

type rejoin struct {
	name     string
	duration time.Duration
}

// logSample has the sizes of a node's log while a shard cannot flush.
type logSample struct{ logBytes, replayBytes uint64 }

// combinedFaults leave their faults active. Each starts from a healthy cluster.
var combinedFaults = []struct {
	name   string
	inject func(*faultyCluster)
}{
	{"kills and a pause", func(c *faultyCluster) {
		var majority []uint32
		window := faultWindow{progressRule: ruleOtherShardsProgress}
		for attempt := 0; !slices.ContainsFunc(c.placement, func(replicas []uint32) bool { return window.hasMajority(replicas, 0) }); attempt++ {
			require.Less(c.t, attempt, 100, "no shard outlasts another's loss of its majority: raise -promises.nodes")
			majority, _ = c.chooseReplicas()
			window.groups = [][]uint32{c.listOtherNodes(majority...)}
		}
		c.applyToNodes(c.Pause, majority[0])
		c.applyToNodes(c.Kill, majority[1:]...)
		c.holdWindow(window)
	}},
	{"three partitions", func(c *faultyCluster) {
		majority, minority := c.chooseReplicas()
		groups := [][]uint32{majority[:1], minority, c.listOtherNodes(slices.Concat(majority[:1], minority)...)}
		c.partitionNodes(groups...)
		c.holdWindow(faultWindow{groups: groups, progressRule: ruleOtherShardsProgress})
	}},
	{"isolated leader under overload", func(c *faultyCluster) {
		defer c.flood.start()()
		leader := []uint32{findBusiestLeader(c.t, c.Cluster.Cluster)}
		time.Sleep(time.Second)
		groups := [][]uint32{leader, c.listOtherNodes(leader...)}
		c.partitionNodes(groups...)
		c.holdWindow(faultWindow{groups: groups})
	}},
	{"one-way links and restarts", func(c *faultyCluster) {
		for range 6 {
			order := c.random.Perm(len(c.nodeIDs))
			c.dropPackets(c.nodeIDs[order[0]], c.nodeIDs[order[1]])
			c.dropPackets(c.nodeIDs[order[2]], c.nodeIDs[order[1]])
			c.applyToNodes(c.Kill, c.nodeIDs[order[0]])
			c.applyToNodes(c.startNode, c.nodeIDs[order[0]])
			time.Sleep(faultDuration / 6)
		}
	}},
	{"kills and pauses under overload", func(c *faultyCluster) {
		defer c.flood.start()()
		for range 5 {
			majority, _ := c.chooseReplicas()
			c.applyToNodes(c.Pause, majority[0])
			c.applyToNodes(c.Kill, majority[1])
			time.Sleep(time.Duration(c.random.Int64N(int64(2500 * time.Millisecond))))
			c.applyToNodes(c.Resume, majority[0])
			c.applyToNodes(c.startNode, majority[1])
			time.Sleep(time.Second)
		}
	}},
	{"two power losses under overload", func(c *faultyCluster) {
		defer c.flood.start()()
		time.Sleep(2 * time.Second)
		c.cutPower(c.nodeIDs...)
		c.applyToNodes(c.startNode, c.nodeIDs...)
		time.Sleep(time.Second + time.Duration(c.random.Int64N(int64(3*time.Second))))
		c.cutPower(c.nodeIDs...)
	}},
	{"power loss of a bare majority", func(c *faultyCluster) {
		majority, minority := c.chooseReplicas()
		c.applyToNodes(c.Kill, minority...)
		time.Sleep(3 * time.Second)
		c.cutPower(majority...)
	}},
	{"full disks and a kill under overload", func(c *faultyCluster) {
		defer c.flood.start()()
		majority, _ := c.chooseReplicas()
		c.applyToNodes(c.fillDisk, majority...)
		time.Sleep(faultDuration)
		c.applyToNodes(c.Kill, majority[0])
	}},
	{"empty disk in a bare majority", func(c *faultyCluster) {
		majority, minority := c.chooseReplicas()
		c.loseDiskOfBareMajority(majority, minority, func() { c.emptyDisk(majority[0]) })
	}},
	{"old disk in a bare majority", func(c *faultyCluster) {
		majority, minority := c.chooseReplicas()
		c.loseDiskOfBareMajority(majority, minority, c.copyDisk(majority[0]))
	}},
	{"rebuild", (*faultyCluster).rebuildNode},
	{"held flushes and wrong clocks", (*faultyCluster).holdFlushes},
}

// chooseReplicas divides the nodes of a random shard into a bare majority and the rest.
func (c *faultyCluster) chooseReplicas() (majority, minority []uint32) {
	replicas := slices.Clone(c.placement[c.random.IntN(len(c.placement))])
	c.random.Shuffle(len(replicas), func(a, b int) { replicas[a], replicas[b] = replicas[b], replicas[a] })
	count := len(replicas)/2 + 1
	return replicas[:count:count], replicas[count:]
}

func (c *faultyCluster) holdWindow(window faultWindow) {
	c.recordWindow(window, func() { time.Sleep(faultDuration) })
}

func (c *faultyCluster) recordWindow(window faultWindow, wait func()) {
	window.name, window.startTime = c.faultName, time.Now()
	wait()
	window.endTime = time.Now()
	c.record.windows = append(c.record.windows, window)
}

// loseDiskOfBareMajority makes the first node of majority lose writes that minority lacks, and then offers them each other's votes.
func (c *faultyCluster) loseDiskOfBareMajority(majority, minority []uint32, loseDisk func()) {
	c.applyToNodes(c.Kill, minority...)
	time.Sleep(3 * time.Second)
	c.applyToNodes(c.Kill, majority...)
	loseDisk()
	c.applyToNodes(c.startNode, slices.Concat(minority, majority[:1])...)
	c.holdWindow(faultWindow{groups: [][]uint32{c.listOtherNodes(majority[1:]...)}, lostNodeID: majority[0]})
}

// rebuildNode stores enough data that the snapshots take seconds.
func (c *faultyCluster) rebuildNode() {
	c.putValues(0, 1500, 1500)
	majority, _ := c.chooseReplicas()
	c.emptyDisk(majority[0])
	c.applyToNodes(c.startNode, majority[0])
	c.WaitUntil("the node has a replica", func(*cluster.Status) bool {
		status, err := c.GetNodeStatus(c.t.Context(), majority[0])
		return err == nil && len(status.Replicas) > 0
	})
	c.recordWindow(faultWindow{groups: [][]uint32{c.nodeIDs}, progressRule: ruleProgressInRebuild}, c.healFaults)
}

// putValues writes putCount random values of 32 KiB to keyCount keys outside heldShard.
func (c *faultyCluster) putValues(heldShard uint32, keyCount, putCount int) {
	const writerCount = 4
	var writers sync.WaitGroup
	for writer := range writerCount {
		value, ctx := make([]byte, 32<<10), devtest.NewContext(c.t)
		for index := range value {
			value[index] = byte(c.random.Uint32())
		}
		writers.Go(func() {
			for index := writer; index < putCount; index += writerCount {
				key := fmt.Sprint("filler/", index%keyCount)
				for getShard(key) != heldShard && ctx.Err() == nil && c.flood.store.Do(ctx, newRequest(newOperation(request.Put, key, string(value)))).Outcome != request.Applied {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	writers.Wait()
}

// holdFlushes keeps one shard from flushing while the others log twice the retention budget. A minority's clocks are a day off.
func (c *faultyCluster) holdFlushes() {
	heldShard := 1 + c.random.Uint32N(promiseShardCount)
	_, minority := c.chooseReplicas()
	c.applyToNodes(c.Kill, c.nodeIDs...)
	for _, nodeID := range c.nodeIDs {
		faults := faultnode.Faults{HeldShards: []uint32{heldShard}}
		if slices.Contains(minority, nodeID) {
			faults.ClockOffset = time.Duration(1-2*c.random.IntN(2)) * 24 * time.Hour
		}
		require.NoError(c.t, faultnode.SetFaults(c.Cluster.Cluster, nodeID, faults))
	}
	c.applyToNodes(c.startNode, c.nodeIDs...)
	require.NoError(c.t, c.WaitLeaders(devtest.NewContext(c.t)))
	ctx, stopSampling := context.WithCancel(c.t.Context())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			statuses, _ := c.GetStatuses(ctx)
			for _, status := range statuses {
				c.record.logSamples = append(c.record.logSamples, logSample{status.LogBytes, status.ReplayBytes})
			}
		}
	})
	c.recordWindow(faultWindow{groups: [][]uint32{c.nodeIDs}, progressRule: ruleProgressBesideHeldFlush, heldShard: heldShard}, func() {
		c.putValues(heldShard, 100, 2*retentionBytes/(32<<10)**promiseNodeCount / *promiseReplicaCount)
	})
	stopSampling()
	sampler.Wait()
	c.applyToNodes(c.Kill, c.nodeIDs...)
	c.applyToNodes(func(nodeID uint32) error { return os.Remove(c.GetDataDirectory(nodeID) + ".faults.json") }, c.nodeIDs...)
}
