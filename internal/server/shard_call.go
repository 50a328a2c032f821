package server

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// shardCall is a request of one shard's leader on its way to another's. It goes to the local node first, and then to
// the router of its class. Each class has its own connections, and its own memory at both of their ends, so a call
// never waits for memory that a client's request holds while it waits for that call.
type shardCall struct {
	ctx     context.Context
	view    *clusterView
	class   request.Class
	shard   uint32
	message *onelogv1.Request
	done    func(*onelogv1.Response)
}

// SendCall implements node.CallSender.
func (s *Server) SendCall(ctx context.Context, class request.Class, shard uint32, message *onelogv1.Request, done func(*onelogv1.Response)) {
	call := &shardCall{ctx: ctx, view: s.loadView(), class: class, shard: shard, message: message, done: done}
	switch {
	case call.view == nil:
		done(request.NewRefusal(message.Id, newNotJoinedError()))
	case call.view.isLedElsewhere(shard):
		call.submitToRouter()
	default:
		s.config.Node.Submit([]node.Call{{Shard: shard, Class: class, Request: message, Sink: call, Context: ctx}})
	}
}

// Reply implements node.Sink. An unknown outcome of a write is final, because the router could later report "not applied".
func (c *shardCall) Reply(local *onelogv1.Response) {
	if local.Error == nil || !shouldForward(c.message, local) || local.Outcome == request.Unknown && !request.IsRead(c.message) {
		c.done(local)
		return
	}
	if local.Error.LeaderNodeId != 0 {
		c.view.redirectTimes[c.shard].Store(new(time.Now()))
	}
	c.submitToRouter()
}

func (c *shardCall) submitToRouter() {
	// The copy frees the whole message that the response has arrived in.
	c.view.routers[c.class].Submit(c.ctx, c.message, func(response *onelogv1.Response) { c.done(response.CloneVT()) })
}
