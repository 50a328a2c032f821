package sim

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

const (
	// writeOutageLimit is the promised time without writes while a healthy majority is connected.
	writeOutageLimit = 5 * time.Second
	// minorityFaultDuration includes the return to a preferred leader.
	minorityFaultDuration = 14 * time.Second
)

var majorityStride = flag.Int("sim.majority-stride", 59, "run every Nth combination of faults of a minority")

// nodeFault lasts until the simulation heals all faults.
type nodeFault struct {
	name   string
	inject func(machine *simNode)
}

var nodeFaults = []nodeFault{
	{"intact", func(*simNode) {}},
	{"down", func(machine *simNode) { machine.crashProcess(simdisk.ProcessCrash) }},
	{"hung", func(machine *simNode) { machine.stallDisk(minorityFaultDuration+5*time.Second, isAnyFile) }},
	{"unflushed", func(machine *simNode) { machine.stallFlushes(minorityFaultDuration + 5*time.Second) }},
	{"full", func(machine *simNode) { machine.fillDisk(1 - machine.getDisk().GetUsedBytes()) }},
	{"slow", func(machine *simNode) {
		machine.simulation.fabric.SetHostFaults(machine.host, simnet.HostFaults{Delay: 40 * time.Millisecond})
	}},
}

// faultyNode is a member of the minority, without links to cutCount of the healthy nodes.
type faultyNode struct {
	fault    nodeFault
	cutCount int
}

type minorityFaults struct {
	nodes []faultyNode
	// includesLeader makes the first of nodes the leader. isSplit cuts the link within the minority.
	includesLeader, isSplit bool
}

func (f minorityFaults) formatName() string {
	name := fmt.Sprintf("leader_%t_split_%t", f.includesLeader, f.isSplit)
	for _, faulty := range f.nodes {
		name += fmt.Sprintf("_%s_%d", faulty.fault.name, faulty.cutCount)
	}
	return name
}

// listMinorityFaults returns the combinations for a minority of one or two nodes.
func listMinorityFaults(minorityCount int) (combinations []minorityFaults) {
	var choices []faultyNode
	for _, fault := range nodeFaults {
		for cutCount := range minorityCount + 2 {
			if fault.name != "down" || cutCount == 0 {
				choices = append(choices, faultyNode{fault, cutCount})
			}
		}
	}
	for index, first := range choices {
		if minorityCount == 1 {
			combinations = append(combinations, minorityFaults{[]faultyNode{first}, true, false}, minorityFaults{[]faultyNode{first}, false, false})
			continue
		}
		for _, second := range choices {
			combinations = append(combinations, minorityFaults{[]faultyNode{first, second}, true, false}, minorityFaults{[]faultyNode{first, second}, true, true})
		}
		for _, second := range choices[index:] {
			combinations = append(combinations, minorityFaults{[]faultyNode{first, second}, false, false})
		}
	}
	return combinations
}

// measureWriteOutage writes to every shard during action, and returns the longest time in which one applied no write.
func (s *simulation) measureWriteOutage(action func()) time.Duration {
	ctx, cancel := context.WithCancel(s.ctx)
	outages := make([]time.Duration, s.options.shardCount+1)
	var writers sync.WaitGroup
	for _, shard := range s.listDataShards() {
		writers.Go(func() {
			for appliedTime := time.Now(); clock.Sleep(ctx, 100*time.Millisecond) == nil; {
				response := s.sendThroughClient(newPut(s.getKey(shard, "outage"), strings.Repeat("v", 400)), time.Second)
				if outages[shard] = max(outages[shard], time.Since(appliedTime)); response.Outcome == outcomeApplied {
					appliedTime = time.Now()
				}
			}
		})
	}
	action()
	cancel()
	writers.Wait()
	s.logEvent("the longest outages of the shards were %v", outages[1:])
	return slices.Max(outages)
}

