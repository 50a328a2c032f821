package archive

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dorellpay/onelog/internal/storage/objectstore"
)

// firstManifestName is the name of an archive's first manifest. A later one adds the segment that follows its predecessor.
const firstManifestName = "MANIFEST"

var manifestNamePattern = regexp.MustCompile(`^` + firstManifestName + `(-\d{12})?$`)

// Manifest describes a backup. With a later LastSegment and CutTime, it describes any other restore point.
// A new field is omitted when it is empty, so that the manifests of earlier releases keep their digests.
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
	// ArchiveID and LastSegment are 0 without a log. Otherwise the cut is at the end of that segment.
	ArchiveID   uint64 `json:"archive_id,string,omitempty"`
	LastSegment uint64 `json:"last_segment,omitempty"`
	// LogFormatVersion exceeds that of the snapshots if the cluster was upgraded after them.
	LogFormatVersion uint32 `json:"log_format_version,omitempty"`
	// FollowsGap is set if the log of a shard does not continue that of the previous manifest.
	FollowsGap  bool `json:"follows_gap,omitempty"`
	IsEncrypted bool `json:"is_encrypted,omitempty"`
	// HasEndMarker tells that the archive had an end marker before it had this manifest.
	HasEndMarker bool `json:"has_end_marker,omitempty"`

	// name is empty until the manifest is stored.
	name string
	// shardEnds is nil unless ExtendPoint has set it. It has the end of shard i+1 at index i.
	shardEnds []shardEnd
}

// GetFormatVersion returns the highest format version of the shards and the log.
func (m *Manifest) GetFormatVersion() uint32 {
	version := max(1, m.LogFormatVersion)
	for _, file := range m.Shards {
		version = max(version, file.FormatVersion)
	}
	return version
}

// GetFirstSegment returns the first segment that any shard needs. It exceeds LastSegment without a log.
func (m *Manifest) GetFirstSegment() uint64 {
	first := m.LastSegment + 1
	for _, file := range m.Shards {
		if file.FirstSegment != 0 {
			first = min(first, file.FirstSegment)
		}
	}
	return first
}

// CreateManifest completes a backup. previous is nil for an archive's first. It returns ErrConflict if previous has another successor.
func (a *Archive) CreateManifest(ctx context.Context, manifest, previous *Manifest) error {
	// An older release refuses the backup by the version of this envelope.
	name, version := firstManifestName, manifest.GetFormatVersion()
	if manifest.IsEncrypted = a.IsEncrypted(); manifest.Shards[0].Name != "" {
		version = max(version, FirstFormatVersion)
	}
	if previous != nil {
		name += "-" + formatSequence(previous.LastSegment+1)
	}
	manifest.name = name
	return a.createJSON(ctx, name, version, manifest)
}

// ListManifests returns the names of the manifests, oldest first.
func (a *Archive) ListManifests(ctx context.Context) (names []string, _ error) {
	objects, err := a.store.List(ctx, firstManifestName, objectstore.NameRange{})
	for _, object := range objects {
		if manifestNamePattern.MatchString(object.Name) {
			names = append(names, object.Name)
		}
	}
	return names, err
}

// requireManifests is ListManifests, but fails if there is none.
func (a *Archive) requireManifests(ctx context.Context) ([]string, error) {
	names, err := a.ListManifests(ctx)
	if err == nil && len(names) == 0 {
		err = a.newDamageError(firstManifestName, errors.New("it does not exist, so no backup has finished here"))
	}
	return names, err
}

// ReadManifest checks a manifest, and none of its objects.
func (a *Archive) ReadManifest(ctx context.Context, name string) (*Manifest, error) {
	manifest := &Manifest{name: name}
	if err := a.readJSON(ctx, name, manifest); err != nil {
		return nil, err
	}
	if err := manifest.CheckShards(); err != nil {
		return nil, a.newDamageError(name, err)
	}
	return manifest, nil
}

// NewPlaceholder stands in for the damaged manifest with a name, so that a writer can create a successor. It has no snapshot.
func NewPlaceholder(name string, archiveID uint64, shardCount int) *Manifest {
	firstSegment := parseSequence(strings.TrimLeft(strings.TrimPrefix(name, firstManifestName), "-"))
	return &Manifest{name: name, ArchiveID: archiveID, LastSegment: max(firstSegment, 1), Shards: make([]ShardFile, shardCount)}
}

// IsPlaceholder is false for nil.
func (m *Manifest) IsPlaceholder() bool { return m != nil && m.Shards[0].ShardID == 0 }

// CheckShards fails unless the manifest has each shard once, with a name that stays within the archive.
func (m *Manifest) CheckShards() error {
	for index, file := range m.Shards {
		if int(file.ShardID) != index+1 || file.Name != "" && !snapshotNamePattern.MatchString(file.Name) {
			return fmt.Errorf("manifest entry %d is for shard %d with name %q, expected shard %d", index, file.ShardID, file.Name, index+1)
		}
	}
	if len(m.Shards) == 0 {
		return errors.New("the manifest has no shard")
	}
	return nil
}

// formatSequence returns digits whose order as text is that of the numbers.
func formatSequence(sequence uint64) string { return fmt.Sprintf("%012d", sequence) }

// parseSequence takes digits that a pattern has matched.
func parseSequence(digits string) uint64 {
	sequence, _ := strconv.ParseUint(digits, 10, 64)
	return sequence
}
