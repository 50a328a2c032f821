package compatibility_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The content of the fixtures from paymentsVersion on: a transfer across shards, and holds with on_expiry.
const (
	paymentsVersion = 5
	// dueHoldTTL ends after the creation of a fixture, and before the time at which the tests open its data directory.
	dueHoldTTL = 2 * time.Minute
	// archivedKey is only in the archive's log, and in none of its snapshots.
	archivedKey = "{archived}/key"
)

func readValue(t *testing.T, execute executeFunc, key string) string {
	response := execute(buildRequest(&onelogv1.Operation{Type: request.Get, Key: []byte(key)}))
	require.Equal(t, request.Applied, response.Outcome, response)
	return string(response.Results[0].Value)
}

// requireTransfer sends or repeats a transfer between two shards.
func requireTransfer(t *testing.T, execute executeFunc) {
	payer, payee := []byte("{payer}/balance"), []byte("{}/balance")
	require.NotEqual(t, keyspace.GetShard(keyspace.GetSlot(payer), shardCount), keyspace.GetShard(keyspace.GetSlot(payee), shardCount))
	response := execute(&onelogv1.Request{
		Idempotency: &onelogv1.Idempotency{Key: []byte("transfer"), RetentionMs: lifetimeMs},
		Operations:  []*onelogv1.Operation{{Type: request.Increment, Key: payer, Delta: -25}, {Type: request.Increment, Key: payee, Delta: 25}},
	})
	require.Equal(t, request.Applied, response.Outcome, response)
	require.EqualValues(t, -25, response.Results[0].Counter)
	require.Equal(t, "-25", readValue(t, execute, string(payer)))
	require.Equal(t, "25", readValue(t, execute, string(payee)))
}

// writeHold puts {account}/hold, which adds 7 to {account}/balance at its expiry. Unless importID is 0, that waits for a resume.
func writeHold(t *testing.T, execute executeFunc, account string, ttlMs, importID uint64) {
	refund := &onelogv1.Operation{Type: request.Increment, Key: []byte("{" + account + "}/balance"), Delta: 7}
	onExpiry, err := (&onelogv1.OperationList{Operations: []*onelogv1.Operation{refund}}).MarshalVT()
	require.NoError(t, err)
	response := execute(buildRequest(&onelogv1.Operation{
		Type: request.PutWithOnExpiry, Key: []byte("{" + account + "}/hold"), Value: []byte("7"), TtlMs: ttlMs, OnExpiry: onExpiry, ImportId: importID,
	}))
	require.Equal(t, request.Applied, response.Outcome, response)
}

func writePayments(t *testing.T, execute executeFunc) {
	requireTransfer(t, execute)
	writeHold(t, execute, "open", lifetimeMs, 0)
	writeHold(t, execute, "due", uint64(dueHoldTTL.Milliseconds()), 0)
	writeHold(t, execute, "imported", uint64(dueHoldTTL.Milliseconds()), 1)
}

func requirePaymentState(t *testing.T, execute executeFunc) {
	requireTransfer(t, execute)
	require.Equal(t, "7", readValue(t, execute, "{open}/hold"))
	require.Empty(t, readValue(t, execute, "{open}/balance"))
	require.Empty(t, readValue(t, execute, "{imported}/balance"))
}

// createArchive ends the archive with a restore point that has archivedKey.
func createArchive(t *testing.T, source *clustertest.Cluster, execute executeFunc, directory string) {
	archiver := source.StartCommand("archive", directory)
	devtest.WaitUntil(t, "the archive has a backup", func() bool { return strings.Contains(archiver.ReadOutput(), "a backup is complete") })
	require.Equal(t, request.Applied, execute(buildRequest(&onelogv1.Operation{Type: request.Put, Key: []byte(archivedKey), Value: []byte("1")})).Outcome)
	devtest.WaitUntil(t, "a restore point has the last write", func() bool {
		output, _, _ := source.RunCommand("export", "-", "--source", directory, "--prefix", archivedKey)
		return strings.Contains(output, archivedKey)
	})
	require.NoError(t, archiver.Stop(os.Interrupt))
}

func TestDataDirectory_KeepsTransfersAndHolds(t *testing.T) {
	runOnFixtures(t, paymentsVersion, func(t *testing.T, fixture string) {
		execute := openDataDirectory(t, fixture, offsetClock(time.Until(creationTime)+10*time.Minute))
		devtest.WaitUntil(t, "the due hold is refunded", func() bool { return readValue(t, execute, "{due}/balance") != "" })
		require.Equal(t, "7", readValue(t, execute, "{due}/balance"))
		requirePaymentState(t, execute)

		// The import of the fixture has not ended, and its end no longer runs the refund.
		resume := &onelogv1.Operation{Type: request.Resume, Key: []byte("{imported}"), ImportId: 1}
		_, failure := request.ValidateContent(buildRequest(resume))
		require.Contains(t, failure.GetMessage(), "onelog resume")
		resume.ImportId = 0
		require.Equal(t, request.Applied, execute(buildRequest(resume)).Outcome)
		devtest.WaitUntil(t, "the imported hold is refunded", func() bool { return readValue(t, execute, "{imported}/balance") == "7" })
	})
}

func TestCopies_KeepTransfersAndHolds(t *testing.T) {
	runOnFixtures(t, paymentsVersion, func(t *testing.T, fixture string) {
		for _, name := range []string{"backup", "archive", "export.jsonl"} {
			t.Run(name, func(t *testing.T) {
				c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount})
				if path := filepath.Join(fixture, name); name == "export.jsonl" {
					c.RequireSuccess("import", path, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
				} else {
					c = c.StartEmptyNodes(1)
					c.RequireSuccess("backup", "--check", path)
					c.RequireSuccess("restore", path)
					c.WaitHealthy()
				}
				execute := connectClient(t, c)
				requireContent(t, execute)
				requireTransfer(t, execute)
				require.Equal(t, "7", readValue(t, execute, "{open}/hold"))
				require.Equal(t, name == "archive", readValue(t, execute, archivedKey) == "1")
			})
		}
	})
}
