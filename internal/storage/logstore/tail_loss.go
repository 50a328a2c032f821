package logstore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wakeup"
)

// TailLoss says whether the log lacks synced frames at its end. The control file keeps it until ClearTailLoss.
type TailLoss uint8

const (
	// TailLossNone has no sign of a lost frame.
	TailLossNone TailLoss = iota
	// TailLossPossible follows an invalid last frame, which was torn before its sync or damaged after it.
	TailLossPossible
	// TailLossCertain follows a last frame with few flipped bits, or one that Options.SyncedPosition covers.
	TailLossCertain
)

// GetTailLoss returns the highest loss that an Open has found since the last ClearTailLoss.
func (s *Store) GetTailLoss() TailLoss { return TailLoss(s.tailLoss.Load()) }

// ClearTailLoss requires that every shard's durable log again has all that the lost frames may have acknowledged.
func (s *Store) ClearTailLoss() {
	s.tailLoss.Store(uint32(TailLossNone))
	wakeup.Signal(s.maintainer.wake)
}

// classifyLoss returns what the trailer of a frame shows that cannot be restored.
func (f *damagedFrame) classifyLoss() TailLoss {
	switch {
	case f.hasFlippedBits():
		return TailLossCertain
	case f.hasTag:
		return TailLossPossible
	default:
		return TailLossNone
	}
}

// classifyInvalidFrame examines the offset at which frame number would start, and where no intact one does.
// It needs no trailer, which the frames of earlier releases lack.
func classifyInvalidFrame(data []byte, salt, number uint64, offset int64) TailLoss {
	if offset+frameHeaderSize > int64(len(data)) {
		return TailLossNone
	}
	if header, found := decodeFrameHeader(data, salt, offset); found {
		payload := data[offset+frameHeaderSize:]
		if size := int(header.payloadSize); size <= len(payload) && isOneBitError(disk.UpdateChecksum(0, payload[:size])^header.payloadChecksum, size) {
			return TailLossCertain
		}
		return TailLossPossible
	}
	for bit := range int64(8 * frameHeaderSize) {
		data[offset+bit/8] ^= 1 << (bit % 8)
		header, found := decodeFrameHeader(data, salt, offset)
		data[offset+bit/8] ^= 1 << (bit % 8)
		if found && header.number == number {
			return TailLossCertain
		}
	}
	// The frames of a file's earlier use have another salt and lower numbers.
	if hasFrameSalt(data[offset:], salt) || binary.LittleEndian.Uint64(data[offset+8:]) == number {
		return TailLossPossible
	}
	return TailLossNone
}

// isOneBitError reports whether one flipped bit in size bytes changes their CRC32C by difference.
// A torn write passes with a probability of size / 2^29, which is why the bit is not corrected.
func isOneBitError(difference uint32, size int) bool {
	effect := uint32(1)
	for range 8 * size {
		if effect = effect>>1 ^ crc32.Castagnoli&-(effect&1); effect == difference {
			return true
		}
	}
	return false
}

// recordTailLoss precedes repairTail, which erases the evidence.
func (r *recovery) recordTailLoss(options Options) error {
	if boots, synced := r.control.boots, options.SyncedPosition; len(boots) > 0 && boots[len(boots)-1].BootID == synced.BootID {
		if r.tailLoss = TailLossNone; synced.Offset > r.shardFrameNumber {
			r.tailLoss = TailLossCertain
		}
	}
	switch r.tailLoss {
	case TailLossCertain:
		options.Logger.Error("the log has lost synced frames, which may have had acknowledged writes", "first_frame", r.frameNumber+1)
	case TailLossPossible:
		options.Logger.Warn("discarding the last log frame, which is torn or damaged", "frame", r.frameNumber+1)
	case TailLossNone:
	}
	if r.tailLoss <= r.control.tailLoss {
		return nil
	}
	r.control.tailLoss = r.tailLoss
	file, err := r.directory.openForWrite(r.directory.getControlPath())
	if err != nil {
		return err
	}
	return errors.Join(r.control.write(file), file.Close())
}
