package server

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// shardCall is a request of one shard's leader on its way to another's. It goes to the local node if that leads, and else to
// the router of its class. Each class has its own connections, and its own memory at both of their ends, so a call
// never waits for memory that a client's request holds while it waits for that call.
type shardCall struct {
	ctx     context.Context
	router  *router.Router
	message *onelogv1.Request
	done    func(*onelogv1.Response)
}

// SendCall implements node.CallSender.
func (s *Server) SendCall(ctx context.Context, class request.Class, shard uint32, message *onelogv1.Request, done func(*onelogv1.Response)) {
	switch view := s.loadView(); {
	case view == nil:
		done(request.NewRefusal(message.Id, newNotJoinedError()))
	case s.config.Leaders.GetLeader(shard).NodeID != s.config.GetNodeID():
		submitCall(ctx, view.routers[class], message, done)
	default:
		call := &shardCall{ctx: ctx, router: view.routers[class], message: message, done: done}
		s.config.Node.Submit([]node.Call{{Shard: shard, Class: class, Request: message, Sink: call, Context: ctx}})
	}
}

// FindLeader implements node.Config.FindLeader.
func (s *Server) FindLeader(class request.Class, shard uint32) (nodeID uint32) {
	view := s.loadView()
	if nodeID = s.config.Leaders.GetLeader(shard).NodeID; view == nil || nodeID == s.config.GetNodeID() {
		return nodeID
	}
	return view.routers[class].GetLeaderNodeID(shard)
}

// serveMesh hands the connection of another node's direct calls to the local node.
func (s *Server) serveMesh(secured net.Conn, principal *security.Principal, preamble rpc.Preamble) error {
	if preamble.Caller.ID == "" || !principal.MayBeNode() || s.config.AcceptMesh == nil {
		return errors.New("only a node may send steps of transactions")
	}
	if err := s.checkPreamble(preamble); err != nil {
		return err
	}
	_ = secured.SetDeadline(time.Time{})
	// The connection is never closed for being idle.
	secured.LocalAddr().(connectionAddress).connection.beginRequest()
	return s.config.AcceptMesh(secured)
}

// Reply implements node.Sink. An unknown outcome of a write is final, because the router could later report "not applied".
func (c *shardCall) Reply(local *onelogv1.Response) {
	if local.Error == nil || local.Error.Reason == request.ReasonKeyLocked || !shouldForward(c.message, local) || local.Outcome == request.Unknown && !request.IsRead(c.message) {
		c.done(local)
		return
	}
	submitCall(c.ctx, c.router, c.message, c.done)
}

func submitCall(ctx context.Context, classRouter *router.Router, message *onelogv1.Request, done func(*onelogv1.Response)) {
	if !slices.ContainsFunc(message.Operations, request.CopiesValue) && message.Step != nil {
		// The response has no bytes of the message that it arrives in.
		classRouter.Submit(ctx, message, done)
		return
	}
	// The copy frees that whole message.
	classRouter.Submit(ctx, message, func(response *onelogv1.Response) { done(response.CloneVT()) })
}
