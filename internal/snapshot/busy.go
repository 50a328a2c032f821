package snapshot

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// MaxShardReadCount bounds a node's ReadShard streams for commands, which leaves one of its four send slots to repairs.
// It has as many again for feeds, outside those slots.
const MaxShardReadCount = 3

// ErrBusy refuses a further ReadShard stream. The node ends the others if they stall, so a caller may wait for any time.
var ErrBusy = status.Error(codes.ResourceExhausted, "the node is sending shards to other commands")
