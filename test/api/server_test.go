package api_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// serverProcess is a node that a test starts as an operator would.
type serverProcess struct {
	clientAddress, httpAddress, peerAddress string
	dataDirectory, logPath                  string
	process                                 *os.Process
	// waitForExit returns the exit error.
	waitForExit func() error
}

func newServerProcess(t *testing.T) *serverProcess {
	addresses, directory := devtest.ReserveAddresses(t), t.TempDir()
	return &serverProcess{
		clientAddress: addresses[0], httpAddress: addresses[1], peerAddress: addresses[2],
		dataDirectory: filepath.Join(directory, "data"), logPath: filepath.Join(directory, "log"),
	}
}

func (s *serverProcess) getArguments(overrides ...string) []string {
	return slices.Concat([]string{
		"server", "--data-dir", s.dataDirectory, "--cpus", "2", "--memory-budget", "300MiB", "--log-segment-size", "1MiB",
		"--client-address", s.clientAddress, "--http-address", s.httpAddress, "--peer-address", s.peerAddress,
	}, overrides)
}

// startProcess starts a node that belongs to no cluster.
func (s *serverProcess) startProcess(t *testing.T, c commandLine, arguments []string) {
	s.launchProcess(t, c, arguments)
	s.waitForLog(t, "waiting to be added")
}

func (s *serverProcess) launchProcess(t *testing.T, c commandLine, arguments []string) {
	logFile, err := os.Create(s.logPath)
	require.NoError(t, err)
	defer logFile.Close()
	ctx, cancel := context.WithCancel(context.Background())
	command := c.newCommand(ctx, t, arguments...)
	command.Stderr = logFile
	require.NoError(t, command.Start())
	waitForExit := sync.OnceValue(command.Wait)
	s.process, s.waitForExit = command.Process, waitForExit
	t.Cleanup(func() {
		cancel()
		_ = waitForExit()
		if t.Failed() {
			t.Log(s.readLog(t))
		}
	})
}

func (s *serverProcess) stopProcess(t *testing.T) {
	require.NoError(t, s.process.Signal(syscall.SIGTERM))
	require.NoError(t, s.waitForExit())
}

func (s *serverProcess) readLog(t *testing.T) string {
	content, err := os.ReadFile(s.logPath)
	require.NoError(t, err)
	return string(content)
}

func (s *serverProcess) waitForLog(t *testing.T, text string) {
	t.Helper()
	devtest.WaitUntil(t, "log message "+text, func() bool { return strings.Contains(s.readLog(t), text) })
}

func TestServer_WaitsForInitAndGuardsItsDataDirectory(t *testing.T) {
	var c commandLine
	s, other := newServerProcess(t), newServerProcess(t)
	s.startProcess(t, c, s.getArguments("--cluster-name", "first"))
	n := s.newHTTPClient(nil)
	n.RequireStatus(t, 200, "GET", "/healthz", "")
	requireTransientStatus(t, n, 503, "GET", "/readyz", "")
	require.Contains(t, requireTransientStatus(t, n, 503, "PUT", "/v1/kv/key", "a").Body, "onelog init")

	c.requireStatus(t, 0, "init", "--shards", "2", "--replicas", "1", s.clientAddress)
	n.RequireStatus(t, 200, "PUT", "/v1/kv/key", "a")
	require.Contains(t, c.requireStatus(t, 1, s.getArguments("--cluster-name", "first")...).stderr, "locked")
	require.Contains(t, c.requireStatus(t, 1, other.getArguments("--http-address", s.httpAddress)...).stderr, "address already in use")
	require.Equal(t, "a", n.RequireStatus(t, 200, "GET", "/v1/kv/key", "").Body)

	s.stopProcess(t)
	require.Contains(t, c.requireStatus(t, 1, s.getArguments("--cluster-name", "second")...).stderr, "belongs to another cluster")
}

func TestServer_RefusesUnsafeOrUnknownSettings(t *testing.T) {
	s := newServerProcess(t)
	_, port, _ := strings.Cut(s.clientAddress, ":")
	for _, test := range []struct {
		message                string
		environment, arguments []string
	}{
		{"beyond loopback", nil, []string{"--client-address", "0.0.0.0:" + port}},
		{"beyond loopback", nil, []string{"--http-address", ":" + port}},
		{"beyond loopback", nil, []string{"--peer-address", "[::]:" + port}},
		// With --insecure the next check applies, which also precedes listening.
		{"--advertise-host", nil, []string{"--client-address", "0.0.0.0:" + port, "--insecure"}},
		{"--tls-key", nil, []string{"--tls-ca", writeFile(t, "")}},
		{"not a size", nil, []string{"--memtable-budget", "large"}},
		{"unknown flag", nil, []string{"--no-fsync"}},
		{"ONELOG_ZOME", []string{"ONELOG_ZOME=a"}, nil},
		{`unknown setting "zome"`, nil, []string{"--config", writeFile(t, "zome: a")}},
	} {
		require.Contains(t, commandLine{environment: test.environment}.requireStatus(t, 1, s.getArguments(test.arguments...)...).stderr, test.message)
	}
	require.NoDirExists(t, s.dataDirectory)
}

func TestServer_RunsFromDeployedConfigurationFile(t *testing.T) {
	s, certificates := newServerProcess(t), createCertificates(t)
	// The environment and the flags replace the paths and addresses of a real host.
	c, files := certificates.newCommandLine("admin"), certificates.getFiles("node")
	c.environment = append(c.environment, "ONELOG_CONFIG=../../deploy/onelog.yaml", "ONELOG_ADVERTISE_HOST=localhost", "ONELOG_DATA_DIR=/dev/null/overridden")
	s.startProcess(t, c, s.getArguments("--tls-ca", files.CA, "--tls-cert", files.Certificate, "--tls-key", files.Key))
	require.Contains(t, s.readLog(t), "client_address=localhost:")
	certificates.newCommandLine("admin").requireStatus(t, 0, "init", "--shards", "1", "--replicas", "1", s.clientAddress)
	s.waitForLog(t, "cluster_name=production")
}
