package datadir

import (
	"errors"
	"fmt"
	"os"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// WriteTopology gives the file the topology's reserved format version. A start
// reads the file before it opens the store, so an older release refuses the
// directory and changes nothing.
func (d Directory) WriteTopology(topology *nodev1.Topology) error {
	payload, err := topology.MarshalVT()
	if err != nil {
		return err
	}
	// A version that this release does not support is marked after the upgrade.
	if err := disk.WriteFile(d.fs, d.JoinPath(topologyName), getFileVersion(topology), payload); err != nil {
		return err
	}
	return disk.UpdateCopy(d.fs, d.JoinPath(topologyName))
}

func getFileVersion(topology *nodev1.Topology) uint32 {
	return min(format.GetReservedVersion(topology), format.CurrentVersion)
}

// LoadTopology also reports whether the file needs WriteTopology before the store opens,
// because an older release has given it a lower version than this one may write.
func (d Directory) LoadTopology() (topology *nodev1.Topology, needsMark bool, err error) {
	path := d.JoinPath(topologyName)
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
