package bulk

import (
	"bufio"
	"bytes"
	"cmp"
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
	// ByteCount and Checksum describe the prefix as JSON Lines in UTF-8 without a byte order mark.
	ByteCount int64  `json:"byte_count"`
	Checksum  uint64 `json:"checksum"`
	// OpenExportCount is the number of exports that begin in the prefix, minus those that end in it.
	OpenExportCount int  `json:"open_export_count"`
	HasOnExpiry     bool `json:"has_on_expiry,omitempty"`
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

// ErrIncompleteExport means that the input has the first line of an export, but not its last.
var ErrIncompleteExport = errors.New(`the export is incomplete: it was interrupted or truncated before its line with "export":"end"`)

type numberedRecord struct {
	record
	lineNumber uint64
	// index is the ImportPosition.index, which the lane assigns.
	index uint32
}

// chunk is a run of whole lines. It is the unit of decoding and of checkpoints.
type chunk struct {
	data []byte
	// end precedes an invalid line. The dispatcher sets its OpenExportCount and HasOnExpiry.
	start, end Position
	// startDigest has the checksum of start.
	startDigest xxhash.Digest
	// isLast is set if the input ends with data.
	isLast bool
	// err is a read error after data, or an earlier invalid line. No chunk follows it.
	err error

	// decoded is closed once err and the remaining fields are final.
	decoded chan struct{}
	// lanes holds the records before err, by lane, in line order.
	lanes                     [laneCount][]numberedRecord
	recordCount, expiredCount uint64
	hasOnExpiry               bool
	// counter is the line with the highest versionCounter, or zero.
	counter numberedRecord
	// exportDelta is the sum over the lines before err.
	exportDelta int
	// hasInvalidLastLine is set if err is about the last line of data.
	hasInvalidLastLine bool
}

// chunkReader splits the input into chunks.
type chunkReader struct {
	input    *bufio.Reader
	digest   *xxhash.Digest
	position Position
	isAtEnd  bool
}

func newChunkReader(input io.Reader) *chunkReader {
	return &chunkReader{input: bufio.NewReaderSize(input, maxLineSize), digest: xxhash.New()}
}

// skipPrefix reads the prefix instead of seeking, to prove that it is unchanged and to add its keys to expiring.
func (r *chunkReader) skipPrefix(prefix Position, expiring expiringKeys) error {
	if prefix == (Position{}) {
		return nil
	}
	prefixReader := chunkReader{input: bufio.NewReaderSize(io.LimitReader(r.input, prefix.ByteCount), maxLineSize), digest: r.digest}
	for !prefixReader.isAtEnd {
		c := prefixReader.readChunk(chunkLineCount)
		if c.err != nil {
			return c.err
		}
		if c.decodeLines(1); c.err != nil {
			return errors.Join(ErrInputChanged, c.err)
		}
		expiring.markRepeats(c)
	}
	if r.digest.Sum64() != prefix.Checksum {
		return ErrInputChanged
	}
	r.position = prefix
	return nil
}

// repeatChunk reads a chunk of an earlier run again. If its lines differ, it has none, and isAtEnd is set.
func (r *chunkReader) repeatChunk(end Position) *chunk {
	c := r.readChunk(end.LineCount - r.position.LineCount)
	if c.end.Checksum != end.Checksum {
		c.data, c.end, c.err, r.isAtEnd = nil, c.start, cmp.Or(c.err, ErrInputChanged), true
	}
	return c
}

// readChunk sets isAtEnd with the last chunk, which may be empty.
func (r *chunkReader) readChunk(maxLineCount uint64) *chunk {
	c := &chunk{start: r.position, startDigest: *r.digest, data: make([]byte, 0, chunkSize+chunkSize/16), decoded: make(chan struct{})}
	for !r.isAtEnd && len(c.data) < chunkSize && r.position.LineCount-c.start.LineCount < maxLineCount {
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
	c.end, c.isLast = r.position, r.isAtEnd
	return c
}

// decodeLines decodes up to the first invalid line. Each of shardCount shards belongs to one lane.
func (c *chunk) decodeLines(shardCount uint32) {
	defer close(c.decoded)
	decoder, lineNumber, nowMs := newLineDecoder(len(c.data)), c.start.LineCount, uint64(time.Now().UnixMilli())
	nextOffset := 0
	for line := range bytes.Lines(c.data) {
		offset := nextOffset
		nextOffset += len(line)
		lineNumber++
		// Concatenated files have a byte order mark at the start of each.
		if line = bytes.TrimRight(bytes.TrimPrefix(line, []byte(byteOrderMark)), " \t\r\n"); len(line) == 0 {
			continue
		}
		decoded, slot, err := decoder.decodeLine(line)
		if err != nil {
			c.err, c.hasInvalidLastLine = &LineError{lineNumber, err}, nextOffset == len(c.data)
			_, _ = c.startDigest.Write(c.data[:offset]) // A digest's Write cannot fail.
			c.end = Position{LineCount: lineNumber - 1, ByteCount: c.start.ByteCount + int64(offset), Checksum: c.startDigest.Sum64()}
			break
		}
		if decoded.versionCounter != 0 {
			c.exportDelta += decoded.exportDelta
			if decoded.versionCounter > c.counter.versionCounter {
				c.counter = numberedRecord{record: decoded, lineNumber: lineNumber}
			}
			continue
		}
		lane := &c.lanes[(keyspace.GetShard(slot, shardCount)-1)%laneCount]
		*lane = append(*lane, numberedRecord{record: decoded, lineNumber: lineNumber})
		c.recordCount, c.hasOnExpiry = c.recordCount+1, c.hasOnExpiry || decoded.onExpiry != nil
		if decoded.expiresAtMs != 0 && decoded.expiresAtMs <= nowMs && decoded.onExpiry == nil {
			c.expiredCount++
		}
	}
	c.data = nil
}

// countOpenExports continues the count of the preceding lines, and fails the last chunk if an export remains open.
func (c *chunk) countOpenExports(startCount int) {
	c.end.OpenExportCount = startCount + c.exportDelta
	if c.isLast && c.end.OpenExportCount > 0 && (c.err == nil || c.hasInvalidLastLine) {
		c.err = errors.Join(ErrIncompleteExport, c.err)
	}
}

func (c *chunk) isEmpty() bool { return c.end.LineCount == c.start.LineCount }
