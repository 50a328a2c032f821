package jsonapi

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// refuseNull refuses a document that protojson accepts, but that contains null or is
// no JSON, such as one with the number "1e". protojson takes a null field for an absent one,
// which would drop a bound, a condition or a TTL, and JavaScript encodes NaN and Infinity as null.
func refuseNull(document []byte) *onelogv1.Error {
	// The decoder reads a bytes.Buffer without a copy.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(document), jsontext.AllowDuplicateNames(true))
	for {
		token, err := decoder.ReadToken()
		switch {
		case err != nil:
			return request.NewInvalidError("invalid JSON: %.200v", err)
		case token.Kind() == 'n':
			return request.NewInvalidError("%.100s is null: give it a value or omit the field (JavaScript encodes NaN and Infinity as null)", decoder.StackPointer())
		case decoder.StackDepth() == 0:
			return nil
		}
	}
}
