package api_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/transport"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const secretValue = "secret-4111111111111111"

// certificateDirectory is an output directory of "onelog cert".
type certificateDirectory string

func createCertificates(t *testing.T) certificateDirectory {
	directory := t.TempDir()
	for _, arguments := range []string{
		"ca", "node node --host 127.0.0.1,localhost", "admin admin", "backup backup", "client monitor", "client follower --read {b}/",
		"client owner --read {a}/ --write {a}/", "client reader --read {a}/", "client writer --write {a}/", "client other --read {a}x --write {a}x",
		"client reporter --read {a}/ --write {a}x --write {b}/ --write {c}/",
	} {
		commandLine{}.requireStatus(t, 0, append([]string{"cert", "--dir", directory}, strings.Fields(arguments)...)...)
	}
	return certificateDirectory(directory)
}

func (d certificateDirectory) getFiles(name string) security.Files {
	base := filepath.Join(string(d), name)
	return security.Files{CA: filepath.Join(string(d), "ca.crt"), Certificate: base + ".crt", Key: base + ".key"}
}

func (d certificateDirectory) newCommandLine(name string) commandLine {
	files := d.getFiles(name)
	return commandLine{environment: []string{"ONELOG_TLS_CA=" + files.CA, "ONELOG_TLS_CERT=" + files.Certificate, "ONELOG_TLS_KEY=" + files.Key}}
}

func (d certificateDirectory) loadConfig(t *testing.T, name string) *tls.Config {
	config, err := d.getFiles(name).LoadClientConfig()
	require.NoError(t, err)
	return config
}

// newHTTPClient takes a nil config for plaintext.
func (s *serverProcess) newHTTPClient(config *tls.Config) devtest.HTTPClient {
	return devtest.NewHTTPClient(s.httpAddress, config)
}

// dialGRPC takes a nil config for plaintext.
func (s *serverProcess) dialGRPC(t *testing.T, config *tls.Config) devtest.RetryingConnection {
	connection, err := rpc.Dialer{Network: network.TCP{}, TLS: config}.Dial(s.clientAddress)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return devtest.RetryingConnection{ClientConnInterface: connection}
}

// requireHandshake checks whether the server refuses the client's certificate, and returns
// the server's. In TLS 1.3 the client learns of a refusal from its first read.
func requireHandshake(t *testing.T, address string, config *tls.Config, expectsRefusal bool) (certificate *x509.Certificate) {
	t.Helper()
	config = config.Clone()
	config.NextProtos = []string{"h2"}
	// By default a client withholds a certificate of a CA that the server does not name.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &append(config.Certificates, tls.Certificate{})[0], nil
	}
	// The peer address has the shortest timeout for a handshake.
	requireExchange(t, transport.ResponseTimeout, func() error {
		connection, err := tls.Dial("tcp", address, config)
		if err != nil {
			return err
		}
		defer connection.Close()
		require.NoError(t, connection.SetDeadline(time.Now().Add(devtest.GetTimeout(t))))
		certificate = connection.ConnectionState().PeerCertificates[0]
		// An accepting server answers the end of the stream by closing, or with data.
		_ = connection.CloseWrite()
		_, err = connection.Read(make([]byte, 1))
		if isRefused := err != nil && strings.Contains(err.Error(), "remote error: tls"); isRefused != expectsRefusal {
			return errors.Join(fmt.Errorf("refusal at %s is %t, expected %t", address, isRefused, expectsRefusal), err)
		}
		return nil
	})
	return certificate
}

type secureCluster struct {
	certificateDirectory
	servers   []*serverProcess
	endpoints []string
}

func (c secureCluster) newClient(t *testing.T, name string) *client.Client {
	return newClient(t, client.Config{Endpoints: c.endpoints, TLS: c.loadConfig(t, name)})
}

