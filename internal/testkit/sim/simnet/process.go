package simnet

import (
	"cmp"
	"context"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// Process is the network.Network of one process lifetime on one host.
type Process struct {
	fabric       *Fabric
	host         string
	listeners    map[string]*listener // by port
	isDead       bool
	isPoweredOff bool
	isPaused     bool
}

// Start boots a new process on host and kills the previous one. The peers of a
// host that lost power now learn that their connections are gone.
func (f *Fabric) Start(host string) *Process {
	process := &Process{fabric: f, host: host, listeners: map[string]*listener{}}
	f.reconfigureLinks(func() {
		if previous := f.processes[host]; previous != nil {
			previous.terminateProcess()
			previous.isPoweredOff = false
		}
		f.processes[host] = process
	})
	return process
}

// Kill ends the process as SIGKILL does: its connections close, and the host
// refuses new ones. All its later calls fail.
func (p *Process) Kill() { p.fabric.reconfigureLinks(p.terminateProcess) }

// PowerOff is Kill, except that the host is silent until the next Start, and
// that the data which its peers have not read is lost.
func (p *Process) PowerOff() {
	p.fabric.reconfigureLinks(func() {
		for _, end := range p.fabric.connections {
			if end.process == p {
				end.output.segments = nil
			}
		}
		p.terminateProcess()
		p.isPoweredOff = true
	})
}

// SetPaused stops or resumes all delivery to and from the process. The host
// continues to accept connections, as it does for a process under SIGSTOP.
func (p *Process) SetPaused(isPaused bool) {
	p.fabric.reconfigureLinks(func() { p.isPaused = isPaused })
}

func (p *Process) terminateProcess() {
	p.isDead, p.isPaused = true, false
	clear(p.listeners)
	for _, end := range slices.Clone(p.fabric.connections) {
		if end.process == p {
			end.closeLocked()
		}
	}
}

// Listen implements network.Network. It ignores the host part of address.
func (p *Process) Listen(_ context.Context, address string) (net.Listener, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	p.fabric.mutex.Lock()
	defer p.fabric.mutex.Unlock()
	if p.isDead {
		return nil, newError("listen", net.ErrClosed)
	}
	if p.listeners[port] != nil {
		return nil, newError("listen", syscall.EADDRINUSE)
	}
	p.listeners[port] = &listener{process: p, port: port, acceptable: make(chan struct{}, 1)}
	return p.listeners[port], nil
}

// Dial implements network.Network. It blocks while either direction is blocked
// or the destination has no power, and then takes one round trip.
func (p *Process) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	f := p.fabric
	f.mutex.Lock()
	defer f.mutex.Unlock()
	host = cmp.Or(f.resolvedHosts[link{p.host, host}], host)
	random := f.newRandom(link{p.host, address})
	readyTime := time.Now().Add(2 * f.drawLatency(random))
	for {
		remote := f.processes[host]
		switch {
		case ctx.Err() != nil:
			return nil, newError("dial", ctx.Err())
		case time.Now().Before(readyTime):
			f.waitForEvent(ctx.Done(), readyTime)
		case p.isDead:
			return nil, newError("dial", net.ErrClosed)
		case p.isPaused || remote != nil && remote.isPoweredOff || f.blockedLinks[link{p.host, host}] || f.blockedLinks[link{host, p.host}]:
			f.waitForEvent(ctx.Done(), time.Time{})
		case remote == nil || remote.listeners[port] == nil:
			return nil, newError("dial", syscall.ECONNREFUSED)
		default:
			forward, backward := newPipe(p, remote, random), newPipe(remote, p, random)
			local := &connection{process: p, port: port, input: backward, output: forward}
			accepted := &connection{process: remote, port: port, input: forward, output: backward}
			f.connections = append(f.connections, local, accepted)
			remote.listeners[port].backlog = append(remote.listeners[port].backlog, accepted)
			wakeup.Signal(remote.listeners[port].acceptable)
			return local, nil
		}
	}
}

type listener struct {
	process    *Process
	port       string
	backlog    []*connection
	acceptable chan struct{}
}

func (l *listener) isOpen() bool { return l.process.listeners[l.port] == l }

func (l *listener) Accept() (net.Conn, error) {
	f := l.process.fabric
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for l.isOpen() {
		if len(l.backlog) > 0 {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
		f.waitForEvent(l.acceptable, time.Time{})
	}
	return nil, newError("accept", net.ErrClosed)
}

func (l *listener) Close() error {
	l.process.fabric.reconfigureLinks(func() {
		if l.isOpen() {
			delete(l.process.listeners, l.port)
		}
		for _, end := range l.backlog {
			end.closeLocked()
		}
	})
	return nil
}

func (l *listener) Addr() net.Addr { return hostPort{l.process.host, l.port} }

type hostPort struct{ host, port string }

func (hostPort) Network() string  { return "tcp" }
func (a hostPort) String() string { return net.JoinHostPort(a.host, a.port) }

func newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "simnet", Err: cause}
}
