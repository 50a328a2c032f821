package kv

import "github.com/dorellpay/onelog/internal/memtable"

// maxPrefetchedKeyCount bounds the keys of one entry, so that what is loaded stays cached.
const maxPrefetchedKeyCount = 64

// Prefetcher loads what a batch of entries or tasks will need. It changes no state.
type Prefetcher struct {
	memtable.Prefetcher
	key []byte
}

// AddEntry queues the keys that an entry writes.
func (p *Prefetcher) AddEntry(s *State, entry []byte) {
	reader := newEntryReader(entry)
	var next effect
	for count := 0; count < maxPrefetchedKeyCount && reader.readEffect(&next); {
		if next.tag == tagRecord {
			p.AddKey(s.active, next.key)
			count++
		}
	}
}

// AddTask queues the first key that a task reads.
func (p *Prefetcher) AddTask(s *State, task *Task) {
	if len(task.lookups) > 0 {
		p.key = task.appendKey(p.key[:0], 0)
		p.AddKey(s.active, p.key)
	}
}

// TouchState loads the state's header and that of its memtable, and returns a value that depends on them.
func (s *State) TouchState() uint64 { return s.shardTime + uint64(s.active.GetCount()) }