// runMinorityFaults draws the followers, the links and their directions, and the order of the faults.
func runMinorityFaults(t *testing.T, faults minorityFaults, seed uint64) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 2*len(faults.nodes)+1, 2*len(faults.nodes)+1
	random := rand.New(rand.NewPCG(options.seed, seed))
	runScenario(t, options, func(s *simulation, leader *simNode, machines []*simNode) {
		s.stopWorkload()
		random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
		if faults.includesLeader {
			machines = slices.Insert(machines, 0, leader)
		} else {
			machines = append(machines, leader)
		}
		var injections []func()
		cutLink := func(left, right *simNode) {
			s.logEvent("cut the link between %s and %s", left.host, right.host)
			ends := [][]string{getHosts(left), getHosts(right)}
			first := random.IntN(2)
			pickOne(random, s.fabric.Partition, s.fabric.Block)(ends[first], ends[1-first])
		}
		healthy := machines[len(faults.nodes):]
		for index, faulty := range faults.nodes {
			injections = append(injections, func() { faulty.fault.inject(machines[index]) }, func() {
				for _, healthyIndex := range random.Perm(len(healthy))[:faulty.cutCount] {
					cutLink(machines[index], healthy[healthyIndex])
				}
			})
		}
		if faults.isSplit {
			injections = append(injections, func() { cutLink(machines[0], machines[1]) })
		}
		random.Shuffle(len(injections), func(a, b int) { injections[a], injections[b] = injections[b], injections[a] })
		earlyCount := random.IntN(len(injections))
		s.measureWriteOutage(func() {
			for _, inject := range injections[:earlyCount] {
				inject()
			}
			time.Sleep(drawDuration(random, 4*time.Second))
		})
		outage := s.measureWriteOutage(func() {
			for _, inject := range injections[earlyCount:] {
				inject()
			}
			time.Sleep(minorityFaultDuration)
		})
		s.t.Logf("the longest outage was %v", outage)
		require.LessOrEqual(s.t, outage, writeOutageLimit)
		for _, machine := range machines {
			s.fabric.SetHostFaults(machine.host, simnet.HostFaults{})
		}
	})
}

// The combinations with a leader that keeps a connected majority, of which a voter stores nothing, always run.
func TestHealthyMajority_TakesWritesUnderAnyFaultsOfTheOthers(t *testing.T) {
	for index, faults := range slices.Concat(listMinorityFaults(1), listMinorityFaults(2)) {
		if (index+int(*seedFlag))%*majorityStride == 0 || slices.Contains([]string{
			"leader_true_split_false_hung_1_down_0", "leader_true_split_false_intact_2_hung_0", "leader_true_split_false_intact_2_hung_1",
			"leader_true_split_false_intact_2_full_0", "leader_true_split_false_hung_2_intact_2", "leader_true_split_false_hung_1",
		}, faults.formatName()) {
			t.Run(faults.formatName(), func(t *testing.T) { runMinorityFaults(t, faults, uint64(index)) })
		}
	}
}

func TestStalledLeader_StaysIfNoOtherCouldCommit(t *testing.T) {
	for name, inject := range map[string]func(s *simulation, followers []*simNode){
		"all disks hang": func(s *simulation, _ []*simNode) {
			for _, machine := range s.nodes {
				machine.stallDisk(8*time.Second, isAnyFile)
			}
		},
		"all syncs are slow": func(s *simulation, _ []*simNode) {
			for _, machine := range s.nodes {
				machine.setInterceptor(func(operation simdisk.Operation) error {
					if isLogSync(operation) {
						time.Sleep(2500 * time.Millisecond)
					}
					return nil
				})
			}
		},
		"two followers are down and one hangs": func(_ *simulation, followers []*simNode) {
			followers[0].crashProcess(simdisk.ProcessCrash)
			followers[1].crashProcess(simdisk.ProcessCrash)
			followers[2].stallDisk(10*time.Second, isAnyFile)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				s.stopWorkload()
				term := findReplica(leader.requireStatus(), testedShard).Term
				inject(s, followers)
				s.measureWriteOutage(func() { time.Sleep(6 * time.Second) })
				replica := findReplica(leader.requireStatus(), testedShard)
				require.True(s.t, replica.IsLeader)
				require.Equal(s.t, term, replica.Term)
			})
		})
	}
}
