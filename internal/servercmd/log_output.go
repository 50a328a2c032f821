package servercmd

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/fifo"
)

const (
	// maxQueuedLogBytes holds several thousand lines.
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout bounds the running time for which an exit waits for the queued lines.
	logFlushTimeout = time.Second
)

// logQueue is a writer of whole lines that never blocks and never fails. It drops a
// line if the queue is full or if output returns an error.
type logQueue struct {
	output       io.Writer
	droppedCount atomic.Uint64

	mutex       sync.Mutex
	lines       fifo.Queue[[]byte]
	queuedBytes int
	// drained is not nil while a goroutine writes the lines, and is closed afterwards.
	drained chan struct{}
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes+len(line) > maxQueuedLogBytes {
		q.droppedCount.Add(1)
		return len(line), nil
	}
	q.lines.Push(bytes.Clone(line))
	q.queuedBytes += len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

func (q *logQueue) writeLines() {
	for line := q.takeLine(); line != nil; line = q.takeLine() {
		if _, err := q.output.Write(line); err != nil {
			q.droppedCount.Add(1)
		}
	}
}

// takeLine returns nil if the queue is empty. The caller must then exit.
func (q *logQueue) takeLine() []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.lines.GetCount() == 0 {
		close(q.drained)
		q.drained = nil
		return nil
	}
	line := q.lines.Pop()
	q.queuedBytes -= len(line)
	return line
}

// flushLines waits until the queue is empty, for at most logFlushTimeout.
func (q *logQueue) flushLines() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained == nil {
		return
	}
	ctx, cancel := cluster.WithRunningTimeout(context.Background(), logFlushTimeout)
	defer cancel()
	select {
	case <-drained:
	case <-ctx.Done():
	}
}

// flushingWriter is for the error message that precedes the exit.
type flushingWriter struct{ queue *logQueue }

func (w flushingWriter) Write(line []byte) (int, error) {
	defer w.queue.flushLines()
	return w.queue.Write(line)
}

// startLogOutput routes all of the process's messages to standard error through the returned queue.
func (o *serverOptions) startLogOutput(command *cobra.Command) *logQueue {
	// By default a write to standard error without a reader terminates the process.
	signal.Ignore(syscall.SIGPIPE)
	queue, handlerOptions := &logQueue{output: unblockCrashOutput()}, &slog.HandlerOptions{Level: o.logLevel}
	var handler slog.Handler = slog.NewTextHandler(queue, handlerOptions)
	if o.logsJSON {
		handler = slog.NewJSONHandler(queue, handlerOptions)
	}
	o.config.Node.Logger = slog.New(handler)
	slog.SetDefault(o.config.Node.Logger)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(handler, slog.LevelError).Writer()))
	command.Root().SetErr(flushingWriter{queue})
	o.config.Registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "onelog_dropped_messages_total", Help: "Log messages that were dropped because standard error was blocked or failed.",
	}, func() float64 { return float64(queue.droppedCount.Load()) }))
	return queue
}
