// Package compatibility_test opens the data directory and the backup of every
// released format. Each directory under testdata is permanent.
package compatibility_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	clusterName = "compatibility"
	shardCount  = 2
	recordCount = 300
	lifetimeMs  = 50 * 365 * 24 * 60 * 60 * 1000
)

var fixtureName = flag.String("create-fixture", "", "create testdata/NAME in the current formats")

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

func runOnFixtures(t *testing.T, test func(t *testing.T, fixture string)) {
	fixtures, err := filepath.Glob(filepath.Join("testdata", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) { test(t, fixture) })
	}
}

// The node runs in this process, without a controller, so nothing connects to
// the addresses in the stored topology.
func TestDataDirectory_OpensWithAllContent(t *testing.T) {
	runOnFixtures(t, func(t *testing.T, fixture string) {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "node"))))
		opened, err := node.New(node.Config{
			FS: disk.NewOS(), Network: network.TCP{}, Clock: clock.System{}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			DataDirectory: directory, ClusterName: clusterName, PeerListenAddress: "127.0.0.1:0", LogSegmentSize: 1 << 20,
		})
		require.NoError(t, err)
		ctx, stop := context.WithCancel(devtest.NewContext(t))
		stopped := make(chan error)
		go func() { stopped <- opened.Run(ctx) }()
		defer func() {
			stop()
			require.NoError(t, <-stopped)
		}()
		devtest.WaitUntil(t, "the node is ready", opened.IsReady)

		status, err := opened.GetService().GetStatus(ctx, &nodev1.GetStatusRequest{})
		require.NoError(t, err)
		for _, replica := range status.Replicas[1:] {
			require.Greater(t, replica.RecoveredFlushedIndex, uint64(1), "the fixture must have records in tables")
			require.NotZero(t, replica.ReplayedEntryCount, "the fixture must have records in the log")
		}
		// The payments have idempotency keys, and no key is read after its only put.
		requireContent(t, func(message *onelogv1.Request) (response *onelogv1.Response) {
			devtest.WaitUntil(t, "a final response", func() bool {
				response = opened.Execute(ctx, keyspace.GetShard(keyspace.GetSlot(message.Operations[0].Key), shardCount), message.CloneVT())
				return !request.IsTransient(response)
			})
			return response
		})
	})
}

func TestBackup_RestoresAllContent(t *testing.T) {
	runOnFixtures(t, func(t *testing.T, fixture string) {
		restored := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1}).StartEmptyNodes(1)
		restored.RequireSuccess("restore", filepath.Join(fixture, "backup"))
		restored.WaitHealthy()
		requireContent(t, connectClient(t, restored))
	})
}

// TestCreateFixture kills the node, so that the fixture needs recovery.
func TestCreateFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("generates a fixture; set -create-fixture NAME")
	}
	fixture := filepath.Join("testdata", *fixtureName)
	require.NoDirExists(t, fixture)
	source := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount, ServerArguments: []string{
		"--cluster-name", clusterName, "--memtable-budget", "96KiB",
		"--log-segment-size", "128KiB", "--log-replay-budget", "1MiB", "--log-retention-budget", "1MiB",
	}})
	writeContent(t, connectClient(t, source))
	source.RequireSuccess("backup", filepath.Join(fixture, "backup"))
	require.NoError(t, source.Kill(1))
	require.NoError(t, os.CopyFS(filepath.Join(fixture, "node"), os.DirFS(source.GetDataDirectory(1))))
}
