package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// discardTimeout bounds how long a refused body is read and discarded.
const discardTimeout = 2 * time.Second

// route is one method on one path of the data API.
type route struct {
	method string
	// A path that ends in a slash is followed by a key.
	path string
	// parameters are the query parameters other than timeout.
	parameters  []string
	maxBodySize int64
	decode      func(httpInput) (*onelogv1.Request, *onelogv1.Error)
	encode      func(http.ResponseWriter, *onelogv1.Request, *onelogv1.Response)
}

var routes = []route{
	{http.MethodGet, "/v1/kv/", []string{"consistency"}, 0, decodeGet, writeValue},
	{http.MethodHead, "/v1/kv/", []string{"consistency"}, 0, decodeGet, writeValue},
	{http.MethodPut, "/v1/kv/", []string{"ttl"}, request.MaxValueSize, decodePut, writeResult},
	{http.MethodDelete, "/v1/kv/", nil, 0, decodeDelete, writeResult},
	{http.MethodPost, "/v1/increment/", nil, 4 << 10, decodeIncrement, writeResult},
	{http.MethodPost, "/v1/cas/", nil, jsonapi.MaxDocumentSize, decodeCompareAndSet, writeResult},
	{http.MethodPost, "/v1/txn", nil, jsonapi.MaxDocumentSize, decodeTransaction, writeTransaction},
	{http.MethodGet, "/v1/scan", []string{"prefix", "start_after", "limit", "consistency"}, 0, decodeScan, writePage},
}

// findRoute returns the route of a request, or else the methods of its path.
func findRoute(method, escapedPath string) (found *route, allowedMethods []string) {
	for index := range routes {
		candidate := &routes[index]
		if escapedPath == candidate.path || strings.HasSuffix(candidate.path, "/") && strings.HasPrefix(escapedPath, candidate.path) {
			if candidate.method == method {
				return candidate, nil
			}
			allowedMethods = append(allowedMethods, candidate.method)
		}
	}
	return nil, allowedMethods
}

func (s *Server) serveData(w http.ResponseWriter, r *http.Request) {
	route, allowedMethods := findRoute(r.Method, r.URL.EscapedPath())
	switch {
	case route == nil && len(allowedMethods) == 0:
		writeUnknownPath(w, r)
		return
	case route == nil:
		slices.Sort(allowedMethods)
		allowed := strings.Join(allowedMethods, ", ")
		w.Header().Set("Allow", allowed)
		writeJSON(w, http.StatusMethodNotAllowed, jsonapi.Error{Code: "method_not_allowed", Message: fmt.Sprintf("method is %.20s, expected %s", r.Method, allowed)})
		return
	}
	startTime := time.Now()
	body, reservedBytes, failure := s.readBody(w, r, route)
	defer s.bodyBytes.Release(reservedBytes)
	if failure != nil {
		s.metrics.http.countResponses(request.NewRefusal(0, failure))
		refuseBody(w, r, failure)
		return
	}
	message, response := s.executeHTTP(r, route, body)
	s.metrics.http.observeResponse(response, startTime)
	// The server resets the deadline for the connection's next request.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	if response.Outcome == request.Applied {
		route.encode(w, message, response)
	} else {
		writeFailure(w, message, response)
	}
}

func (s *Server) executeHTTP(r *http.Request, route *route, body []byte) (*onelogv1.Request, *onelogv1.Response) {
	message, timeout, failure := route.decodeRequest(r, body)
	if failure != nil {
		return nil, request.NewRefusal(0, failure)
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	return message, s.executeRequest(ctx, security.GetPrincipal(r.TLS), message)
}

// readBody reads a body that fits the route and the budget. The caller must
// release reservedBytes from s.bodyBytes.
func (s *Server) readBody(w http.ResponseWriter, r *http.Request, route *route) (body []byte, reservedBytes int64, failure *onelogv1.Error) {
	switch reservedBytes = r.ContentLength; {
	case reservedBytes == 0:
		return nil, 0, nil
	case reservedBytes > route.maxBodySize:
		return nil, 0, request.NewTooLargeError("body size in bytes", int(reservedBytes), int(route.maxBodySize))
	case reservedBytes < 0:
		reservedBytes = route.maxBodySize
	}
	if !s.bodyBytes.TryAcquire(reservedBytes) {
		return nil, 0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, "concurrent request bodies exceed %d bytes", s.config.BufferBudget)
	}
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(transferTimeout))
	body, err := io.ReadAll(io.LimitReader(r.Body, route.maxBodySize+1))
	// A deadline that passed after the body would cancel the request's context.
	_ = controller.SetReadDeadline(time.Time{})
	if err != nil {
		failure = request.NewInvalidError("read request body: %v", err)
	} else if int64(len(body)) > route.maxBodySize {
		failure = request.NewTooLargeError("size in bytes of the chunks so far", len(body), int(route.maxBodySize))
	}
	return body, reservedBytes, failure
}

// refuseBody replies at once, and then discards the body for a while. Many clients
// read the reply only after they have sent everything, and would see a reset.
func refuseBody(w http.ResponseWriter, r *http.Request, failure *onelogv1.Error) {
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(discardTimeout))
	w.Header().Set("Connection", "close")
	writeRefusal(w, failure)
	if controller.Flush() == nil {
		_, _ = io.Copy(io.Discard, r.Body)
	}
}

func setETag(w http.ResponseWriter, version uint64) {
	if version != 0 {
		// Header.Set would spell it "Etag".
		w.Header()["ETag"] = []string{`"` + strconv.FormatUint(version, 10) + `"`}
	}
}

func writeValue(w http.ResponseWriter, _ *onelogv1.Request, response *onelogv1.Response) {
	result, header := response.Results[0], w.Header()
	// Heuristic caching would make a linearizable read stale.
	header.Set("Cache-Control", "no-store")
	if result.Version == 0 {
		writeJSON(w, http.StatusNotFound, jsonapi.NotFound)
		return
	}
	setETag(w, result.Version)
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(len(result.Value)))
	if result.ExpiresAtMs != 0 {
		header.Set("Expires-At", jsonapi.FormatExpiry(result))
	}
	_, _ = w.Write(result.Value)
}

func writeResult(w http.ResponseWriter, message *onelogv1.Request, response *onelogv1.Response) {
	setETag(w, response.Results[0].Version)
	writeJSON(w, http.StatusOK, jsonapi.NewResult(message.Operations[0], response.Results[0]))
}

func writeTransaction(w http.ResponseWriter, message *onelogv1.Request, response *onelogv1.Response) {
	writeJSON(w, http.StatusOK, jsonapi.NewTransaction(message, response))
}

func writePage(w http.ResponseWriter, _ *onelogv1.Request, response *onelogv1.Response) {
	w.Header().Set("Cache-Control", "no-store")
	writeJSON(w, http.StatusOK, jsonapi.NewPage(response))
}
