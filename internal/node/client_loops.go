package node

import (
	"cmp"
	"slices"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/request"
)

const (
	// maxWorkerSocketCount bounds the sockets of a worker's loop. With thousands, each
	// acknowledgement of a peer or of the log would wait for a round over all clients.
	maxWorkerSocketCount = 16
	// maxLoopsPerWorker keeps the loops busy enough to serve several sockets per wakeup.
	maxLoopsPerWorker = 2
)

func (s *store) startClientLoops() {
	// With many clients the sockets cost more than the shards do, so the loops get the processors that the workers leave.
	workerCount := len(s.workers)
	for range min(max(priority.GetCoreCount()-workerCount, workerCount), maxLoopsPerWorker*workerCount) {
		loop := eventloop.New()
		s.transport.WatchLoop(loop)
		s.clientLoops, s.stopClientLoops = append(s.clientLoops, loop), append(s.stopClientLoops, loop.Start())
	}
}

// selectLoop lets a single worker serve the first clients itself, which saves two handoffs. Among
// several, most requests change threads anyway, and one busy connection would starve its worker's shards.
// Calls between shards arrive in batches, so their handoffs cost less than their sockets would cost the worker.
func (s *store) selectLoop(class request.Class) *eventloop.Loop {
	if loop := s.workers[0].loop; len(s.workers) == 1 && class == request.ClassClient && loop.GetSocketCount() < maxWorkerSocketCount {
		return loop
	}
	return slices.MinFunc(s.clientLoops, func(a, b *eventloop.Loop) int { return cmp.Compare(a.GetSocketCount(), b.GetSocketCount()) })
}
