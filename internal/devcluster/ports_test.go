package devcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservePorts_GivesDisjointPortsAlsoForAddedNodes(t *testing.T) {
	isTaken := map[int]bool{}
	for _, nodeCount := range []int{45, 1, 6, 7, 22, 5, 3} {
		basePort, reserved, err := reservePorts(Shape{NodeCount: nodeCount})
		require.NoError(t, err)
		t.Cleanup(reserved.releaseBlocks)
		for port := basePort; port < basePort+(nodeCount+spareNodeCount)*portsPerNode; port++ {
			require.False(t, isTaken[port], "port %d", port)
			require.Less(t, port, endBlockPort)
			isTaken[port] = true
		}
		listener, err := net.Listen("tcp", formatAddress(basePort+1))
		require.NoError(t, err)
		require.ErrorContains(t, checkPorts(basePort, nodeCount), "address already in use")
		require.NoError(t, listener.Close())
	}
}
