package engine

import "github.com/dorellpay/onelog/internal/shardtime"

// maxSampleCount bounds the lookups of one keySample.
const maxSampleCount = 16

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

// tombstoneSample samples deleted and expired keys apart, because many short-lived tokens would hide a few deletions.
type tombstoneSample struct{ deleted, expired keySample }

// addTombstone takes the memtable's entry for a key that a flush writes as a tombstone.
func (s *tombstoneSample) addTombstone(key, value []byte) {
	if len(value) == 0 {
		s.deleted.addKey(key)
	} else {
		s.expired.addKey(key)
	}
}

// estimateHiddenBytes returns the size of the live records in the tables that the tombstones will hide.
func (e *Engine) estimateHiddenBytes(tombstones *tombstoneSample, shardTime *shardtime.Time) (size uint64) {
	for _, sample := range [...]*keySample{&tombstones.deleted, &tombstones.expired} {
		for _, key := range sample.keys {
			// A failed read only lowers the estimate. The event listener reports corruption.
			value, closer, err := e.db.Get(key)
			if err != nil {
				continue
			}
			if _, isLive := getExpiry(key, value, shardTime); isLive {
				size += uint64(len(key)+len(value)) * sample.count / uint64(len(sample.keys))
			}
			_ = closer.Close()
		}
	}
	return size
}
