package bulk

import (
	"bytes"
	"fmt"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
)

// dependencyCheck refuses to export a record whose on_expiry changes another record with on_expiry. An import runs
// each overdue one as it arrives, so either order of the two lines could run a cancelled one, or lose a change.
// It holds only keys of the present slot.
type dependencyCheck struct {
	slot uint16
	// owners has the keys of the records with on_expiry so far.
	owners map[string]bool
	// ownerByLaterKey has the keys that those records change and that the export has not reached.
	ownerByLaterKey map[string]string
}

// checkRecord takes the records of a shard in engine key order.
func (c *dependencyCheck) checkRecord(r *record) error {
	if len(r.onExpiry) == 0 {
		return nil
	}
	if slot := keyspace.GetSlot(r.key); c.owners == nil || slot != c.slot {
		*c = dependencyCheck{slot: slot, owners: map[string]bool{}, ownerByLaterKey: map[string]string{}}
	}
	key := string(r.key)
	if owner, isChanged := c.ownerByLaterKey[key]; isChanged {
		return newDependencyError(owner, key)
	}
	for _, operation := range request.DecodeOnExpiry(r.onExpiry) {
		switch {
		case operation.Type == request.Append:
		case c.owners[string(operation.Key)]:
			return newDependencyError(key, string(operation.Key))
		case bytes.Compare(operation.Key, r.key) > 0:
			c.ownerByLaterKey[string(operation.Key)] = key
		}
	}
	c.owners[key] = true
	return nil
}

func newDependencyError(owner, changedKey string) error {
	return fmt.Errorf("the on_expiry of key %q changes key %q, which has on_expiry too, and an import could run them in the wrong order; "+
		"use backup and restore, or export once one of them has ended", owner, changedKey)
}
