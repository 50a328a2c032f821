package eventloop

// isFull reports whether more sockets than those of eventCount events may have input.
func (p *poller) isFull(eventCount int) bool { return eventCount == len(p.events) }
