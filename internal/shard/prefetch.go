package shard

import "go.etcd.io/raft/v3/raftpb"

func (s stateMachine) PrefetchEntries(entries []*raftpb.Entry) { s.state.PrefetchEntries(entries) }
