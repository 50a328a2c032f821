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

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	recordPath = "/v1/kv/"
	// discardTimeout bounds how long a refused body is read and discarded.
	discardTimeout = 2 * time.Second
)

// route is one method on one path of the data API.
type route struct {
	method string
	// A path that ends in a slash is followed by a key.
	path string
	// parameters are the query parameters other than timeout.
	parameters  []string
	maxBodySize int64
	decode      func(httpInput) (*onelogv1.Request, *onelogv1.Error)
	encode      func(http.ResponseWriter, *http.Request, *onelogv1.Request, *onelogv1.Response)
}

var routes = []route{
	{http.MethodGet, recordPath, []string{"consistency"}, 0, decodeGet, writeValue},
	{http.MethodHead, recordPath, []string{"consistency"}, 0, decodeGet, writeValue},
	{http.MethodPut, recordPath, []string{"ttl"}, request.MaxValueSize, decodePut, writeResult},
	{http.MethodDelete, recordPath, nil, 0, decodeDelete, writeResult},
	{http.MethodDelete, "/v1/partition/", nil, 0, decodeErase, writeResult},
	{http.MethodPost, "/v1/increment/", nil, 4 << 10, decodeIncrement, writeResult},
	{http.MethodPost, "/v1/cas/", nil, jsonapi.MaxDocumentSize, decodeCompareAndSet, writeResult},
	{http.MethodPost, "/v1/append/", []string{"ttl"}, request.MaxValueSize, decodeAppend, writeResult},
	{http.MethodPost, "/v1/resolve/", nil, 0, decodeResolve, writeResolution},
	{http.MethodPost, "/v1/txn", nil, jsonapi.MaxDocumentSize, decodeTransaction, writeTransaction},
	{http.MethodGet, "/v1/scan", []string{"prefix", "start_after", "end_before", "reverse", "limit", "consistency", "allow_empty"}, 0, decodeScan, writePage},
	{method: http.MethodGet, path: feedPath, parameters: feedParameters},
	{method: http.MethodPost, path: feedPath, parameters: feedParameters},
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
	if err := s.checkClusterID(r.Header.Values(rpc.ClusterIDHeader)); status.Code(err) == codes.Unavailable {
		writeRefusal(w, r, newNotJoinedError())
		return
	} else if err != nil {
		writeJSON(w, http.StatusMisdirectedRequest, jsonapi.Error{Code: "wrong_cluster", Message: status.Convert(err).Message()})
		return
	}
	if coding := findContentCoding(r.Header); coding != "" {
		w.Header().Set("Accept-Encoding", "identity")
		writeJSON(w, http.StatusUnsupportedMediaType, jsonapi.NewError(nil, request.NewRefusal(0,
			request.NewInvalidError("Content-Encoding %.40q is not supported: send the body without it", coding))))
		return
	}
	if route.path == feedPath {
		s.serveHTTPFeed(w, r, route)
		return
	}
	ctx, call := r.Context(), s.startUnaryCall(getHTTPConnection(r), security.GetPrincipal(r.TLS), &s.metrics.http)
	defer call.releaseAll()
	// The timeout also bounds the body's wait for memory. A failure is reported after the body, which keeps the connection usable.
	query, timeout, queryFailure := route.parseQuery(r.URL.RawQuery)
	if timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	body, failure := readBody(ctx, w, r, route, call)
	if failure != nil {
		s.metrics.http.countResponses(request.NewRefusal(0, failure))
		refuseBody(w, r, failure)
		return
	}
	var message *onelogv1.Request
	if failure = queryFailure; failure == nil {
		message, failure = route.decodeRequest(r, query, body)
	}
	var response *onelogv1.Response
	if failure != nil {
		message, response = nil, call.refuseRequest(failure)
	} else {
		response = call.executeRequest(ctx, message)
	}
	// The server resets the deadline for the connection's next request.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	if size := request.GetResultSize(response); size > request.SmallResultSize {
		w = largeReplyWriter{ResponseWriter: w, stallTimer: call.connection.newStallTimer(), resultSize: size}
	}
	if response.IsReplayed {
		w.Header().Set("Idempotent-Replayed", "true")
	}
	if response.Outcome == request.Applied {
		route.encode(w, r, message, response)
	} else {
		writeFailure(w, r, message, response)
	}
}

// refuseBody replies at once, and then discards the body for a while. Many clients
// read the reply only after they have sent everything, and would see a reset.
func refuseBody(w http.ResponseWriter, r *http.Request, failure *onelogv1.Error) {
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(discardTimeout))
	w.Header().Set("Connection", "close")
	writeRefusal(w, r, failure)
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

func writeValue(w http.ResponseWriter, r *http.Request, _ *onelogv1.Request, response *onelogv1.Response) {
	result, header := response.Results[0], w.Header()
	// Heuristic caching would make a linearizable read stale.
	header.Set("Cache-Control", "no-store")
	if result.Version == 0 {
		writeJSON(w, http.StatusNotFound, jsonapi.NotFound)
		return
	}
	setETag(w, result.Version)
	// decodeRequest has validated the headers. The order is that of RFC 9110, section 13.2.2.
	switch conditions, _ := parsePreconditions(r.Header); {
	case !conditions.ifMatch.containsVersion(result.Version):
		outcome := request.FormatOutcome(request.ConditionFailed)
		writeJSON(w, http.StatusPreconditionFailed, jsonapi.Error{
			Code: outcome, Outcome: outcome, Message: fmt.Sprintf("the version is %d, which If-Match excludes", result.Version), Record: &jsonapi.Record{Version: &result.Version},
		})
		return
	case !conditions.ifNoneMatch.containsVersion(result.Version):
		w.WriteHeader(http.StatusNotModified)
		return
	}
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(len(result.Value)))
	if result.ExpiresAtMs != 0 {
		header.Set("Expires-At", jsonapi.FormatExpiry(result))
	}
	_, _ = w.Write(result.Value)
}

func writeResult(w http.ResponseWriter, _ *http.Request, message *onelogv1.Request, response *onelogv1.Response) {
	setETag(w, response.Results[0].Version)
	writeJSON(w, http.StatusOK, jsonapi.NewResult(message.Operations[0], response.Results[0]))
}

func writeTransaction(w http.ResponseWriter, _ *http.Request, message *onelogv1.Request, response *onelogv1.Response) {
	writeJSON(w, http.StatusOK, jsonapi.NewTransaction(message, response))
}

func writeResolution(w http.ResponseWriter, _ *http.Request, _ *onelogv1.Request, response *onelogv1.Response) {
	writeJSON(w, http.StatusOK, jsonapi.NewResolution(response))
}

func writePage(w http.ResponseWriter, _ *http.Request, _ *onelogv1.Request, response *onelogv1.Response) {
	w.Header().Set("Cache-Control", "no-store")
	writeJSON(w, http.StatusOK, jsonapi.NewPage(response))
}
