package engine

import "github.com/cockroachdb/pebble/v2"

// tableCursor reads the keys of the tables in ascending order, deleted ones included.
//
// One call of Pebble's Next passes any number of tombstones. Pebble compares each
// key with the limit before it shows the key to SkipPoint, so a SkipPoint that
// lowers the limit makes Next pause after one key.
type tableCursor struct {
	iterator *pebble.Iterator
	state    pebble.IterValidityState
	limit    [3]byte
	// key is the last one that Pebble has shown to observeKey.
	key []byte
}

// maxLimit is above every key, and the zero limit is above none.
var maxLimit = [3]byte{0xFF, 0xFF, 0xFF}

// observeKey is the iterator's SkipPoint. It skips nothing.
func (c *tableCursor) observeKey(key []byte) bool {
	c.key, c.limit = append(c.key[:0], key...), [3]byte{}
	return false
}

func (c *tableCursor) seekKey(key []byte) {
	c.limit = maxLimit
	c.state = c.iterator.SeekGEWithLimit(key, c.limit[:])
}

func (c *tableCursor) advanceKey() {
	c.limit = maxLimit
	c.state = c.iterator.NextWithLimit(c.limit[:])
}

// hasKey is false at the end and after an error.
func (c *tableCursor) hasKey() bool { return c.state != pebble.IterExhausted }

// getValue returns an empty value for a deleted key.
func (c *tableCursor) getValue() ([]byte, error) {
	if c.state == pebble.IterAtLimit {
		return nil, nil
	}
	return c.iterator.ValueAndErr()
}

// getBlockBytes returns the size of the blocks that the cursor has read, from the cache or the disk.
func (c *tableCursor) getBlockBytes() uint64 { return c.iterator.Stats().InternalStats.BlockBytes }
