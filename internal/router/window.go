package router

import "github.com/dorellpay/onelog/internal/fifo"

const (
	// minLargeSize is the encoded size from which a request needs room in its link's window.
	minLargeSize = 2 << 10
	// largeWindowSize is below what a node with the default memory budget receives from one connection.
	largeWindowSize = 16 << 20
)

// largeWindow bounds the bytes of a link's large requests that are queued or unanswered. Further ones wait here,
// where small requests overtake them. In the socket of a node that has paused, they would block all others.
type largeWindow struct {
	usedSize int
	waiting  fifo.Queue[attempt]
}

// addAttempt appends a to queue, unless it must wait.
func (w *largeWindow) addAttempt(queue []attempt, a attempt) []attempt {
	if a.largeSize == 0 {
		return append(queue, a)
	}
	w.waiting.Push(a)
	return w.releaseSize(queue, 0)
}

// releaseSize takes the sum of largeSize over attempts that have ended, and appends those that now fit to queue.
func (w *largeWindow) releaseSize(queue []attempt, size int) []attempt {
	for w.usedSize -= size; w.waiting.GetCount() > 0; w.waiting.Pop() {
		if a := w.waiting.Peek(); a.isCurrent() {
			if w.usedSize >= largeWindowSize {
				break
			}
			queue, w.usedSize = append(queue, a), w.usedSize+int(a.largeSize)
		}
	}
	return queue
}

func sumLargeSizes(attempts []attempt) (size int) {
	for _, a := range attempts {
		size += int(a.largeSize)
	}
	return size
}