func TestSecurity(t *testing.T) {
	c := secureCluster{certificateDirectory: createCertificates(t)}
	for range 3 {
		s := newServerProcess(t)
		s.startProcess(t, c.newCommandLine("node"), s.getArguments())
		c.servers, c.endpoints = append(c.servers, s), append(c.endpoints, s.clientAddress)
	}
	endpoints := "--endpoints=" + strings.Join(c.endpoints, ",")
	require.Contains(t, c.newCommandLine("owner").requireStatus(t, 1, "init", "--replicas", "3", endpoints).stderr, "requires an administrator")
	created := c.newCommandLine("admin").requireStatus(t, 0, "init", "--json", "--shards", "4", "--replicas", "3", endpoints)
	t.Setenv("ONELOG_CLUSTER_ID", getField(t, created.stdout, "cluster_id"))
	c.newCommandLine("owner").requireStatus(t, 0, "put", "{a}/secret", secretValue, endpoints)
	c.newCommandLine("admin").requireStatus(t, 0, "status", endpoints)
	commandLine{}.requireStatus(t, 1, "get", "{a}/secret", endpoints, "--timeout", "1s")

	t.Run("ListenersRequireCertificates", c.testListeners)
	t.Run("PrefixRolesHoldOnEveryProtocolAndNode", c.testPrefixRoles)
	t.Run("StoredRepliesNeedPermission", c.testStoredReplies)
	t.Run("AReadOnlyFirstKeyGetsOnlyItsOwnRepeat", c.testReadOnlyFirstKey)
	t.Run("NoKeyIsExempt", c.testExemptions)
	t.Run("AdministrationNeedsRoleAndIsLogged", c.testAdministration)
	t.Run("CallsAreRefusedBeforeTheirMessageIsRead", c.testEarlyRefusals)
	t.Run("TheBackupRoleSendsOnlyBoundedMessages", c.testBackupMessages)
	t.Run("TheBackupRoleSharesNoBudgetWithClients", c.testBackupBudgets)
	t.Run("OpenStreamsLockOutNoOtherCertificate", c.testOpenStreams)
	t.Run("AdministrativeMessagesAreChargedBeforeDecoding", c.testAdministrativeMessages)
	t.Run("OnlyANodeSelectsItsClass", c.testClassClaims)
	t.Run("OnlyANodeSendsDirectCalls", c.testMeshClaims)
	t.Run("FilesReloadWithoutRestart", c.testReload)
	for _, s := range c.servers {
		require.NotContains(t, s.readLog(t), secretValue)
	}
}

func (c secureCluster) testListeners(t *testing.T) {
	s, anonymous, foreign := c.servers[0], c.loadConfig(t, "admin"), c.loadConfig(t, "admin")
	anonymous.Certificates, foreign.Certificates = nil, createCertificates(t).loadConfig(t, "node").Certificates
	for _, address := range []string{s.clientAddress, s.httpAddress, s.peerAddress} {
		for name, test := range map[string]struct {
			config    *tls.Config
			isRefused bool
		}{
			"no certificate": {anonymous, true},
			"another CA":     {foreign, true},
			"client":         {c.loadConfig(t, "owner"), address == s.peerAddress},
			"administrator":  {c.loadConfig(t, "admin"), address == s.peerAddress},
			"node":           {c.loadConfig(t, "node"), false},
		} {
			t.Run(name, func(t *testing.T) { requireHandshake(t, address, test.config, test.isRefused) })
		}
	}
	require.Contains(t, c.newCommandLine("admin").requireStatus(t, 1, newServerProcess(t).getArguments()...).stderr, "not a node certificate")
	require.Contains(t, c.newCommandLine("node").requireStatus(t, 1, newServerProcess(t).getArguments("--advertise-host", "127.0.0.2")...).stderr, "does not cover")
}

