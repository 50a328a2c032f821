package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	segmentPrefix = "log/"
	// SegmentSize is the size of the entries at which a writer ends a segment. maxSegmentSize bounds the allocations of a reader.
	SegmentSize, maxSegmentSize = 32 << 20, 1 << 30
	// A block ends with the shard that brings its entries to segmentBlockSize.
	segmentBlockSize = 512 << 10
	// maxEncoderCount blocks are compressed at a time.
	maxEncoderCount = 4
	// firstReadSize bytes have the header of about 3,000 shards.
	firstReadSize = 64 << 10
	// prefetchCount segments are read and decoded at a time.
	prefetchCount = 8
)

// segmentObjectPattern also matches a temporary file, and the path in a nestedStore.
var segmentObjectPattern = regexp.MustCompile(`^(?:` + segmentPrefix + `|` + nestedPrefix + `\d+/)(\d{12})`)

func getSegmentName(sequence uint64) string { return segmentPrefix + formatSequence(sequence) }

// Segment has the entries that follow the previous segment.
type Segment struct {
	Header *nodev1.SegmentHeader
	Body   *nodev1.SegmentBody
}

// EncodeSegment returns the size of the header, the header in an envelope, and the blocks. It sets the header's Blocks and SizeBytes.
// A block has consecutive shards, as a node of a new cluster does. So such a node reads only about its share of the log.
func (a *Archive) EncodeSegment(ctx context.Context, segment Segment) ([]byte, error) {
	var bodies []*nodev1.SegmentBody
	for shards := segment.Body.Shards; len(shards) > 0; {
		body := &nodev1.SegmentBody{}
		for size := 0; len(shards) > 0 && size < segmentBlockSize; shards = shards[1:] {
			body.Shards, size = append(body.Shards, shards[0]), size+shards[0].SizeVT()
		}
		bodies = append(bodies, body)
	}
	concurrency := min(max(len(bodies), 1), maxEncoderCount)
	compressor, err := newCompressor(nil, concurrency)
	if err != nil {
		return nil, err
	}
	blocks := make([][]byte, len(bodies))
	segment.Header.Blocks = make([]*nodev1.SegmentBlock, len(bodies))
	err = runConcurrently(ctx, len(bodies), concurrency, func(_ context.Context, index int) (err error) {
		blocks[index], err = a.encodeBlock(compressor, bodies[index])
		shards, sum := bodies[index].Shards, sha256.Sum256(blocks[index])
		segment.Header.Blocks[index] = &nodev1.SegmentBlock{LastShardId: shards[len(shards)-1].ShardId, SizeBytes: uint64(len(blocks[index])), Sha256: sum[:]}
		return err
	})
	if err != nil {
		return nil, err
	}
	segment.Header.SizeBytes = 0
	header, err := segment.Header.MarshalVT()
	header = disk.EncodeFile(max(FirstFormatVersion, segment.Header.PointFormatVersion), s2.Encode(nil, header))
	data := slices.Concat(append([][]byte{binary.LittleEndian.AppendUint32(nil, uint32(len(header))), header}, blocks...)...)
	segment.Header.SizeBytes = uint64(len(data))
	return data, err
}

// CountPrevious continues the sum of sizes of previous in header. It begins a new one after nil, and after a segment of release 992f56b7.
func CountPrevious(header, previous *nodev1.SegmentHeader) {
	if header.CountedSequence = header.Sequence; previous.GetCountedSequence() != 0 {
		header.CountedSequence, header.CountedBytes = previous.CountedSequence, previous.CountedBytes+previous.SizeBytes
	}
}

func (a *Archive) encodeBlock(compressor *zstd.Encoder, body *nodev1.SegmentBody) ([]byte, error) {
	encoded, err := body.MarshalVT()
	if err != nil {
		return nil, err
	}
	var block bytes.Buffer
	err = a.encryptStream(&block, func(output io.Writer) error {
		_, err := output.Write(compressor.EncodeAll(encoded, nil))
		return err
	})
	return block.Bytes(), err
}

