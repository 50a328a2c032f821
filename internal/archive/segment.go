package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/klauspost/compress/s2"

	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	segmentPrefix = "log/"
	// SegmentSize is the size of the entries at which a writer ends a segment. maxSegmentSize bounds the allocations of a reader.
	SegmentSize, maxSegmentSize = 32 << 20, 1 << 30
	// prefetchCount segments are read and decoded at a time.
	prefetchCount = 8
)

// segmentObjectPattern also matches a temporary file.
var segmentObjectPattern = regexp.MustCompile(`^` + segmentPrefix + `(\d{12})`)

func getSegmentName(sequence uint64) string { return segmentPrefix + formatSequence(sequence) }

// Segment has the entries that follow the previous segment.
type Segment struct {
	Header *nodev1.SegmentHeader
	Body   *nodev1.SegmentBody
}

// EncodeSegment returns the size of the header, the header in an envelope, and the body. It sets the header's BodySha256.
func (a *Archive) EncodeSegment(segment Segment) ([]byte, error) {
	var body bytes.Buffer
	err := a.encodeStream(&body, func(output io.Writer) error {
		encoded, err := segment.Body.MarshalVT()
		if err == nil {
			_, err = output.Write(encoded)
		}
		return err
	})
	sum := sha256.Sum256(body.Bytes())
	segment.Header.BodySha256 = sum[:]
	header, headerErr := segment.Header.MarshalVT()
	header = disk.EncodeFile(FirstFormatVersion, s2.Encode(nil, header))
	return append(append(binary.LittleEndian.AppendUint32(nil, uint32(len(header))), header...), body.Bytes()...), errors.Join(err, headerErr)
}

// CreateSegment stores the result of EncodeSegment. It is idempotent, and returns ErrConflict if another segment has the number.
func (a *Archive) CreateSegment(ctx context.Context, sequence uint64, data []byte) error {
	return a.createObject(ctx, getSegmentName(sequence), data)
}

// FindLastSegment returns the highest sequence number, and at least minSequence.
func (a *Archive) FindLastSegment(ctx context.Context, minSequence uint64) (uint64, error) {
	objects, err := a.store.List(ctx, segmentPrefix, getSegmentName(minSequence))
	for _, object := range objects {
		if match := segmentObjectPattern.FindStringSubmatch(object.Name); match != nil && match[0] == object.Name {
			minSequence = max(minSequence, parseSequence(match[1]))
		}
	}
	return minSequence, err
}

// readSegment passes the stored body to decodeBody and checks it, unless that is nil.
func (a *Archive) readSegment(ctx context.Context, archiveID, sequence uint64, decodeBody func(io.Reader) error) (*nodev1.SegmentHeader, error) {
	name, header := getSegmentName(sequence), &nodev1.SegmentHeader{}
	return header, a.readObject(ctx, name, func(input io.Reader) error {
		if err := a.decodeHeader(name, input, header); err != nil {
			return err
		}
		if header.ArchiveId != archiveID || header.Sequence != sequence {
			return fmt.Errorf("it is segment %d of archive %d, expected segment %d of archive %d", header.Sequence, header.ArchiveId, sequence, archiveID)
		}
		if decodeBody == nil {
			return nil
		}
		body, err := io.ReadAll(io.LimitReader(input, maxSegmentSize))
		if sum := sha256.Sum256(body); err == nil && !bytes.Equal(sum[:], header.BodySha256) {
			return fmt.Errorf("its body has SHA-256 %x, expected %x", sum, header.BodySha256)
		} else if err != nil {
			return err
		}
		return decodeBody(bytes.NewReader(body))
	})
}

func (a *Archive) decodeHeader(name string, input io.Reader, header *nodev1.SegmentHeader) error {
	var size uint32
	if err := binary.Read(input, binary.LittleEndian, &size); err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(input, int64(min(size, maxMetadataSize))))
	if err == nil {
		data, err = a.decodeEnvelope(name, data)
	}
	if err == nil {
		data, err = s2.Decode(nil, data)
	}
	if err != nil {
		return err
	}
	return header.UnmarshalVT(data)
}

// ReadHeader reads only the header of a segment.
func (a *Archive) ReadHeader(ctx context.Context, archiveID, sequence uint64) (*nodev1.SegmentHeader, error) {
	return a.readSegment(ctx, archiveID, sequence, nil)
}

// VerifySegment checks the stored bytes of a segment.
func (a *Archive) VerifySegment(ctx context.Context, archiveID, sequence uint64) error {
	_, err := a.readSegment(ctx, archiveID, sequence, func(io.Reader) error { return nil })
	return err
}

// ReadSegment reads a segment of the archive that has manifest.
func (a *Archive) ReadSegment(ctx context.Context, manifest *Manifest, sequence uint64) (segment Segment, err error) {
	segment.Body = &nodev1.SegmentBody{}
	segment.Header, err = a.readSegment(ctx, manifest.ArchiveID, sequence, func(input io.Reader) error {
		return a.decodeStream(input, manifest.IsEncrypted, func(decoded io.Reader) error {
			data, err := io.ReadAll(io.LimitReader(decoded, maxSegmentSize))
			if err != nil {
				return err
			}
			return segment.Body.UnmarshalVTUnsafe(data)
		})
	})
	return segment, err
}

// SegmentReader returns consecutive segments, and reads ahead.
type SegmentReader struct {
	archive                    *Archive
	manifest                   *Manifest
	nextSequence, lastSequence uint64
	ctx                        context.Context
	cancel                     context.CancelFunc
	// pending has one result for each read that has started, in order.
	pending []chan segmentResult
}

type segmentResult struct {
	segment Segment
	err     error
}

// NewSegmentReader reads the segments from first to last until ctx ends. The caller closes it.
func (a *Archive) NewSegmentReader(ctx context.Context, manifest *Manifest, first, last uint64) *SegmentReader {
	reader := &SegmentReader{archive: a, manifest: manifest, nextSequence: first, lastSequence: last}
	reader.ctx, reader.cancel = context.WithCancel(ctx)
	return reader
}

// ReadSegment returns io.EOF after the last segment. After another error, the caller only closes the reader.
func (r *SegmentReader) ReadSegment() (Segment, error) {
	for ; len(r.pending) < prefetchCount && r.nextSequence <= r.lastSequence; r.nextSequence++ {
		result, sequence := make(chan segmentResult, 1), r.nextSequence
		r.pending = append(r.pending, result)
		go func() {
			segment, err := r.archive.ReadSegment(r.ctx, r.manifest, sequence)
			result <- segmentResult{segment, err}
		}()
	}
	if len(r.pending) == 0 {
		return Segment{}, io.EOF
	}
	result := <-r.pending[0]
	r.pending = r.pending[1:]
	return result.segment, result.err
}

// Close waits for the reads that have started.
func (r *SegmentReader) Close() {
	r.cancel()
	for _, result := range r.pending {
		<-result
	}
	r.pending = nil
}
