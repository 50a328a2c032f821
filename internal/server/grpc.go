package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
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
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	nodeServicePrefix = "/onelog.node.v1.Node/"
	reflectionPrefix  = "/grpc.reflection."
	// maxLoggedRequestSize excludes topologies from the audit log.
	maxLoggedRequestSize = 512
	// streamWorkerCount goroutines serve unary calls, so that their stacks grow once.
	streamWorkerCount = 64
)

// NewGRPCServer returns a server with the KV, Feed, health and reflection services.
// Any service that the caller adds, through AdministrativeRegistrar, is open only to nodes and administrators, but for isBackupMethod.
// tlsConfig is nil for plaintext. Its listener must come from WrapListener.
func (s *Server) NewGRPCServer(tlsConfig *tls.Config) *grpc.Server {
	grpcServer := rpc.NewServer(protocolDispatcher{loggingCredentials{rpc.NewCredentials(tlsConfig), s}, s},
		grpc.InTapHandle(s.authorizeCall), grpc.StreamInterceptor(s.interceptStream), grpc.NumStreamWorkers(streamWorkerCount))
	registrar := chargingRegistrar{server: s, target: grpcServer}
	onelogv1.RegisterKVServer(registrar, kvService{server: s})
	onelogv1.RegisterFeedServer(registrar, feedService{server: s})
	s.registerHealth(registrar)
	reflection.Register(grpcServer)
	return grpcServer
}

func getPrincipal(ctx context.Context) *security.Principal {
	remote, _ := peer.FromContext(ctx)
	return getAuthenticatedPrincipal(remote.AuthInfo)
}

func getAuthenticatedPrincipal(authentication credentials.AuthInfo) *security.Principal {
	return security.GetPrincipal(getTLSState(authentication))
}

// getTLSState returns nil without TLS.
func getTLSState(authentication credentials.AuthInfo) *tls.ConnectionState {
	if info, isTLS := authentication.(credentials.TLSInfo); isTLS {
		return &info.State
	}
	return nil
}

// isPublicMethod reports whether any certificate of the CA may call method.
func isPublicMethod(method string) bool {
	return strings.HasPrefix(method, "/onelog.v1.") || strings.HasPrefix(method, "/grpc.health.") || strings.HasPrefix(method, reflectionPrefix)
}

// isBackupMethod reports whether the role backup may call method. None of these changes data, members or the topology.
func isBackupMethod(method string) bool {
	switch method {
	case nodev1.Node_GetStatus_FullMethodName, nodev1.Node_GetTopology_FullMethodName, adminv1.Admin_GetPlan_FullMethodName,
		nodev1.Node_ReadShard_FullMethodName, nodev1.Node_RetainLog_FullMethodName, nodev1.Archive_WriteSnapshot_FullMethodName,
		nodev1.Log_ReadLog_FullMethodName, nodev1.Cuts_WatchCuts_FullMethodName:
		return true
	}
	return false
}

// authorizeCall refuses an administrative call by its headers, before gRPC reads or decodes its message. It must not block.
func (s *Server) authorizeCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	if isPublicMethod(info.FullMethodName) {
		return ctx, nil
	}
	principal := getPrincipal(ctx)
	if principal.IsPrivileged() || principal.IsBackup && isBackupMethod(info.FullMethodName) {
		return ctx, nil
	}
	method := fmt.Sprintf("%.200s", info.FullMethodName)
	remote, _ := peer.FromContext(ctx)
	s.logDeniedAction(principal, remote.Addr.String(), method)
	return ctx, status.Errorf(codes.PermissionDenied, "%s requires an administrator or node certificate, and %q is neither", method, principal.Name)
}

