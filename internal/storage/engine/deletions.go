package engine

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/dorellpay/onelog/internal/shardtime"
)

const (
	// maxSampleCount bounds the lookups of one keySample.
	maxSampleCount = 16
	// A flush looks up one deleted key in every storedBytes/bytesPerSampleStep. If the deleted records are a fifth
	// of the shard, that is expected to include 8 of them, even if they are all of the largest size, 1 MiB.
	bytesPerSampleStep = 8 * 5 << 20
)

// keySample holds every 2^shift-th key, and so covers a sequence of unknown length evenly.
type keySample struct {
	keys         [][]byte
	count, shift uint64
}

func (s *keySample) addKey(key []byte) {
	if s.count++; (s.count-1)&(1<<s.shift-1) != 0 {
		return
	}
	if len(s.keys) == maxSampleCount {
		for index := range maxSampleCount / 2 {
			s.keys[index] = s.keys[2*index]
		}
		s.keys, s.shift = s.keys[:maxSampleCount/2], s.shift+1
	}
	s.keys = append(s.keys, key)
}

// tombstoneSample keeps deleted and expired keys apart, because many short-lived tokens would hide a few deletions.
type tombstoneSample struct {
	deletedKeys [][]byte
	expired     keySample
}

// addTombstone takes the memtable's entry for a key that a flush writes as a tombstone.
func (s *tombstoneSample) addTombstone(key, value []byte) {
	if len(value) == 0 {
		s.deletedKeys = append(s.deletedKeys, key)
	} else {
		s.expired.addKey(key)
	}
}

// estimateHiddenBytes returns the size of the live records in the tables that the tombstones will hide.
func (e *Engine) estimateHiddenBytes(tombstones *tombstoneSample, shardTime *shardtime.Time) (size uint64) {
	for _, key := range tombstones.expired.keys {
		size += e.getLiveSize(key, shardTime) * tombstones.expired.count / uint64(len(tombstones.expired.keys))
	}
	if len(tombstones.deletedKeys) == 0 {
		return size
	}
	// An error only enlarges the sample.
	span := e.findShard(tombstones.deletedKeys[0]).span
	storedBytes, _ := e.estimateMainSize(span)
	// The hash selects the keys, because a stride can miss every large record of a regular layout.
	keysPerSample := max(min(storedBytes/bytesPerSampleStep, uint64(len(tombstones.deletedKeys))/maxSampleCount), 1)
	for _, key := range tombstones.deletedKeys {
		if xxhash.Sum64(key)%keysPerSample == 0 {
			size += e.getLiveSize(key, shardTime) * keysPerSample
		}
	}
	return size
}

func (e *Engine) getLiveSize(key []byte, shardTime *shardtime.Time) uint64 {
	if value := e.getLiveValue(key, shardTime); value != nil {
		return uint64(len(key) + len(value))
	}
	return 0
}

// getLiveValue reads a main key. It returns nil after a failed read, which only lowers an estimate. The event listener reports corruption.
func (e *Engine) getLiveValue(key []byte, shardTime *shardtime.Time) []byte {
	if !e.MayContain(key) {
		return nil
	}
	value, closer, err := e.db.Get(key)
	if err != nil {
		return nil
	}
	defer closer.Close()
	if _, isLive := getExpiry(key, value, shardTime); !isLive {
		return nil
	}
	return bytes.Clone(value)
}