func (c secureCluster) testPrefixRoles(t *testing.T) {
	for name, roles := range map[string]struct{ canRead, canWrite bool }{
		"admin": {true, true}, "owner": {true, true}, "reader": {true, false}, "writer": {false, true}, "other": {}, "monitor": {},
	} {
		goClient, config := c.newClient(t, name), c.loadConfig(t, name)
		for index, test := range []struct {
			isAllowed bool
			operation *onelogv1.Operation
			json      string
		}{
			{roles.canRead, &onelogv1.Operation{Type: request.Get}, `"get": {"key": "{a}/n"}`},
			{roles.canRead, &onelogv1.Operation{Type: request.Check, Condition: onelogv1.Condition_CONDITION_ABSENT}, `"check": {"key": "{a}/n", "if_absent": true}`},
			{roles.canWrite, &onelogv1.Operation{Type: request.Append}, `"append": {"prefix": "{a}/n", "value": ""}`},
			{roles.canWrite, &onelogv1.Operation{Type: request.Delete}, `"delete": {"key": "{a}/n"}`},
			{roles.canRead && roles.canWrite, &onelogv1.Operation{Type: request.Increment}, `"increment": {"key": "{a}/n", "delta": 0}`},
			{roles.canRead && roles.canWrite, &onelogv1.Operation{Type: request.Delete, Condition: onelogv1.Condition_CONDITION_VERSION}, `"delete": {"key": "{a}/n", "if_version": 0}`},
		} {
			test.operation.Key = []byte("{a}/n")
			operations, identity := []*onelogv1.Operation{test.operation}, fmt.Sprint(name, index)
			expectedCode := map[bool]codes.Code{true: codes.OK, false: codes.PermissionDenied}[test.isAllowed]
			expectedStatuses := map[bool][]int{true: {200, 412}, false: {403}}[test.isAllowed]
			err := client.GetError(goClient.Do(devtest.NewContext(t), &onelogv1.Request{Operations: operations}))
			require.Equal(t, !test.isAllowed, errors.Is(err, client.ErrPermissionDenied), "%s: %v", identity, err)
			for _, s := range c.servers {
				_, err := onelogv1.NewKVClient(s.dialGRPC(t, config)).Transact(devtest.NewContext(t), &onelogv1.TransactRequest{Operations: operations, Idempotency: newIdempotency(identity)})
				require.Equal(t, expectedCode, status.Code(err), "%s: %v", identity, err)
				reply, err := s.newHTTPClient(config).Send(devtest.NewContext(t), "POST", "/v1/txn", `{"operations": [{`+test.json+`}]}`, identityHeader, identity)
				require.NoError(t, err)
				require.Contains(t, expectedStatuses, reply.Status, identity)
			}
		}
		_, err := goClient.ScanPage(devtest.NewContext(t), "{a}/", "", 0)
		require.Equal(t, roles.canRead, err == nil, "%s: %v", name, err)
	}
	for _, header := range []string{"If-Match", "If-None-Match"} {
		c.servers[0].newHTTPClient(c.loadConfig(t, "writer")).RequireStatus(t, 403, "PUT", "/v1/kv/%7Ba%7D/n", "", header, `"1", "2"`, identityHeader, header)
	}
	other := c.newClient(t, "other")
	_, err := other.ScanPage(devtest.NewContext(t), "{a}", "", 0)
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = other.Put(devtest.NewContext(t), "{a}x", nil, client.WithTTL(time.Hour), client.OnExpiry(client.Delete("{a}/secret")))
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = other.Transact(devtest.NewContext(t), []client.Operation{client.Put("{a}x", nil), client.Get("{a}/secret")})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}

