package server

import "github.com/dorellpay/onelog/internal/prefetch"

// Prefetch implements prefetch.Loader, for the loop that is about to serve the connection.
func (f *framedConnection) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.LoadValue(f)
	case 1:
		prefetch.LoadValue(f.queue)
		prefetch.LoadValue(f.caller)
		prefetch.LoadValue(f.connection)
		prefetch.LoadEnd(f.frame[:0])
		prefetch.LoadEnd(f.spare[:0])
		prefetch.LoadEnd(f.calls)
		prefetch.LoadEnd(f.batch.Requests)
	case 2:
		prefetch.LoadValue(f.connection.clientSocket)
		prefetch.LoadValue(f.connection.memory.Requests)
		prefetch.LoadValue(f.caller.principal)
	}
}

// Prefetch implements prefetch.Loader, for the worker that is about to call Reply.
func (e *exchange) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.LoadValue(e)
	case 1:
		prefetch.LoadValue(e.batch)
	case 2:
		prefetch.LoadValue(e.batch.caller)
	case 3:
		prefetch.LoadValue(e.batch.connection)
		prefetch.LoadValue(e.batch.queue)
	case 4:
		prefetch.LoadValue(e.batch.connection.clientSocket)
	}
}
