package engine

import "github.com/cockroachdb/pebble/v2"

// keyCursor is the part of a View that reads the tables. It shows deleted keys too.
type keyCursor interface {
	// seekFirstKey moves to the first key of [lower, upper) in the cursor's order.
	seekFirstKey(lower, upper []byte)
	advanceKey()
	// hasKey is false at the end and after an error.
	hasKey() bool
	getKey() []byte
	// getValue returns an empty value for a deleted key.
	getValue() ([]byte, error)
	getError() error
	// getBlockBytes returns the size of the blocks that the cursor has read, from the cache or the disk.
	getBlockBytes() uint64
	// getOverwrittenBytes returns about the size of the passed records that a newer entry of the tables hides.
	getOverwrittenBytes() uint64
}

// tableCursor reads the keys of the tables in either order, deleted ones included.
//
// One call of Pebble's Next passes any number of tombstones. Pebble compares each
// key with the limit before it shows the key to SkipPoint, so a SkipPoint that
// lowers the limit makes Next pause after one key.
//
// Prev pauses after a tombstone, which a newer version of the same key can still follow. A reverse
// cursor then shows the successor of that key as deleted, because it has passed all keys from there on.
type tableCursor struct {
	iterator  *pebble.Iterator
	state     pebble.IterValidityState
	limit     [3]byte
	isReverse bool
	// key is the last one that Pebble has shown to observeKey.
	key []byte
	// shownBytes is the size of the keys that observeKey has seen, and of the values that getValue has returned.
	shownBytes uint64
}

// maxLimit is above every key, and the zero limit is above none.
var maxLimit = [3]byte{0xFF, 0xFF, 0xFF}

// observeKey is the iterator's SkipPoint. It skips nothing.
func (c *tableCursor) observeKey(key []byte) bool {
	c.key, c.limit = append(c.key[:0], key...), [3]byte{}
	if c.shownBytes += uint64(len(key)); c.isReverse {
		c.limit = maxLimit
	}
	return false
}

func (c *tableCursor) seekFirstKey(lower, upper []byte) {
	if c.isReverse {
		c.limit = [3]byte{}
		c.setReverseState(c.iterator.SeekLTWithLimit(upper, c.limit[:]))
		return
	}
	c.limit = maxLimit
	c.state = c.iterator.SeekGEWithLimit(lower, c.limit[:])
}

func (c *tableCursor) advanceKey() {
	if c.isReverse {
		c.limit = [3]byte{}
		c.setReverseState(c.iterator.PrevWithLimit(c.limit[:]))
		return
	}
	c.limit = maxLimit
	c.state = c.iterator.NextWithLimit(c.limit[:])
}

func (c *tableCursor) setReverseState(state pebble.IterValidityState) {
	if c.state = state; state == pebble.IterAtLimit {
		c.key = append(c.key, 0)
	}
}

func (c *tableCursor) hasKey() bool { return c.state != pebble.IterExhausted }

func (c *tableCursor) getKey() []byte { return c.key }

func (c *tableCursor) getError() error { return c.iterator.Error() }

func (c *tableCursor) getValue() ([]byte, error) {
	if c.state == pebble.IterAtLimit {
		return nil, nil
	}
	value, err := c.iterator.ValueAndErr()
	c.shownBytes += uint64(len(value))
	return value, err
}

func (c *tableCursor) getOverwrittenBytes() uint64 {
	stats := c.iterator.Stats().InternalStats
	return max(stats.KeyBytes+stats.ValueBytes, c.shownBytes) - c.shownBytes
}

func (c *tableCursor) getBlockBytes() uint64 { return c.iterator.Stats().InternalStats.BlockBytes }
