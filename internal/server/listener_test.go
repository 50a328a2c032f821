package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
)

func TestGetPortLimit_AdmitsTwoThousandClientsOnTheNodesOfALargeDevCluster(t *testing.T) {
	const memoryBudget = 800 << 20
	require.Greater(t, getPortLimit(memoryBudget/overheadDivisor/connectionOverhead), 2050)
	require.Equal(t, 112, getPortLimit(128))
}

func TestSelectAccounts_GivesTheForwardedPoolsOnlyToNodes(t *testing.T) {
	c := &connection{clientSocket: &clientSocket{listener: &listener{server: &Server{forwardedPools: budget.NewPools(1 << 30)}}}}
	caller := rpc.Process{ID: "process"}
	require.Same(t, c, c.selectAccounts(&security.Principal{IsAdministrator: true}, caller))
	require.NotSame(t, c, c.selectAccounts(&security.Principal{IsNode: true}, caller))
}
