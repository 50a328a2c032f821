package server

import (
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/rpc"
)

// probeTimeout is short, because the callers of the probe server are unauthenticated and share few connections.
const probeTimeout = time.Second

// NewProbeServer returns a server with only /healthz and /readyz, for callers without a client certificate.
func (s *Server) NewProbeServer() *http.Server {
	mux := http.NewServeMux()
	s.registerProbes(mux)
	probeServer := &http.Server{
		Handler: mux, ReadTimeout: probeTimeout, WriteTimeout: 10 * probeTimeout, MaxHeaderBytes: rpc.MaxHeaderSize,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
	probeServer.SetKeepAlivesEnabled(false)
	return probeServer
}

func (s *Server) registerProbes(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReadiness)
}

func (s *Server) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	if !s.config.Node.IsReady() || s.config.Node.IsLagging() {
		writeJSON(w, http.StatusServiceUnavailable, jsonapi.Error{Code: "unavailable", Message: "node has not joined, has not caught up, or is stopping"})
		return
	}
	fmt.Fprintln(w, "ok")
}
