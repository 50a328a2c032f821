package consensus

import (
	"github.com/dorellpay/onelog/internal/prefetch"
	"github.com/dorellpay/onelog/internal/wire"
)

// prefetchCount is the number of records or entries whose memory is loaded together.
const prefetchCount = 16

// prefetchGroups prepares the appends of the next prefetchCount records of decoder.
func (s *StreamSet) prefetchGroups(decoder wire.Decoder) {
	shards := make([]uint32, 0, prefetchCount)
	for len(shards) < prefetchCount && decoder.Len() > 0 {
		shards = append(shards, decoder.ReadStreamRecord().Shard)
	}
	for _, shard := range shards {
		prefetch.LoadValue(s.host.FindGroup(shard))
	}
	for _, shard := range shards {
		if g := s.host.FindGroup(shard); g != nil {
			prefetch.LoadEnd(g.log.terms)
			prefetch.LoadEnd(g.log.entries)
		}
	}
}

// PrefetchMembers prepares a pass over the members. Only a leader reads their progress.
func (g *Group) PrefetchMembers() {
	if g.leader != nil {
		prefetch.LoadValue(g.leader)
		prefetch.LoadSlice(g.members)
		return
	}
	for index := range g.members {
		prefetch.LoadValue(&g.members[index].id)
		prefetch.LoadValue(&g.members[index].link)
	}
}
