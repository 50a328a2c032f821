// Package bulk imports and exports records as JSON Lines, and imports CSV.
package bulk

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// idempotencyVersion is the version of every idempotency record.
const idempotencyVersion = 1

// onExpiryImportID is the Operation.import_id of all imports. A leader of the previous release suspends each ID by
// itself, and resumes the oldest of 17.
const onExpiryImportID = 1

// The values of the field "export".
const (
	exportBegin = "begin"
	exportEnd   = "end"
	// exportContinue marks a version_counter above request.MaxInputCounter between those lines.
	exportContinue = "continue"
)

// record is one line. With an idempotencyKey it is a stored result, and key is
// its partition key. With a versionCounter it is no record, and key only selects
// a shard. A number that is 0 is absent.
type record struct {
	key, idempotencyKey, value  []byte
	version, ttlMs, expiresAtMs uint64
	versionCounter              uint64
	// onExpiry is an Operation.on_expiry.
	onExpiry []byte
	// exportDelta is 1 on the first line of an export and -1 on its last. Both have a versionCounter.
	exportDelta int
	// hasExport is set for every value of the field "export".
	hasExport bool
	// shardOperation is set if the record is no line, and applies that operation to the shard of key.
	shardOperation onelogv1.OperationType
	// mayRepeatKey is set if an earlier line may have given key an expiring record with this version or a higher one.
	mayRepeatKey bool
}

// putRequest is a reusable request with one put.
type putRequest struct {
	message  *onelogv1.Request
	imported *onelogv1.Imported
	importID uint64
	// condition applies to the lines with a value.
	condition onelogv1.Condition
}

func newPutRequest(importID uint64, isIfAbsent bool) putRequest {
	put := putRequest{message: &onelogv1.Request{Operations: []*onelogv1.Operation{{}}, IsBulk: true}, imported: &onelogv1.Imported{}, importID: importID}
	if isIfAbsent {
		put.condition = onelogv1.Condition_CONDITION_ABSENT
	}
	return put
}

// setRecord returns the request that writes r. It is valid until the next call.
func (p putRequest) setRecord(r *record) *onelogv1.Request {
	operation := p.message.Operations[0]
	operation.Key, operation.Value, operation.TtlMs, operation.ExpiresAtMs = r.key, r.value, r.ttlMs, r.expiresAtMs
	operation.Type, operation.OnExpiry, operation.Imported = request.Put, r.onExpiry, nil
	operation.ImportId, operation.Condition = 0, onelogv1.Condition_CONDITION_NONE
	if r.value != nil {
		operation.Condition = p.condition
	}
	if r.onExpiry != nil {
		operation.Type, operation.ImportId = request.PutWithOnExpiry, onExpiryImportID
	} else if r.shardOperation != 0 {
		operation.Type = r.shardOperation
	}
	if r.version != 0 || r.versionCounter != 0 {
		operation.Imported = p.imported
		p.imported.Version, p.imported.IdempotencyKey, p.imported.VersionCounter = r.version, r.idempotencyKey, r.versionCounter
		if p.imported.ImportId = p.importID; r.mayRepeatKey {
			p.imported.ImportId = 0
		}
	}
	return p.message
}

// appendLine appends the line of a record that has no relative TTL.
func appendLine(line []byte, r *record) []byte {
	line = appendBytesField(append(line, '{'), "key", r.key)
	if r.idempotencyKey != nil {
		line = appendBytesField(append(line, ','), "idempotency_key", r.idempotencyKey)
	}
	line = appendBytesField(append(line, ','), "value", r.value)
	if r.version != 0 && r.idempotencyKey == nil {
		line = append(strconv.AppendUint(append(line, `,"version":"`...), r.version, 10), '"')
	}
	if r.expiresAtMs != 0 {
		line = append(line, `,"expires_at":"`...)
		// An outage postpones the expiry of an idempotency record, possibly beyond what an import accepts.
		line = append(time.UnixMilli(int64(min(r.expiresAtMs, request.MaxExpiresAtMs))).UTC().AppendFormat(line, time.RFC3339Nano), '"')
	}
	if r.onExpiry != nil {
		line = append(append(line, `,"on_expiry":`...), jsonapi.EncodeOnExpiry(r.onExpiry)...)
	}
	return append(line, "}\n"...)
}

