package router

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// standbyRedialDelay is the downtime after which a link is dialed only to receive pushes. A node
// at its connection limit closes idle connections, and each redial would close another client's.
const standbyRedialDelay = 10 * time.Second

// pushTimeout is how long a slow call on a responsive leader waits for a push before it causes probes. The standby may be silent too.
const pushTimeout = 2 * time.Second

// appendSubscription adds the request for pushed leaders to a stream's first ping. An older node ignores it.
func (r *Router) appendSubscription(ping []byte) []byte {
	if r.config.IsForwarder || r.config.AllowsForwarding {
		return ping
	}
	return appendVarintField(ping, rpc.BatchSubscribeField, protowire.EncodeBool(true))
}

// adoptPushedLeaders skips entries that name no shard or have no term.
func (l *link) adoptPushedLeaders(pushed []*onelogv1.Leadership) {
	r := l.router
	for _, leadership := range pushed {
		leader, now := r.findLink(leadership.NodeId), r.getNow()
		for index, shardID := range leadership.ShardIds {
			if leader != nil && shardID >= 1 && shardID <= uint32(len(r.shards)) && index < len(leadership.Terms) {
				r.getShard(shardID).adoptPushedLeader(l, leader, leadership.Terms[index], now)
			}
		}
	}
}

// adoptPushedLeader ignores a term that is not the highest so far, so the order of pushes from several nodes does not matter.
func (s *shard) adoptPushedLeader(source, leader *link, term uint64, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if term <= s.pushedTerm || s.router.isClosed.Load() {
		return
	}
	s.pushedTerm, s.pushedLeader = term, leader
	switch {
	case leader == s.leader && leader.isUsable():
	case !leader.isUsable():
		// The push can be older than the failure of that link, so the calls stay where they are.
		leader.skipReconnectBackoff()
	case source == s.leader:
		// The previous leader is alive, and answers the attempts that it has.
		s.leader, s.relay = leader, nil
	default:
		s.adoptLeader(leader, now)
	}
}

// expectsPush reports whether the calls are at the pushed leader, and another node would name its successor.
func (s *shard) expectsPush() bool {
	return s.leader == s.pushedLeader && s.standby != s.leader && s.standby.isUsable()
}

// keepStandby keeps a connection to a replica other than the leader, from which the router learns
// of a successor. It prefers an open one. Otherwise the choice differs by client, so that the replicas share the pushes.
func (s *shard) keepStandby(now time.Duration) {
	// Without a push, the nodes may be of a release that sends none.
	if s.pushedTerm == 0 {
		return
	}
	table := s.router.table.Load()
	replicas := table.getReplicas(s.id)
	if s.standby != s.leader && s.standby.isUsable() && slices.Contains(replicas, s.standby.nodeID) {
		return
	}
	var unstarted, failed *link
	for offset := range replicas {
		switch l := table.links[replicas[(int(uint16(s.router.clientID))+offset)%len(replicas)]]; {
		case l == s.leader:
		case !l.isStarted.Load():
			unstarted = l
		case l.isUsable():
			s.standby = l
			return
		case l.getDowntime(now) >= standbyRedialDelay:
			failed = l
		}
	}
	if unstarted == nil {
		failed.requestConnection()
	} else if unstarted.acceptsProbe(now) {
		unstarted.startLink()
	}
}
