package server

import (
	"context"
	"log/slog"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/dorellpay/onelog/internal/server/security"
)

const actionMessage = "administrative action"

// loggingCredentials logs each completed handshake of the client port.
type loggingCredentials struct {
	credentials.TransportCredentials
	server *Server
}

func (c loggingCredentials) ServerHandshake(plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ServerHandshake(plain)
	if err == nil {
		c.server.logConnection(getAuthenticatedPrincipal(info), plain.RemoteAddr().String(), "client")
	}
	return secured, info, err
}

func (s *Server) logConnection(principal *security.Principal, address, port string) {
	s.config.AccessLog.LogEvent("connection accepted", principal, address, slog.String("port", port))
}

func (s *Server) logAction(principal *security.Principal, address, action, result string, attributes ...slog.Attr) {
	s.config.Logger.LogAttrs(context.Background(), slog.LevelInfo, actionMessage, append(describeAction(principal, address, action, result), attributes...)...)
}

func describeAction(principal *security.Principal, address, action, result string) []slog.Attr {
	return []slog.Attr{slog.String("action", action), slog.String("principal", principal.Name), slog.String("address", address), slog.String("result", result)}
}

// logDeniedAction logs the refusal of an administrative call or path.
func (s *Server) logDeniedAction(principal *security.Principal, address, action string) {
	s.config.AccessLog.LogLimited(actionMessage, principal, describeAction(principal, address, action, "PermissionDenied")...)
}

// logDeniedRequest omits the error, which names a key.
func (s *Server) logDeniedRequest(principal *security.Principal, source *connection) {
	s.config.AccessLog.LogEvent("request denied", principal, source.RemoteAddr().String())
}
