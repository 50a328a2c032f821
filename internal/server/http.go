package server

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	dataPathPrefix = "/v1/"
	// transferTimeout bounds the transfer of a request's body, and of its reply.
	transferTimeout = 30 * time.Second
)

// NewHTTPServer returns the server of the HTTP port. administrative serves the
// paths that the API does not define, for nodes and administrators only. This
// method adds /debug/pprof/ to it. allowedHosts are the names, with or without a
// port, that the Host of a request without TLS may have. Its listener must come
// from WrapListener.
func (s *Server) NewHTTPServer(administrative *http.ServeMux, allowedHosts ...string) *http.Server {
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace} {
		administrative.HandleFunc("/debug/pprof/"+name, func(w http.ResponseWriter, r *http.Request) {
			s.logAction(security.GetPrincipal(r.TLS), r.RemoteAddr, r.URL.EscapedPath(), "started")
			handler(w, r)
		})
	}
	mux := http.NewServeMux()
	s.registerProbes(mux)
	// A collection occupies every worker, and compression would take about 1 MiB for each concurrent scrape.
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{CoalesceGather: true, DisableCompression: true}))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { s.serveAdministrative(w, r, administrative) })

	// A page of another site must not write through a browser's certificate or
	// its access to loopback.
	crossOrigin := http.NewCrossOriginProtection()
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := getHTTPConnection(r)
			c.beginRequest()
			defer c.endRequest()
			if !c.isLogged.Load() {
				c.isLogged.Store(true)
				s.logConnection(security.GetPrincipal(r.TLS), r.RemoteAddr, "http")
			}
			if c.listener.isFull() {
				// Busy connections take turns with those that wait for admission.
				w.Header().Set("Connection", "close")
			}
			w.Header().Set("X-Content-Type-Options", "nosniff")
			switch err := crossOrigin.Check(r); {
			case !isAllowedHost(r, allowedHosts):
				writeJSON(w, http.StatusMisdirectedRequest, jsonapi.Error{Code: "unknown_host", Message: fmt.Sprintf(
					"Host %.100q is not an IP address, localhost, the node's advertised host or one of its --http-allowed-hosts", r.Host)})
			case err != nil:
				writeRefusal(w, r, request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%v", err))
			case strings.HasPrefix(r.URL.EscapedPath(), dataPathPrefix):
				// ServeMux would redirect keys such as "a//b" and "..".
				s.serveData(w, r)
			default:
				mux.ServeHTTP(w, r)
			}
		}),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    rpc.MaxHeaderSize,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
}

func (s *Server) serveAdministrative(w http.ResponseWriter, r *http.Request, administrative *http.ServeMux) {
	principal := security.GetPrincipal(r.TLS)
	switch _, pattern := administrative.Handler(r); {
	case pattern == "":
		writeUnknownPath(w, r)
	case !principal.IsPrivileged():
		s.logDeniedAction(principal, r.RemoteAddr, pattern)
		writeRefusal(w, r, request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"this path requires an administrator certificate, and %q is not one", principal.Name))
	default:
		administrative.ServeHTTP(w, r)
	}
}

// writeUnknownPath uses a code that differs from that of an absent key.
func writeUnknownPath(w http.ResponseWriter, r *http.Request) {
	writeJSON(w, http.StatusNotFound, jsonapi.Error{Code: "unknown_path", Message: fmt.Sprintf("%.20s %.200q is not part of the API", r.Method, r.URL.EscapedPath())})
}

func writeRefusal(w http.ResponseWriter, r *http.Request, failure *onelogv1.Error) {
	writeFailure(w, r, nil, request.NewRefusal(0, failure))
}

// writeFailure writes a response whose outcome is not applied.
func writeFailure(w http.ResponseWriter, r *http.Request, message *onelogv1.Request, response *onelogv1.Response) {
	if code := getStatusCodes(response).http; code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	ownOutcome := response.Outcome
	if isReplayableWrite(r, message) {
		markReplayUnknown(response)
	}
	failure := jsonapi.NewError(message, response)
	if response.Outcome != ownOutcome {
		failure.TransmissionOutcome = request.FormatOutcome(ownOutcome)
	}
	writeJSON(w, getStatusCodes(response).http, failure)
}

func writeJSON(w http.ResponseWriter, code int, reply jsonapi.Reply) {
	// Replies always marshal, and a write fails only if the client has gone.
	w.Header().Set("Content-Type", "application/json")
	if large, isLarge := w.(largeReplyWriter); isLarge {
		w.WriteHeader(code)
		buffered := bufio.NewWriterSize(w, min(large.resultSize, maxReplyBufferSize))
		reply.WriteJSON(buffered)
		_ = buffered.WriteByte('\n')
		_ = buffered.Flush()
		return
	}
	body, _ := json.Marshal(reply)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
	w.WriteHeader(code)
	_, _ = w.Write(append(body, '\n'))
}
