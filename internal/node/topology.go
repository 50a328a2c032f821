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

// loadTopology raises the version of the file to that of the topology, unless check refuses the topology.
func (d directory) loadTopology(check func(*nodev1.Topology) error) (*nodev1.Topology, error) {
	path := d.joinPath(topologyName)
	payload, fileVersion, err := disk.ReadVersionedFile(d.fs, path, format.CurrentVersion)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", err, disk.ErrCorrupt)
	} else if err != nil {
		return nil, err
	}
	topology := &nodev1.Topology{}
	if err := topology.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode %s: %w: %w", path, err, disk.ErrCorrupt)
	}
	if err := check(topology); err != nil {
		return nil, err
	}
	// An older release has written a lower version, also with a reservation.
	if fileVersion < getFileVersion(topology) {
		err = d.writeTopology(topology)
	}
	return topology, err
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
