package bulk_test

import (
	"fmt"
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
	require.Less(t, strings.Index(exported, `{"key":"{a}/refunded"`), strings.Index(exported, `{"key":"{a}/hold/long"`))
	waitForRefund(t, store, "{a}/refunded")

	imported, restored := startSingleNode(t, 3), source.StartEmptyNodes(1)
	importText(t, imported, exported)
	restored.RequireSuccess("restore", backupDirectory, "--replicas", "1")
	restored.WaitHealthy()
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

func TestExport_RefusesOnExpiryThatChangesAnotherRecordWithOnExpiry(t *testing.T) {
	source, ctx := startSingleNode(t, 2), devtest.NewContext(t)
	store := source.NewClient()
	for owner, changedKey := range map[string]string{"{a}/1": "{a}/2", "{a}/2": "{a}/1"} {
		_, err := store.Transact(ctx, []client.Operation{
			client.Put(owner, nil, client.WithTTL(time.Hour), client.OnExpiry(client.Delete(changedKey))),
			client.Put(changedKey, nil, client.WithTTL(time.Hour), client.OnExpiry(client.Put(changedKey, []byte("expired")))),
		})
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "export.jsonl")
		source.RequireFailure(fmt.Sprintf("the on_expiry of key %q changes key %q", owner, changedKey), "export", path)
		require.NoFileExists(t, path)

		_, err = store.Put(ctx, owner, nil)
		require.NoError(t, err)
		require.Contains(t, source.RequireSuccess("export", "-"), "on_expiry")
	}
}

func TestOnExpiry_RunsAfterARecovery(t *testing.T) {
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
	waitForRefund(t, c.NewClient(), "{a}/balance")
}

func TestImport_RunsTheOnExpiryOfADueLine(t *testing.T) {
	target := startSingleNode(t, 2)
	importText(t, target, `{"key": "{a}/balance", "value": "100"}`+"\n"+
		`{"key": "{a}/hold", "value": "", "expires_at": "2020-01-01T00:00:00Z", "on_expiry": [{"increment": {"key": "{a}/balance", "delta": 25}}]}`)
	waitForRefund(t, target.NewClient(), "{a}/balance")
}
