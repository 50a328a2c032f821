package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/keyspace"
)

const (
	// maxLineSize fits the largest record with every byte escaped.
	maxLineSize = jsonapi.MaxDocumentSize
	// A chunk ends at chunkSize bytes or at chunkLineCount lines.
	chunkSize      = 4 << 20
	chunkLineCount = 32768
)

// Position identifies a prefix of the input, which ends after a whole line.
type Position struct {
	LineCount uint64 `json:"line_count"`
	// ByteCount and Checksum describe the prefix as UTF-8 without a byte order mark.
	ByteCount int64  `json:"byte_count"`
	Checksum  uint64 `json:"checksum"`
}

// LineError names the line that ended an import.
type LineError struct {
	LineNumber uint64
	Err        error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.LineNumber, e.Err) }

// Unwrap returns the cause.
func (e *LineError) Unwrap() error { return e.Err }

// ErrInputChanged means that the input does not start with the prefix that was imported.
var ErrInputChanged = errors.New("the lines that were already imported have changed")

type numberedRecord struct {
	record
	lineNumber uint64
}

// chunk is a run of whole lines. It is the unit of decoding and of checkpoints.
type chunk struct {
	data       []byte
	start, end Position
	// err is a read error after data, or an earlier invalid line. No chunk follows it.
	err error

	// decoded is closed once err and the remaining fields are final.
	decoded chan struct{}
	// lanes holds the records before err, by lane, in line order.
	lanes                     [laneCount][]numberedRecord
	recordCount, expiredCount uint64
	// counter is the line with the highest versionCounter, or zero.
	counter numberedRecord
}

// chunkReader splits the input into chunks.
type chunkReader struct {
	input    *bufio.Reader
	digest   *xxhash.Digest
	position Position
	isAtEnd  bool
}

func newChunkReader(input io.Reader) *chunkReader {
	return &chunkReader{input: bufio.NewReaderSize(newTextReader(input), maxLineSize), digest: xxhash.New()}
}

// skipPrefix reads the prefix instead of seeking, to prove that it is unchanged.
func (r *chunkReader) skipPrefix(prefix Position) error {
	if prefix == (Position{}) {
		return nil
	}
	if _, err := io.CopyN(r.digest, r.input, prefix.ByteCount); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if r.digest.Sum64() != prefix.Checksum {
		return ErrInputChanged
	}
	r.position = prefix
	return nil
}

// readChunk sets isAtEnd with the last chunk, which may be empty.
func (r *chunkReader) readChunk() *chunk {
	c := &chunk{start: r.position, data: make([]byte, 0, chunkSize+chunkSize/16), decoded: make(chan struct{})}
	for !r.isAtEnd && len(c.data) < chunkSize && r.position.LineCount-c.start.LineCount < chunkLineCount {
		line, err := r.input.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			err = fmt.Errorf("the line is longer than %d bytes", maxLineSize)
		}
		if r.isAtEnd = err != nil; r.isAtEnd && !errors.Is(err, io.EOF) {
			c.err = &LineError{r.position.LineCount + 1, err}
		} else if len(line) > 0 {
			c.data = append(c.data, line...)
			r.position.LineCount++
		}
	}
	// A digest's Write cannot fail.
	_, _ = r.digest.Write(c.data)
	r.position.ByteCount, r.position.Checksum = r.position.ByteCount+int64(len(c.data)), r.digest.Sum64()
	c.end = r.position
	return c
}

// decodeLines decodes up to the first invalid line.
func (c *chunk) decodeLines() {
	defer close(c.decoded)
	decoder, lineNumber, nowMs := newLineDecoder(len(c.data)), c.start.LineCount, uint64(time.Now().UnixMilli())
	for line := range bytes.Lines(c.data) {
		lineNumber++
		// Concatenated files have a byte order mark at the start of each.
		if line = bytes.TrimRight(bytes.TrimPrefix(line, []byte(byteOrderMark)), " \t\r\n"); len(line) == 0 {
			continue
		}
		decoded, slot, err := decoder.decodeLine(line)
		if err != nil {
			c.err = &LineError{lineNumber, err}
			break
		}
		if decoded.versionCounter != 0 {
			if decoded.versionCounter > c.counter.versionCounter {
				c.counter = numberedRecord{decoded, lineNumber}
			}
			continue
		}
		lane := &c.lanes[keyspace.GetShard(slot, laneCount)-1]
		*lane = append(*lane, numberedRecord{decoded, lineNumber})
		c.recordCount++
		if decoded.expiresAtMs != 0 && decoded.expiresAtMs <= nowMs {
			c.expiredCount++
		}
	}
	c.data = nil
}
