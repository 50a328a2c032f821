package bulk_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// waitForRefund waits until key has its initial 100 plus one refund of 25.
func waitForRefund(t *testing.T, store *client.Client, key string) {
	const expected = "125"
	devtest.WaitUntil(t, key+" is "+expected, func() bool {
		record, _ := store.Get(devtest.NewContext(t), key)
		return string(record.Value) == expected
	})
}

func TestOnExpiry_RunsOnceAfterAnImportAndARestore(t *testing.T) {
	source, ctx := startSingleNode(t, 2), devtest.NewContext(t)
	store := source.NewClient()
	_, err := store.Transact(ctx, []client.Operation{
		client.Put("{a}/refunded", []byte("100")),
		client.Put("{a}/hold/long", nil, client.WithTTL(time.Hour), client.OnExpiry(
			client.Increment("{a}/refunded", -1<<63, client.WithTTL(time.Hour)), client.Append("{a}/\xff", []byte("\xff")),
			client.Put("{a}/<", nil), client.Delete("{a}/x"))),
		client.Put("{a}/hold/short", nil, client.WithTTL(3*time.Second), client.OnExpiry(client.Increment("{a}/refunded", 25))),
	})
	require.NoError(t, err)
	exported, backupDirectory := source.RequireSuccess("export", "-"), filepath.Join(t.TempDir(), "backup")
	source.RequireSuccess("backup", backupDirectory)
	waitForRefund(t, store, "{a}/refunded")

	imported, restored := startSingleNode(t, 3), source.StartEmptyNodes(1)
	importText(t, imported, exported)
	imported.RequireSuccess("resume")
	restored.RequireSuccess("restore", backupDirectory, "--replicas", "1")
	restored.WaitHealthy()
	restored.RequireSuccess("resume")
	_, longLine, _ := strings.Cut(exported, `{"key":"{a}/hold/long"`)
	longLine, _, _ = strings.Cut(longLine, "\n")
	_, longLine, _ = strings.Cut(longLine, `"expires_at"`)
	require.Contains(t, longLine, "on_expiry")
	for _, target := range []*clustertest.Cluster{imported, restored} {
		waitForRefund(t, target.NewClient(), "{a}/refunded")
		again := target.RequireSuccess("export", "-")
		require.Contains(t, again, longLine)
		require.NotContains(t, again, "hold/short")
	}
}

// Each overdue hold cancels the other, and its refund precedes the line of the balance.
func TestImport_RunsOnExpiryOnlyAfterAResume(t *testing.T) {
	formatHold := func(key, otherKey string) string {
		return fmt.Sprintf(`{"key": %q, "value": "", "expires_at": "2020-01-01T00:00:00Z", `+
			`"on_expiry": [{"delete": {"key": %q}}, {"increment": {"key": "{a}/balance", "delta": 25}}]}`+"\n", key, otherKey)
	}
	target, path := startSingleNode(t, 2), filepath.Join(t.TempDir(), "holds.jsonl")
	filler := strings.Repeat(`{"key": "{a}/filler", "value": ""}`+"\n", 5000)
	require.NoError(t, os.WriteFile(path, []byte(formatHold("{a}/1", "{a}/2")+filler+"invalid\n"), 0o600))
	target.RequireFailure("line 5002", "import", path, "--checkpoint", path+".checkpoint")
	target.RequireSuccess("get", "{a}/1")
	require.Contains(t, target.RequireSuccess("status"), "onelog resume")

	require.NoError(t, os.WriteFile(path, []byte(formatHold("{a}/1", "{a}/2")+filler+`{"key": "{a}/balance", "value": "100"}`+"\n"), 0o600))
	require.Contains(t, target.RequireSuccess("import", path, "--checkpoint", path+".checkpoint", "--json"), `"needs_resume": true`)
	target.RequireSuccess("get", "{a}/1")
	target.RequireSuccess("resume")
	waitForRefund(t, target.NewClient(), "{a}/balance")

	// The balance comes with an import of its own.
	importText(t, target, formatHold("{a}/1", "{a}/2")+filler+formatHold("{a}/2", "{a}/1"))
	target.RequireSuccess("get", "{a}/1")
	importText(t, target, `{"key": "{a}/balance", "value": "100"}`)
	target.RequireSuccess("resume")
	target.RequireFailure("not found", "get", "{a}/1")
	target.RequireFailure("not found", "get", "{a}/2")
	waitForRefund(t, target.NewClient(), "{a}/balance")
}

func TestImport_KeepsExistingRecordsAndLimitsItsRate(t *testing.T) {
	target, path := startSingleNode(t, 2), filepath.Join(t.TempDir(), "records.jsonl")
	lines := `{"key": "plain", "value": "new"}` + "\n" + `{"key": "exported", "value": "new", "version": "9"}` + "\n" +
		`{"key": "twice", "value": "first"}` + "\n" + `{"key": "twice", "value": "second"}` + "\n"
	require.NoError(t, os.WriteFile(path, []byte(lines), 0o600))
	target.RequireSuccess("put", "plain", "old")
	target.RequireSuccess("put", "exported", "old")
	startTime := time.Now()
	require.Contains(t, target.RequireSuccess("import", path, "--if-absent", "--rate", "4", "--checkpoint", path+".checkpoint"), "3 of them were left out")
	require.GreaterOrEqual(t, time.Since(startTime), 500*time.Millisecond)
	for key, expected := range map[string]string{"plain": "old", "exported": "old", "twice": "first"} {
		require.Equal(t, expected, strings.TrimSpace(target.RequireSuccess("get", key)))
	}
	target.RequireFailure("--rate is -1", "import", path, "--rate", "-1")
}

func TestOnExpiry_WaitsForTheOperatorAfterARecovery(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	// The hold is blocked, so that it is still there at the recovery.
	_, err := c.NewClient().Transact(devtest.NewContext(t), []client.Operation{
		client.Put("{a}/balance", []byte("text")),
		client.Put("{a}/hold", nil, client.WithTTL(time.Millisecond), client.OnExpiry(client.Increment("{a}/balance", 25))),
	})
	require.NoError(t, err)
	// The comparison shows that the survivor has the hold.
	c.RequireSuccess("verify")
	c.WipeNode(2)
	c.WipeNode(3)
	require.NoError(t, c.Restart(2))
	require.NoError(t, c.Restart(3))
	c.RequireSuccess("recover", "--accept-data-loss")
	c.WaitHealthy()
	c.RequireSuccess("put", "{a}/balance", "100")
	c.RequireSuccess("put", "{b}/hold", "", "--ttl", "1ms", "--on-expiry", `[{"increment": {"key": "{b}/balance", "delta": 125}}]`)
	waitForRefund(t, c.NewClient(), "{b}/balance")
	c.RequireSuccess("get", "{a}/hold")
	require.Contains(t, c.RequireSuccess("status"), "onelog resume")
	c.RequireSuccess("resume")
	waitForRefund(t, c.NewClient(), "{a}/balance")
}

func TestImport_RunsTheOnExpiryOfADueLine(t *testing.T) {
	target := startSingleNode(t, 2)
	importText(t, target, `{"key": "{a}/balance", "value": "100"}`+"\n"+
		`{"key": "{a}/hold", "value": "", "expires_at": "2020-01-01T00:00:00Z", "on_expiry": [{"increment": {"key": "{a}/balance", "delta": 25}}]}`)
	target.RequireSuccess("resume")
	waitForRefund(t, target.NewClient(), "{a}/balance")
}
