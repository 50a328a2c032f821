package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/dorellpay/onelog/internal/disk"
	"github.com/dorellpay/onelog/internal/keyspace"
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
	portsPerNode  = 3

	// Free ports come from blocks below the ephemeral range, so that no outgoing
	// connection takes the port of a stopped node.
	firstBlockPort = 10000
	blockPortCount = 200
	blockCount     = 50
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

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// checkPorts fails if a port of nodeCount nodes from basePort is in use.
func checkPorts(basePort, nodeCount int) error {
	lastPort := basePort + nodeCount*portsPerNode - 1
	for port := basePort; port <= lastPort; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return fmt.Errorf("ports %d to %d must be free (stop the process that uses them, or choose another base port): %w", basePort, lastPort, err)
		}
		listener.Close()
	}
	return nil
}

// reservePorts returns a base port for shape. The listener, on the port before
// it, keeps other clusters out of the block while nodes are stopped.
func reservePorts(shape Shape) (int, net.Listener, error) {
	if shape.BasePort != 0 {
		// The port before a base port that the user chose may be in use.
		listener, _ := net.Listen("tcp", formatAddress(shape.BasePort-1))
		return shape.BasePort, listener, nil
	}
	for _, block := range rand.Perm(blockCount) {
		basePort := firstBlockPort + block*blockPortCount + 1
		listener, err := net.Listen("tcp", formatAddress(basePort-1))
		if err != nil {
			continue
		}
		if checkPorts(basePort, shape.NodeCount) == nil {
			return basePort, listener, nil
		}
		listener.Close()
	}
	return 0, nil, fmt.Errorf("no free ports for %d nodes between %d and %d", shape.NodeCount, firstBlockPort, firstBlockPort+blockCount*blockPortCount)
}
