package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/kv"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func newManifest(topology *nodev1.Topology) *archive.Manifest {
	return &archive.Manifest{
		ClusterName: topology.ClusterName, ClusterID: topology.ClusterId, ReplicaCount: int(topology.ReplicaCount),
		StartTime: time.Now().UTC(), Shards: make([]archive.ShardFile, len(topology.Shards)-1),
	}
}

// computeDigest identifies the backup wherever it is stored.
func computeDigest(m *archive.Manifest) ([]byte, error) {
	payload, err := json.Marshal(m)
	digest := sha256.Sum256(payload)
	return digest[:], err
}

// CheckOrigin returns an error unless the backup holds an earlier state of the cluster with topology.
// isRestored is set if that cluster was restored from it, and so got a new ID and possibly a new name.
func CheckOrigin(m *archive.Manifest, topology *nodev1.Topology, acceptsUnidentified bool) (isRestored bool, _ error) {
	digest, err := computeDigest(m)
	switch {
	case err != nil:
		return false, err
	case m.GetFormatVersion() > format.GetReservedVersion(topology):
		return false, fmt.Errorf("backup has format version %d, but the cluster has format version %d", m.GetFormatVersion(), format.GetVersion(topology))
	case bytes.Equal(digest, topology.Restore.GetManifestDigest()) && len(m.Shards) == len(topology.Shards)-1:
		return true, nil
	case m.ClusterName != topology.ClusterName || len(m.Shards) != len(topology.Shards)-1:
		return false, fmt.Errorf("backup is of cluster %q with %d shards, expected %q with %d",
			m.ClusterName, len(m.Shards), topology.ClusterName, len(topology.Shards)-1)
	case m.ClusterID == 0 && !acceptsUnidentified:
		return false, fmt.Errorf("backup from %s has no cluster ID, because an earlier release wrote it; if it is of this cluster, add --accept-unidentified-backup",
			m.StartTime.Format(time.RFC3339))
	case m.ClusterID != 0 && m.ClusterID != topology.ClusterId:
		return false, fmt.Errorf("backup is of another cluster: it has cluster ID %d, expected %d", m.ClusterID, topology.ClusterId)
	}
	return false, nil
}

// computeVersionGap is for a cluster of format version 5. It adds the backup's age in microseconds to kv.VersionGap.
// A shard takes fewer writes than that, so a later use of the backup starts above the
// versions that were assigned after an earlier use.
func computeVersionGap(m *archive.Manifest) uint64 {
	ageMicros := time.Since(m.StartTime).Microseconds()
	if ageMicros < 0 {
		// The clock that has dated the backup is ahead of this one. The remainder still advances with time.
		return kv.VersionGap + uint64(ageMicros)%kv.VersionGap
	}
	return kv.VersionGap + uint64(ageMicros)
}

func listDataShards(shardCount int) []uint32 {
	shardIDs := make([]uint32, shardCount)
	for index := range shardIDs {
		shardIDs[index] = uint32(index) + 1
	}
	return shardIDs
}
