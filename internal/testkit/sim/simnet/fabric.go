// Package simnet is an in-memory network.Network for testing/synctest, with
// latency and fault injection. It starts no goroutines.
//
// Connections are reliable ordered streams, like TCP: a partition delays their
// data until it heals. Only FrameFaults break that, on one port.
package simnet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// The range of the one-way latency of a new Fabric.
const (
	DefaultMinLatency = 100 * time.Microsecond
	DefaultMaxLatency = time.Millisecond
)

// FrameFaults describes faults of whole Writes, for a protocol that passes
// only complete frames to Write and tolerates their loss.
type FrameFaults struct {
	// Port selects the connections to this listening port, in both directions.
	Port string
	// HandshakeWriteCount is the number of initial Writes in each direction
	// that are exempt.
	HandshakeWriteCount int

	DropProbability, DuplicateProbability, ReorderProbability float64
	// MaxDelay bounds the additional delay of a duplicated or reordered Write.
	MaxDelay time.Duration
}

// HostFaults slows what one host sends.
type HostFaults struct {
	Delay time.Duration
	// LossProbability is that of a Write being sent again after RetransmissionTimeout. Later Writes wait for it.
	LossProbability float64
	// A Write of more than MaxWriteSize bytes on a connection to LimitedPort stalls it for an hour, like a wrong MTU.
	MaxWriteSize int
	LimitedPort  string
	// MaxInboundSize, unless it is 0, does the same to the Writes of other hosts to this one, on any port.
	MaxInboundSize int
	// BytesPerSecond limits each connection, unless it is 0.
	BytesPerSecond int
}

// RetransmissionTimeout is the minimum of Linux.
const RetransmissionTimeout = 200 * time.Millisecond

type link struct{ source, destination string }

// Fabric connects hosts. It is safe for concurrent use within one bubble.
type Fabric struct {
	mutex                  sync.Mutex // guards the state of all processes and connections too
	seed                   uint64
	minLatency, maxLatency time.Duration
	frameFaults            FrameFaults
	hostFaults             map[string]HostFaults
	blockedLinks           map[link]bool
	dialCounts             map[link]int
	resolvedHosts          map[link]string     // the host that a source reaches under a name
	processes              map[string]*Process // the latest process of each host
	connections            []*connection       // both ends of each, until they are closed
	changed                chan struct{}       // closed and replaced when reachability changes
}

// New returns a fabric with no hosts. seed determines all latencies and frame faults.
func New(seed uint64) *Fabric {
	return &Fabric{
		seed:          seed,
		minLatency:    DefaultMinLatency,
		maxLatency:    DefaultMaxLatency,
		hostFaults:    map[string]HostFaults{},
		blockedLinks:  map[link]bool{},
		dialCounts:    map[link]int{},
		resolvedHosts: map[link]string{},
		processes:     map[string]*Process{},
		changed:       make(chan struct{}),
	}
}

// reconfigureLinks runs change under the mutex and wakes every blocked call.
func (f *Fabric) reconfigureLinks(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

// SetLatency sets the range of the one-way latency of later Writes.
func (f *Fabric) SetLatency(minLatency, maxLatency time.Duration) {
	f.reconfigureLinks(func() { f.minLatency, f.maxLatency = minLatency, maxLatency })
}

// SetFrameFaults replaces the frame faults. The zero value disables them.
func (f *Fabric) SetFrameFaults(faults FrameFaults) {
	f.reconfigureLinks(func() { f.frameFaults = faults })
}

// SetHostFaults replaces the faults of host. The zero value disables them.
func (f *Fabric) SetHostFaults(host string, faults HostFaults) {
	f.reconfigureLinks(func() { f.hostFaults[host] = faults })
}

// Block silently stops all traffic from the source hosts to the other
// destination hosts, in that direction only.
func (f *Fabric) Block(sources, destinations []string) {
	f.reconfigureLinks(func() {
		for _, source := range sources {
			for _, destination := range destinations {
				f.blockedLinks[link{source, destination}] = source != destination
			}
		}
	})
}

// Partition silently stops all traffic between two groups of hosts.
func (f *Fabric) Partition(left, right []string) {
	f.Block(left, right)
	f.Block(right, left)
}

// Heal undoes every Block and Partition.
func (f *Fabric) Heal() {
	f.reconfigureLinks(func() { clear(f.blockedLinks) })
}

// ResolveName makes the later dials of name by the source hosts reach destination.
func (f *Fabric) ResolveName(sources []string, name, destination string) {
	f.reconfigureLinks(func() {
		for _, source := range sources {
			f.resolvedHosts[link{source, name}] = destination
		}
	})
}

// ResetConnections aborts every connection of host, and discards the data in
// transit. A port other than "" selects the connections to that listening port.
func (f *Fabric) ResetConnections(host, port string) {
	f.reconfigureLinks(func() {
		for _, end := range f.connections {
			if end.process.host == host && (port == "" || end.port == port) {
				end.input.isReset, end.output.isReset = true, true
			}
		}
	})
}

func (f *Fabric) removeConnection(end *connection) {
	f.connections = slices.DeleteFunc(f.connections, func(other *connection) bool { return other == end })
}

// newRandom returns a generator that depends only on the seed, the link and
// its number of earlier dials, so that goroutine scheduling affects it little.
func (f *Fabric) newRandom(route link) *rand.Rand {
	f.dialCounts[route]++
	return rand.New(rand.NewPCG(f.seed, xxhash.Sum64String(fmt.Sprint(route, f.dialCounts[route]))))
}

func (f *Fabric) drawLatency(random *rand.Rand) time.Duration {
	return f.minLatency + time.Duration(random.Int64N(int64(f.maxLatency-f.minLatency)+1))
}

// waitForEvent releases the mutex until the fabric changes, event is ready, or
// wakeTime arrives. A zero wakeTime never arrives.
func (f *Fabric) waitForEvent(event <-chan struct{}, wakeTime time.Time) {
	changed := f.changed
	f.mutex.Unlock()
	defer f.mutex.Lock()
	var timeout <-chan time.Time
	if !wakeTime.IsZero() {
		timer := time.NewTimer(time.Until(wakeTime))
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-changed:
	case <-event:
	case <-timeout:
	}
}
