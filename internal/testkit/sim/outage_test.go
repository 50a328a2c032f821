package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// tokenTTL outlasts the simulation, but not a long outage.
const tokenTTL = 10 * time.Minute

// outage stops all nodes but the survivors. The fields hold indexes of nodes.
type outage struct {
	duration     time.Duration
	replicaCount int
	// survivors keep running, and are unreachable until their turn in order.
	survivors []int
	// stoppedClocks boot with the time of their stop, and are corrected before accept-clock.
	stoppedClocks []int
	// The nodes of stoppedShard, unless that is 0, are the stoppedClocks and return first.
	stoppedShard uint32
	// order is that in which the nodes return. The first firstCount do so at once.
	order      []int
	firstCount int
	// delay is added to the time between two returns.
	delay time.Duration
	// reboots cuts the power of all nodes after their clocks are corrected.
	reboots bool
}

// drawOutage leaves most wall clocks right, and is shorter than the workload's leases.
func drawOutage(random *rand.Rand) outage {
	shuffled, survivorCount := random.Perm(5), pickOne(random, 0, 1, 1, 2, 3)
	return outage{
		replicaCount: pickOne(random, 3, 5),
		duration:     pickOne(random, time.Minute, 14*time.Minute, 16*time.Minute, 8*time.Hour),
		survivors:    shuffled[:survivorCount], stoppedClocks: shuffled[5-random.IntN(3):], order: random.Perm(5), firstCount: 1 + random.IntN(4),
		reboots: random.IntN(2) == 0,
	}
}

// runOutage writes records through each leader from the first majority on, and requires that accept-clock ends none.
// It may refuse only if nodes with stopped clocks have run without any other.
func (s *simulation) runOutage(o outage) {
	if o.stoppedShard != 0 {
		topology, err := s.nodes[0].getService().GetTopology(s.ctx, &nodev1.Empty{})
		require.NoError(s.t, err)
		for _, nodeID := range topology.Shards[o.stoppedShard].NodeIds {
			o.stoppedClocks = append(o.stoppedClocks, int(nodeID-1))
		}
		o.order = slices.Concat(o.stoppedClocks, slices.DeleteFunc(slices.Clone(o.order), func(index int) bool { return slices.Contains(o.stoppedClocks, index) }))
	}
	s.logEvent("outage %+v", o)
	var isolated []*simNode
	for index, machine := range s.nodes {
		if slices.Contains(o.survivors, index) {
			isolated = append(isolated, machine)
		} else {
			machine.crashProcess(simdisk.PowerLoss)
		}
		if !slices.Contains(o.stoppedClocks, index) {
			setClocks(o.duration, machine)
		}
	}
	// A simulation is shorter than the outage, so the survivors' steady clocks step over it.
	time.Sleep(2 * time.Second)
	for _, machine := range isolated {
		_, err := machine.getService().AcceptWallClock(s.ctx, &nodev1.AcceptWallClockRequest{})
		require.NoError(s.t, err)
	}
	time.Sleep(2 * time.Second)

	var keys [][]byte
	mayRefuse := false
	for position, index := range o.order {
		isolated = slices.DeleteFunc(isolated, func(machine *simNode) bool { return machine == s.nodes[index] })
		if s.healNetwork(); len(isolated) > 0 {
			s.isolateNodes(isolated...)
		}
		if s.nodes[index].startProcess(); position+1 < o.firstCount {
			continue
		}
		time.Sleep(8*time.Second + o.delay)
		hasRightClock := slices.ContainsFunc(o.order[:position+1], func(index int) bool { return !slices.Contains(o.stoppedClocks, index) })
		mayRefuse = mayRefuse || !hasRightClock && position > 0
		for _, shard := range s.listDataShards() {
			put := newPut(s.getKey(shard, fmt.Sprint("token-", position)), "token")
			put.Operations[0].TtlMs = uint64(tokenTTL.Milliseconds())
			if s.sendThroughClient(put, time.Second).Error == nil {
				keys = append(keys, put.Operations[0].Key)
			}
		}
	}
	s.waitUntilHealthy()
	for _, machine := range s.nodes {
		if findReplica(machine.requireStatus(), testedShard) == nil {
			continue
		}
		s.moveLeadership(testedShard, machine)
		keys = append(keys, s.putToken(tokenTTL))
	}
	if setClocks(o.duration, s.nodes...); o.reboots {
		s.rebootAll(o.duration)
	}
	err := s.acceptWallClocksWith(cluster.AcceptOptions{})
	for _, key := range keys {
		require.Equal(s.t, "token", s.readValue(key), "the record %s has ended early", key)
	}
	if err != nil && mayRefuse {
		require.ErrorContains(s.t, err, "--end-early-ttls")
		err = s.acceptWallClocksWith(cluster.AcceptOptions{EndsEarlyTTLs: true})
	}
	require.NoError(s.t, err)
	s.requireClusterTime(o.duration, false)
	for _, machine := range s.nodes {
		require.False(s.t, machine.requireStatus().HasEarlyTtls, machine.host)
	}
}

