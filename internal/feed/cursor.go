package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	cursorVersion = 1
	// cursorSeparator joins the cursors of several consumers.
	cursorSeparator = ","

	// The flags of one shard in an encoded cursor.
	flagPosition, flagNewHistory, flagInSnapshot = 1, 2, 4
)

// shardCursor is what a consumer has of one shard.
type shardCursor struct {
	// hasPosition is false until the shard's snapshot begins.
	hasPosition                bool
	historyNumber, index, term uint64
	// While isInSnapshot is set, the consumer has the state at index only for the engine keys up to lastKey.
	isInSnapshot bool
	lastKey      []byte
}

// cursor is the progress of one consumer. It names no node and no replica, so it outlasts every change of those.
type cursor struct {
	clusterID uint64
	// consumerID names the consumer's retention on a node of format version 5, and has no other use.
	consumerID uint64
	// shards describes consecutive shards from firstShardID on, of the cluster's shardCount.
	shardCount, firstShardID uint32
	shards                   []shardCursor
}

func (c *cursor) getShard(shardID uint32) *shardCursor { return &c.shards[shardID-c.firstShardID] }

func (c *cursor) containsShard(shardID uint32) bool {
	return shardID >= c.firstShardID && shardID-c.firstShardID < uint32(len(c.shards))
}

func (c *cursor) setPosition(position *nodev1.CutPosition) {
	shard := c.getShard(position.ShardId)
	shard.hasPosition, shard.historyNumber, shard.index, shard.term = true, position.HistoryNumber, position.Index, position.Term
}

func (c *cursor) getPosition(shardID uint32) *nodev1.CutPosition {
	shard := c.getShard(shardID)
	return &nodev1.CutPosition{ShardId: shardID, HistoryNumber: shard.historyNumber, Index: shard.index, Term: shard.term}
}

// listPositions omits the shards whose snapshot has not begun.
func (c *cursor) listPositions() (positions []*nodev1.CutPosition) {
	for offset, shard := range c.shards {
		if shard.hasPosition {
			positions = append(positions, c.getPosition(c.firstShardID+uint32(offset)))
		}
	}
	return positions
}

// isAtCut takes positions by shard ID.
func (c *cursor) isAtCut(positions []*nodev1.CutPosition) bool {
	for offset, shard := range c.shards {
		target := positions[int(c.firstShardID)+offset]
		if !shard.hasPosition || shard.isInSnapshot || shard.historyNumber != target.GetHistoryNumber() || shard.index != target.GetIndex() {
			return false
		}
	}
	return true
}

// hasReached takes positions by shard ID.
func (c *cursor) hasReached(positions []*nodev1.CutPosition) bool {
	return !slices.ContainsFunc(c.listPositions(), func(position *nodev1.CutPosition) bool {
		return position.HistoryNumber != positions[position.ShardId].HistoryNumber || position.Index < positions[position.ShardId].Index
	})
}

// encode returns text that needs no escaping in a URL, in JSON or in a shell. It names the first shard by its slot.
func (c *cursor) encode() string {
	data := append(make([]byte, 0, 32+8*len(c.shards)), cursorVersion)
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, c.clusterID), c.consumerID)
	data = binary.AppendUvarint(data, uint64(c.shardCount))
	data = binary.AppendUvarint(data, uint64(keyspace.GetFirstSlot(c.firstShardID, c.shardCount)))
	var historyNumber uint64
	for _, shard := range c.shards {
		flagOffset := len(data)
		if data = append(data, 0); !shard.hasPosition {
			continue
		}
		data[flagOffset] = flagPosition
		data = binary.AppendUvarint(binary.AppendUvarint(data, shard.index), shard.term)
		if shard.historyNumber != historyNumber {
			data[flagOffset] |= flagNewHistory
			data, historyNumber = binary.LittleEndian.AppendUint64(data, shard.historyNumber), shard.historyNumber
		}
		if shard.isInSnapshot {
			data[flagOffset] |= flagInSnapshot
			data = wire.AppendBytes(data, shard.lastKey)
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

func decodeCursor(text string) (*cursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	size := len(data) - crc32.Size
	if err != nil || size < 1 || binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return nil, fmt.Errorf("cursor %.24q of %d characters is incomplete, or is no cursor", text, len(text))
	}
	decoder := wire.NewDecoder(data[:size])
	if version := decoder.ReadUint8(); version != cursorVersion {
		return nil, fmt.Errorf("the cursor has version %d, and this release supports %d", version, cursorVersion)
	}
	c := &cursor{clusterID: decoder.ReadUint64(), consumerID: decoder.ReadUint64()}
	shardCount, firstSlot := decoder.ReadUvarint(), decoder.ReadUvarint()
	if shardCount > uint64(keyspace.MaxShardCount) || firstSlot >= uint64(keyspace.MetadataSlot) {
		decoder.Fail()
	}
	c.shardCount, c.firstShardID = uint32(shardCount), keyspace.GetShard(uint16(firstSlot), uint32(shardCount))
	for historyNumber := uint64(0); decoder.Err() == nil && decoder.Len() > 0; {
		flags := decoder.ReadUint8()
		shard := shardCursor{hasPosition: flags&flagPosition != 0, isInSnapshot: flags&flagInSnapshot != 0}
		if shard.hasPosition {
			shard.index, shard.term = decoder.ReadUvarint(), decoder.ReadUvarint()
		}
		if flags&flagNewHistory != 0 {
			historyNumber = decoder.ReadUint64()
		}
		if shard.isInSnapshot {
			shard.lastKey = decoder.ReadBytes()
		}
		shard.historyNumber = historyNumber
		if c.shards = append(c.shards, shard); c.firstShardID-1+uint32(len(c.shards)) > c.shardCount {
			decoder.Fail()
		}
	}
	if decoder.Err() != nil {
		return nil, errors.New("the cursor is malformed")
	}
	return c, nil
}

// loadText takes the progress of each shard from the first of the joined cursors that has it.
func (c *cursor) loadText(text string) error {
	isLoaded := make([]bool, len(c.shards))
	for part := range strings.SplitSeq(text, cursorSeparator) {
		other, err := decodeCursor(strings.TrimSpace(part))
		if err != nil {
			return newFailure(CodeInvalid, "%v", err)
		}
		if other.clusterID != c.clusterID || other.shardCount != c.shardCount {
			return newFailure(CodeHistoryChanged, "the cursor is of cluster %d, and this is cluster %d; a restored cluster is a new one, so start from a snapshot",
				other.clusterID, c.clusterID)
		}
		c.consumerID = other.consumerID
		for offset := range c.shards {
			if shardID := c.firstShardID + uint32(offset); !isLoaded[offset] && other.containsShard(shardID) {
				c.shards[offset], isLoaded[offset] = *other.getShard(shardID), true
			}
		}
	}
	for offset := range isLoaded {
		if !isLoaded[offset] {
			return newFailure(CodeInvalid, "the cursor lacks shard %d: it is of another consumer or prefix", c.firstShardID+uint32(offset))
		}
	}
	return nil
}
