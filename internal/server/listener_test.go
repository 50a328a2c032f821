package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
)

func TestGetPortLimit_AdmitsTwoThousandClientsOnTheNodesOfALargeDevCluster(t *testing.T) {
	const memoryBudget = 800 << 20
	require.Greater(t, getPortLimit(memoryBudget/overheadDivisor/connectionOverhead), 2050)
	require.Equal(t, 112, getPortLimit(128))
}

func TestSelectAccounts_GivesThePoolsAndTheClassOfNodesOnlyToNodes(t *testing.T) {
	server, caller := &Server{}, rpc.Process{ID: "process"}
	c := &connection{clientSocket: &clientSocket{listener: &listener{server: server}}}
	for class := range request.ClassCount {
		server.nodePools[class] = budget.NewPools(1 << 30)
		require.Same(t, c, c.selectAccounts(&security.Principal{IsAdministrator: true}, caller, class))
		selected := c.selectAccounts(&security.Principal{IsNode: true}, caller, class)
		require.Equal(t, class, selected.class)
		require.True(t, selected.memory.Requests.TryAcquire(100))
		require.EqualValues(t, 100, server.nodePools[class].GetUsage())
	}
	require.Equal(t, request.ClassClient, c.class)
}
