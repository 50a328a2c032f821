package nodev1

import "slices"

// FindValidReplicas returns a shard's entry in ValidReplicas, or nil.
func (x *Topology) FindValidReplicas(shardID uint32) *ValidReplicas {
	if int(shardID) >= len(x.GetValidReplicas()) {
		return nil
	}
	return x.ValidReplicas[shardID]
}

// IsRevoked reports whether a replica must not take part in Raft, because its shard has removed it.
func (x *Topology) IsRevoked(shardID uint32, replicaID uint64) bool {
	valid := x.FindValidReplicas(shardID)
	return replicaID < valid.GetNextReplicaId() && !slices.Contains(valid.ReplicaIds, replicaID)
}
