package jsonapi

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

var changeTypeNames = map[onelogv1.Change_Type]string{
	onelogv1.Change_TYPE_PUT: "put", onelogv1.Change_TYPE_DELETE: "delete",
	onelogv1.Change_TYPE_INCREMENT: "increment", onelogv1.Change_TYPE_EXPIRE: "expire",
}

// AppendChangeLines appends one line per change set of batch, and then one with its cut and, with hasCursor, its cursor.
// It uses no reflection, because a consumer that catches up reads a million lines a second.
func AppendChangeLines(lines []byte, batch *onelogv1.ChangeBatch, hasCursor bool) []byte {
	var entryTime, expiryTime timeFormatter
	for _, set := range batch.ChangeSets {
		lines = strconv.AppendUint(append(lines, `{"shard":"`...), uint64(set.Shard), 10)
		lines = strconv.AppendUint(append(lines, `","index":"`...), set.Index, 10)
		lines = entryTime.appendTime(append(lines, `","time":`...), set.TimeMs)
		if len(set.IdempotencyKey) > 0 {
			lines = appendBytesField(lines, "idempotency_key", set.IdempotencyKey)
		}
		if set.TransactionId != 0 {
			lines = append(hex.AppendEncode(append(lines, `,"transaction_id":"`...), binary.BigEndian.AppendUint64(nil, set.TransactionId)), '"')
		}
		if len(set.ErasedPartitionKey) > 0 {
			lines = appendBytesField(lines, "erased_partition_key", set.ErasedPartitionKey)
		}
		if set.IsSnapshot {
			lines = append(lines, `,"snapshot":true`...)
		}
		lines = append(lines, `,"changes":[`...)
		for index, change := range set.Changes {
			if index > 0 {
				lines = append(lines, ',')
			}
			lines = appendChange(lines, change, &expiryTime)
		}
		lines = append(lines, "]}\n"...)
	}
	if batch.Cut == nil && !hasCursor {
		return lines
	}
	lines = append(lines, '{')
	if batch.Cut != nil {
		if lines = append(entryTime.appendTime(append(lines, `"cut":{"time":`...), batch.Cut.TimeMs), '}'); hasCursor {
			lines = append(lines, ',')
		}
	}
	if hasCursor {
		lines = appendString(append(lines, `"cursor":`...), []byte(batch.Cursor))
	}
	return append(lines, "}\n"...)
}

func appendChange(line []byte, change *onelogv1.Change, expiryTime *timeFormatter) []byte {
	line = append(append(append(line, `{"type":"`...), changeTypeNames[change.Type]...), '"')
	line = appendBytesField(line, "key", change.Key)
	if change.Version != 0 {
		line = appendBytesField(line, "value", change.Value)
	}
	if change.Type == onelogv1.Change_TYPE_INCREMENT {
		line = append(strconv.AppendInt(append(line, `,"delta":"`...), change.Delta, 10), '"')
	}
	line = append(strconv.AppendUint(append(line, `,"version":"`...), change.Version, 10), '"')
	if change.ExpiresAtMs != 0 {
		line = expiryTime.appendTime(append(line, `,"expires_at":`...), change.ExpiresAtMs)
	}
	if change.HasOnExpiry {
		line = append(line, `,"has_on_expiry":true`...)
	}
	return append(line, '}')
}

// isPlainText reports whether text has only ASCII characters that need no escape. It tests eight at a time.
func isPlainText(text []byte) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	var found uint64
	for ; len(text) >= 8; text = text[8:] {
		// A term has a high bit for a byte that is above 0x7E, is below a space, or equals the character. Only such a byte causes a carry.
		word := binary.LittleEndian.Uint64(text)
		found |= word | (word + ones) | (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)
	}
	return found&highBits == 0 && !slices.ContainsFunc(text, func(character byte) bool { return !isPlainCharacter(character) })
}

func isPlainCharacter(character byte) bool {
	return character >= ' ' && character < 0x7F && character != '"' && character != '\\'
}

// appendBytesField follows the rule of encodeBytes.
func appendBytesField(line []byte, name string, data []byte) []byte {
	line = append(append(line, `,"`...), name...)
	if isPlainText(data) {
		return append(append(append(line, `":"`...), data...), '"')
	} else if utf8.Valid(data) {
		return appendString(append(line, `":`...), data)
	}
	return append(base64.StdEncoding.AppendEncode(append(line, `_base64":"`...), data), '"')
}

// appendString takes valid UTF-8. It also escapes the characters at which some languages split lines.
func appendString(line, text []byte) []byte {
	line = append(line, '"')
	start := 0
	for index := 0; index < len(text); {
		character, size := rune(text[index]), 1
		if isPlainCharacter(text[index]) {
			index++
			continue
		}
		if character >= utf8.RuneSelf {
			character, size = utf8.DecodeRune(text[index:])
		}
		switch {
		case character == '"' || character == '\\':
			line, start = append(append(line, text[start:index]...), '\\'), index
		case character < 0xA0 || character == '\u2028' || character == '\u2029':
			line, start = append(append(line, text[start:index]...), `\u`...), index+size
			line = hex.AppendEncode(line, []byte{byte(character >> 8), byte(character)})
		}
		index += size
	}
	return append(append(line, text[start:]...), '"')
}

// timeFormatter writes quoted RFC 3339 times with milliseconds, and formats each second once.
type timeFormatter struct {
	second uint64
	prefix []byte
}

func (f *timeFormatter) appendTime(line []byte, timeMs uint64) []byte {
	if second := timeMs / 1000; f.prefix == nil || second != f.second {
		f.second, f.prefix = second, time.Unix(int64(second), 0).UTC().AppendFormat(f.prefix[:0], `"2006-01-02T15:04:05.`)
	}
	return append(append(line, f.prefix...), byte('0'+timeMs/100%10), byte('0'+timeMs/10%10), byte('0'+timeMs%10), 'Z', '"')
}

// EncodeErrorLine returns the last line of a feed.
func EncodeErrorLine(reply Error) []byte {
	return append(append([]byte(`{"error":`), marshalPart(reply)...), "}\n"...)
}