func (c secureCluster) testStoredReplies(t *testing.T) {
	newTransaction := func(writtenKey, readKey string) []*onelogv1.Operation {
		return []*onelogv1.Operation{{Type: request.Increment, Key: []byte(writtenKey), Delta: 1}, {Type: request.Get, Key: []byte(readKey)}}
	}
	ownerOperations, otherOperations := newTransaction("{a}/count", "{a}/secret"), newTransaction("{a}x", "{a}x")
	session := &onelogv1.Session{ClientId: 1, Sequence: 1, ExpiresAtMs: uint64(time.Now().Add(sessionLifetime).UnixMilli())}
	requireApplied := newOutcomeCheck(t, request.Applied)
	for _, s := range c.servers {
		transact := func(name string, in *onelogv1.TransactRequest) (*onelogv1.Response, error) {
			return onelogv1.NewKVClient(s.dialGRPC(t, c.loadConfig(t, name))).Transact(devtest.NewContext(t), in)
		}
		// The session is one and the same on the leader and through forwarding.
		results := requireApplied(transact("owner", &onelogv1.TransactRequest{Operations: ownerOperations, Session: session}))
		require.EqualValues(t, 1, results[0].Counter)
		require.Equal(t, secretValue, string(results[1].Value))
		require.Equal(t, "1", string(requireApplied(transact("other", &onelogv1.TransactRequest{Operations: otherOperations, Session: session}))[1].Value))

		stored := &onelogv1.TransactRequest{Operations: ownerOperations, Idempotency: newIdempotency("stored")}
		require.EqualValues(t, 2, requireApplied(transact("owner", stored))[0].Counter)
		newRefusalCheck(t, codes.PermissionDenied, "no read permission")(transact("writer", stored))
		stored.Operations = otherOperations
		newRefusalCheck(t, codes.AlreadyExists, "idempotency key")(transact("other", stored))

		resolve := func(name, key string, expectedStatus int) string {
			return s.newHTTPClient(c.loadConfig(t, name)).RequireStatus(t, expectedStatus, "POST", "/v1/resolve/"+key, "", identityHeader, "stored").Body
		}
		require.Contains(t, resolve("admin", "{a}", 200), secretValue)
		require.JSONEq(t, `{"outcome": "applied", "results": []}`, resolve("other", "{a}x", 200))
		resolve("reader", "{a}/secret", 403)
		s.newHTTPClient(c.loadConfig(t, "other")).RequireStatus(t, 403, "DELETE", "/v1/partition/{a}x", "")
	}
}

// The administrator stores what release 992f56b7 let the reporter store.
func (c secureCluster) testReadOnlyFirstKey(t *testing.T) {
	requireApplied, requireDenied := newOutcomeCheck(t, request.Applied), newRefusalCheck(t, codes.PermissionDenied, "put a write first")
	for index, s := range c.servers {
		for _, writtenKey := range []string{"{a}x/report", "{b}/report", "{c}/report"} {
			key := fmt.Sprint(writtenKey, index)
			transact := func(name, value string) (*onelogv1.Response, error) {
				return onelogv1.NewKVClient(s.dialGRPC(t, c.loadConfig(t, name))).Transact(devtest.NewContext(t), &onelogv1.TransactRequest{
					Idempotency: newIdempotency(key),
					Operations:  []*onelogv1.Operation{{Type: request.Get, Key: []byte("{a}/secret")}, {Type: request.Put, Key: []byte(key), Value: []byte(value)}},
				})
			}
			requireDenied(transact("reporter", "denied"))
			_, err := c.newClient(t, "admin").Get(devtest.NewContext(t), key)
			require.ErrorIs(t, err, client.ErrNotFound)
			version := requireApplied(transact("admin", "first"))[1].Version
			require.Equal(t, version, requireApplied(transact("reporter", "first"))[1].Version)
			requireDenied(transact("reporter", "other"))
		}
	}
	devtest.WaitUntil(t, "the log line of a denial", func() bool { return strings.Contains(c.servers[0].readLog(t), `"request denied" principal=reporter`) })
}

func (c secureCluster) testExemptions(t *testing.T) {
	ctx, endpoint := devtest.NewContext(t), "--endpoints="+c.endpoints[0]
	probe := &onelogv1.Request{
		Operations:     []*onelogv1.Operation{{Type: request.Put, Key: []byte("{a}/secret"), Condition: onelogv1.Condition_CONDITION_ABSENT}},
		ImportPosition: &onelogv1.ImportPosition{ImportId: 1, EndsImport: true},
	}
	require.ErrorIs(t, client.GetError(c.newClient(t, "other").Do(ctx, probe)), client.ErrPermissionDenied)

	// An import needs only its own keys, and still raises their versions to the time in microseconds.
	input := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(input, []byte(`{"key": "{a}/imported", "value": "1"}`+"\n"), 0o600))
	c.newCommandLine("writer").requireStatus(t, 0, "import", input, endpoint)
	imported, err := c.newClient(t, "owner").Get(ctx, "{a}/imported")
	require.NoError(t, err)
	require.Greater(t, imported.Version, uint64(time.Now().Add(-time.Hour).UnixMicro()))

	const denial = `"request denied" principal=follower`
	s := c.servers[0]
	s.newHTTPClient(c.loadConfig(t, "follower")).RequireStatus(t, 403, "GET", "/v1/changes", "")
	devtest.WaitUntil(t, "the log line of a denied feed", func() bool { return strings.Contains(s.readLog(t), denial) })
}

