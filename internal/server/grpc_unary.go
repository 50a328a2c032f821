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

// AdministrativeRegistrar adds services to the result of NewGRPCServer. It registers the unary methods that the
// role backup may call as streams, so that interceptStream can charge their messages before they are decoded.
type AdministrativeRegistrar struct{ Target grpc.ServiceRegistrar }

// RegisterService implements grpc.ServiceRegistrar.
func (r AdministrativeRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	r.Target.RegisterService(convertMethods(description, true, func(method grpc.MethodDesc) grpc.StreamHandler {
		if !isBackupMethod("/" + description.ServiceName + "/" + method.MethodName) {
			return nil
		}
		return func(service any, stream grpc.ServerStream) error {
			out, err := method.Handler(service, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(out)
		}
	}), implementation)
}

// convertMethods makes a stream of each unary method for which newHandler returns a handler.
// gRPC runs the stream interceptor only for one that streams in some direction.
func convertMethods(description *grpc.ServiceDesc, isIntercepted bool, newHandler func(grpc.MethodDesc) grpc.StreamHandler) *grpc.ServiceDesc {
	converted := *description
	converted.Methods, converted.Streams = nil, slices.Clone(description.Streams)
	for _, method := range description.Methods {
		if handler := newHandler(method); handler != nil {
			converted.Streams = append(converted.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: handler, ServerStreams: isIntercepted})
		} else {
			converted.Methods = append(converted.Methods, method)
		}
	}
	return &converted
}

type unaryCallKey struct{}

// getUnaryCall takes the context of a unary method.
func getUnaryCall(ctx context.Context) *unaryCall { return ctx.Value(unaryCallKey{}).(*unaryCall) }

func (s *Server) serveUnary(service any, stream grpc.ServerStream, handler grpc.MethodHandler) error {
	if !s.callBytes.TryAcquire(callOverhead) {
		return memoryError{errTooManyCalls}
	}
	defer s.callBytes.Release(callOverhead)
	receiver := s.newMessageReceiver(stream.Context(), nil)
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

// chargedStream is a stream of the health, reflection or feed service, or of the role backup.
type chargedStream struct {
	grpc.ServerStream
	receiver messageReceiver
	// requestBytes is the charge of the last message.
	requestBytes int64
}

func (s *Server) newChargedStream(stream grpc.ServerStream, maxSize int, isBackup bool) *chargedStream {
	charged := &chargedStream{ServerStream: stream, receiver: s.newMessageReceiver(stream.Context(), func() {})}
	charged.receiver.maxSize = maxSize
	if isBackup {
		// Such a stream keeps its charge for as long as it is open, so it shares no budget with clients.
		charged.receiver.connection = &connection{clientSocket: charged.receiver.connection.clientSocket, memory: s.backupPools.NewConnection()}
		charged.receiver.callBytes = s.backupCallBytes
	}
	charged.receiver.enableTimeout()
	return charged
}

func (s *chargedStream) RecvMsg(message any) error {
	s.releaseMessage()
	messageBytes, err := s.receiver.receiveMessage(message.(proto.Message))
	if err == nil {
		s.requestBytes = messageBytes + smallResponseCharge
	}
	return err
}

func (s *chargedStream) releaseMessage() {
	s.receiver.connection.memory.Requests.Release(s.requestBytes)
	s.requestBytes = 0
}
