package server

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/dorellpay/onelog/internal/feed"
	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const feedPath = "/v1/changes"

var (
	feedParameters = []string{"prefix", "cursor", "from_snapshot", "consumer_index", "consumer_count"}
	feedHTTPCodes  = map[string]int{
		feed.CodeInvalid: http.StatusBadRequest, feed.CodePermissionDenied: http.StatusForbidden,
		feed.CodeCursorExpired: http.StatusGone, feed.CodeHistoryChanged: http.StatusConflict,
		feed.CodeOverloaded: http.StatusTooManyRequests, feed.CodeUnavailable: http.StatusServiceUnavailable,
	}
)

// serveHTTPFeed reports a failure by the status, or after the first batch as the last line.
func (s *Server) serveHTTPFeed(w http.ResponseWriter, r *http.Request, route *route) {
	var lines []byte
	failure := s.serveFeed(r.Context(), feedCall{
		connection: getHTTPConnection(r), principal: security.GetPrincipal(r.TLS), certificate: getCertificateID(r.TLS),
		receive: func() (*onelogv1.ChangesRequest, error) { return decodeFeedRequest(w, r, route) },
		send: func(batch *onelogv1.ChangeBatch) error {
			if lines == nil {
				w.Header().Set("Content-Type", "application/x-ndjson")
				w.Header().Set("Cache-Control", "no-store")
			}
			lines = jsonapi.AppendChangeLines(lines[:0], batch, true)
			_, err := w.Write(lines)
			return cmp.Or(err, http.NewResponseController(w).Flush())
		},
	})
	reply := jsonapi.Error{Code: failure.Code, Message: failure.Message}
	if lines == nil {
		writeJSON(w, feedHTTPCodes[failure.Code], reply)
		return
	}
	_, _ = w.Write(jsonapi.EncodeErrorLine(reply))
	_ = http.NewResponseController(w).Flush()
	// A feed has no regular end, so that a client which ignores the line fails too.
	panic(http.ErrAbortHandler)
}

// decodeFeedRequest takes the cursor of a POST from its body, because that of many shards exceeds the limit of the headers.
func decodeFeedRequest(w http.ResponseWriter, r *http.Request, route *route) (*onelogv1.ChangesRequest, error) {
	query, _, failure := route.parseQuery(r.URL.RawQuery)
	switch {
	case failure != nil:
		return nil, errors.New(failure.Message)
	case query.Has("timeout"):
		return nil, errors.New("a feed has no timeout: close the connection to end it")
	case r.Method == http.MethodPost && query.Has("cursor"):
		return nil, errors.New("the cursor of a POST is its body")
	case query.Has("cursor") && query.Get("cursor") == "":
		// An unset variable would otherwise skip to the present.
		return nil, errors.New("the cursor is empty: omit the parameter to start now")
	}
	message := &onelogv1.ChangesRequest{Prefix: []byte(query.Get("prefix")), Cursor: query.Get("cursor")}
	if r.Method == http.MethodPost {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFeedRequestSize))
		if err != nil || len(body) == 0 {
			return nil, fmt.Errorf("read the cursor from the body: %w", cmp.Or(err, io.ErrUnexpectedEOF))
		}
		message.Cursor = string(body)
	}
	var err error
	if query.Has("from_snapshot") {
		if message.FromSnapshot, err = strconv.ParseBool(query.Get("from_snapshot")); err != nil {
			return nil, fmt.Errorf("from_snapshot is %.20q, expected true or false", query.Get("from_snapshot"))
		}
	}
	return message, cmp.Or(parseCount(query, "consumer_index", &message.ConsumerIndex), parseCount(query, "consumer_count", &message.ConsumerCount))
}

func parseCount(query url.Values, name string, count *uint32) error {
	if !query.Has(name) {
		return nil
	}
	value, err := strconv.ParseUint(query.Get(name), 10, 32)
	if err != nil {
		return fmt.Errorf("%s is %.20q, expected a non-negative integer", name, query.Get(name))
	}
	*count = uint32(value)
	return nil
}
