package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/storage/disk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// checkpointVersion also covers the division of a chunk into batches, which a resumed import must repeat.
const checkpointVersion = 2

// ErrUntrackedWrites means that a resumed import could overwrite newer data.
var ErrUntrackedWrites = errors.New("the import began before the cluster and this command were upgraded, so it is unknown which of its last lines were written")

// ErrRecovered means that lines which the cluster has confirmed may be missing.
var ErrRecovered = errors.New(`"onelog recover" or "onelog trust-disks" may have lost lines that were already imported`)

// CheckNotRecovered returns ErrRecovered if routing includes a recovery that followed topologyVersion.
func CheckNotRecovered(topologyVersion uint64, routing *onelogv1.Routing) error {
	if planner.IsSuperseded(topologyVersion, routing.Version) {
		return ErrRecovered
	}
	return nil
}

type checkpointContent struct {
	ClusterID uint64   `json:"cluster_id"`
	ImportID  uint64   `json:"import_id"`
	Position  Position `json:"position"`
	// Pending has the ends of the chunks after Position that may be partly written.
	Pending []Position `json:"pending"`
	// IsTracked is set if the shards know which lines of Pending they have written. An import below format version 3 has not set it.
	IsTracked bool `json:"is_tracked"`
	// TopologyVersion is from the start of the latest run. It is 0 if an earlier release has written the file.
	TopologyVersion uint64     `json:"topology_version"`
	Epochs          epochTable `json:"epochs"`
}

// Checkpoint is a file that holds the progress of one import into one cluster. It
// is a write-ahead record: it names each chunk before any of its lines is sent.
type Checkpoint struct {
	fs      disk.FS
	path    string
	content checkpointContent
	// position is the confirmed prefix, which the next Save stores.
	position atomic.Pointer[Position]
}

// OpenCheckpoint reads or creates a checkpoint for the cluster of routing. With restart,
// it discards the progress. It never replaces a file that is not a checkpoint.
// The caller excludes concurrent use of path.
func OpenCheckpoint(fs disk.FS, path string, routing *onelogv1.Routing, restart bool) (*Checkpoint, error) {
	c := &Checkpoint{fs: fs, path: path, content: checkpointContent{ClusterID: routing.ClusterId, ImportID: newImportID()}}
	var stored checkpointContent
	payload, version, err := disk.ReadVersionedFile(fs, path, checkpointVersion)
	if err == nil {
		err = json.Unmarshal(payload, &stored)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
	case err != nil:
		return nil, fmt.Errorf("%s is not a checkpoint, or is damaged: %w", path, err)
	case restart:
	case stored.ClusterID != routing.ClusterId:
		return nil, fmt.Errorf("checkpoint %s belongs to another cluster", path)
	case version < checkpointVersion || !stored.IsTracked && len(stored.Pending) > 0:
		return nil, fmt.Errorf("checkpoint %s after line %d: %w", path, stored.Position.LineCount, ErrUntrackedWrites)
	case stored.hasSentLines() && CheckNotRecovered(stored.TopologyVersion, routing) != nil:
		return nil, fmt.Errorf("checkpoint %s after line %d: %w", path, stored.Position.LineCount, ErrRecovered)
	default:
		c.content = stored
	}
	if !c.content.hasSentLines() {
		c.content.Epochs = epochTable{IsComplete: true}
	}
	c.content.TopologyVersion = routing.Version
	c.content.IsTracked = true
	c.position.Store(new(c.content.Position))
	return c, c.Save()
}

// GetPosition returns the prefix of the input that is imported.
func (c *Checkpoint) GetPosition() Position { return *c.position.Load() }

// addPending must precede the writes of the chunk that ends at end.
func (c *Checkpoint) addPending(end Position) error {
	if slices.Contains(c.content.Pending, end) {
		return nil
	}
	c.content.Pending = append(c.content.Pending, end)
	return c.Save()
}

// Save makes the position durable. Only Import itself may call it while that runs.
func (c *Checkpoint) Save() error {
	c.content.Position = c.GetPosition()
	c.content.Pending = slices.DeleteFunc(c.content.Pending, func(end Position) bool { return end.LineCount <= c.content.Position.LineCount })
	payload, err := json.Marshal(c.content)
	if err != nil {
		return err
	}
	return disk.WriteFile(c.fs, c.path, checkpointVersion, payload)
}

// hasSentLines includes the pending chunks: a shard that has a later batch of one skips the earlier ones.
func (c *checkpointContent) hasSentLines() bool {
	return c.Position.LineCount > 0 || len(c.Pending) > 0
}

// Remove deletes the file durably.
func (c *Checkpoint) Remove() error {
	if err := c.fs.Remove(c.path); err != nil {
		return err
	}
	return disk.SyncDirectory(c.fs, c.fs.PathDir(c.path))
}
