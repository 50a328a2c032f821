package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// importProgress is the set of one import's writes that a shard has applied: all
// batches before batch, and the indexes in bitmap. It is stored as a session record
// in the entry of each write, and has no expiry until the import ends.
type importProgress struct {
	batch  uint64
	bitmap [request.MaxImportBatchSize / 8]byte
}

// decodeImportProgress is the inverse of appendEncoding.
func decodeImportProgress(encoded []byte) (progress importProgress) {
	decoder := wire.NewDecoder(encoded)
	progress.batch = decoder.ReadUvarint()
	fullByteCount := int(decoder.ReadUvarint())
	progress.fillBytes(fullByteCount)
	copy(progress.bitmap[fullByteCount:], decoder.ReadRaw(decoder.Len()))
	return progress
}

func (p *importProgress) fillBytes(byteCount int) {
	for index := range byteCount {
		p.bitmap[index] = 0xFF
	}
}

// appendEncoding omits the bitmap's full prefix and empty suffix, so writes that arrive in order leave one byte of it.
func (p *importProgress) appendEncoding(buffer []byte) []byte {
	fullByteCount := 0
	for fullByteCount < len(p.bitmap) && p.bitmap[fullByteCount] == 0xFF {
		fullByteCount++
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, p.batch), uint64(fullByteCount))
	return append(buffer, bytes.TrimRight(p.bitmap[fullByteCount:], "\x00")...)
}

// addPosition returns false if the set already has position.
func (p *importProgress) addPosition(position *onelogv1.ImportPosition) (isNew bool) {
	if position.Batch < p.batch {
		return false
	} else if position.Batch > p.batch {
		*p = importProgress{batch: position.Batch}
	}
	if position.EndsImport {
		p.fillBytes(len(p.bitmap))
		return true
	}
	bits, mask := &p.bitmap[position.Index/8], byte(1)<<(position.Index%8)
	isNew = *bits&mask == 0
	*bits |= mask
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
	scratch.record = progress.appendEncoding(keyspace.AppendRecord(scratch.record[:0], next))
	e.addRecord(task, progressIndex, scratch)
	return response
}
