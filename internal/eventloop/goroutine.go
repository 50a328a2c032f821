package eventloop

import (
	"net"
	"sync"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// goroutineDriver drives any net.Conn with blocking calls.
type goroutineDriver struct {
	socket     *Socket
	connection net.Conn
	// inputTaken lets the reader continue, and outputAdded the writer.
	inputTaken, outputAdded, closed chan struct{}

	mutex     sync.Mutex
	input     []byte
	output    byteQueue
	readError error
	// unsentSize includes the write in progress.
	unsentSize int
}

func (l *Loop) newGoroutineDriver(s *Socket, connection net.Conn) driver {
	d := &goroutineDriver{
		socket: s, connection: connection,
		inputTaken: make(chan struct{}, 1), outputAdded: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	l.drivers.Go(d.readInput)
	l.drivers.Go(d.writeOutput)
	return d
}

func (d *goroutineDriver) readInput() {
	for buffer := make([]byte, ReadSize); ; {
		size, err := d.connection.Read(buffer)
		d.mutex.Lock()
		d.input, d.readError = buffer[:size], err
		d.mutex.Unlock()
		if d.socket.Notify(); err != nil {
			return
		}
		select {
		case <-d.inputTaken:
		case <-d.closed:
			return
		}
	}
}

func (d *goroutineDriver) updateInterest() {
	if !d.socket.acceptsInput() {
		return
	}
	d.mutex.Lock()
	input, err := d.input, d.readError
	d.mutex.Unlock()
	if input == nil {
		return
	}
	if d.socket.deliverInput(input); err != nil {
		d.socket.release(err)
	}
	d.mutex.Lock()
	d.input = nil
	d.mutex.Unlock()
	wakeup.Signal(d.inputTaken)
}

func (d *goroutineDriver) hasUnreadInput() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.input) > 0
}

func (d *goroutineDriver) write(data []byte) {
	d.mutex.Lock()
	d.output.appendBytes(data)
	d.unsentSize += len(data)
	d.mutex.Unlock()
	wakeup.Signal(d.outputAdded)
}

func (d *goroutineDriver) getUnsentSize() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.unsentSize
}

func (d *goroutineDriver) writeOutput() {
	for {
		select {
		case <-d.outputAdded:
		case <-d.closed:
			return
		}
		d.mutex.Lock()
		taken, output := d.output, d.output.getBytes()
		d.output = byteQueue{}
		d.mutex.Unlock()
		if len(output) == 0 {
			continue
		}
		if _, err := d.connection.Write(output); err != nil {
			d.socket.closeWithCause(err)
			return
		}
		taken.discardBytes(len(output))
		d.mutex.Lock()
		d.unsentSize -= len(output)
		d.mutex.Unlock()
		d.socket.Notify()
	}
}

func (d *goroutineDriver) release() {
	close(d.closed)
	// Closing a TLS connection can block.
	d.socket.loop.drivers.Go(func() { _ = d.connection.Close() })
}