func TestOutage_OfAnyNodesInAnyOrderEndsNoRecordEarly(t *testing.T) {
	outages := map[string]outage{
		"late_survivor": {replicaCount: 5, duration: 16 * time.Minute, survivors: []int{4}, order: []int{0, 1, 2, 3, 4}, firstCount: 4},
		// The first three are a copyset, which stops waiting for other clocks during the delay.
		"first_clocks_stopped": {replicaCount: 3, duration: time.Hour, stoppedClocks: []int{1, 3}, order: []int{1, 3, 5, 0, 2, 4}, firstCount: 3, delay: 30 * time.Second},
	}
	for number := range uint64(4) {
		outages[fmt.Sprint("random_", number)] = drawOutage(rand.New(rand.NewPCG(max(*seedFlag, 1), number)))
	}
	for number := range uint64(2) {
		random := rand.New(rand.NewPCG(max(*seedFlag, 1), number))
		outages[fmt.Sprint("shard_clocks_stopped_", number)] = outage{
			replicaCount: 3, duration: pickOne(random, 14*time.Minute, 8*time.Hour), stoppedShard: 1 + random.Uint32N(5),
			order: random.Perm(7), firstCount: 1 + random.IntN(3), delay: 30 * time.Second, reboots: number == 1,
		}
	}
	for name, o := range outages {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount, options.shardCount = len(o.order), o.replicaCount, 5
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				// The workload's model has no steps, so its short TTLs end first.
				s.stopWorkload()
				time.Sleep(4 * time.Second)
				s.runOutage(o)
			})
		})
	}
}

// A starting node that measures few clocks reports a margin of 10 s, and its peers poll one node per second.
func TestTTL_HasNoMarginSoonAfterAVoterHasStarted(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 15, 3, 5
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		// The restarted voter is in the metadata group too, so it has peers that the leader lacks.
		topology, err := s.nodes[0].getService().GetTopology(s.ctx, &nodev1.Empty{})
		require.NoError(s.t, err)
		var leader, restarted *simNode
		var shard uint32
		for leader == nil || restarted == nil {
			shard, leader, restarted = shard+1, nil, nil
			for _, nodeID := range topology.Shards[shard].NodeIds {
				if slices.Contains(topology.Shards[keyspace.MetadataShard].NodeIds, nodeID) {
					restarted = s.nodes[nodeID-1]
				} else {
					leader = s.nodes[nodeID-1]
				}
			}
		}
		hasMargin := func() bool {
			s.moveLeadership(shard, leader)
			put := newPut(s.getKey(shard, "token"), "token")
			put.Operations[0].TtlMs = 500
			s.applyRequest(put)
			time.Sleep(time.Second)
			return s.readValue(put.Operations[0].Key) != ""
		}
		restarted.crashProcess(simdisk.ProcessCrash)
		s.fabric.Partition(getHosts(restarted), getHosts(s.getOtherNodes(restarted, leader)...))
		restarted.startProcess()
		s.waitUntil(recoveryTimeout, "a margin on the leader", func() error {
			if !hasMargin() {
				return errors.New("the TTL is exact")
			}
			return nil
		})
		s.healNetwork()
		time.Sleep(4 * time.Second)
		require.False(s.t, hasMargin())
	})
}

func (s *simulation) moveLeadership(shard uint32, successor *simNode) {
	s.waitUntil(recoveryTimeout, "the leadership of "+successor.host, func() error {
		if leader := s.monitor.findLatestLeader(shard); leader == nil {
			return errors.New("no node leads")
		} else if leader != successor {
			return errors.Join(errors.New("another node leads"), leader.transferLeadership(shard, successor))
		}
		return nil
	})
}
