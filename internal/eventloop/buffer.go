package eventloop

import (
	"bytes"
	"sync"
)

// maxPooledSize is the largest buffer that is kept for reuse.
const maxPooledSize = 2 << 20

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// byteQueue is a FIFO that holds memory only while it is not empty, so that an idle
// socket costs none and a busy one allocates none.
type byteQueue struct{ buffer *bytes.Buffer }

func (q *byteQueue) appendBytes(data []byte) {
	if len(data) == 0 {
		return
	}
	if q.buffer == nil {
		q.buffer = bufferPool.Get().(*bytes.Buffer)
	}
	q.buffer.Write(data)
}

// getBytes returns the content, which is valid until the next change.
func (q *byteQueue) getBytes() []byte {
	if q.buffer == nil {
		return nil
	}
	return q.buffer.Bytes()
}

// discardBytes removes up to size bytes from the front.
func (q *byteQueue) discardBytes(size int) {
	if q.buffer == nil {
		return
	}
	if q.buffer.Next(size); q.buffer.Len() == 0 {
		if q.buffer.Reset(); q.buffer.Cap() <= maxPooledSize {
			bufferPool.Put(q.buffer)
		}
		q.buffer = nil
	}
}
