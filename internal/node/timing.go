package node

import "github.com/dorellpay/onelog/internal/transport"

// The timeouts of the package are multiples of transport.ResponseTimeout, which also bounds each query to
// another node. An unreachable node therefore delays a start no more than an unreachable peer does.
const (
	// progressTimeout ends a wait for work that makes no progress: a handover, a checksum or a snapshot's chunk.
	progressTimeout = 10 * transport.ResponseTimeout
	// maxLogStall is how long a sync may take before the node gives up its leaderships.
	maxLogStall = transport.ResponseTimeout / 2
)
