package server

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const idempotencyKeyHeader = "Idempotency-Key"

var (
	// quotedString is the string of RFC 8941, section 3.3.3, without its limit to ASCII.
	quotedString    = regexp.MustCompile(`^"((?:[^"\\]|\\["\\])*)"(?:;.*)?$`)
	stringEscaper   = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	stringUnescaper = strings.NewReplacer(`\\`, `\`, `\"`, `"`)
)

// parseIdentity returns nil for a request without identity headers.
func (i httpInput) parseIdentity() (identity *onelogv1.Idempotency, failure *onelogv1.Error) {
	retention := i.header["Idempotency-Retention"]
	if i.header[idempotencyKeyHeader] != nil || retention != nil {
		identity = parseIdempotencyKey(i.header.Get(idempotencyKeyHeader))
		// Such a key would be the alternate form of another one, and share its record.
		if quotedString.Match(identity.Key) && quotedString.Match(identity.AlternateKey) {
			return nil, request.NewInvalidError("%s %.100q is quoted twice", idempotencyKeyHeader, identity.Key)
		}
	}
	if retention != nil {
		identity.RetentionMs, failure = jsonapi.ParseDuration("Idempotency-Retention", retention[0])
	}
	return identity, failure
}

// parseIdempotencyKey makes a key and its quoted form one identity. Release 1.0.0 has
// stored the header's literal text, so both forms are looked up.
func parseIdempotencyKey(text string) *onelogv1.Idempotency {
	// The parameters of RFC 8941 may follow the string, and are no part of the key.
	match := quotedString.FindStringSubmatch(text)
	if match == nil {
		identity := &onelogv1.Idempotency{Key: []byte(text)}
		if quoted := `"` + stringEscaper.Replace(text) + `"`; len(quoted) <= request.MaxIdempotencyKeySize {
			identity.AlternateKey = []byte(quoted)
		}
		return identity
	}
	unquoted := []byte(stringUnescaper.Replace(match[1]))
	if len(unquoted) == 0 || len(text) > request.MaxIdempotencyKeySize {
		// Validation refuses the first, and no node has stored the second literally.
		return &onelogv1.Idempotency{Key: unquoted}
	}
	return &onelogv1.Idempotency{Key: []byte(text), AlternateKey: unquoted, StoreUnderAlternateKey: true}
}

// isReplayableWrite reports whether an HTTP library or a proxy may have sent r
// before, without its caller's knowledge. message is nil if r was not decoded.
func isReplayableWrite(r *http.Request, message *onelogv1.Request) bool {
	return r.Header[idempotencyKeyHeader] != nil && r.Method != http.MethodGet && r.Method != http.MethodHead &&
		(message == nil || !request.IsRead(message))
}

// markReplayUnknown corrects the response to a write that may be a replay. A
// transient refusal has not read the identity's record, so an earlier transmission
// may have been applied. Every other response is the same for each transmission.
func markReplayUnknown(response *onelogv1.Response) {
	if request.IsTransient(response) {
		response.Outcome = request.Unknown
	}
}
