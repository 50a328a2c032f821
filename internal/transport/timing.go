package transport

import "time"

// All timing of the package derives from these three values. See journal/failover.md.
const (
	// TickInterval is the time between heartbeats.
	TickInterval = 100 * time.Millisecond
	// silenceTimeout ends a connection on which nothing arrives. It exceeds the 300 ms for
	// which a host may stall a process, and leaves 70 of a failover's 400 ms to the election and the client.
	silenceTimeout = 330 * time.Millisecond
	// ResponseTimeout is the time that a running node gets for a handshake, a query or a cycle of a loop.
	ResponseTimeout = time.Second
)

const (
	// RequirementDuration is how long Peer.Require lasts.
	RequirementDuration = 20 * ResponseTimeout
	// maintenanceTicks separates the dials of a peer that is down, and the writes of the peers' positions.
	maintenanceTicks = int64(silenceTimeout / TickInterval)
	responseTicks    = int64(ResponseTimeout / TickInterval)
)
