// Package fifo has a first-in, first-out queue for use by one goroutine.
package fifo

import "slices"

// Queue reuses its array, so a steady flow does not allocate. The zero value is empty.
type Queue[T any] struct {
	items []T
	head  int
}

// GetCount returns the number of items.
func (q *Queue[T]) GetCount() int { return len(q.items) - q.head }

// Push adds an item at the end.
func (q *Queue[T]) Push(item T) { q.items = append(q.items, item) }

// Peek returns the oldest item, which must exist.
func (q *Queue[T]) Peek() T { return q.items[q.head] }

// Pop removes and returns the oldest item, which must exist.
func (q *Queue[T]) Pop() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	if q.head++; 2*q.head >= len(q.items) {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	return item
}

// Drain empties the queue and returns its items.
func (q *Queue[T]) Drain() []T {
	items := q.items[q.head:]
	*q = Queue[T]{}
	return items
}
