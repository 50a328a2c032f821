package simnet

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// windowSize is the number of unread bytes at which Write blocks.
const windowSize = 256 << 10

// segment is the data of one Write.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	sender, receiver *Process
	random           *rand.Rand

	segments        []segment // in order of arrivalTime
	unread          []byte    // the rest of the segment that Read has begun
	queuedBytes     int       // in segments
	writeCount      int
	lastArrivalTime time.Time // of the latest segment that must not be overtaken

	isSenderClosed, isReceiverClosed, isReset bool
	readDeadline, writeDeadline               time.Time
	readable, writable                        chan struct{}
}

func newPipe(sender, receiver *Process, random *rand.Rand) *pipe {
	return &pipe{
		sender: sender, receiver: receiver,
		random:   rand.New(rand.NewPCG(random.Uint64(), 0)),
		readable: make(chan struct{}, 1), writable: make(chan struct{}, 1),
	}
}

// isDelivering reports whether packets reach the receiver.
func (p *pipe) isDelivering() bool {
	return !p.sender.isPoweredOff && !p.sender.isPaused && !p.receiver.isPaused &&
		!p.sender.fabric.blockedLinks[link{p.sender.host, p.receiver.host}]
}

func (p *pipe) insertSegment(data []byte, arrivalTime time.Time) {
	index := len(p.segments)
	for index > 0 && p.segments[index-1].arrivalTime.After(arrivalTime) {
		index--
	}
	p.segments = slices.Insert(p.segments, index, segment{data, arrivalTime})
	p.queuedBytes += len(data)
	if index == 0 {
		wakeup.Signal(p.readable)
	}
}

// sendSegment queues data, subject to the frame faults of port.
func (p *pipe) sendSegment(data []byte, port string) {
	f := p.sender.fabric
	hostFaults := f.hostFaults[p.sender.host]
	latency := f.drawLatency(p.random) + hostFaults.Delay
	if hostFaults.LossProbability > 0 && p.random.Float64() < hostFaults.LossProbability {
		latency += RetransmissionTimeout
	}
	maxInboundSize := f.hostFaults[p.receiver.host].MaxInboundSize
	if port == hostFaults.LimitedPort && len(data) > hostFaults.MaxWriteSize || maxInboundSize > 0 && len(data) > maxInboundSize {
		latency += time.Hour
	}
	if arrivalTime := time.Now().Add(latency); arrivalTime.After(p.lastArrivalTime) {
		p.lastArrivalTime = arrivalTime
	}
	if hostFaults.BytesPerSecond > 0 {
		p.lastArrivalTime = p.lastArrivalTime.Add(time.Duration(len(data)) * time.Second / time.Duration(hostFaults.BytesPerSecond))
	}
	arrivalTime := p.lastArrivalTime
	p.writeCount++
	if faults := f.frameFaults; faults.Port == port && p.writeCount > faults.HandshakeWriteCount {
		if p.random.Float64() < faults.DropProbability {
			return
		}
		delayedTime := arrivalTime.Add(time.Duration(p.random.Float64() * float64(faults.MaxDelay)))
		if p.random.Float64() < faults.DuplicateProbability {
			p.insertSegment(data, delayedTime)
		} else if p.random.Float64() < faults.ReorderProbability {
			arrivalTime = delayedTime
		}
	}
	p.insertSegment(data, arrivalTime)
}

// connection is one end of a connection. It allows one Read and one Write at a time.
type connection struct {
	process       *Process
	port          string // of the listener
	input, output *pipe
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *connection) Read(buffer []byte) (int, error) {
	f, p := c.process.fabric, c.input
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for {
		wakeTime := p.readDeadline
		switch {
		case p.isReceiverClosed:
			return 0, newError("read", net.ErrClosed)
		case hasExpired(p.readDeadline):
			return 0, newError("read", os.ErrDeadlineExceeded)
		case p.isReset:
			return 0, newError("read", syscall.ECONNRESET)
		case len(p.unread) > 0:
			count := copy(buffer, p.unread)
			p.unread = p.unread[count:]
			return count, nil
		case !p.isDelivering():
		case len(p.segments) == 0:
			if p.isSenderClosed {
				return 0, io.EOF
			}
		case hasExpired(p.segments[0].arrivalTime):
			p.unread, p.segments = p.segments[0].data, p.segments[1:]
			p.queuedBytes -= len(p.unread)
			wakeup.Signal(p.writable)
			continue
		case wakeTime.IsZero() || p.segments[0].arrivalTime.Before(wakeTime):
			wakeTime = p.segments[0].arrivalTime
		}
		f.waitForEvent(p.readable, wakeTime)
	}
}

// Write queues all of data or none of it.
func (c *connection) Write(data []byte) (int, error) {
	f, p := c.process.fabric, c.output
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for {
		switch {
		case p.isSenderClosed:
			return 0, newError("write", net.ErrClosed)
		case hasExpired(p.writeDeadline):
			return 0, newError("write", os.ErrDeadlineExceeded)
		// A peer's reset follows its data. If Write failed while Read still waited,
		// gRPC would retry new streams in a loop, and simulated time would stop.
		case p.isReset || p.isReceiverClosed && c.input.isDelivering() && !time.Now().Before(c.input.lastArrivalTime):
			return 0, newError("write", syscall.ECONNRESET)
		case p.queuedBytes < windowSize:
			p.sendSegment(slices.Clone(data), c.port)
			return len(data), nil
		}
		f.waitForEvent(p.writable, p.writeDeadline)
	}
}

// updateState runs update under the mutex and wakes the blocked calls of this end.
func (c *connection) updateState(update func()) error {
	c.process.fabric.mutex.Lock()
	defer c.process.fabric.mutex.Unlock()
	update()
	wakeup.Signal(c.input.readable)
	wakeup.Signal(c.output.writable)
	return nil
}

func (c *connection) closeLocked() {
	c.input.isReceiverClosed, c.output.isSenderClosed = true, true
	wakeup.Signal(c.input.writable)
	wakeup.Signal(c.output.readable)
	c.process.fabric.removeConnection(c)
}

func (c *connection) Close() error { return c.updateState(c.closeLocked) }

func (c *connection) SetDeadline(deadline time.Time) error {
	return c.updateState(func() { c.input.readDeadline, c.output.writeDeadline = deadline, deadline })
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.updateState(func() { c.input.readDeadline = deadline })
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.updateState(func() { c.output.writeDeadline = deadline })
}

func (c *connection) LocalAddr() net.Addr  { return hostPort{c.process.host, c.port} }
func (c *connection) RemoteAddr() net.Addr { return hostPort{c.input.sender.host, c.port} }
