// Package compatibility_test opens the data directory, the backup and the export
// of every released format. Each directory under testdata is permanent.
package compatibility_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	clusterName = "compatibility"
	shardCount  = 2
	recordCount = 300
	lifetimeMs  = 50 * 365 * 24 * 60 * 60 * 1000
	// The session of the first client is in the tables, that of the second only in the log, and the third has none.
	flushedClientID, loggedClientID, newClientID = 1, 2, 3
)

// creationTime is the cluster time at which the content of a fixture is written, from format version 2.
var creationTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

var createsFixture = flag.Bool("create-fixture", false, "create the fixture of the current format version")

// offsetClock is the system clock plus an offset.
type offsetClock time.Duration

func (c offsetClock) GetUnixMilli() int64 { return time.Now().Add(time.Duration(c)).UnixMilli() }

type executeFunc func(*onelogv1.Request) *onelogv1.Response

func TestMain(m *testing.M) { devtest.RunMain(m) }

func getKey(index int) []byte   { return fmt.Appendf(nil, "{account:%d}/\xff%d", index%7, index) }
func getValue(index int) []byte { return []byte(strings.Repeat(fmt.Sprint(index, ";"), 40)) }

func buildRequest(operation *onelogv1.Operation) *onelogv1.Request {
	return &onelogv1.Request{Operations: []*onelogv1.Operation{operation}}
}

// buildPayment returns a debit whose result the fixtures store under an idempotency key.
func buildPayment(index int) *onelogv1.Request {
	payment := buildRequest(&onelogv1.Operation{Type: request.Increment, Key: []byte("balance"), Delta: -5, Min: new(int64(-10))})
	payment.Idempotency = &onelogv1.Idempotency{Key: fmt.Append(nil, "payment-", index), RetentionMs: lifetimeMs}
	return payment
}

// requirePayments sends three debits, of which the third is declined, or repeats them.
func requirePayments(t *testing.T, execute executeFunc) {
	for index, expected := range []onelogv1.Outcome{request.Applied, request.Applied, request.ConditionFailed} {
		response := execute(buildPayment(index))
		require.Equal(t, expected, response.Outcome, response)
		require.EqualValues(t, max(-5*(index+1), -10), response.Results[0].Counter)
	}
}

// Every third record is deleted, and every other one has a TTL.
func writeContent(t *testing.T, execute executeFunc) {
	requirePayments(t, execute)
	for index := range recordCount {
		put := &onelogv1.Operation{Type: request.Put, Key: getKey(index), Value: getValue(index), TtlMs: uint64(index%2) * lifetimeMs}
		require.Equal(t, request.Applied, execute(buildRequest(put)).Outcome)
	}
	for index := 0; index < recordCount; index += 3 {
		require.Equal(t, request.Applied, execute(buildRequest(&onelogv1.Operation{Type: request.Delete, Key: getKey(index)})).Outcome)
	}
}

// buildSessionCreate returns a put of an absent key. Its failure has the current value.
func buildSessionCreate(clientID, sequence, timeEpoch uint64) *onelogv1.Request {
	create := buildRequest(&onelogv1.Operation{
		Type: request.Put, Key: fmt.Append(nil, "{session}/", clientID), Value: []byte(strings.Repeat("large;", 200)),
		Condition: onelogv1.Condition_CONDITION_VERSION,
	})
	create.Session = &onelogv1.Session{
		ClientId: clientID, Sequence: sequence, FirstUnanswered: 1,
		ExpiresAtMs: uint64(creationTime.Add(time.Hour).UnixMilli()), TimeEpoch: timeEpoch,
	}
	return create
}

