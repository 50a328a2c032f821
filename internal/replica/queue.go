package replica

import "slices"

// queue is a FIFO that reuses its array, so a steady flow does not allocate.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) getCount() int { return len(q.items) - q.head }

func (q *queue[T]) push(item T) { q.items = append(q.items, item) }

func (q *queue[T]) peek() T { return q.items[q.head] }

func (q *queue[T]) pop() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	if q.head++; 2*q.head >= len(q.items) {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	return item
}

// drain empties the queue and returns its items.
func (q *queue[T]) drain() []T {
	items := q.items[q.head:]
	*q = queue[T]{}
	return items
}