// CreateSegment stores the result of EncodeSegment. It is idempotent, and returns ErrConflict if another segment has the number.
func (a *Archive) CreateSegment(ctx context.Context, sequence uint64, data []byte) error {
	return a.createObject(ctx, getSegmentName(sequence), data)
}

// listSegments returns the sizes of the segments from first to last, or with a last of 0 to the end.
func (a *Archive) listSegments(ctx context.Context, first, last uint64) (map[uint64]uint64, error) {
	// The suffix skips the temporary files of the previous segment.
	names := objectstore.NameRange{StartAfter: getSegmentName(max(first, 1)-1) + "~"}
	if last != 0 {
		names.EndBefore = getSegmentName(last) + "."
	}
	objects, err := a.store.List(ctx, segmentPrefix, names)
	sizes := make(map[uint64]uint64, len(objects))
	for _, object := range objects {
		if match := segmentObjectPattern.FindStringSubmatch(object.Name); match != nil && match[0] == object.Name {
			sizes[parseSequence(match[1])] = uint64(object.SizeBytes)
		}
	}
	return sizes, err
}

// FindLastSegment returns the highest sequence number, and at least minSequence.
func (a *Archive) FindLastSegment(ctx context.Context, minSequence uint64) (uint64, error) {
	sizes, err := a.listSegments(ctx, minSequence+1, 0)
	return slices.Max(slices.AppendSeq([]uint64{minSequence}, maps.Keys(sizes))), err
}

// readHeader also returns the offset of the first block.
func (a *Archive) readHeader(ctx context.Context, archiveID, sequence uint64) (_ *nodev1.SegmentHeader, endOffset int64, _ error) {
	const prefixSize = 4
	name, header := getSegmentName(sequence), &nodev1.SegmentHeader{}
	var data bytes.Buffer
	readPart := func(input io.Reader) error {
		_, err := data.ReadFrom(input)
		return err
	}
	err := a.readObject(ctx, name, byteRange{0, firstReadSize}, readPart)
	if endOffset = prefixSize; data.Len() >= prefixSize {
		endOffset += int64(min(binary.LittleEndian.Uint32(data.Bytes()), maxMetadataSize))
	}
	if err == nil && data.Len() == firstReadSize && endOffset > firstReadSize {
		err = a.readObject(ctx, name, byteRange{firstReadSize, endOffset - firstReadSize}, readPart)
	}
	if err != nil {
		return header, 0, err
	} else if int64(data.Len()) < endOffset {
		return header, 0, a.newDamageError(name, io.ErrUnexpectedEOF)
	}
	payload, err := a.decodeEnvelope(name, data.Bytes()[prefixSize:endOffset])
	if err != nil {
		return header, 0, err
	}
	if payload, err = s2.Decode(nil, payload); err == nil {
		err = header.UnmarshalVT(payload)
	}
	if err == nil && (header.ArchiveId != archiveID || header.Sequence != sequence) {
		err = fmt.Errorf("it is segment %d of archive %d, expected segment %d of archive %d", header.Sequence, header.ArchiveId, sequence, archiveID)
	}
	if err != nil {
		return header, 0, a.newDamageError(name, err)
	}
	header.SizeBytes = uint64(endOffset)
	for _, block := range header.Blocks {
		header.SizeBytes += block.SizeBytes
	}
	return header, endOffset, nil
}

// ReadHeader reads only the header of a segment.
func (a *Archive) ReadHeader(ctx context.Context, archiveID, sequence uint64) (*nodev1.SegmentHeader, error) {
	header, _, err := a.readHeader(ctx, archiveID, sequence)
	return header, err
}

