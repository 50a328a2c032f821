package rpc_test

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The classification depends on the texts of errors, so this test makes the libraries produce them.
func TestIsConfigurationError_RecognizesFailedHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := security.CreateAuthority("authority", time.Hour)
		require.NoError(t, err)
		issued, err := security.IssueCertificate(authority, security.Principal{Name: "node", IsNode: true}, []string{"node"}, time.Hour)
		require.NoError(t, err)
		certificate, err := tls.X509KeyPair(issued.Certificate, issued.Key)
		require.NoError(t, err)
		authorities := x509.NewCertPool()
		require.True(t, authorities.AppendCertsFromPEM(authority.Certificate))

		fabric := simnet.New(1)
		listener, err := fabric.Start("node").Listen(t.Context(), ":7401")
		require.NoError(t, err)
		server := rpc.NewServer(rpc.NewCredentials(&tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert}))
		defer server.Stop()
		go func() { _ = server.Serve(listener) }()

		for expected, config := range map[string]*tls.Config{
			"unknown authority":    {RootCAs: x509.NewCertPool()},
			"not other":            {RootCAs: authorities, ServerName: "other"},
			"certificate required": {RootCAs: authorities},
		} {
			connection, err := rpc.Dialer{Network: fabric.Start("client"), TLS: config}.Dial("node:7401")
			require.NoError(t, err)
			_, err = onelogv1.NewKVClient(connection).GetRouting(t.Context(), &onelogv1.GetRoutingRequest{})
			require.NoError(t, connection.Close())
			require.ErrorContains(t, err, expected)
			require.True(t, rpc.IsConfigurationError(err), err)
		}
	})
}

func TestFetchAddresses_FailsPermanentlyForACopyButNotForARestart(t *testing.T) {
	// processIDs answer at the endpoint, at the registered address, and at the endpoint again.
	fetchAddresses := func(processIDs ...string) error {
		_, _, err := rpc.FetchAddresses("alias:7401", func(_ string, option grpc.CallOption) (struct{}, error) {
			*option.(grpc.HeaderCallOption).HeaderAddr = metadata.Pairs("onelog-process-id", processIDs[0], "onelog-registered-address", "node:7401")
			processIDs = processIDs[1:]
			return struct{}{}, nil
		})
		require.ErrorContains(t, err, "another process answers")
		return err
	}
	require.True(t, retry.IsPermanent(fetchAddresses("copy", "original", "copy")))
	require.False(t, retry.IsPermanent(fetchAddresses("old", "new", "new")))
}
