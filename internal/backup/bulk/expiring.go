package bulk

import (
	"bytes"
	"math"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// expiringKeys bounds, by slot, the keys and versions of the expiring records that an input has listed.
//
// A shard forgets the version of an expired record, so it must be told which lines may list such a key again.
// An export lists the keys of a slot in ascending order, so none of its lines does. Only lineOrder departs from that.
type expiringKeys struct {
	bounds map[uint16]expiringBound
	// The lines before exportEndLineNumber belong to the export with which the input begins, so each has its own key.
	exportEndLineNumber uint64
}

func newExpiringKeys() *expiringKeys { return &expiringKeys{bounds: map[uint16]expiringBound{}} }

type expiringBound struct {
	maxKey     []byte
	maxVersion uint64
	// coversAllKeys is set after a line with on_expiry, which can remove other keys, and give them higher versions first.
	coversAllKeys bool
}

// markRepeats sets mayRepeatKey in the records of the next decoded chunk, and adds them.
func (e *expiringKeys) markRepeats(c *chunk) {
	for _, lineNumber := range c.boundaryLineNumbers {
		e.exportEndLineNumber = min(e.exportEndLineNumber, lineNumber)
		if lineNumber == 1 {
			e.exportEndLineNumber = math.MaxUint64
		}
	}
	for _, records := range &c.lanes {
		for index := range records {
			if r := &records[index]; r.version != 0 && r.idempotencyKey == nil {
				e.markRecord(r)
			}
		}
	}
}

func (e *expiringKeys) markRecord(r *numberedRecord) {
	slot := keyspace.GetSlot(r.key)
	bound := e.bounds[slot]
	isNewKey := bytes.Compare(r.key, bound.maxKey) > 0
	r.mayRepeatKey = !isNewKey && r.version <= bound.maxVersion
	if r.lineNumber >= e.exportEndLineNumber {
		r.mayRepeatKey = r.mayRepeatKey || bound.coversAllKeys
	} else if r.onExpiry != nil {
		r.mayRepeatKey = false
	}
	if r.expiresAtMs == 0 {
		return
	}
	if isNewKey {
		bound.maxKey = append(bound.maxKey[:0], r.key...)
	}
	e.bounds[slot] = expiringBound{bound.maxKey, max(bound.maxVersion, r.version), bound.coversAllKeys || r.onExpiry != nil}
}
