package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// The shape of a new cluster, unless Options names another.
const (
	DefaultNodeCount    = 5
	DefaultShardCount   = 64
	DefaultReplicaCount = 5
)

const (
	shapeFileName = "shape.json"
	shapeVersion  = 1
)

// Shape is what a data directory fixes at its first start.
type Shape struct {
	Version      int  `json:"version"`
	NodeCount    int  `json:"node_count"`
	ShardCount   int  `json:"shard_count"`
	ReplicaCount int  `json:"replica_count"`
	BasePort     int  `json:"base_port"`
	TLS          bool `json:"tls"`
	// Initialized prevents a second initialization when nodes have lost their data.
	Initialized bool `json:"initialized"`
	// ClusterID is 0 until the cluster has first served.
	ClusterID uint64 `json:"cluster_id,string,omitempty"`
}

// ReadShape returns the shape of the cluster in dataDirectory, or the zero Shape
// if none was initialized there.
func ReadShape(dataDirectory string) (Shape, error) {
	shape, err := readShapeFile(dataDirectory)
	if err != nil {
		return Shape{}, err
	}
	// An interrupted initialization fixes the shape only if it reached a node.
	joined, err := filepath.Glob(filepath.Join(dataDirectory, "node*", "identity"))
	if !shape.Initialized && len(joined) == 0 && err == nil {
		return Shape{}, nil
	}
	return shape, nil
}

func readShapeFile(dataDirectory string) (Shape, error) {
	var shape Shape
	path := filepath.Join(dataDirectory, shapeFileName)
	if err := readJSON(path, &shape); err != nil && !errors.Is(err, os.ErrNotExist) {
		return shape, err
	}
	if shape.Version > shapeVersion {
		return shape, fmt.Errorf("%s has version %d, expected at most %d: %w", path, shape.Version, shapeVersion, disk.ErrNewerFormat)
	}
	return shape, nil
}

func writeShape(dataDirectory string, shape Shape) error {
	return writeJSON(filepath.Join(dataDirectory, shapeFileName), shape)
}

// resolveShape combines options, the existing data and the defaults.
func resolveShape(options Options) (Shape, error) {
	shape, err := ReadShape(options.DataDirectory)
	if err != nil {
		return shape, err
	}
	for _, field := range []struct {
		name      string
		value     *int
		requested int
	}{
		{"node count", &shape.NodeCount, options.NodeCount},
		{"shard count", &shape.ShardCount, options.ShardCount},
		{"replica count", &shape.ReplicaCount, options.ReplicaCount},
		{"base port", &shape.BasePort, options.BasePort},
	} {
		if field.requested < 0 {
			return shape, fmt.Errorf("%s is %d, expected at least 1", field.name, field.requested)
		}
		if *field.value != 0 && field.requested != 0 && *field.value != field.requested {
			return shape, fmt.Errorf("the cluster in %s has %s %d, not %d: use that value or another data directory",
				options.DataDirectory, field.name, *field.value, field.requested)
		}
		*field.value = cmp.Or(*field.value, field.requested)
	}
	shape.Version, shape.TLS = shapeVersion, shape.TLS || options.TLS
	shape.NodeCount = cmp.Or(shape.NodeCount, DefaultNodeCount)
	shape.ShardCount = cmp.Or(shape.ShardCount, DefaultShardCount)
	shape.ReplicaCount = cmp.Or(shape.ReplicaCount, min(DefaultReplicaCount, shape.NodeCount))
	switch {
	case shape.ReplicaCount > shape.NodeCount:
		return shape, fmt.Errorf("replica count %d exceeds node count %d", shape.ReplicaCount, shape.NodeCount)
	case shape.ShardCount > int(keyspace.MaxShardCount):
		return shape, fmt.Errorf("shard count is %d, expected at most %d", shape.ShardCount, keyspace.MaxShardCount)
	case shape.NodeCount > (math.MaxUint16+1-shape.BasePort)/portsPerNode:
		return shape, fmt.Errorf("%d nodes from base port %d need ports above %d", shape.NodeCount, shape.BasePort, math.MaxUint16)
	}
	return shape, nil
}
