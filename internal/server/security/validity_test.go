package security

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testValidity = 24 * time.Hour

// writeNodeFiles issues a node certificate with a new CA.
func writeNodeFiles(t *testing.T) Files {
	authority, err := CreateAuthority("test", 2*testValidity)
	require.NoError(t, err)
	pair, err := IssueCertificate(authority, Principal{Name: "node", IsNode: true}, []string{"node"}, testValidity)
	require.NoError(t, err)
	directory := t.TempDir()
	files := Files{CA: filepath.Join(directory, "ca"), Certificate: filepath.Join(directory, "crt"), Key: filepath.Join(directory, "key")}
	for path, content := range map[string][]byte{files.CA: authority.Certificate, files.Certificate: pair.Certificate, files.Key: pair.Key} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	return files
}

func TestNodeCredentials_AcceptAClientWhileOneOfTheTwoClocksIsRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, startTime := writeNodeFiles(t), time.Now()
		credentials, err := LoadNodeCredentials(files)
		require.NoError(t, err)
		clientConfig, err := files.LoadClientConfig()
		require.NoError(t, err)
		clientConfig.ServerName, clientConfig.Time = "node", func() time.Time { return startTime }
		connect := func(clusterOffset time.Duration) error {
			credentials.SetClusterClock(func() time.Time { return startTime.Add(clusterOffset) })
			serverEnd, clientEnd := net.Pipe()
			defer serverEnd.Close()
			go func() { _, _ = tls.Client(clientEnd, clientConfig).Read(make([]byte, 1)) }()
			return tls.Server(&trackedConnection{Conn: serverEnd, list: &credentials.revocations}, credentials.NewServerConfig()).Handshake()
		}
		require.NoError(t, connect(-10*testValidity))
		require.NoError(t, connect(10*testValidity))

		time.Sleep(10 * testValidity)
		require.NoError(t, connect(0))
		require.NoError(t, credentials.CheckExpiry())
		require.ErrorContains(t, connect(2*testValidity), "expired")
		require.ErrorContains(t, credentials.CheckExpiry(), "expired")
	})
}

func TestGetExpiryTime_IsThatOfTheCAIfItExpiresFirst(t *testing.T) {
	files := writeNodeFiles(t)
	credentials, err := LoadNodeCredentials(files)
	require.NoError(t, err)
	loaded := credentials.current.Load()
	require.Equal(t, loaded.certificate.Leaf.NotAfter, credentials.GetExpiryTime())

	// IssueCertificate never outlasts its CA, but other tools do.
	loaded.certificate.Leaf.NotAfter = time.Now().Add(10 * testValidity)
	expiryTime, err := loaded.verifyUsage(x509.ExtKeyUsageServerAuth, time.Now())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(2*testValidity), expiryTime, time.Hour)
}
