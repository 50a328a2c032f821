package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

// clockSettleTime separates the clock faults of two nodes. It covers the
// liveness timeout, before which a peer cannot know that a sample is outdated.
const clockSettleTime = 800 * time.Millisecond

// injection is one occurrence of a fault. Its methods inject a fault, wait for
// duration, and undo what can be undone.
type injection struct {
	*simulation
	random   *rand.Rand
	target   *simNode
	duration time.Duration
}

type fault struct {
	name   string
	inject func(*injection)
}

// faults may overlap each other, but no fault overlaps itself.
var faults = []fault{
	{"crash", (*injection).crashTarget},
	{"crash point", (*injection).crashAtRandomOperation},
	{"crash of several nodes", (*injection).crashSeveralNodes},
	{"power loss on all nodes", (*injection).crashAllNodes},
	{"graceful restart", (*injection).restartGracefully},
	{"pause", (*injection).pauseTarget},
	{"isolation", (*injection).isolateTarget},
	{"partition", (*injection).partitionHosts},
	{"blocked links", (*injection).blockRandomLinks},
	{"frame faults", (*injection).injectFrameFaults},
	{"high latency", (*injection).raiseLatency},
	{"connection resets", (*injection).resetConnections},
	{"disk stall", (*injection).stallTargetDisk},
	{"write error", (*injection).failMutation},
	{"read error", (*injection).failRead},
	{"full disks", (*injection).fillDisks},
	{"bit flip", (*injection).flipRandomBit},
	{"bit flips in the tables of all nodes", (*injection).flipBitsInTables},
	{"empty disk", (*injection).wipeDisk},
	{"unmounted disk", (*injection).unmountDisk},
	{"clock jump", (*injection).jumpClock},
	{"held flush", (*injection).holdFlush},
	{"leadership transfers", (*injection).transferLeaderships},
	{"replica removal", (*injection).removeRandomReplica},
	{"drain", (*injection).drainTarget},
	{"slow workers", (*injection).delayWorkers},
	{"lost write", (*injection).loseRandomWrites},
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func getHosts(machines ...*simNode) (hosts []string) {
	for _, machine := range machines {
		hosts = append(hosts, machine.host)
	}
	return hosts
}

func (s *simulation) getOtherNodes(excluded ...*simNode) []*simNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool { return slices.Contains(excluded, machine) })
}

// isolateNodes partitions machines from the other nodes. Clients reach both sides.
func (s *simulation) isolateNodes(machines ...*simNode) {
	s.logEvent("isolate %v", getHosts(machines...))
	s.fabric.Partition(getHosts(machines...), getHosts(s.getOtherNodes(machines...)...))
}

func (s *simulation) healNetwork() {
	s.logEvent("heal the network")
	s.fabric.Heal()
}

func (i *injection) drawCrashMode() simdisk.CrashMode {
	return pickOne(i.random, simdisk.ProcessCrash, simdisk.PowerLoss, simdisk.TornPowerLoss)
}

func (i *injection) drawShard() uint32 { return i.random.Uint32N(uint32(i.options.shardCount) + 1) }

func (i *injection) drawPathFilter() func(string) bool {
	return pickOne(i.random, isLogFile, isTableFile, isTableFile, isAnyFile)
}

func (i *injection) restartTargetLater() {
	time.Sleep(i.duration)
	i.target.startProcess()
}

func (i *injection) healNetworkLater() {
	time.Sleep(i.duration)
	i.healNetwork()
}

// waitForTrigger removes the target's interceptor once it has run, or after duration.
func (i *injection) waitForTrigger(triggered <-chan struct{}) {
	select {
	case <-triggered:
	case <-time.After(i.duration + time.Second):
	}
	i.target.setInterceptor(nil)
}

func (i *injection) crashTarget() {
	i.target.crashProcess(i.drawCrashMode())
	i.restartTargetLater()
}

// crashAtRandomOperation crashes the target twice; the second time often during recovery.
func (i *injection) crashAtRandomOperation() {
	for range 2 {
		triggered := i.target.crashAtOperation(1+i.random.IntN(40), i.drawPathFilter(), i.drawCrashMode())
		i.target.startProcess()
		i.waitForTrigger(triggered)
	}
	i.restartTargetLater()
}

func (i *injection) crashSeveralNodes() {
	for _, index := range i.random.Perm(len(i.nodes))[:2+i.random.IntN(len(i.nodes)-1)] {
		i.nodes[index].crashProcess(i.drawCrashMode())
	}
	time.Sleep(i.duration / 2)
	i.startNodes()
}

func (i *injection) crashAllNodes() {
	i.crashNodes(pickOne(i.random, simdisk.PowerLoss, simdisk.TornPowerLoss), i.nodes...)
	for _, index := range i.random.Perm(len(i.nodes)) {
		time.Sleep(drawDuration(i.random, i.duration/time.Duration(len(i.nodes))))
		i.nodes[index].startProcess()
	}
}