func (c secureCluster) testAdministration(t *testing.T) {
	s := c.servers[0]
	for name, isAllowed := range map[string]bool{"admin": true, "node": true, "owner": false, "monitor": false} {
		connection, n := s.dialGRPC(t, c.loadConfig(t, name)), s.newHTTPClient(c.loadConfig(t, name))
		// An allowed call may fail for good on a node that is not the leader, so only the others are repeated.
		ctx, plain := devtest.NewContext(t), connection.ClientConnInterface
		for _, call := range []func() error{
			func() error {
				_, err := nodev1.NewNodeClient(plain).GetStatus(ctx, &nodev1.GetStatusRequest{}, grpc.WaitForReady(true))
				return err
			},
			func() error {
				_, err := adminv1.NewAdminClient(plain).DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: []uint32{99}}, grpc.WaitForReady(true))
				return err
			},
			func() error {
				stream, err := nodev1.NewNodeClient(connection).ReadShard(ctx, &nodev1.ShardRequest{ShardId: 1})
				require.NoError(t, err)
				_, err = stream.Recv()
				return err
			},
		} {
			devtest.WaitUntil(t, "the decision for "+name, func() bool {
				err := call()
				if !isAllowed && devtest.IsTransientError(err) {
					return false
				}
				require.Equal(t, !isAllowed, status.Code(err) == codes.PermissionDenied, "%s: %v", name, err)
				return true
			})
		}
		if name == "admin" {
			devtest.WaitUntil(t, "a logged Reconcile", func() bool {
				_, _ = adminv1.NewAdminClient(plain).Reconcile(ctx, &adminv1.ReconcileRequest{})
				return strings.Contains(s.readLog(t), "Admin/Reconcile principal=admin")
			})
		}
		n.RequireStatus(t, map[bool]int{true: 200, false: 403}[isAllowed], "GET", "/debug/pprof/heap", "")
		n.RequireStatus(t, 200, "GET", "/metrics", "")
	}
	for _, pattern := range []string{
		`Node/Join principal=admin .* result=OK`,
		`Admin/DrainNodes principal=admin .*99`,
		`Node/ReadShard principal=owner .* result=PermissionDenied`,
		`/debug/pprof/heap principal=admin`,
	} {
		require.Regexp(t, pattern, s.readLog(t))
	}
}

func (c secureCluster) testEarlyRefusals(t *testing.T) {
	s := c.servers[0]
	connection := s.dialGRPC(t, c.loadConfig(t, "monitor"))
	devtest.WaitUntil(t, "the refusal of a call without a message", func() bool {
		stream, err := connection.NewStream(devtest.NewContext(t), &grpc.StreamDesc{ClientStreams: true}, nodev1.Node_SetTopology_FullMethodName)
		require.NoError(t, err)
		// A node that decodes first reports the missing message.
		require.NoError(t, stream.CloseSend())
		if err = stream.RecvMsg(&nodev1.Topology{}); devtest.IsTransientError(err) {
			return false
		}
		require.Equal(t, codes.PermissionDenied, status.Code(err), err)
		return true
	})
	devtest.WaitUntil(t, "the parameters of ReadShard in the log", func() bool {
		stream, err := nodev1.NewNodeClient(s.dialGRPC(t, c.loadConfig(t, "admin"))).ReadShard(devtest.NewContext(t), &nodev1.ShardRequest{ShardId: 4711})
		require.NoError(t, err)
		_, _ = stream.Recv()
		return regexp.MustCompile(`Node/ReadShard principal=admin .*parameters=.*4711`).MatchString(s.readLog(t))
	})
}