func appendBytesField(line []byte, name string, data []byte) []byte {
	line = append(append(line, '"'), name...)
	if !utf8.Valid(data) {
		return append(base64.StdEncoding.AppendEncode(append(line, `_base64":"`...), data), '"')
	}
	// Quoting fails only for invalid UTF-8.
	line, _ = jsontext.AppendQuote(append(line, `":`...), data)
	return line
}

// lineDecoder decodes lines. Its errors never contain a record's value.
type lineDecoder struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
	request putRequest
	// arena backs the keys and values of the decoded records.
	arena []byte
}

// newLineDecoder returns a decoder for about inputSize bytes of lines.
func newLineDecoder(inputSize int) *lineDecoder {
	return &lineDecoder{request: newPutRequest(0, false), arena: make([]byte, 0, inputSize)}
}

// decodeLine returns a record that the API accepts, and its slot.
func (d *lineDecoder) decodeLine(line []byte) (record, uint16, error) {
	r, err := d.decodeObject(line)
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = fmt.Errorf("invalid JSON at byte %d: %w", syntaxError.ByteOffset+1, syntaxError.Err)
	}
	switch {
	case err != nil:
		return record{}, 0, err
	case r.versionCounter != 0:
		if r.key != nil || r.value != nil || r.ttlMs != 0 || r.expiresAtMs != 0 || r.idempotencyKey != nil || r.version != 0 {
			return record{}, 0, errors.New("version_counter excludes all other fields but export")
		}
		if r.versionCounter > request.MaxInputCounter && !r.hasExport {
			return record{}, 0, fmt.Errorf("version_counter %d is outside the range 1 to %d", r.versionCounter, uint64(request.MaxInputCounter))
		}
		r.key = []byte("version_counter")
	case r.hasExport:
		return record{}, 0, errors.New("export requires version_counter")
	case r.key == nil:
		return record{}, 0, errors.New("key or key_base64 is missing or null")
	case r.value == nil:
		return record{}, 0, errors.New("value or value_base64 is missing or null")
	case r.ttlMs != 0 && r.expiresAtMs != 0:
		return record{}, 0, errors.New("ttl and expires_at exclude each other")
	case r.idempotencyKey != nil && (len(r.idempotencyKey) == 0 || r.version != 0):
		return record{}, 0, errors.New("idempotency_key must not be empty, and excludes version")
	case r.idempotencyKey != nil:
		r.version = idempotencyVersion
	}
	slot, failure := request.ValidateContent(d.request.setRecord(&r))
	return r, slot, convertFailure(failure)
}

func (d *lineDecoder) decodeObject(line []byte) (r record, err error) {
	d.input = *bytes.NewBuffer(line)
	d.decoder.Reset(&d.input)
	if token, err := d.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return r, errors.New(`expected one JSON object per line, such as {"key": "k", "value": "v"}; CSV needs --format csv`)
	}
	for {
		token, err := d.decoder.ReadToken()
		if err != nil {
			return r, err
		}
		if token.Kind() == '}' {
			break
		}
		name := token.String()
		value, err := d.decoder.ReadValue()
		if err == nil {
			err = d.decodeField(&r, name, value)
		}
		if err != nil {
			return r, err
		}
	}
	endOffset := d.decoder.InputOffset()
	if _, err := d.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return r, fmt.Errorf("unexpected text after byte %d: expected one JSON object per line, and LF or CRLF line ends", endOffset)
	}
	return r, nil
}

func (d *lineDecoder) decodeField(r *record, name string, value jsontext.Value) (err error) {
	switch name {
	case "key", "key_base64":
		return d.decodeBytes(&r.key, "key", name, value)
	case "value", "value_base64":
		return d.decodeBytes(&r.value, "value", name, value)
	case "idempotency_key", "idempotency_key_base64":
		return d.decodeBytes(&r.idempotencyKey, "idempotency_key", name, value)
	case "version":
		r.version, err = d.decodeVersion(name, value)
	case "version_counter":
		r.versionCounter, err = d.decodeVersion(name, value)
	case "export":
		r.exportDelta, err = d.decodeExportDelta(value)
		r.hasExport = value.Kind() != 'n'
	case "ttl":
		if value.Kind() != 'n' {
			var failure *onelogv1.Error
			r.ttlMs, failure = jsonapi.ParseDuration(name, string(d.decodeText(value)))
			err = convertFailure(failure)
		}
	case "expires_at":
		if value.Kind() != 'n' {
			r.expiresAtMs, err = parseExpiry(string(d.decodeText(value)))
		}
	case "on_expiry":
		if value.Kind() != 'n' {
			put := &onelogv1.Operation{Type: request.Put}
			err = convertFailure(jsonapi.DecodeOnExpiry(put, value))
			r.onExpiry = put.OnExpiry
		}
	default:
		err = fmt.Errorf("unknown field %.40q: expected key, key_base64, value, value_base64, ttl, expires_at, on_expiry or version", name)
	}
	return err
}

