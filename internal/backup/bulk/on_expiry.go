package bulk

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// setExtension gives an exported record the deadline and the operations of a stored one.
func (r *record) setExtension(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var extension nodev1.RecordExtension
	err := extension.UnmarshalVTUnsafe(encoded)
	if err != nil {
		return fmt.Errorf("decode record extension of %d bytes: %w", len(encoded), err)
	}
	r.expiresAtMs, r.onExpiry = extension.DeadlineMs, extension.OnExpiry
	return nil
}

// lineOrder puts the line of a record with on_expiry after those of the keys that it changes. An import writes it after
// all earlier lines, because its on_expiry can run at once. The order holds back only lines of the present slot.
type lineOrder struct {
	slot     uint16
	deferred []byte
}

// appendRecord takes the records of a shard in engine key order.
func (o *lineOrder) appendRecord(block []byte, r *record) []byte {
	if len(o.deferred) > 0 && keyspace.GetSlot(r.key) != o.slot {
		block = o.appendDeferred(block)
	}
	changesLaterKey := slices.ContainsFunc(request.DecodeOnExpiry(r.onExpiry), func(operation *onelogv1.Operation) bool {
		return operation.Type != request.Append && bytes.Compare(operation.Key, r.key) > 0
	})
	if !changesLaterKey {
		return appendLine(block, r)
	}
	o.slot, o.deferred = keyspace.GetSlot(r.key), appendLine(o.deferred, r)
	return block
}

// appendDeferred also follows the last record.
func (o *lineOrder) appendDeferred(block []byte) []byte {
	block, o.deferred = append(block, o.deferred...), o.deferred[:0]
	return block
}
