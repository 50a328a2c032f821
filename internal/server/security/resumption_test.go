package security

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// newBufferedPipe lets both ends write at once, as they do in a resumed handshake.
func newBufferedPipe() (first, second net.Conn) {
	first, firstPeer := net.Pipe()
	second, secondPeer := net.Pipe()
	copyBytes := func(target, source net.Conn) {
		_, _ = io.Copy(target, source)
		_ = target.Close()
	}
	go copyBytes(firstPeer, secondPeer)
	go copyBytes(secondPeer, firstPeer)
	return first, second
}

// newConnector returns a function that makes one handshake with credentials, from a client that keeps its sessions.
func newConnector(t *testing.T, credentials *NodeCredentials) func() (isResumed bool, err error) {
	clientConfig, err := credentials.files.LoadClientConfig()
	require.NoError(t, err)
	// The client accepts any server, so that a failure is the server's refusal.
	clientConfig.ServerName, clientConfig.InsecureSkipVerify, clientConfig.ClientSessionCache = "node", true, tls.NewLRUClientSessionCache(1)
	clientConfig.VerifyConnection = nil
	serverConfig := credentials.NewServerConfig()
	return func() (bool, error) {
		serverEnd, clientEnd := newBufferedPipe()
		defer synctest.Wait()
		defer serverEnd.Close()
		go func() { _, _ = tls.Client(clientEnd, clientConfig).Read(make([]byte, 1)) }()
		server := tls.Server(&trackedConnection{Conn: serverEnd, list: &credentials.revocations}, serverConfig)
		_ = serverEnd.SetDeadline(time.Now().Add(time.Second))
		err := server.Handshake()
		synctest.Wait()
		return server.ConnectionState().DidResume, err
	}
}

func TestNewServerConfig_ResumesASessionOnlyUntilTheCAChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, replacement := writeNodeFiles(t), writeNodeFiles(t)
		credentials, err := LoadNodeCredentials(files)
		require.NoError(t, err)
		connect := newConnector(t, credentials)
		for _, expected := range []bool{false, true} {
			isResumed, err := connect()
			require.NoError(t, err)
			require.Equal(t, expected, isResumed)
		}
		for source, target := range map[string]string{replacement.CA: files.CA, replacement.Certificate: files.Certificate, replacement.Key: files.Key} {
			require.NoError(t, os.Rename(source, target))
		}
		_, err = credentials.reloadFiles()
		require.NoError(t, err)
		_, err = connect()
		require.Error(t, err)
	})
}

func TestNewServerConfig_ResumesNoSessionOfAnExpiredCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials, err := LoadNodeCredentials(writeNodeFiles(t))
		require.NoError(t, err)
		connect := newConnector(t, credentials)
		_, err = connect()
		require.NoError(t, err)
		time.Sleep(testValidity + time.Hour)
		_, err = connect()
		require.Error(t, err)
	})
}

func TestNewServerConfig_BoundsTheRateOfHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 32
		credentials, err := LoadNodeCredentials(writeNodeFiles(t))
		require.NoError(t, err)
		connect, startTime := newConnector(t, credentials), time.Now()
		for range handshakeBurst + excessCount {
			_, err = connect()
			require.NoError(t, err)
		}
		require.InEpsilon(t, excessCount*time.Second/time.Duration(handshakesPerCore*runtime.GOMAXPROCS(0)), time.Since(startTime), 0.05)
	})
}
