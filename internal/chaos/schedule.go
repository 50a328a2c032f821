package chaos

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

// Kind is a kind of fault.
type Kind string

// The kinds of faults. Only KindKillMajority, KindKillAll, KindFillAllDisks, KindFlipBits, KindSplit and KindChangeReplicas affect
// more than two nodes, and no other fault overlaps the loss of a disk.
const (
	KindKill         Kind = "kill"
	KindKillMajority Kind = "kill_majority"
	KindKillAll      Kind = "kill_all"
	KindTerminate    Kind = "terminate"
	KindPause        Kind = "pause"
	KindPartition    Kind = "partition"
	KindOneWay       Kind = "one_way_partition"
	KindSplit        Kind = "split_into_pairs"
	KindWipe         Kind = "wipe_disk"
	KindRollBack     Kind = "roll_back_disk"
	KindFillDisk     Kind = "fill_disk"
	KindFillAllDisks Kind = "fill_all_disks"
	KindFlipBits     Kind = "flip_bits"
	// KindChangeReplicas removes two replicas of each shard, and adds them again.
	KindChangeReplicas Kind = "change_replica_count"
)

// allKinds starts with the kinds that a short run should not miss.
var allKinds = []Kind{KindKill, KindPartition, KindWipe, KindPause, KindRollBack, KindKillMajority, KindOneWay, KindSplit, KindKillAll, KindTerminate, KindFillDisk, KindFillAllDisks, KindFlipBits, KindChangeReplicas}

// Fault is one element of a schedule.
type Fault struct {
	Kind    Kind
	NodeIDs []uint32
	// BlockedLinks are blocked for Duration, and until after any restart.
	BlockedLinks []Link
	Duration     time.Duration
	// Interval is the time from the recovery to the next fault.
	Interval time.Duration
}

// String describes the fault in one line.
func (f Fault) String() string {
	return fmt.Sprintf("%s of nodes %v for %v, %d links blocked", f.Kind, f.NodeIDs, f.Duration, len(f.BlockedLinks))
}

// GenerateSchedule returns the infinite sequence of faults that seed selects.
// Each round has every kind once; all rounds but the first are shuffled. In every second
// round, starting with the first, each fault includes node 1, which leads a whole copyset.
func GenerateSchedule(seed uint64, nodeCount int) iter.Seq[Fault] {
	return func(yield func(Fault) bool) {
		random, kinds := rand.New(rand.NewPCG(seed, 0)), slices.Clone(allKinds)
		for includesLeader := true; ; includesLeader = !includesLeader {
			for _, kind := range kinds {
				if !yield(generateFault(random, kind, nodeCount, includesLeader)) {
					return
				}
			}
			random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		}
	}
}

func generateFault(random *rand.Rand, kind Kind, nodeCount int, includesLeader bool) Fault {
	var nodeIDs []uint32
	for _, index := range random.Perm(nodeCount) {
		nodeIDs = append(nodeIDs, uint32(index+1))
	}
	if includesLeader {
		nodeIDs[slices.Index(nodeIDs, 1)], nodeIDs[0] = nodeIDs[0], 1
	}
	targetCount := 1 + random.IntN(2)
	switch kind {
	case KindKillMajority:
		targetCount = nodeCount - 2
	case KindKillAll, KindFillAllDisks, KindFlipBits, KindSplit, KindChangeReplicas:
		targetCount = nodeCount
	}
	fault := Fault{
		Kind: kind, NodeIDs: nodeIDs[:targetCount],
		// The range includes durations below and above the failure detector's timeout.
		Duration: time.Duration(200+random.IntN(1800)) * time.Millisecond,
		Interval: time.Duration(random.IntN(500)) * time.Millisecond,
	}
	otherIDs := nodeIDs[targetCount:]
	switch kind {
	case KindPartition:
		fault.BlockedLinks = ListLinks(fault.NodeIDs, otherIDs)
	case KindSplit:
		for start := 0; start+2 < nodeCount; start += 2 {
			fault.BlockedLinks = append(fault.BlockedLinks, ListLinks(nodeIDs[start:start+2], nodeIDs[start+2:])...)
		}
	case KindOneWay:
		isOutbound := random.IntN(2) == 0
		fault.BlockedLinks = slices.DeleteFunc(ListLinks(fault.NodeIDs, otherIDs), func(link Link) bool {
			return slices.Contains(fault.NodeIDs, link.From) != isOutbound
		})
	case KindKill, KindPause:
		// A concurrent partial partition leaves nodes with different views of who is live.
		fault.BlockedLinks = ListLinks(otherIDs[:1], otherIDs[1:1+random.IntN(len(otherIDs))])
	}
	return fault
}
