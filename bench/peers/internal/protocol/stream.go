package protocol

import (
	"io"
	"sync"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// readBufferSize holds the largest message twice.
const readBufferSize = 4 << 20

// ReadMessages passes the unconsumed input to consume after each read, until the
// stream fails. consume returns the bytes of an incomplete last message.
func ReadMessages(reader io.Reader, consume func(input []byte) (rest []byte)) error {
	buffer, size := make([]byte, readBufferSize), 0
	for {
		count, err := reader.Read(buffer[size:])
		if err != nil {
			return err
		}
		size = copy(buffer, consume(buffer[:size+count]))
	}
}

// Writer batches the messages that arrive during a write.
type Writer struct {
	mutex   sync.Mutex
	pending []byte
	wake    chan struct{}
}

// NewWriter starts a goroutine that writes to output until a write fails.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{wake: make(chan struct{}, 1)}
	go func() {
		var batch []byte
		for range w.wake {
			w.mutex.Lock()
			batch, w.pending = w.pending, batch[:0]
			w.mutex.Unlock()
			if len(batch) == 0 {
				continue
			}
			if _, err := output.Write(batch); err != nil {
				return // the reader of the same connection reports the failure
			}
		}
	}()
	return w
}

// AppendMessages lets encode append to the next batch.
func (w *Writer) AppendMessages(encode func(batch []byte) []byte) {
	w.mutex.Lock()
	wasEmpty := len(w.pending) == 0
	w.pending = encode(w.pending)
	w.mutex.Unlock()
	if wasEmpty {
		wakeup.Signal(w.wake)
	}
}
