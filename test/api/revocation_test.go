package api_test

import (
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// startSecureCluster returns three nodes, of which the last has the certificate "third".
func startSecureCluster(t *testing.T) secureCluster {
	c := secureCluster{certificateDirectory: createCertificates(t)}
	for _, arguments := range []string{"node third --host 127.0.0.1", "backup nightly"} {
		commandLine{}.requireStatus(t, 0, append([]string{"cert", "--dir", string(c.certificateDirectory)}, strings.Fields(arguments)...)...)
	}
	for _, name := range []string{"node", "node", "third"} {
		s := newServerProcess(t)
		s.startProcess(t, c.newCommandLine(name), s.getArguments())
		c.servers, c.endpoints = append(c.servers, s), append(c.endpoints, s.clientAddress)
	}
	created := c.runCommand(t, "admin", 0, "init", "--json", "--shards", "2", "--replicas", "3")
	t.Setenv("ONELOG_CLUSTER_ID", getField(t, created.stdout, "cluster_id"))
	c.runCommand(t, "owner", 0, "put", "{a}/secret", secretValue)
	return c
}

func (c secureCluster) runCommand(t *testing.T, name string, expectedStatus int, arguments ...string) commandResult {
	t.Helper()
	return c.newCommandLine(name).requireStatus(t, expectedStatus, append(arguments, "--endpoints="+strings.Join(c.endpoints, ","))...)
}

func (c secureCluster) revokeCertificate(t *testing.T, name string, expectedStatus int) commandResult {
	t.Helper()
	return c.runCommand(t, "admin", expectedStatus, "cert", "revoke", c.getFiles(name).Certificate)
}

// restartServer returns once the node serves a read.
func (c secureCluster) restartServer(t *testing.T, s *serverProcess, name string) {
	s.launchProcess(t, c.newCommandLine(name), s.getArguments())
	s.waitForLog(t, "listening")
	c.newCommandLine("reader").requireStatus(t, 0, "get", "{a}/secret", "--endpoints="+s.clientAddress)
}

func TestRevoke_ClosesAndRefusesConnectionsOnEveryNode(t *testing.T) {
	c := startSecureCluster(t)
	first, stopped, owner := c.servers[0], c.servers[2], c.loadConfig(t, "owner")
	topology, err := nodev1.NewNodeClient(first.dialGRPC(t, c.loadConfig(t, "admin"))).GetTopology(devtest.NewContext(t), &nodev1.Empty{})
	require.NoError(t, err)
	stopped.stopProcess(t)

	get := &onelogv1.Operation{Type: request.Get, Key: []byte("{a}/secret")}
	framed := first.openStream(t, rpc.Dialer{Network: network.TCP{}, TLS: owner}, topology.ClusterId)
	require.NoError(t, sendOperations(framed, get))
	stream, err := onelogv1.NewKVClient(first.dialGRPC(t, owner)).Stream(devtest.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&onelogv1.RequestBatch{Requests: []*onelogv1.Request{{Operations: []*onelogv1.Operation{get}}}}))
	_, err = stream.Recv()
	require.NoError(t, err)
	web, err := tls.Dial("tcp", first.httpAddress, owner)
	require.NoError(t, err)
	defer web.Close()
	_, err = io.WriteString(web, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	first.waitForLog(t, "address="+web.LocalAddr().String()+" port=http")

	require.Contains(t, c.revokeCertificate(t, "owner", 0).stdout, "Nodes 3 have not confirmed")
	c.revokeCertificate(t, "owner", 0)
	require.GreaterOrEqual(t, strings.Count(first.readLog(t), `revoked certificate" principal=owner`), 3)
	require.NoError(t, web.SetDeadline(time.Now().Add(devtest.GetTimeout(t))))
	// On a closed connection, either call may fail.
	_, _ = io.WriteString(web, "GET /late HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
	replies, err := io.ReadAll(web)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NotContains(t, string(replies), "unknown_path")
	for err = nil; err == nil; {
		_, err = stream.Recv()
	}
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	devtest.WaitUntil(t, "the framed connection is closed", func() bool { return sendOperations(framed, get) != nil })

	c.restartServer(t, stopped, "third")
	requireRefusal := func(s *serverProcess) {
		for _, address := range []string{s.clientAddress, s.httpAddress} {
			requireHandshake(t, address, owner, true)
			requireHandshake(t, address, c.loadConfig(t, "writer"), false)
		}
		s.waitForLog(t, `"connection refused" principal=owner`)
	}
	for _, s := range c.servers {
		requireRefusal(s)
	}
	c.runCommand(t, "owner", 1, "put", "{a}/secret", "changed", "--timeout", "1s")

	for _, s := range c.servers {
		s.stopProcess(t)
	}
	first.launchProcess(t, c.newCommandLine("node"), first.getArguments())
	c.waitForTopology(t, first)
	requireRefusal(first)
}

func TestRevoke_GuardsTheClusterAndRefusesANodesOldCertificate(t *testing.T) {
	c := startSecureCluster(t)
	require.Contains(t, c.revokeCertificate(t, "ca", 1).stderr, "is a CA")
	require.Contains(t, c.revokeCertificate(t, "admin", 1).stderr, "the caller's own")
	require.Contains(t, c.revokeCertificate(t, "node", 1).stderr, "nodes [1 2] use certificate")
	require.Contains(t, c.runCommand(t, "admin", 1, "cert", "revoke", c.getFiles("owner").Key).stderr, "no PEM certificate")
	require.Contains(t, c.runCommand(t, "admin", 1, "cert", "revoke", createCertificates(t).getFiles("owner").Certificate).stderr, "not issued by a CA")
	require.Contains(t, c.runCommand(t, "owner", 1, "cert", "revoke", c.getFiles("reader").Certificate).stderr, "requires an administrator")

	// After a renewal, the node's connections to its peers still have the old certificate.
	old, oldPath := c.loadConfig(t, "third"), filepath.Join(t.TempDir(), "old.crt")
	require.NoError(t, os.Link(c.getFiles("third").Certificate, oldPath))
	commandLine{}.requireStatus(t, 0, "cert", "--dir", string(c.certificateDirectory), "node", "third", "--host", "127.0.0.1", "--renew")
	c.servers[2].waitForLog(t, "reloaded TLS files")
	c.runCommand(t, "admin", 0, "cert", "revoke", oldPath)
	require.Contains(t, c.servers[0].readLog(t), `revoked certificate" principal=third`)
	requireHandshake(t, c.servers[0].peerAddress, old, true)
	// Writes now need the renewed node.
	c.servers[1].stopProcess(t)
	c.runCommand(t, "owner", 0, "put", "{a}/secret", "changed", "--timeout", devtest.GetTimeout(t).String())
}

func TestBackupRole_ReadsEverythingAndChangesNothing(t *testing.T) {
	c := startSecureCluster(t)
	c.runCommand(t, "nightly", 0, "status")
	require.Contains(t, c.runCommand(t, "nightly", 1, "verify").stderr, "requires an administrator")
	c.runCommand(t, "nightly", 0, "backup", filepath.Join(t.TempDir(), "backup"))
	require.Contains(t, c.runCommand(t, "nightly", 0, "export", "-").stdout, secretValue)
	require.Contains(t, c.runCommand(t, "nightly", 1, "put", "{a}/secret", "changed").stderr, "no write permission")

	connection := c.servers[0].dialGRPC(t, c.loadConfig(t, "nightly"))
	var allowed []string
	for _, service := range []grpc.ServiceDesc{nodev1.Node_ServiceDesc, nodev1.Archive_ServiceDesc, nodev1.Log_ServiceDesc, nodev1.Cuts_ServiceDesc, adminv1.Admin_ServiceDesc} {
		var names []string
		for _, method := range service.Methods {
			names = append(names, method.MethodName)
		}
		for _, method := range service.Streams {
			names = append(names, method.StreamName)
		}
		for _, name := range names {
			err := connection.ClientConnInterface.Invoke(devtest.NewContext(t), "/"+service.ServiceName+"/"+name, &nodev1.Empty{}, &nodev1.Empty{})
			if status.Code(err) != codes.PermissionDenied {
				allowed = append(allowed, name)
			}
		}
	}
	require.ElementsMatch(t, []string{"GetStatus", "GetTopology", "GetPlan", "ReadShard", "RetainLog", "WriteSnapshot", "ReadLog", "WatchCuts"}, allowed)

	var logs string
	for _, s := range c.servers {
		logs += s.readLog(t)
	}
	require.Regexp(t, `"connection accepted" principal=nightly address=\S+ port=client serial_number=[0-9A-F]+`, logs)
	require.Regexp(t, `"request denied" principal=nightly address=\S+ serial_number=[0-9A-F]+`, logs)
	require.NotContains(t, logs, "{a}/secret")
}

// The controller needs the starting node's vote, so it cannot have sent the list when that node has just loaded its topology.
func TestRevoke_HoldsOnAStartingNodeBeforeItUsesItsTopology(t *testing.T) {
	c := startSecureCluster(t)
	informed, stale := c.servers[0], c.servers[2]
	stale.stopProcess(t)
	c.revokeCertificate(t, "owner", 0)
	c.servers[1].stopProcess(t)
	informed.stopProcess(t)
	informed.launchProcess(t, c.newCommandLine("node"), informed.getArguments())
	c.waitForTopology(t, informed)
	stale.launchProcess(t, c.newCommandLine("third"), stale.getArguments())
	c.waitForTopology(t, stale)
	requireHandshake(t, stale.clientAddress, c.loadConfig(t, "owner"), true)
}

func (c secureCluster) waitForTopology(t *testing.T, s *serverProcess) {
	s.waitForLog(t, "listening")
	node := nodev1.NewNodeClient(s.dialGRPC(t, c.loadConfig(t, "admin")))
	devtest.WaitUntil(t, "the node has loaded its topology", func() bool {
		_, err := node.GetTopology(devtest.NewContext(t), &nodev1.Empty{})
		return err == nil
	})
}

// No rebuild erases the log of another store, so the node stays damaged.
func TestRevoke_ReachesADamagedNode(t *testing.T) {
	c := startSecureCluster(t)
	damaged, owner := c.servers[2], c.loadConfig(t, "owner")
	damaged.stopProcess(t)
	labels, err := filepath.Glob(filepath.Join(damaged.dataDirectory, "log", "store-*"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(labels[0], filepath.Join(filepath.Dir(labels[0]), "store-0000000000000001")))
	damaged.launchProcess(t, c.newCommandLine("third"), damaged.getArguments())
	damaged.waitForLog(t, "the store is damaged")
	requireHandshake(t, damaged.httpAddress, owner, false)

	c.revokeCertificate(t, "owner", 0)
	devtest.WaitUntil(t, "the damaged node refuses the certificate", func() bool {
		connection, err := tls.Dial("tcp", damaged.httpAddress, owner)
		if err == nil {
			_ = connection.Close()
		}
		return strings.Contains(damaged.readLog(t), `"connection refused" principal=owner`)
	})
}
