package bulk

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
)

// storedResult is a fingerprint and the response "applied, with one result".
const storedResult = "0123456789abcdef\x10\x01\x1a\x00"

var validLines = map[string]record{
	`{"key":"a","value":""}`:                                                 {key: []byte("a"), value: []byte{}},
	`{ "value" : "\u00e9\ud83d\ude00\n" , "key" : "\u0000" }`:                {key: []byte{0}, value: []byte("é😀\n")},
	`{"key":7,"value":-9223372036854775808,"ttl":null,"value_base64":null}`:  {key: []byte("7"), value: []byte("-9223372036854775808")},
	`{"key_base64":"/wA=","value_base64":"","ttl":"1.5s"}`:                   {key: []byte{0xff, 0}, value: []byte{}, ttlMs: 1500},
	`{"key":"a","value":"b","expires_at":"1970-01-01 01:00:01.0001+01:00"}`:  {key: []byte("a"), value: []byte("b"), expiresAtMs: 1001},
	`{"key":"a","value":"b","version":"9007199254740993","expires_at":null}`: {key: []byte("a"), value: []byte("b"), version: 9007199254740993},
	`{"key":"a","idempotency_key":"p","value":"0123456789abcdef\u0010\u0001\u001a\u0000","expires_at":"1970-01-01T00:00:01Z"}`: {
		key: []byte("a"), idempotencyKey: []byte("p"), value: []byte(storedResult), version: 1, expiresAtMs: 1000,
	},
}

var invalidLines = map[string]string{
	`key,value`:                                   "one JSON object per line",
	`[{"key":"a","value":"b"}]`:                   "one JSON object per line",
	`{"key":"a","value":"b"},`:                    "unexpected text after byte 23",
	`{"key":"a","value":"b"`:                      "unexpected EOF",
	`{"key":"a","value":"b","key":"c"}`:           "duplicate",
	"{\"key\":\"a\",\"value\":\"\xe9\"}":          "invalid UTF-8",
	`{"key":"a","value":"\ud83d"}`:                "surrogate",
	`{"key":"a"}`:                                 "value or value_base64 is missing",
	`{"key":null,"value":"b"}`:                    "key or key_base64 is missing",
	`{"key":"","value":"b"}`:                      "key is empty",
	`{"Key":"a","value":"b"}`:                     `unknown field "Key"`,
	`{"key":"a","value":1.0}`:                     "neither a string nor an integer",
	`{"key":"a","value":{}}`:                      "neither a string nor an integer",
	`{"key":"a","value":"","value_base64":""}`:    "exclude each other",
	`{"key":"a","value_base64":"*"}`:              "illegal base64",
	`{"key":"a","value_base64":1234}`:             "not a string",
	`{"key":"a","value":"b","ttl":60}`:            "not a duration",
	`{"key":"a","value":"b","ttl":"-1s"}`:         "not positive",
	`{"version_counter":"7","key":"a"}`:           "excludes all other fields",
	`{"version_counter":"7","export":"start"}`:    "neither",
	`{"key":"a","value":"b","export":"end"}`:      "requires version_counter",
	`{"version_counter":9223372036854775809}`:     "outside the range",
	`{"version_counter":18446744073709551615}`:    "outside the range",
	`{"key":"a","value":"b","version":0}`:         "not a positive integer",
	`{"key":"a","value":"b","expires_at":1.8e12}`: "RFC 3339",

	`{"key":"a","value":"b","version":18446744073709551615}`:                            "outside the range",
	`{"key":"a","value":"b","expires_at":"2030-01-31T12:00:00"}`:                        "with a zone",
	`{"key":"a","value":"b","expires_at":"0001-01-01T00:00:00Z"}`:                       "omit the field",
	`{"key":"a","value":"b","ttl":"1s","expires_at":"2030-01-31T12:00:00Z"}`:            "exclude each other",
	`{"key":"a","value":"b","idempotency_key":""}`:                                      "must not be empty",
	`{"key":"a","value":"b","idempotency_key":"p"}`:                                     "requires an expiry",
	`{"key":"{a}/b","value":"b","idempotency_key":"p"}`:                                 "not a partition key",
	`{"key":"a","value":"b","idempotency_key":"p","expires_at":"2030-01-31T12:00:00Z"}`: "not an exported idempotency record",
}

func TestDecodeLine_AcceptsValidLines(t *testing.T) {
	for line, expected := range validLines {
		actual, _, err := newLineDecoder(0).decodeLine([]byte(line))
		require.NoError(t, err, line)
		require.Equal(t, expected, actual, line)
	}
}

func TestDecodeLine_NamesTheCauseOfAnInvalidLine(t *testing.T) {
	decoder := newLineDecoder(0)
	for line, expected := range invalidLines {
		_, _, err := decoder.decodeLine([]byte(line))
		require.ErrorContains(t, err, expected, line)
	}
	_, _, err := decoder.decodeLine([]byte(`{"key":"a","value":"` + strings.Repeat("x", request.MaxValueSize+1) + `"}`))
	require.ErrorContains(t, err, "value size in bytes is 1048577")
}

func requireRoundTrip(t *testing.T, expected record) {
	line := appendLine(nil, &expected)
	require.True(t, json.Valid(line), "%q", line)
	require.Equal(t, len(line)-1, bytes.IndexByte(line, '\n'))
	actual, _, err := newLineDecoder(0).decodeLine(line)
	require.NoError(t, err, "%q", line)
	require.Equal(t, expected, actual)
}

func TestAppendLine_WritesNoExpiryBeyondTheYear9999(t *testing.T) {
	line := appendLine(nil, &record{key: []byte("key"), expiresAtMs: request.MaxExpiresAtMs + 1})
	decoded, _, err := newLineDecoder(0).decodeLine(line)
	require.NoError(t, err)
	require.EqualValues(t, request.MaxExpiresAtMs, decoded.expiresAtMs)
}

func FuzzDecodeLine(f *testing.F) {
	for line := range validLines {
		f.Add([]byte(line))
	}
	for line := range invalidLines {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		decoded, _, err := newLineDecoder(0).decodeLine(line)
		if err != nil {
			return
		}
		require.True(t, json.Valid(line))
		// An export has no relative TTL.
		decoded.ttlMs = 0
		requireRoundTrip(t, decoded)
	})
}

func FuzzAppendLine(f *testing.F) {
	f.Add([]byte("\xff{a}"), []byte("\"\\\n\u2028\ufffd"), uint64(1), uint64(253402300799999))
	f.Fuzz(func(t *testing.T, key, value []byte, version, expiresAtMs uint64) {
		expected := record{key: key, value: append([]byte{}, value...), version: version, expiresAtMs: expiresAtMs}
		if _, failure := request.ValidateContent(newPutRequest(0, false).setRecord(&expected)); failure == nil {
			requireRoundTrip(t, expected)
		}
	})
}
