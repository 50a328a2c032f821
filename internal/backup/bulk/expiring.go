package bulk

import (
	"bytes"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// expiringKeys bounds, by slot, the keys and versions of the expiring records that an input has listed.
//
// A shard forgets the version of an expired record, so it must be told which lines may list such a key again.
// An export lists the keys of a slot in ascending order, so none of its lines does.
type expiringKeys map[uint16]expiringBound

type expiringBound struct {
	maxKey     []byte
	maxVersion uint64
}

// markRepeats sets mayRepeatKey in the records of the next decoded chunk, and adds them.
func (e expiringKeys) markRepeats(c *chunk) {
	for _, records := range &c.lanes {
		for index := range records {
			if r := &records[index].record; r.version != 0 && r.idempotencyKey == nil {
				e.markRecord(r)
			}
		}
	}
}

func (e expiringKeys) markRecord(r *record) {
	slot := keyspace.GetSlot(r.key)
	bound := e[slot]
	isNewKey := bytes.Compare(r.key, bound.maxKey) > 0
	r.mayRepeatKey = !isNewKey && r.version <= bound.maxVersion
	// The shard does not forget a record with on_expiry, but deletes it.
	if r.expiresAtMs == 0 || r.onExpiry != nil {
		return
	}
	if isNewKey {
		bound.maxKey = append(bound.maxKey[:0], r.key...)
	}
	e[slot] = expiringBound{bound.maxKey, max(bound.maxVersion, r.version)}
}