func (i *injection) restartGracefully() {
	i.target.stopProcess()
	i.restartTargetLater()
}

// pauseProcess approximates SIGSTOP: all I/O stops, but timers continue.
func (n *simNode) pauseProcess(duration time.Duration) {
	if current := n.getProcess(); current != nil {
		current.network.SetPaused(true)
		n.stallDisk(duration, isAnyFile)
		time.Sleep(duration)
		current.network.SetPaused(false)
	}
}

func (i *injection) pauseTarget() { i.target.pauseProcess(i.duration) }

func (i *injection) isolateTarget() {
	target, others := getHosts(i.target), getHosts(i.getOtherNodes(i.target)...)
	switch direction := pickOne(i.random, "both", "both", "outbound", "inbound"); direction {
	case "both":
		i.isolateNodes(i.target)
	case "outbound":
		i.logEvent("block %v to %v", target, others)
		i.fabric.Block(target, others)
	default:
		i.logEvent("block %v to %v", others, target)
		i.fabric.Block(others, target)
	}
	i.healNetworkLater()
}

func (i *injection) partitionHosts() {
	var sides [2][]string
	for _, host := range append(getHosts(i.nodes...), i.clientHosts...) {
		side := i.random.IntN(2)
		sides[side] = append(sides[side], host)
	}
	i.logEvent("partition %v", sides)
	i.fabric.Partition(sides[0], sides[1])
	i.healNetworkLater()
}

func (i *injection) blockRandomLinks() {
	hosts := append(getHosts(i.nodes...), i.clientHosts...)
	for range 2 * len(hosts) {
		source, destination := pickOne(i.random, hosts...), pickOne(i.random, hosts...)
		i.logEvent("block %s to %s", source, destination)
		i.fabric.Block([]string{source}, []string{destination})
	}
	i.healNetworkLater()
}

func (i *injection) injectFrameFaults() {
	frameFaults := simnet.FrameFaults{
		Port: peerPort, HandshakeWriteCount: 1, MaxDelay: pickOne(i.random, 10*time.Millisecond, 200*time.Millisecond, 2*time.Second),
		DropProbability: pickOne(i.random, 0, 0.02, 0.3), DuplicateProbability: pickOne(i.random, 0, 0.2), ReorderProbability: pickOne(i.random, 0.02, 0.3),
	}
	i.logEvent("%+v", frameFaults)
	i.fabric.SetFrameFaults(frameFaults)
	time.Sleep(i.duration)
	i.fabric.SetFrameFaults(simnet.FrameFaults{})
}

func (i *injection) raiseLatency() {
	i.fabric.SetLatency(time.Millisecond, pickOne(i.random, 20*time.Millisecond, 300*time.Millisecond))
	time.Sleep(i.duration)
	i.fabric.SetLatency(simnet.DefaultMinLatency, simnet.DefaultMaxLatency)
}

func (i *injection) resetConnections() {
	for range 8 {
		i.fabric.ResetConnections(pickOne(i.random, i.target, pickOne(i.random, i.nodes...)).host, pickOne(i.random, "", clientPort, peerPort))
		time.Sleep(i.duration / 8)
	}
}

func (i *injection) stallTargetDisk() {
	i.target.stallDisk(i.duration, pickOne(i.random, isAnyFile, isLogFile, isTableFile))
	time.Sleep(i.duration)
}

// failMutation fails one operation. That may end the process, but must not damage the store.
func (i *injection) failMutation() {
	matchesPath, injected := i.drawPathFilter(), pickOne(i.random, syscall.EIO, syscall.ENOSPC)
	i.waitForTrigger(i.target.interceptNth(1+i.random.IntN(40),
		func(operation simdisk.Operation) bool {
			return operation.Kind.IsMutation() && matchesPath(operation.Path)
		},
		func(simdisk.Operation) error { return injected }))
}

func (i *injection) failRead() {
	if i.monitor.reserveDamage(i.target) {
		i.waitForTrigger(i.target.interceptNth(1+i.random.IntN(10),
			func(operation simdisk.Operation) bool { return operation.Kind == simdisk.KindRead },
			func(simdisk.Operation) error { return syscall.EIO }))
	}
}

func (i *injection) fillDisks() {
	i.target.fillDisk(pickOne(i.random, 0, i.random.Int64N(64<<10)))
	// On further nodes the free space is about the reserve, so that the workload can use it up.
	others := i.getOtherNodes(i.target)
	others = others[:pickOne(i.random, 0, i.random.IntN(len(others)), len(others))]
	for _, machine := range others {
		machine.fillDisk(i.random.Int64N(512 << 10))
	}
	time.Sleep(i.duration)
	for _, machine := range append(others, i.target) {
		machine.restoreDiskSpace()
	}
}

