package kv

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/dorellpay/onelog/internal/wire"
)

const (
	// sessionOverhead and resultOverhead approximate the memory of the structs.
	sessionOverhead      = 128
	resultOverhead       = 16
	maxCopiedResultCount = 32
	// sweepIntervalMs is the shard time between scans for expired sessions.
	sweepIntervalMs = 10_000
)

// storedResult locates a response in session.responses.
type storedResult struct {
	sequence     uint64
	offset, size uint32
}

// session holds the responses that one client may still ask for.
type session struct {
	firstUnanswered uint64
	// expiresAt is the latest expiry of any request. After it, every retry is
	// refused by its own expiry, so the session can be dropped.
	expiresAt uint64
	// results is ordered by sequence, and has none below firstUnanswered.
	results   []storedResult
	responses []byte
	liveBytes int
}

func (s *session) getSize() int {
	return sessionOverhead + len(s.results)*resultOverhead + s.liveBytes
}

func (s *session) searchResult(sequence uint64) (int, bool) {
	if count := len(s.results); count == 0 || s.results[count-1].sequence < sequence {
		return count, false
	}
	return slices.BinarySearchFunc(s.results, sequence, func(result storedResult, target uint64) int {
		return cmp.Compare(result.sequence, target)
	})
}

func (s *session) getResponse(result storedResult) []byte {
	return s.responses[result.offset : result.offset+result.size]
}

func (s *session) addResult(sequence uint64, response []byte) {
	index, found := s.searchResult(sequence)
	if found || sequence < s.firstUnanswered {
		return
	}
	result := storedResult{sequence: sequence, offset: uint32(len(s.responses)), size: uint32(len(response))}
	s.results = slices.Insert(s.results, index, result)
	s.responses = append(s.responses, response...)
	s.liveBytes += len(response)
}

// dropAnswered discards the results below firstUnanswered.
func (s *session) dropAnswered(firstUnanswered uint64) {
	if firstUnanswered <= s.firstUnanswered {
		return
	}
	s.firstUnanswered = firstUnanswered
	count, _ := s.searchResult(firstUnanswered)
	for _, result := range s.results[:count] {
		s.liveBytes -= int(result.size)
	}
	// A copy keeps a short array reusable, but would cost a hot shard thousands of elements per write.
	if len(s.results)-count <= maxCopiedResultCount {
		s.results = slices.Delete(s.results, 0, count)
	} else {
		s.results = s.results[count:]
	}

	const slack = 256
	if len(s.results) == 0 && cap(s.responses) <= slack {
		s.responses = s.responses[:0]
	} else if len(s.responses) > 2*s.liveBytes+slack || len(s.results) == 0 {
		compacted := make([]byte, 0, 2*s.liveBytes)
		for index, result := range s.results {
			s.results[index].offset = uint32(len(compacted))
			compacted = append(compacted, s.getResponse(result)...)
		}
		s.responses = compacted
	}
}

// sessionTable is a shard's deduplication state for session identities.
//
// An expired session is equivalent to an absent one, so replicas stay equal
// whenever each of them sweeps.
type sessionTable struct {
	sessions  map[uint64]*session
	size      int
	nextSweep uint64
}

func (t *sessionTable) applyResult(result *effect, shardTime uint64) {
	current := t.sessions[result.clientID]
	if current != nil {
		t.size -= current.getSize()
	}
	if current == nil || current.expiresAt <= shardTime {
		current = &session{}
		t.sessions[result.clientID] = current
	}
	current.expiresAt = max(current.expiresAt, result.expiresAt)
	current.dropAnswered(result.firstUnanswered)
	current.addResult(result.sequence, result.response)
	t.size += current.getSize()
}

func (t *sessionTable) sweepExpired(shardTime uint64) {
	if shardTime < t.nextSweep {
		return
	}
	t.nextSweep = shardTime + sweepIntervalMs
	for clientID, current := range t.sessions {
		if current.expiresAt <= shardTime {
			t.size -= current.getSize()
			delete(t.sessions, clientID)
		}
	}
}

// encodeSessions returns the same bytes on every replica at one log index.
func (t *sessionTable) encodeSessions(shardTime uint64) []byte {
	var data []byte
	for _, clientID := range slices.Sorted(maps.Keys(t.sessions)) {
		current := t.sessions[clientID]
		if current.expiresAt <= shardTime {
			continue
		}
		data = binary.LittleEndian.AppendUint64(data, clientID)
		data = binary.AppendUvarint(data, current.expiresAt)
		data = binary.AppendUvarint(data, current.firstUnanswered)
		data = binary.AppendUvarint(data, uint64(len(current.results)))
		for _, result := range current.results {
			data = binary.AppendUvarint(data, result.sequence-current.firstUnanswered)
			data = wire.AppendBytes(data, current.getResponse(result))
		}
	}
	return data
}

func decodeSessions(data []byte) (sessionTable, error) {
	table := sessionTable{sessions: map[uint64]*session{}}
	decoder := wire.NewDecoder(data)
	for decoder.Len() > 0 {
		clientID := decoder.ReadUint64()
		current := &session{expiresAt: decoder.ReadUvarint(), firstUnanswered: decoder.ReadUvarint()}
		for range decoder.ReadCount() {
			current.addResult(current.firstUnanswered+decoder.ReadUvarint(), decoder.ReadBytes())
		}
		table.sessions[clientID] = current
		table.size += current.getSize()
	}
	if err := decoder.Err(); err != nil {
		return sessionTable{}, fmt.Errorf("decode session table of %d bytes: %w", len(data), err)
	}
	return table, nil
}