// requireSessionResponses sends or repeats two writes of a session. The session table holds the
// response of the first, and a session record that of the second, which exceeds 1 KiB.
func requireSessionResponses(t *testing.T, execute executeFunc, clientID uint64) {
	create := buildSessionCreate(clientID, 1, math.MaxUint64)
	created := execute(create)
	require.Equal(t, request.Applied, created.Outcome, created)
	declined := execute(buildSessionCreate(clientID, 2, math.MaxUint64))
	require.Equal(t, request.ConditionFailed, declined.Outcome, declined)
	require.Equal(t, create.Operations[0].Value, declined.Results[0].Value)
	// After this put, a second execution of either write has another response.
	overwrite := &onelogv1.Operation{Type: request.Put, Key: create.Operations[0].Key, Value: []byte("small")}
	require.Equal(t, request.Applied, execute(buildRequest(overwrite)).Outcome)
}

func requireContent(t *testing.T, execute executeFunc) {
	requirePayments(t, execute)
	for index := range recordCount {
		response := execute(buildRequest(&onelogv1.Operation{Type: request.Get, Key: getKey(index)}))
		require.Equal(t, request.Applied, response.Outcome, response)
		stored := response.Results[0]
		if index%3 == 0 {
			require.Zero(t, stored.Version, "record %d", index)
			continue
		}
		require.Equal(t, getValue(index), stored.Value)
		require.Equal(t, index%2 == 1, stored.ExpiresAtMs != 0, "record %d", index)
		rewritten := execute(buildRequest(&onelogv1.Operation{Type: request.Put, Key: getKey(index)}))
		require.Greater(t, rewritten.Results[0].Version, stored.Version)
	}
}

func connectClient(t *testing.T, c *clustertest.Cluster) executeFunc {
	store, ctx := c.NewClient(), devtest.NewContext(t)
	return func(message *onelogv1.Request) *onelogv1.Response { return store.Do(ctx, message) }
}

func getFixturePath(version uint32) string {
	return filepath.Join("testdata", fmt.Sprint("v", version))
}

// runOnFixtures runs test on each fixture from minVersion. Only the current version may lack one.
// A later release of the same version has the suffix "-COMMIT".
func runOnFixtures(t *testing.T, minVersion uint32, test func(t *testing.T, fixture string)) {
	for version := minVersion; version <= format.CurrentVersion; version++ {
		fixtures, err := filepath.Glob(getFixturePath(version) + "-*")
		require.NoError(t, err)
		if _, err := os.Stat(getFixturePath(version)); version < format.CurrentVersion || err == nil {
			fixtures = append(fixtures, getFixturePath(version))
		}
		for _, fixture := range fixtures {
			t.Run(filepath.Base(fixture), func(t *testing.T) { test(t, fixture) })
		}
	}
}

// openDataDirectory runs a node on a copy of the fixture's directory. It runs in this process,
// without a controller, so nothing connects to the addresses in the stored topology.
func openDataDirectory(t *testing.T, fixture string, wallClock clock.Clock) executeFunc {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "node"))))
	opened, err := node.New(node.Config{
		FS: disk.NewOS(), Network: network.TCP{}, Clock: wallClock, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		DataDirectory: directory, ClusterName: clusterName, PeerListenAddress: "127.0.0.1:0", LogSegmentSize: 1 << 20,
	})
	require.NoError(t, err)
	ctx, stop := context.WithCancel(devtest.NewContext(t))
	stopped := make(chan error)
	go func() { stopped <- opened.Run(ctx) }()
	t.Cleanup(func() {
		stop()
		require.NoError(t, <-stopped)
	})
	devtest.WaitUntil(t, "the node is ready", opened.IsReady)

	status, err := opened.GetService().GetStatus(ctx, &nodev1.GetStatusRequest{})
	require.NoError(t, err)
	for _, replica := range status.Replicas[1:] {
		require.Greater(t, replica.RecoveredFlushedIndex, uint64(1), "the fixture must have records in tables")
		require.NotZero(t, replica.ReplayedEntryCount, "the fixture must have records in the log")
	}
	// A retry is safe: a write has an identity, or no assertion depends on how often it executes.
	return func(message *onelogv1.Request) (response *onelogv1.Response) {
		devtest.WaitUntil(t, "a final response", func() bool {
			response = opened.Execute(ctx, keyspace.GetShard(keyspace.GetSlot(message.Operations[0].Key), shardCount), message.CloneVT())
			return !request.IsTransient(response)
		})
		return response
	}
}