func (s *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	handle := func(stream grpc.ServerStream) error { return handler(service, stream) }
	switch method, ctx := info.FullMethod, stream.Context(); {
	case method == onelogv1.KV_Stream_FullMethodName:
		account := s.callBytes.getAccount(ctx)
		if !account.TryAcquire(streamOverhead) {
			return memoryError{errTooManyCalls}
		}
		defer account.Release(streamOverhead)
		if err := s.checkCaller(ctx, method); err != nil {
			return err
		}
		return handle(stream)
	case method == onelogv1.Feed_ReadChanges_FullMethodName:
		return s.runChargedStream(stream, s.callBytes, streamOverhead, rpc.MaxMessageSize, handle)
	// The replies of health and reflection repeat the request, and are not charged.
	case strings.HasPrefix(method, reflectionPrefix):
		return s.runChargedStream(stream, s.callBytes, reflectionOverhead, smallMessageSize, handle)
	case isPublicMethod(method):
		return s.runChargedStream(stream, s.callBytes, streamOverhead, smallMessageSize, handle)
	}
	calls, responses, maxSize := s.backupCallBytes, s.backupResponseBytes, maxBackupMessageSize
	if getPrincipal(stream.Context()).IsPrivileged() {
		calls, responses, maxSize = s.privilegedCallBytes, s.privilegedCallBytes, rpc.MaxMessageSize
	}
	return s.runPrivileged(stream.Context(), info.FullMethod, func() (any, error) {
		var recorder recordingStream
		err := s.runChargedStream(stream, calls, streamOverhead, maxSize, func(charged grpc.ServerStream) error {
			// The messages of a client's stream carry values.
			if !info.IsClientStream {
				recorder.ServerStream, charged = charged, &recorder
			}
			return runResponseStream(charged, responses, handle)
		})
		return recorder.request, err
	})
}

// recordingStream keeps the request of a call that streams only its responses.
type recordingStream struct {
	grpc.ServerStream
	request any
}

func (s *recordingStream) RecvMsg(message any) error {
	s.request = message
	return s.ServerStream.RecvMsg(message)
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

// runPrivileged runs and logs an administrative call that authorizeCall has admitted. handle returns the request to log, or nil.
func (s *Server) runPrivileged(ctx context.Context, method string, handle func() (in any, err error)) error {
	principal, c := getPrincipal(ctx), getConnection(ctx)
	c.beginRequest()
	defer c.endRequest()
	var in any
	err := cmp.Or(s.checkRecipient(ctx, method), s.checkCaller(ctx, method))
	if err == nil {
		in, err = handle()
	}
	isRepeat := c.recordLogCall(method)
	if isRoutineCall(principal, method) || isRepeat {
		return err
	}
	parameters := ""
	if message, isMessage := in.(proto.Message); isMessage && proto.Size(message) <= maxLoggedRequestSize {
		parameters = protojson.MarshalOptions{}.Format(message)
	}
	remote, _ := peer.FromContext(ctx)
	s.logAction(principal, remote.Addr.String(), method, status.Code(err).String(), slog.String("parameters", parameters))
	return err
}

// recordLogCall reports whether the connection has made a call before that a backup makes several times a second.
func (c *connection) recordLogCall(method string) (isRepeat bool) {
	switch method {
	case nodev1.Log_ReadLog_FullMethodName:
		return c.hasReadLog.Swap(true)
	case nodev1.Node_RetainLog_FullMethodName:
		return c.hasRetainedLog.Swap(true)
	}
	return false
}

// isRoutineCall reports whether a call is a query, or one node directing another.
// Without TLS a node cannot be told from an operator, so the method decides.
func isRoutineCall(principal *security.Principal, method string) bool {
	name, isNodeService := strings.CutPrefix(method, nodeServicePrefix)
	switch {
	case strings.HasPrefix(path.Base(method), "Get"):
		return true
	case path.Base(method) == "Reconcile", path.Base(method) == "RelayCall":
		return principal.MayBeNode()
	case principal.IsUnauthenticated:
		return isNodeService && !strings.HasSuffix(name, "Join") && name != "ReadShard"
	default:
		return isNodeService && principal.IsNode
	}
}