// decodeVersion returns 0 for null.
func (d *lineDecoder) decodeVersion(name string, value jsontext.Value) (uint64, error) {
	if value.Kind() == 'n' {
		return 0, nil
	}
	version, err := strconv.ParseUint(string(d.decodeText(value)), 10, 64)
	if err != nil || version == 0 {
		return 0, fmt.Errorf("%s %.40s is not a positive integer", name, value)
	}
	return version, nil
}

// decodeExportDelta returns 0 for null.
func (d *lineDecoder) decodeExportDelta(value jsontext.Value) (int, error) {
	switch text := string(d.decodeText(value)); {
	case value.Kind() == 'n' || text == exportContinue:
		return 0, nil
	case text == exportBegin:
		return 1, nil
	case text == exportEnd:
		return -1, nil
	}
	return 0, fmt.Errorf("export %.40s is neither %q nor %q", value, exportBegin, exportEnd)
}

// decodeBytes decodes the field name, which is textName or its base64 form.
func (d *lineDecoder) decodeBytes(target *[]byte, textName, name string, value jsontext.Value) (err error) {
	isText := name == textName
	switch kind := value.Kind(); {
	case kind == 'n':
	case *target != nil:
		return fmt.Errorf("%s and %[1]s_base64 exclude each other", textName)
	case isText && (kind == '"' || kind == '0' && !bytes.ContainsAny(value, ".eE")):
		*target = d.decodeText(value)
	case isText:
		return fmt.Errorf("%s is neither a string nor an integer: put it in quotes", name)
	case kind != '"':
		return fmt.Errorf("%s is not a string", name)
	default:
		if *target, err = base64.StdEncoding.AppendDecode([]byte{}, d.decodeText(value)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// decodeText returns the content of a string, or the literal of any other value. It is never nil.
func (d *lineDecoder) decodeText(value jsontext.Value) []byte {
	start := len(d.arena)
	if value.Kind() == '"' {
		// The decoder has validated the string.
		d.arena, _ = jsontext.AppendUnquote(d.arena, value)
	} else {
		d.arena = append(d.arena, value...)
	}
	return d.arena[start:len(d.arena):len(d.arena)]
}

// expiryLayouts are RFC 3339, and the further offsets that PostgreSQL and strftime write.
var expiryLayouts = []string{time.RFC3339, "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05Z07:00:00", "2006-01-02T15:04:05Z0700"}

// parseExpiry rounds up to milliseconds, so that nothing expires early. It returns 0 for PostgreSQL's "infinity".
func parseExpiry(text string) (expiresAtMs uint64, err error) {
	if text == "infinity" {
		return 0, nil
	}
	var expiry time.Time
	for _, layout := range expiryLayouts {
		// RFC 3339 allows a space in place of the T, and SQL dumps use it.
		expiry, err = time.Parse(layout, strings.Replace(text, " ", "T", 1))
		if err == nil {
			break
		}
	}
	if err != nil {
		return 0, fmt.Errorf("expires_at %.40q is not an RFC 3339 time with a zone, such as 2030-01-31T12:00:00Z or 2030-01-31 12:00:00+00", text)
	}
	unixMs := expiry.Add(time.Millisecond - 1).UnixMilli()
	if unixMs <= 0 {
		// Other stores use such times for "never", and 0 means that here.
		return 0, fmt.Errorf("expires_at %.40q is not after the start of 1970: omit the field for a record that never expires", text)
	}
	return uint64(unixMs), nil
}

func convertFailure(failure *onelogv1.Error) error {
	if failure == nil {
		return nil
	}
	return errors.New(failure.Message)
}