func TestDataDirectory_OpensWithAllContent(t *testing.T) {
	runOnFixtures(t, 1, func(t *testing.T, fixture string) {
		requireContent(t, openDataDirectory(t, fixture, clock.System{}))
	})
}

func TestDataDirectory_KeepsSessionsAndRewind(t *testing.T) {
	runOnFixtures(t, 2, func(t *testing.T, fixture string) {
		execute := openDataDirectory(t, fixture, offsetClock(time.Until(creationTime)+5*time.Minute))
		requireSessionResponses(t, execute, flushedClientID)
		requireSessionResponses(t, execute, loggedClientID)
		refused := execute(buildSessionCreate(newClientID, 1, 0))
		require.Contains(t, refused.GetError().GetMessage(), "shard time was set back", refused)
	})
}

func TestBackup_RestoresAllContent(t *testing.T) {
	runOnFixtures(t, 1, func(t *testing.T, fixture string) {
		restored := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1}).StartEmptyNodes(1)
		restored.RequireSuccess("restore", filepath.Join(fixture, "backup"))
		restored.WaitHealthy()
		requireContent(t, connectClient(t, restored))
	})
}

func TestExport_ImportsAllContent(t *testing.T) {
	runOnFixtures(t, 2, func(t *testing.T, fixture string) {
		c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
		c.RequireSuccess("import", filepath.Join(fixture, "export.jsonl"), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
		requireContent(t, connectClient(t, c))
	})
}

// stepClusterTime sets the wall clock of the only node to target, accepts it, and returns the node's faults.
func stepClusterTime(t *testing.T, c *clustertest.Cluster, target time.Time) faultnode.Faults {
	faults := faultnode.Faults{ClockOffset: time.Until(target)}
	require.NoError(t, faultnode.SetFaults(c.Cluster, 1, faults))
	c.WaitUntil("the status shows the step", func(status *cluster.Status) bool {
		return (time.Duration(status.Nodes[0].WallClockAheadMs) * time.Millisecond).Abs() > time.Hour
	})
	c.RequireSuccess("accept-clock")
	return faults
}

// TestCreateFixture kills the node, so that the fixture needs recovery.
func TestCreateFixture(t *testing.T) {
	if !*createsFixture {
		t.Skip("generates a fixture; set -create-fixture")
	}
	fixture := getFixturePath(format.CurrentVersion)
	require.NoDirExists(t, fixture)
	source := clustertest.Start(t, devcluster.Options{
		NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount, Binary: devtest.BuildPackage(t, faultnode.MainPackage),
		ServerArguments: []string{
			"--cluster-name", clusterName, "--memtable-budget", "96KiB",
			"--log-segment-size", "128KiB", "--log-replay-budget", "1MiB", "--log-retention-budget", "1MiB",
		},
	})
	source.CommandBinary = devtest.BuildBinary(t)
	execute := connectClient(t, source)
	stepClusterTime(t, source, creationTime.AddDate(100, 0, 0))
	require.Equal(t, request.Applied, execute(buildRequest(&onelogv1.Operation{Type: request.Put, Key: []byte("{session}/rewind")})).Outcome)
	faults := stepClusterTime(t, source, creationTime.Add(time.Minute))

	requireSessionResponses(t, execute, flushedClientID)
	writePayments(t, execute)
	writeContent(t, execute)
	faults.HoldAllShards = true
	require.NoError(t, faultnode.SetFaults(source.Cluster, 1, faults))
	source.RequireSuccess("backup", filepath.Join(fixture, "backup"))
	source.RequireSuccess("export", filepath.Join(fixture, "export.jsonl"))
	createArchive(t, source, execute, filepath.Join(fixture, "archive"))
	requireSessionResponses(t, execute, loggedClientID)
	require.NoError(t, source.Kill(1))
	require.NoError(t, os.CopyFS(filepath.Join(fixture, "node"), os.DirFS(source.GetDataDirectory(1))))
}