func (c secureCluster) testBackupMessages(t *testing.T) {
	c.newCommandLine("backup").requireStatus(t, 0, "backup", filepath.Join(t.TempDir(), "backup"), "--endpoints="+c.endpoints[0])
	ctx, connection := devtest.NewContext(t), c.servers[0].dialGRPC(t, c.loadConfig(t, "backup"))
	_, err := nodev1.NewLogClient(connection).ReadLog(ctx, &nodev1.ReadLogRequest{Positions: slices.Repeat([]*nodev1.CutPosition{{}}, 1<<20)})
	require.ErrorContains(t, err, "exceeds this method's limit")
	require.Regexp(t, `Log/ReadLog principal=backup .* result=InvalidArgument`, c.servers[0].readLog(t))
}

func (c secureCluster) testBackupBudgets(t *testing.T) {
	ctx, cancel := context.WithCancel(devtest.NewContext(t))
	defer cancel()
	connection := c.servers[0].dialGRPC(t, c.loadConfig(t, "backup"))
	clusterID, err := strconv.ParseUint(os.Getenv("ONELOG_CLUSTER_ID"), 10, 64)
	require.NoError(t, err)
	// Each stream holds the charge of its message while it is open.
	large := &nodev1.WatchCutsRequest{ClusterId: clusterID}
	large.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 200_000)))
	for index := range 8 {
		cuts, err := nodev1.NewCutsClient(c.servers[0].dialGRPC(t, c.loadConfig(t, "backup"))).WatchCuts(ctx, large)
		require.NoError(t, err)
		if index == 0 {
			_, err = cuts.Recv()
			require.NoError(t, err)
		}
	}
	owner := onelogv1.NewKVClient(c.servers[0].dialGRPC(t, c.loadConfig(t, "owner")))
	_, err = owner.Put(ctx, &onelogv1.PutRequest{Key: []byte("{a}/large"), Value: make([]byte, 200_000)})
	require.NoError(t, err)

	results := make(chan error, 1000)
	for range cap(results) {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, nodev1.Log_ReadLog_FullMethodName)
		require.NoError(t, err)
		go func() { results <- stream.RecvMsg(&nodev1.ReadLogResponse{}) }()
	}
	require.ErrorContains(t, <-results, "too many calls")
	_, err = owner.Put(ctx, &onelogv1.PutRequest{Key: []byte("{a}/large")})
	require.NoError(t, err)
}

func (c secureCluster) testOpenStreams(t *testing.T) {
	ctx, cancel := context.WithCancel(devtest.NewContext(t))
	defer cancel()
	// Reflection has the largest charge, and unary calls without their message take the remainder.
	for _, method := range []string{"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", onelogv1.KV_Get_FullMethodName} {
		connection, results := c.servers[0].dialGRPC(t, c.loadConfig(t, "monitor")), make(chan error, 1000)
		for range cap(results) {
			stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, method)
			require.NoError(t, err)
			go func() { results <- stream.RecvMsg(&nodev1.Empty{}) }()
		}
		require.ErrorContains(t, <-results, "too many calls")
	}
	// The outer connection repeats a refused call, which would outlast the timeout of those calls.
	owner := onelogv1.NewKVClient(c.servers[0].dialGRPC(t, c.loadConfig(t, "owner")).ClientConnInterface)
	_, err := owner.GetRouting(ctx, &onelogv1.GetRoutingRequest{})
	require.NoError(t, err)
}

