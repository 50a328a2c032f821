package rpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
)

// RelayedConnection sends the unary calls for the node at Address through Relay. It opens streams on the embedded, direct connection.
type RelayedConnection struct {
	grpc.ClientConnInterface
	Relay   grpc.ClientConnInterface
	Address string
}

// Invoke implements grpc.ClientConnInterface.
func (r RelayedConnection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	encoded, err := proto.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	response, err := adminv1.NewAdminClient(r.Relay).RelayCall(ctx, &adminv1.RelayCallRequest{ClientAddress: r.Address, Method: method, Request: encoded}, options...)
	if err != nil {
		return err
	}
	return Decode(response.Reply, reply.(proto.Message))
}
