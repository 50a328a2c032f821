package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"path"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	nodeServicePrefix = "/onelog.node.v1.Node/"
	// maxLoggedRequestSize excludes topologies from the audit log.
	maxLoggedRequestSize = 512
	// streamWorkerCount goroutines serve unary calls, so that their stacks grow once.
	streamWorkerCount = 64
)

// NewGRPCServer returns a server with the KV, health and reflection services.
// Any service that the caller adds is open only to nodes and administrators.
// tlsConfig is nil for plaintext. Its listener must come from WrapListener.
func (s *Server) NewGRPCServer(tlsConfig *tls.Config) *grpc.Server {
	grpcServer := rpc.NewServer(protocolDispatcher{rpc.NewCredentials(tlsConfig), s},
		grpc.UnaryInterceptor(s.interceptUnary), grpc.StreamInterceptor(s.interceptStream), grpc.NumStreamWorkers(streamWorkerCount))
	registrar := chargingRegistrar{server: s, target: grpcServer}
	onelogv1.RegisterKVServer(registrar, kvService{server: s})
	s.registerHealth(registrar)
	reflection.Register(grpcServer)
	return grpcServer
}

func getPrincipal(ctx context.Context) *security.Principal {
	remote, _ := peer.FromContext(ctx)
	return getAuthenticatedPrincipal(remote.AuthInfo)
}

func getAuthenticatedPrincipal(authentication credentials.AuthInfo) *security.Principal {
	if info, isTLS := authentication.(credentials.TLSInfo); isTLS {
		return security.GetPrincipal(&info.State)
	}
	return security.GetPrincipal(nil)
}

// isPublicMethod reports whether any certificate of the CA may call method.
func isPublicMethod(method string) bool {
	return strings.HasPrefix(method, "/onelog.v1.KV/") || strings.HasPrefix(method, "/grpc.health.") || strings.HasPrefix(method, "/grpc.reflection.")
}

// interceptUnary sees only the services that the caller has added.
func (s *Server) interceptUnary(ctx context.Context, in any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (out any, err error) {
	message, _ := in.(proto.Message)
	err = s.runPrivileged(ctx, info.FullMethod, message, func() error {
		out, err = handler(ctx, in)
		return err
	})
	return out, err
}

func (s *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if !isPublicMethod(info.FullMethod) {
		return s.runPrivileged(stream.Context(), info.FullMethod, nil, func() error { return handler(service, stream) })
	}
	if !s.callBytes.TryAcquire(streamOverhead) {
		return memoryError{errTooManyCalls}
	}
	defer s.callBytes.Release(streamOverhead)
	if info.FullMethod == onelogv1.KV_Stream_FullMethodName {
		if err := s.checkCaller(stream.Context(), info.FullMethod); err != nil {
			return err
		}
		return handler(service, stream)
	}
	charged := &chargedStream{ServerStream: stream, receiver: s.newMessageReceiver(stream.Context(), func() {})}
	defer charged.releaseMessage()
	return handler(service, charged)
}

func (s *Server) checkCaller(ctx context.Context, method string) error {
	if s.config.CheckCaller == nil || method == nodev1.Node_GetTopology_FullMethodName {
		return nil
	}
	return s.config.CheckCaller(ctx, getCallerProcess(ctx))
}

// checkRecipient refuses an administrative call whose caller has dialed another node's registered
// address. It admits the two calls by which a caller learns whom it has reached.
func (s *Server) checkRecipient(ctx context.Context, method string) error {
	dialed, nodeID := getAuthority(ctx), s.config.GetNodeID()
	if method == nodev1.Node_GetStatus_FullMethodName || method == nodev1.Node_GetTopology_FullMethodName || dialed == s.config.Dialer.Caller.RegisteredAddress {
		return nil
	}
	for _, other := range s.config.Node.LoadTopology().GetNodes() {
		if other.ClientAddress == dialed && other.Id != nodeID {
			return rpc.NewWrongNodeError(dialed, nodeID)
		}
	}
	return nil
}

// getAuthority returns the address that the caller has dialed.
func getAuthority(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, ":authority"), "")
}

func getCallerProcess(ctx context.Context) rpc.Process {
	return rpc.ParseProcess(func(key string) []string { return metadata.ValueFromIncomingContext(ctx, key) })
}

// runPrivileged authorizes, runs and logs an administrative call. Only streams
// carry values, and their messages are not logged: in is nil for them.
func (s *Server) runPrivileged(ctx context.Context, method string, in proto.Message, handle func() error) error {
	principal, c := getPrincipal(ctx), getConnection(ctx)
	c.beginRequest()
	defer c.endRequest()
	var err error
	if principal.IsPrivileged() {
		if err = cmp.Or(s.checkRecipient(ctx, method), s.checkCaller(ctx, method)); err == nil {
			err = handle()
		}
		if isRoutineCall(principal, method) {
			return err
		}
	} else {
		in, err = nil, status.Errorf(codes.PermissionDenied, "%s requires an administrator or node certificate, and %q is neither", method, principal.Name)
	}
	parameters := ""
	if in != nil && proto.Size(in) <= maxLoggedRequestSize {
		parameters = protojson.MarshalOptions{}.Format(in)
	}
	remote, _ := peer.FromContext(ctx)
	s.logAction(principal, remote.Addr.String(), method, status.Code(err).String(), slog.String("parameters", parameters))
	return err
}

// isRoutineCall reports whether a call is a query, or one node directing another.
// Without TLS a node cannot be told from an operator, so the method decides.
func isRoutineCall(principal *security.Principal, method string) bool {
	name, isNodeService := strings.CutPrefix(method, nodeServicePrefix)
	switch {
	case strings.HasPrefix(path.Base(method), "Get"), path.Base(method) == "Reconcile":
		return true
	case principal.IsUnauthenticated:
		return isNodeService && !strings.HasSuffix(name, "Join") && name != "ReadShard"
	default:
		return isNodeService && principal.IsNode
	}
}

func (s *Server) logAction(principal *security.Principal, address, action, result string, attributes ...slog.Attr) {
	s.config.Logger.LogAttrs(context.Background(), slog.LevelInfo, "administrative action", append([]slog.Attr{
		slog.String("action", action), slog.String("principal", principal.Name), slog.String("address", address), slog.String("result", result),
	}, attributes...)...)
}
