package memtable

// Prefetcher loads the memory of many lookups at once, before they are made.
//
// A lookup is a chain of cache misses. Go has no prefetch instruction, but the
// processor overlaps the independent loads of a short loop. See journal/prefetch.md.
type Prefetcher struct {
	lookups []pendingLookup
	// checksum keeps the compiler from removing the loads.
	checksum byte
}

type pendingLookup struct {
	table *Table
	hash  uint32
	slot  uint64
}

// AddKey queues a lookup of key for LoadKeys.
func (p *Prefetcher) AddKey(t *Table, key []byte) {
	if len(t.slots) > 0 {
		p.lookups = append(p.lookups, pendingLookup{table: t, hash: t.hashKey(key)})
	}
}

// LoadKeys loads the first slot of each queued lookup, and then its entry.
func (p *Prefetcher) LoadKeys() {
	for index := range p.lookups {
		l := &p.lookups[index]
		l.slot = l.table.slots[int(l.hash)&(len(l.table.slots)-1)]
	}
	for _, l := range p.lookups {
		if uint32(l.slot>>32) == l.hash {
			p.checksum += l.table.getEntry(uint32(l.slot))[0]
		}
	}
	clear(p.lookups)
	p.lookups = p.lookups[:0]
}
