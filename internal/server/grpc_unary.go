package server

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/request"
)

// chargingRegistrar registers unary methods as streams of one message in each
// direction, which is the same protocol. A unary handler controls neither transfer.
type chargingRegistrar struct {
	server *Server
	target grpc.ServiceRegistrar
}

// RegisterService implements grpc.ServiceRegistrar.
func (r chargingRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	r.target.RegisterService(convertMethods(description, false, func(method grpc.MethodDesc) grpc.StreamHandler {
		return func(service any, stream grpc.ServerStream) error {
			err := r.server.serveUnary(service, stream, method.Handler)
			if refusal, isRefusal := errors.AsType[memoryError](err); isRefusal {
				response := request.NewRefusal(0, newMemoryError(refusal.cause))
				r.server.metrics.unary.countResponses(response)
				return newCallError(stream.Context(), response, method.MethodName == "Get" || method.MethodName == "Scan")
			}
			return err
		}
	}), implementation)
}

// AdministrativeRegistrar adds services to the result of NewGRPCServer. It registers their unary methods
// as streams, so that interceptStream can charge their messages before they are decoded.
type AdministrativeRegistrar struct{ Target grpc.ServiceRegistrar }

// RegisterService implements grpc.ServiceRegistrar.
func (r AdministrativeRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	r.Target.RegisterService(convertMethods(description, true, func(method grpc.MethodDesc) grpc.StreamHandler {
		return func(service any, stream grpc.ServerStream) error {
			out, err := method.Handler(service, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(out)
		}
	}), implementation)
}

// convertMethods makes a stream of each unary method.
// gRPC runs the stream interceptor only for one that streams in some direction.
func convertMethods(description *grpc.ServiceDesc, isIntercepted bool, newHandler func(grpc.MethodDesc) grpc.StreamHandler) *grpc.ServiceDesc {
	converted := *description
	converted.Methods, converted.Streams = nil, slices.Clone(description.Streams)
	for _, method := range description.Methods {
		converted.Streams = append(converted.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: newHandler(method), ServerStreams: isIntercepted})
	}
	return &converted
}

type unaryCallKey struct{}

// getUnaryCall takes the context of a unary method.
func getUnaryCall(ctx context.Context) *unaryCall { return ctx.Value(unaryCallKey{}).(*unaryCall) }

func (s *Server) serveUnary(service any, stream grpc.ServerStream, handler grpc.MethodHandler) error {
	receiver := s.newMessageReceiver(stream.Context(), nil)
	if !receiver.callBytes.TryAcquire(callOverhead) {
		return memoryError{errTooManyCalls}
	}
	defer receiver.callBytes.Release(callOverhead)
	receiver.enableTimeout()
	call := s.startUnaryCall(receiver.connection, getPrincipal(stream.Context()), &s.metrics.unary)
	defer call.releaseAll()
	out, err := handler(service, context.WithValue(stream.Context(), unaryCallKey{}, call), func(in any) error {
		messageBytes, err := receiver.receiveMessage(in.(proto.Message))
		if err == nil {
			call.requestBytes = messageBytes + smallResponseCharge
		}
		return err
	}, nil)
	if err != nil {
		return err
	}
	response, isEncodable := out.(encodableMessage)
	if !isEncodable || response.SizeVT() <= request.SmallResultSize {
		return stream.SendMsg(out)
	}
	sender := newMessageSender(stream, call.connection)
	return cmp.Or(sender.sendMessage(response, 0, 0), sender.waitUntilWritten())
}
