package rpc_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestDialer_UsesRenewedFilesForTheNextHandshake(t *testing.T) {
	directory := t.TempDir()
	files := security.Files{CA: filepath.Join(directory, "ca"), Certificate: filepath.Join(directory, "crt"), Key: filepath.Join(directory, "key")}
	renewFiles := func() {
		authority, err := security.CreateAuthority("test", 2*time.Hour)
		require.NoError(t, err)
		pair, err := security.IssueCertificate(authority, security.Principal{Name: "node", IsNode: true}, []string{"127.0.0.1"}, time.Hour)
		require.NoError(t, err)
		for path, content := range map[string][]byte{files.CA: authority.Certificate, files.Certificate: pair.Certificate, files.Key: pair.Key} {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	renewFiles()
	firstConfig, err := files.LoadClientConfig()
	require.NoError(t, err)
	renewFiles()
	serverConfig, err := files.LoadClientConfig()
	require.NoError(t, err)
	serverConfig.VerifyConnection = nil
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.NewServer(rpc.NewCredentials(serverConfig))
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()

	for _, isReloaded := range []bool{false, true} {
		dialer, expected := rpc.Dialer{Network: network.TCP{}, TLS: firstConfig}, codes.Unavailable
		if isReloaded {
			dialer.LoadTLS, expected = files.LoadClientConfig, codes.Unimplemented
		}
		connection, err := dialer.Dial(listener.Addr().String())
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		err = connection.Invoke(ctx, "/absent/Method", &nodev1.Empty{}, &nodev1.Empty{}, grpc.WaitForReady(isReloaded))
		cancel()
		require.NoError(t, connection.Close())
		require.Equal(t, expected, status.Code(err), err)
	}
}
