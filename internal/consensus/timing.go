package consensus

import "github.com/dorellpay/onelog/internal/transport"

// A replica's timeouts are multiples of these values. None of them runs in a failover
// that meets no second fault: see journal/failover.md.
const (
	// TickInterval is the time between calls of Tick.
	TickInterval = transport.TickInterval / 2
	// AuditInterval is the time between calls of Audit.
	AuditInterval = transport.RequirementDuration / 4
	// retryTicks is the time that a round of messages gets, with its syncs, before it is repeated or abandoned.
	retryTicks = 4
	// stableTicks is how long a state must last before leadership follows it.
	stableTicks = int(transport.ResponseTimeout / TickInterval)
)