func (i *injection) flipRandomBit() {
	if !i.monitor.reserveDamage(i.target) {
		return
	}
	if i.random.IntN(4) > 0 {
		i.target.crashProcess(i.drawCrashMode())
	}
	matchesPath, device := i.drawPathFilter(), i.target.getDisk()
	files := slices.DeleteFunc(device.ListFiles(), func(file simdisk.FileSize) bool {
		return file.Size == 0 || !matchesPath(file.Path) || strings.HasSuffix(file.Path, "LOCK")
	})
	if len(files) > 0 {
		file := pickOne(i.random, files...)
		bitIndex := i.random.Int64N(8 * file.Size)
		i.logEvent("flip bit %d of %s on %s: error %v", bitIndex, file.Path, i.target.host, device.FlipBit(file.Path, bitIndex))
	}
	i.restartTargetLater()
}

// flipBitsInTables damages one replica on each node, as far as there are shards. No store may be replaced for that.
func (i *injection) flipBitsInTables() {
	shards, nodeIndexes := i.random.Perm(i.options.shardCount+1), i.random.Perm(len(i.nodes))
	paths, bitIndexes := map[*simNode]string{}, map[*simNode]int64{}
	for index := range min(len(shards), len(nodeIndexes)) {
		machine := i.nodes[nodeIndexes[index]]
		if tables := machine.listTables(uint32(shards[index])); len(tables) > 0 {
			table := pickOne(i.random, tables...)
			paths[machine], bitIndexes[machine] = table.Path, i.random.Int64N(8*table.Size)
		}
	}
	if !i.monitor.reserveTableDamage(maps.Clone(paths)) {
		return
	}
	for _, machine := range i.nodes {
		if path, bitIndex := paths[machine], bitIndexes[machine]; path != "" {
			i.logEvent("flip bit %d of %s on %s: error %v", bitIndex, path, machine.host, machine.getDisk().FlipBit(path, bitIndex))
		}
	}
	// The block cache hides a flipped bit until a restart.
	for _, index := range nodeIndexes[:i.random.IntN(len(nodeIndexes)+1)] {
		i.nodes[index].crashProcess(i.drawCrashMode())
		time.Sleep(i.duration / time.Duration(len(nodeIndexes)))
		i.nodes[index].startProcess()
	}
}

func (i *injection) wipeDisk() {
	if i.monitor.reserveDamage(i.target) {
		i.target.replaceDisk(simdisk.New(i.random.Uint64()))
		i.restartTargetLater()
	}
}

// unmountDisk alternates between an empty directory and the target's own, and ends with the latter.
func (i *injection) unmountDisk() {
	if !i.monitor.reserveDamage(i.target) {
		return
	}
	i.target.wasUnmounted.Store(true)
	other := simdisk.New(i.random.Uint64())
	for range 2 * (1 + i.random.IntN(2)) {
		other = i.target.exchangeDisk(other)
		i.target.startProcess()
		time.Sleep(drawDuration(i.random, i.duration))
	}
	i.monitor.recordReturn(i.target)
}

func (i *injection) jumpClock() {
	if i.options.replicaCount == 1 {
		return // A single replica has no other clock to compare with.
	}
	offset := pickOne(i.random, 24*time.Hour, -24*time.Hour)
	i.logEvent("move the clock of %s by %v", i.target.host, offset)
	i.target.clockOffset.Store(int64(offset))
	time.Sleep(i.duration)
	i.target.clockOffset.Store(0)
	time.Sleep(clockSettleTime)
}

func (i *injection) holdFlush() {
	i.target.heldShard.Store(int64(i.drawShard()))
	time.Sleep(2 * i.duration)
	i.target.heldShard.Store(noShard)
}

func (i *injection) delayWorkers() {
	i.target.maxWorkerDelay.Store(int64(pickOne(i.random, 5*time.Millisecond, 100*time.Millisecond, time.Second)))
	time.Sleep(i.duration)
	i.target.maxWorkerDelay.Store(0)
}

func (i *injection) transferLeaderships() {
	for range 8 {
		shard, successor := i.drawShard(), pickOne(i.random, i.nodes...)
		if leader := i.monitor.findLatestLeader(shard); leader != nil {
			_ = leader.transferLeadership(shard, successor)
		}
		time.Sleep(i.duration / 8)
	}
}

// removeRandomReplica leaves it to the controller to erase the replica and to add a new one.
func (i *injection) removeRandomReplica() {
	shard := i.drawShard()
	if leader := i.monitor.findLatestLeader(shard); leader != nil && leader != i.target && i.monitor.reserveDamage(nil) {
		_ = leader.removeReplica(shard, i.target)
	}
}

// drainTarget moves the target's replicas away, and later back. The cluster
// refuses that unless it has a spare node.
func (i *injection) drainTarget() {
	const timeout = 2 * time.Second // An overlapping fault may leave the metadata group without a leader.
	i.logEvent("drain %s: error %v", i.target.host, i.drainNode(timeout, i.target))
	time.Sleep(i.duration)
	_ = i.addNodes(timeout, i.target.getClientAddress()) // healAndVerify repeats it.
}
