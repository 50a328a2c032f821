package bulk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const byteOrderMark = "\uFEFF"

// newTextReader converts UTF-16 with a byte order mark to UTF-8, and passes other
// input through. It drops the mark.
func newTextReader(input io.Reader) io.Reader {
	return transform.NewReader(bufio.NewReaderSize(input, 256<<10), &textDecoder{})
}

// textDecoder replaces unicode.BOMOverride, which turns an unpaired surrogate into
// U+FFFD without an error, and so changes values and merges distinct keys.
type textDecoder struct {
	transform.NopResetter
	hasStarted bool
	// byteOrder is nil unless the input is UTF-16.
	byteOrder binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d *textDecoder) Transform(output, input []byte, isAtEnd bool) (outputSize, inputSize int, err error) {
	if !d.hasStarted {
		switch start := string(input[:min(len(input), len(byteOrderMark))]); {
		case len(start) < len(byteOrderMark) && !isAtEnd:
			return 0, 0, transform.ErrShortSrc
		case start == byteOrderMark:
			inputSize = len(byteOrderMark)
		case strings.HasPrefix(start, "\xFF\xFE"):
			d.byteOrder, inputSize = binary.LittleEndian, 2
		case strings.HasPrefix(start, "\xFE\xFF"):
			d.byteOrder, inputSize = binary.BigEndian, 2
		}
		d.hasStarted = true
	}
	if d.byteOrder == nil {
		size, _, err := transform.Nop.Transform(output, input[inputSize:], isAtEnd)
		return size, inputSize + size, err
	}
	for inputSize < len(input) {
		remaining := input[inputSize:]
		switch {
		case len(remaining) < 4 && !isAtEnd:
			return outputSize, inputSize, transform.ErrShortSrc
		case len(remaining) < 2:
			return outputSize, inputSize, errors.New("invalid UTF-16: the input has an odd number of bytes")
		case len(output)-outputSize < utf8.UTFMax:
			return outputSize, inputSize, transform.ErrShortDst
		}
		first := rune(d.byteOrder.Uint16(remaining))
		character := first
		if utf16.IsSurrogate(first) {
			if character = utf8.RuneError; len(remaining) >= 4 {
				character = utf16.DecodeRune(first, rune(d.byteOrder.Uint16(remaining[2:])))
			}
			if character == utf8.RuneError {
				return outputSize, inputSize, fmt.Errorf("invalid UTF-16: surrogate %U is unpaired; use key_base64 or value_base64 for bytes that are not text", first)
			}
		}
		outputSize += utf8.EncodeRune(output[outputSize:], character)
		inputSize += 2 * utf16.RuneLen(character)
	}
	return outputSize, inputSize, nil
}
