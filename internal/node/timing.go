package node

import "github.com/dorellpay/onelog/internal/node/transfer"

// progressTimeout ends a wait for work that makes no progress, such as a handover or a checksum. Like all timeouts of
// the package, it is a multiple of transport.ResponseTimeout, which also bounds each query to another node. An
// unreachable node therefore delays a start no more than an unreachable peer does.
const progressTimeout = transfer.ProgressTimeout
