package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

const (
	portsPerNode = 3

	// Free ports come from blocks below the ephemeral range, so that no outgoing connection
	// takes the port of a stopped node. On some machines that range starts at endBlockPort.
	firstBlockPort = 10000
	endBlockPort   = 16384
	blockPortCount = 16 * portsPerNode
	// spareNodeCount calls of AddNode stay within a cluster's blocks.
	spareNodeCount = 10
)

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// checkPorts fails if a port of nodeCount nodes from basePort is in use.
func checkPorts(basePort, nodeCount int) error {
	lastPort := basePort + nodeCount*portsPerNode - 1
	for port := basePort; port <= lastPort; port++ {
		if err := checkPort(port); err != nil {
			return fmt.Errorf("ports %d to %d must be free (stop the process that uses them, or choose another base port): %w", basePort, lastPort, err)
		}
	}
	return nil
}

// checkPort binds a socket and does not listen. A concurrent fork holds a copy of the socket
// until it calls exec, and the copy of a listener would keep the node from its port.
func checkPort(port int) error {
	errBound := errors.New("bound")
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var bindErr error
		err := socket.Control(func(descriptor uintptr) {
			bindErr = syscall.Bind(int(descriptor), &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
		})
		return cmp.Or(err, bindErr, errBound)
	}}
	if _, err := config.Listen(context.Background(), "tcp4", formatAddress(port)); !errors.Is(err, errBound) {
		return err
	}
	return nil
}

// reservation keeps other clusters out of some blocks, also while nodes are stopped.
// It has a UDP socket on the first port of each.
type reservation []net.PacketConn

func (r reservation) releaseBlocks() {
	for _, socket := range r {
		socket.Close()
	}
}

func reserveBlocks(basePort, portCount int) (reserved reservation, err error) {
	for port := basePort; port < basePort+portCount; port += blockPortCount {
		socket, err := net.ListenPacket("udp4", formatAddress(port))
		if err != nil {
			reserved.releaseBlocks()
			return nil, err
		}
		reserved = append(reserved, socket)
	}
	return reserved, nil
}

// reservePorts returns a base port for shape.
func reservePorts(shape Shape) (int, reservation, error) {
	portCount := (shape.NodeCount + spareNodeCount) * portsPerNode
	if shape.BasePort != 0 {
		// Existing data keeps its ports, even if another cluster has reserved them.
		reserved, _ := reserveBlocks(shape.BasePort, portCount)
		return shape.BasePort, reserved, nil
	}
	for _, block := range rand.Perm(max(endBlockPort-firstBlockPort-portCount, 0) / blockPortCount) {
		basePort := firstBlockPort + block*blockPortCount
		reserved, err := reserveBlocks(basePort, portCount)
		if err == nil && checkPorts(basePort, shape.NodeCount+spareNodeCount) == nil {
			return basePort, reserved, nil
		}
		reserved.releaseBlocks()
	}
	return 0, nil, fmt.Errorf("no free ports for %d nodes between %d and %d", shape.NodeCount, firstBlockPort, endBlockPort)
}

// ReserveAddresses returns the client, HTTP and peer address of a node outside any cluster. No cluster takes them before release.
func ReserveAddresses() (addresses [portsPerNode]string, release func(), err error) {
	basePort, reserved, err := reservePorts(Shape{NodeCount: 1})
	for index := range addresses {
		addresses[index] = formatAddress(basePort + index)
	}
	return addresses, reserved.releaseBlocks, err
}
