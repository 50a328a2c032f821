package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// failedPositionsFormatVersion is the format version from which an importProgress has failed.
	failedPositionsFormatVersion = 6
	// failedPositionsMarker exceeds the first number of every encoded indexBitmap.
	failedPositionsMarker = uint64(len(indexBitmap{})) + 1
)

// indexBitmap is a set of the indexes of one batch.
type indexBitmap [request.MaxImportBatchSize / 8]byte

// importProgress is the set of one import's writes that a shard has applied: all
// batches before batch, and the indexes in bitmap. It is stored as a session record
// in the entry of each write, and has no expiry until the import ends.
type importProgress struct {
	batch uint64
	// failed is the part of bitmap whose conditions have failed.
	bitmap, failed indexBitmap
}

// decodeImportProgress is the inverse of appendEncoding.
func decodeImportProgress(encoded []byte) (progress importProgress) {
	decoder := wire.NewDecoder(encoded)
	progress.batch = decoder.ReadUvarint()
	fullByteCount := decoder.ReadUvarint()
	if fullByteCount == failedPositionsMarker {
		progress.failed.setBytes(decoder.ReadUvarint(), decoder.ReadBytes())
		fullByteCount = decoder.ReadUvarint()
	}
	progress.bitmap.setBytes(fullByteCount, decoder.ReadRaw(decoder.Len()))
	return progress
}

func (p *importProgress) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, p.batch)
	if p.failed != (indexBitmap{}) {
		fullByteCount, rest := p.failed.splitBytes()
		buffer = wire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(buffer, failedPositionsMarker), fullByteCount), rest)
	}
	fullByteCount, rest := p.bitmap.splitBytes()
	return append(binary.AppendUvarint(buffer, fullByteCount), rest...)
}

// splitBytes omits the full prefix and the empty suffix, so writes that arrive in order leave one byte.
func (b *indexBitmap) splitBytes() (fullByteCount uint64, rest []byte) {
	for fullByteCount < uint64(len(b)) && b[fullByteCount] == 0xFF {
		fullByteCount++
	}
	return fullByteCount, bytes.TrimRight(b[fullByteCount:], "\x00")
}

// setBytes is the inverse of splitBytes.
func (b *indexBitmap) setBytes(fullByteCount uint64, rest []byte) {
	for index := range fullByteCount {
		b[index] = 0xFF
	}
	copy(b[fullByteCount:], rest)
}

func (b *indexBitmap) hasIndex(index uint32) bool { return b[index/8]&(1<<(index%8)) != 0 }

func (b *indexBitmap) addIndex(index uint32) { b[index/8] |= 1 << (index % 8) }

// addPosition returns false if the set already has position.
func (p *importProgress) addPosition(position *onelogv1.ImportPosition) (isNew bool) {
	if position.Batch < p.batch {
		return false
	} else if position.Batch > p.batch {
		*p = importProgress{batch: position.Batch}
	}
	if position.EndsImport {
		p.bitmap.setBytes(uint64(len(p.bitmap)), nil)
		return true
	}
	isNew = !p.bitmap.hasIndex(position.Index)
	p.bitmap.addIndex(position.Index)
	return isNew
}

// evaluateAtImportPosition executes a put unless its position was applied. The
// progress also deduplicates the attempts of a session, so no response is stored.
func (e *Evaluator) evaluateAtImportPosition(task *Task, scratch *Scratch) *onelogv1.Response {
	var progress importProgress
	progressIndex := task.findLookup(lookupImportProgress)
	if stored := scratch.records[progressIndex]; stored.Version != 0 && !e.time.HasExpired(keyspace.KindSession, stored) {
		progress = decodeImportProgress(stored.Value)
	}
	position := task.Request.ImportPosition
	if !progress.addPosition(position) {
		repeat := newResponse(onelogv1.Outcome_OUTCOME_APPLIED, 1)
		repeat.Results[0].Version = scratch.records[0].Version
		if position.Batch == progress.batch && progress.failed.hasIndex(position.Index) {
			repeat.Outcome = request.ConditionFailed
		}
		return repeat
	}
	if refusal := e.checkSessionExpiry(task.Request.Session); refusal != nil {
		return refusal
	}
	var response *onelogv1.Response
	next := keyspace.Record{Version: e.getTimeEpoch()}
	if position.EndsImport {
		// The record outlasts the session of every delayed attempt.
		response, next.ExpiresAt = newResponse(onelogv1.Outcome_OUTCOME_APPLIED, 1), e.time.Deadline+maxSessionLifetimeMs
	} else {
		response = e.executeRequest(task, scratch)
	}
	if response == nil {
		return nil
	}
	if response.Outcome == request.ConditionFailed && e.host.GetFormatVersion() >= failedPositionsFormatVersion {
		progress.failed.addIndex(position.Index)
	}
	scratch.record = progress.appendEncoding(keyspace.AppendRecord(scratch.record[:0], next))
	e.addRecord(task, progressIndex, scratch)
	return response
}
