// Package wakeup signals a goroutine that waits on a channel of capacity 1.
package wakeup

// Signal never blocks. Signals that precede the next receive count as one.
func Signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
