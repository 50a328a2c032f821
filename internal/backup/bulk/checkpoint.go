package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const (
	checkpointVersion = 1
	// checkpointInterval bounds the work that a crash repeats.
	checkpointInterval = time.Second
)

type checkpointContent struct {
	ClusterID uint64   `json:"cluster_id"`
	ImportID  uint64   `json:"import_id"`
	Position  Position `json:"position"`
}

// Checkpoint is a file that holds the progress of one import into one cluster.
type Checkpoint struct {
	fs       disk.FS
	path     string
	content  checkpointContent
	saveTime time.Time
}

// OpenCheckpoint reads or creates a checkpoint. With restart, it discards the
// progress. It never replaces a file that is not a checkpoint.
func OpenCheckpoint(fs disk.FS, path string, clusterID uint64, restart bool) (*Checkpoint, error) {
	c := &Checkpoint{fs: fs, path: path, content: checkpointContent{ClusterID: clusterID, ImportID: NewImportID()}}
	var stored checkpointContent
	payload, err := disk.ReadFile(fs, path, checkpointVersion)
	if err == nil {
		err = json.Unmarshal(payload, &stored)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
	case err != nil:
		return nil, fmt.Errorf("%s is not a checkpoint, or is damaged: %w", path, err)
	case restart:
	case stored.ClusterID != clusterID:
		return nil, fmt.Errorf("checkpoint %s belongs to another cluster", path)
	default:
		c.content = stored
	}
	return c, c.Save()
}

// GetImportID returns the ImportOptions.ID of the import.
func (c *Checkpoint) GetImportID() uint64 { return c.content.ImportID }

// GetPosition returns the prefix of the input that is imported.
func (c *Checkpoint) GetPosition() Position { return c.content.Position }

// Advance sets the position, and saves it about once per second.
func (c *Checkpoint) Advance(position Position) error {
	if c.content.Position = position; time.Since(c.saveTime) < checkpointInterval {
		return nil
	}
	return c.Save()
}

// Save makes the position durable.
func (c *Checkpoint) Save() error {
	payload, err := json.Marshal(c.content)
	if err != nil {
		return err
	}
	c.saveTime = time.Now()
	return disk.WriteFile(c.fs, c.path, checkpointVersion, payload)
}

// Remove deletes the file.
func (c *Checkpoint) Remove() error { return c.fs.Remove(c.path) }
