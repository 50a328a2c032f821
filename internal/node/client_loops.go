package node

import (
	"cmp"
	"runtime"
	"slices"

	"github.com/dorellpay/onelog/internal/eventloop"
)

const (
	// maxWorkerSocketCount bounds the sockets of a worker's loop. With thousands, each
	// acknowledgement of a peer or of the log would wait for a round over all clients.
	maxWorkerSocketCount = 32
	// maxSpareLoopCount bounds the client loops that a node's cores, rather than its workers, call for.
	maxSpareLoopCount = 3
)

func (s *store) startClientLoops() {
	for range max(len(s.workers), min(runtime.GOMAXPROCS(0)/2, maxSpareLoopCount)) {
		loop := eventloop.New()
		s.transport.WatchLoop(loop)
		s.clientLoops, s.stopClientLoops = append(s.clientLoops, loop), append(s.stopClientLoops, loop.Start())
	}
}

// selectLoop lets a single worker serve the first clients itself, which saves two handoffs. Among
// several, most requests change threads anyway, and one busy connection would starve its worker's shards.
func (s *store) selectLoop() *eventloop.Loop {
	if loop := s.workers[0].loop; len(s.workers) == 1 && loop.GetSocketCount() < maxWorkerSocketCount {
		return loop
	}
	return slices.MinFunc(s.clientLoops, func(a, b *eventloop.Loop) int { return cmp.Compare(a.GetSocketCount(), b.GetSocketCount()) })
}
