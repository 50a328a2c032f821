package node

import "github.com/dorellpay/onelog/internal/transport"

// The timeouts of the package are multiples of transport.ResponseTimeout, which also bounds each query to
// another node. An unreachable node therefore delays a start no more than an unreachable peer does.
//
// progressTimeout ends a wait for work that makes no progress: a handover, a checksum or a snapshot's chunk.
const progressTimeout = 10 * transport.ResponseTimeout
