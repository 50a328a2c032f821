package node

import (
	"github.com/dorellpay/onelog/internal/format"
)

// RestoreVersion is the version of a restored cluster's topology until its controller changes that.
const RestoreVersion = 2

// MayBeRestoring implements shard.Host. The controller starts only after a restore has installed every shard.
func (w *worker) MayBeRestoring() bool {
	topology := w.store.node.LoadTopology()
	return topology.GetRestore() != nil && topology.Version == RestoreVersion
}

// GetFormatVersion implements shard.Host.
func (w *worker) GetFormatVersion() uint32 { return format.GetVersion(w.store.node.LoadTopology()) }
