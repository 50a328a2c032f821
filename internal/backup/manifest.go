// Package backup copies a cluster to a directory, and builds clusters and
// shards from such copies.
//
// A backup has one file per data shard and a manifest. A shard's file is its
// snapshot stream, each chunk prefixed with its size as a varint. The manifest
// holds the SHA-256 of every file and is written last, so a directory without a
// valid manifest is not a backup.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const manifestName = "MANIFEST"

// ErrDamaged reports a backup that is incomplete or fails a checksum.
var ErrDamaged = errors.New("damaged or incomplete backup")

// Directory is the location of a backup.
type Directory struct {
	FS   disk.FS
	Path string
}

// GetShardPath returns the path of a shard's file.
func (d Directory) GetShardPath(shardID uint32) string {
	return d.FS.PathJoin(d.Path, fmt.Sprintf("shard-%05d.snapshot", shardID))
}

// Manifest describes a backup. It is stored as JSON in a disk.WriteFile envelope.
type Manifest struct {
	ClusterName string `json:"cluster_name"`
	// ClusterID is 0 in the backups of earlier releases.
	ClusterID    uint64 `json:"cluster_id,string,omitempty"`
	ReplicaCount int    `json:"replica_count"`
	// Every write that was acknowledged before StartTime is in the backup, except
	// in IncompleteShards, and none that was sent after EndTime.
	StartTime time.Time `json:"start_time"`
	EndTime   time.Time `json:"end_time"`
	// CutTime is the cluster time of the cut at which all shards are. It is zero if each is at its own moment.
	CutTime time.Time `json:"cut_time,omitzero"`
	// Shards[i] describes shard i+1.
	Shards []ShardFile `json:"shards"`
	// IncompleteShards had no leader, so their files may lack acknowledged writes.
	IncompleteShards []uint32 `json:"incomplete_shards,omitempty"`
}

// GetFormatVersion returns the highest format version of the shards. It is the
// version of the manifest's envelope, so an older release refuses the backup.
func (m *Manifest) GetFormatVersion() uint32 {
	version := uint32(1)
	for _, file := range m.Shards {
		version = max(version, file.FormatVersion)
	}
	return version
}

// computeDigest identifies the backup wherever it is stored.
func (m *Manifest) computeDigest() ([]byte, error) {
	payload, err := json.Marshal(m)
	digest := sha256.Sum256(payload)
	return digest[:], err
}

// CheckOrigin returns an error unless the backup holds an earlier state of the cluster with topology.
// isRestored is set if that cluster was restored from it, and so got a new ID and possibly a new name.
func (m *Manifest) CheckOrigin(topology *nodev1.Topology, acceptsUnidentified bool) (isRestored bool, _ error) {
	digest, err := m.computeDigest()
	switch {
	case err != nil:
		return false, err
	case m.GetFormatVersion() > format.GetReservedVersion(topology):
		return false, fmt.Errorf("backup has format version %d, but the cluster has format version %d", m.GetFormatVersion(), format.GetVersion(topology))
	case bytes.Equal(digest, topology.Restore.GetManifestDigest()):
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

// computeVersionGap adds the backup's age in microseconds to VersionGap. A shard
// takes fewer writes than that, so a later use of the backup starts above the
// versions that were assigned after an earlier use.
func (m *Manifest) computeVersionGap() uint64 {
	ageMicros := time.Since(m.StartTime).Microseconds()
	if ageMicros < 0 {
		// The clock that has dated the backup is ahead of this one. The remainder still advances with time.
		return VersionGap + uint64(ageMicros)%VersionGap
	}
	return VersionGap + uint64(ageMicros)
}

// ShardFile describes the snapshot of one shard.
type ShardFile struct {
	ShardID uint32 `json:"shard_id"`
	// Index is that of the last log entry in the snapshot.
	Index       uint64 `json:"index"`
	RecordCount uint64 `json:"record_count"`
	SizeBytes   uint64 `json:"size_bytes"`
	SHA256      string `json:"sha256"`
	// FormatVersion is 0 for version 1, whose manifests lack the field.
	FormatVersion uint32 `json:"format_version,omitempty"`
}

func writeManifest(directory Directory, manifest *Manifest) error {
	payload, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	return disk.WriteFile(directory.FS, directory.FS.PathJoin(directory.Path, manifestName), manifest.GetFormatVersion(), payload)
}

// ReadManifest checks the manifest of a backup, and none of its files.
func ReadManifest(directory Directory) (*Manifest, error) {
	payload, _, err := disk.ReadVersionedFile(directory.FS, directory.FS.PathJoin(directory.Path, manifestName), format.CurrentVersion)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	if err := json.Unmarshal(payload, manifest); err != nil {
		return nil, fmt.Errorf("%w: decode manifest: %w", ErrDamaged, err)
	}
	for index, file := range manifest.Shards {
		if int(file.ShardID) != index+1 {
			return nil, fmt.Errorf("%w: manifest entry %d is for shard %d, expected %d", ErrDamaged, index, file.ShardID, index+1)
		}
	}
	return manifest, nil
}

func listDataShards(shardCount int) []uint32 {
	shardIDs := make([]uint32, shardCount)
	for index := range shardIDs {
		shardIDs[index] = uint32(index) + 1
	}
	return shardIDs
}
