package eventloop

import (
	"cmp"
	"net"
	"runtime"
	"slices"
	"sync"

	"github.com/dorellpay/onelog/internal/network"
)

// sharedLoop is a running loop, which ends with its last user.
type sharedLoop struct {
	*Loop
	stop      func()
	userCount int
}

// loopPool starts loops on demand, up to one for every two processors.
type loopPool struct {
	mutex sync.Mutex
	loops []*sharedLoop
}

var processPool loopPool

// AttachShared attaches connection to one of the loops that the whole process shares. The caller
// must call release after the socket's HandleClose, and not from a handler.
func AttachShared(connection net.Conn) (socket *Socket, release func(), err error) {
	pool := &processPool
	if network.FindSocket(connection) == nil {
		// A simulated connection must not meet the goroutines of another simulation.
		pool = new(loopPool)
	}
	loop := pool.acquireLoop()
	release = func() { pool.releaseLoop(loop) }
	socket, err = loop.Attach(connection)
	if err != nil {
		release()
		return nil, nil, err
	}
	return socket, release, nil
}

func (p *loopPool) acquireLoop() *sharedLoop {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.loops) < max(runtime.GOMAXPROCS(0)/2, 1) {
		loop := New()
		p.loops = append(p.loops, &sharedLoop{Loop: loop, stop: loop.Start()})
	}
	selected := slices.MinFunc(p.loops, func(a, b *sharedLoop) int { return cmp.Compare(a.userCount, b.userCount) })
	selected.userCount++
	return selected
}

func (p *loopPool) releaseLoop(loop *sharedLoop) {
	p.mutex.Lock()
	loop.userCount--
	isUnused := loop.userCount == 0
	if isUnused {
		p.loops = slices.DeleteFunc(p.loops, func(other *sharedLoop) bool { return other == loop })
	}
	p.mutex.Unlock()
	if isUnused {
		loop.stop()
	}
}