func (c secureCluster) testAdministrativeMessages(t *testing.T) {
	ctx, connection := devtest.NewContext(t), c.servers[0].dialGRPC(t, c.loadConfig(t, "admin"))
	for method, field := range map[string]protoreflect.FieldDescriptor{
		nodev1.Log_ReadLog_FullMethodName:      (&nodev1.ReadLogRequest{}).ProtoReflect().Descriptor().Fields().ByName("positions"),
		nodev1.Node_SetTopology_FullMethodName: (&nodev1.Topology{}).ProtoReflect().Descriptor().Fields().ByName("nodes"),
	} {
		emptyElement, message := protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), nil), &nodev1.Empty{}
		message.ProtoReflect().SetUnknown(slices.Repeat(emptyElement, 4<<20))
		require.ErrorContains(t, connection.ClientConnInterface.Invoke(ctx, method, message, &nodev1.Empty{}), "the message is too large")
	}
	_, err := nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{})
	require.NoError(t, err)
}

func (c secureCluster) testReload(t *testing.T) {
	s, files, next := c.servers[0], c.getFiles("node"), createCertificates(t)
	previous := c.loadConfig(t, "admin")
	routing, err := onelogv1.NewKVClient(s.dialGRPC(t, previous)).GetRouting(devtest.NewContext(t), &onelogv1.GetRoutingRequest{})
	require.NoError(t, err)
	// The Go client would open a new connection after an election or a stall.
	var streams []rpc.RequestStream
	for _, s := range c.servers {
		streams = append(streams, s.openStream(t, rpc.Dialer{Network: network.TCP{}, TLS: c.loadConfig(t, "owner")}, routing.ClusterId))
	}
	readOnOpenStreams := func() {
		for _, stream := range streams {
			require.Equal(t, secretValue, string(readValue(t, stream, "{a}/secret")))
		}
	}
	readOnOpenStreams()
	replaceFile := func(path, source string) {
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	peer := c.loadConfig(t, "node")
	original := requireHandshake(t, s.httpAddress, peer, false)
	commandLine{}.requireStatus(t, 0, "cert", "node", "node", "--host", "127.0.0.1", "--renew", "--dir", string(c.certificateDirectory))
	for _, address := range []string{s.clientAddress, s.httpAddress, s.peerAddress} {
		devtest.WaitUntil(t, "renewed certificate", func() bool { return !requireHandshake(t, address, peer, false).Equal(original) })
	}

	require.NoError(t, os.WriteFile(files.Key, []byte("truncated"), 0o600))
	s.waitForLog(t, "TLS files are invalid")
	s.newHTTPClient(previous).RequireStatus(t, 200, "GET", "/healthz", "")

	// The last step of a CA rotation: the old CA is no longer trusted.
	replaceFile(files.CA, next.getFiles("node").CA)
	replaceFile(files.Certificate, next.getFiles("node").Certificate)
	replaceFile(files.Key, next.getFiles("node").Key)
	for _, s := range c.servers {
		devtest.WaitUntil(t, "new CA", func() bool {
			_, err := s.newHTTPClient(next.loadConfig(t, "admin")).SendOnce(devtest.NewContext(t), "GET", "/healthz", nil)
			return err == nil
		})
	}
	for _, s := range c.servers {
		for index := range 16 {
			s.newHTTPClient(next.loadConfig(t, "admin")).RequireStatus(t, 200, "PUT", fmt.Sprint("/v1/kv/forwarded", index), "")
		}
	}
	previous.RootCAs = next.loadConfig(t, "admin").RootCAs
	requireHandshake(t, s.httpAddress, previous, true)
	readOnOpenStreams()
}

func TestCertificateCommand_RefusesBadInputAndProtectsKeys(t *testing.T) {
	directory := string(createCertificates(t))
	for message, arguments := range map[string]string{
		"ca.crt exists": "ca", "admin.crt exists": "admin admin", "at least one host": "node second", "without a port": "node second --host a:7401",
		`name "ca"`: "admin ca --renew", `name "../escape"`: "client ../escape", "not positive": "client second --validity 0s",
	} {
		require.Contains(t, commandLine{}.requireStatus(t, 1, append([]string{"cert", "--dir", directory}, strings.Fields(arguments)...)...).stderr, message)
	}
	require.Contains(t, commandLine{}.requireStatus(t, 1, "cert", "admin", "first", "--dir", t.TempDir()).stderr, "onelog cert ca")
	info, err := os.Stat(filepath.Join(directory, "ca.key"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
}
