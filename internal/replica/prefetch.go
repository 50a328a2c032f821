package replica

import "github.com/dorellpay/onelog/internal/kv"

// Touch loads the memory that a message will need, and returns a value that
// depends on it. Calls for different replicas overlap: see memtable.Prefetcher.
func (r *Replica) Touch() uint64 {
	sum := r.id + r.term + r.appliedIndex + r.throttledTerm + r.log.durableIndex + r.log.terms[len(r.log.terms)-1].Term + r.state.TouchState()
	for index := range r.members {
		sum += r.members[index].id
	}
	if entries := r.log.entries; len(entries) > 0 && len(entries[0].Data) > 0 {
		data := entries[0].Data
		sum += uint64(data[0]) + uint64(data[len(data)/2]) + uint64(data[len(data)-1])
	}
	return sum
}

// PrefetchApply queues the keys of a follower's next entry to apply.
func (r *Replica) PrefetchApply(p *kv.Prefetcher) {
	if r.leader == nil && r.appliedIndex < r.log.lastIndex {
		p.AddEntry(r.state, r.log.getCachedEntries(r.appliedIndex+1, r.appliedIndex+2)[0].Data)
	}
}
