package node

import (
	"errors"
	"fmt"
	"os"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// writeTopology gives the file the topology's reserved format version. A start
// reads the file before it opens the store, so an older release refuses the
// directory and changes nothing.
func (d directory) writeTopology(topology *nodev1.Topology) error {
	payload, err := topology.MarshalVT()
	if err != nil {
		return err
	}
	// A version that this release does not support is marked after the upgrade.
	if err := disk.WriteFile(d.fs, d.joinPath(topologyName), getFileVersion(topology), payload); err != nil {
		return err
	}
	return disk.UpdateCopy(d.fs, d.joinPath(topologyName))
}

func getFileVersion(topology *nodev1.Topology) uint32 {
	return min(format.GetReservedVersion(topology), format.CurrentVersion)
}

// loadTopology also reports whether the file needs writeTopology before the store opens,
// because an older release has given it a lower version than this one may write.
func (d directory) loadTopology() (topology *nodev1.Topology, needsMark bool, err error) {
	path := d.joinPath(topologyName)
	payload, fileVersion, err := disk.ReadVersionedFile(d.fs, path, format.CurrentVersion)
	if errors.Is(err, os.ErrNotExist) {
		return nil, false, fmt.Errorf("%w: %w", err, disk.ErrCorrupt)
	} else if err != nil {
		return nil, false, err
	}
	topology = &nodev1.Topology{}
	if err := topology.UnmarshalVT(payload); err != nil {
		return nil, false, fmt.Errorf("decode %s: %w: %w", path, err, disk.ErrCorrupt)
	}
	return topology, fileVersion < getFileVersion(topology), nil
}

// RestoreVersion is the version of a restored cluster's topology until its controller changes that.
const RestoreVersion = 2

// MayBeRestoring implements shard.Host. The controller starts only after a restore has installed every shard.
func (w *worker) MayBeRestoring() bool {
	topology := w.store.node.LoadTopology()
	return topology.GetRestore() != nil && topology.Version == RestoreVersion
}

// GetFormatVersion implements shard.Host.
func (w *worker) GetFormatVersion() uint32 { return format.GetVersion(w.store.node.LoadTopology()) }
