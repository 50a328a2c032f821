package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetPortLimit_AdmitsTwoThousandClientsOnTheNodesOfALargeDevCluster(t *testing.T) {
	const memoryBudget = 800 << 20
	require.Greater(t, getPortLimit(memoryBudget/overheadDivisor/connectionOverhead), 2050)
	require.Equal(t, 112, getPortLimit(128))
}