// readBlocks passes decode the checked, stored bytes of each block that may have one of the sorted shardIDs, or with
// nil of all. They are valid during that call only. Adjacent blocks share a request.
func (a *Archive) readBlocks(ctx context.Context, archiveID, sequence uint64, shardIDs []uint32, decode func([]byte) error) (*nodev1.SegmentHeader, error) {
	header, offset, err := a.readHeader(ctx, archiveID, sequence)
	var stored bytes.Buffer
	for blocks := header.Blocks; err == nil && len(blocks) > 0; {
		count, size := 0, int64(0)
		for ; count < len(blocks) && (shardIDs == nil || len(shardIDs) > 0 && shardIDs[0] <= blocks[count].LastShardId); count++ {
			nextIndex, _ := slices.BinarySearch(shardIDs, blocks[count].LastShardId+1)
			shardIDs, size = shardIDs[nextIndex:], size+int64(blocks[count].SizeBytes)
		}
		if count == 0 {
			blocks, offset = blocks[1:], offset+int64(blocks[0].SizeBytes)
			continue
		}
		err = a.readObject(ctx, getSegmentName(sequence), byteRange{offset, size}, func(input io.Reader) error {
			for _, block := range blocks[:count] {
				stored.Reset()
				if _, err := io.CopyN(&stored, input, int64(min(block.SizeBytes, maxSegmentSize))); err != nil {
					return err
				}
				if sum := sha256.Sum256(stored.Bytes()); !bytes.Equal(sum[:], block.Sha256) {
					return fmt.Errorf("the block up to shard %d has SHA-256 %x, expected %x", block.LastShardId, sum, block.Sha256)
				}
				if err := decode(stored.Bytes()); err != nil {
					return err
				}
			}
			return nil
		})
		blocks, offset = blocks[count:], offset+size
	}
	return header, err
}

// VerifySegment checks the stored bytes of a segment.
func (a *Archive) VerifySegment(ctx context.Context, archiveID, sequence uint64) (*nodev1.SegmentHeader, error) {
	return a.readBlocks(ctx, archiveID, sequence, nil, func([]byte) error { return nil })
}

// ReadSegment reads a segment of the archive that has manifest. Its body has at least the sorted shardIDs, or with nil all shards.
func (a *Archive) ReadSegment(ctx context.Context, manifest *Manifest, sequence uint64, shardIDs []uint32) (Segment, error) {
	segment := Segment{Body: &nodev1.SegmentBody{}}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSegmentSize))
	if err != nil {
		return segment, err
	}
	defer decompressor.Close()
	var compressed bytes.Buffer
	segment.Header, err = a.readBlocks(ctx, manifest.ArchiveID, sequence, shardIDs, func(stored []byte) error {
		compressed.Reset()
		input, err := a.decryptStream(bytes.NewReader(stored), manifest.IsEncrypted)
		if err == nil {
			_, err = compressed.ReadFrom(input)
		}
		if err != nil {
			return err
		}
		encoded, err := decompressor.DecodeAll(compressed.Bytes(), nil)
		if err != nil {
			return err
		}
		// This appends to the shards of the earlier blocks.
		return segment.Body.UnmarshalVTUnsafe(encoded)
	})
	return segment, err
}

// SegmentReader returns consecutive segments, and reads ahead.
type SegmentReader struct {
	archive                    *Archive
	manifest                   *Manifest
	shardIDs                   []uint32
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

// NewSegmentReader reads the segments from first to last until ctx ends. They have at least shardIDs. The caller closes it.
func (a *Archive) NewSegmentReader(ctx context.Context, manifest *Manifest, first, last uint64, shardIDs []uint32) *SegmentReader {
	reader := &SegmentReader{archive: a, manifest: manifest, shardIDs: slices.Sorted(slices.Values(shardIDs)), nextSequence: first, lastSequence: last}
	reader.ctx, reader.cancel = context.WithCancel(ctx)
	return reader
}

// ReadSegment returns io.EOF after the last segment. After another error, the caller only closes the reader.
func (r *SegmentReader) ReadSegment() (Segment, error) {
	for ; len(r.pending) < prefetchCount && r.nextSequence <= r.lastSequence; r.nextSequence++ {
		result, sequence := make(chan segmentResult, 1), r.nextSequence
		r.pending = append(r.pending, result)
		go func() {
			segment, err := r.archive.ReadSegment(r.ctx, r.manifest, sequence, r.shardIDs)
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
