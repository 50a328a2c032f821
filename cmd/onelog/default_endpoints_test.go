package main

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestSelectListening_OmitsTheEndpointsThatASmallerClusterLacks(t *testing.T) {
	addresses := devtest.ReserveAddresses(t)
	require.Equal(t, addresses[:1], selectListening(addresses[:]))
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", addresses[1])
	require.NoError(t, err)
	defer listener.Close()
	require.Contains(t, selectListening(addresses[:]), addresses[1])
	require.NotContains(t, selectListening(addresses[:]), addresses[0])
}
