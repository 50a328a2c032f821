package bulk_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func waitForValue(t *testing.T, store *client.Client, key, expected string) {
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
	waitForValue(t, store, "{a}/refunded", "125")

	imported, restored := startSingleNode(t, 3), source.StartEmptyNodes(1)
	importText(t, imported, exported)
	restored.RequireSuccess("restore", backupDirectory, "--replicas", "1")
	restored.WaitHealthy()
	_, longLine, _ := strings.Cut(exported, `{"key":"{a}/hold/long"`)
	longLine, _, _ = strings.Cut(longLine, "\n")
	_, longLine, _ = strings.Cut(longLine, `"expires_at"`)
	require.Contains(t, longLine, "on_expiry")
	for _, target := range []*clustertest.Cluster{imported, restored} {
		waitForValue(t, target.NewClient(), "{a}/refunded", "125")
		again := target.RequireSuccess("export", "-")
		require.Contains(t, again, longLine)
		require.NotContains(t, again, "hold/short")
	}
}

func TestImport_RunsTheOnExpiryOfADueLine(t *testing.T) {
	target := startSingleNode(t, 2)
	importText(t, target, `{"key": "{a}/balance", "value": "100"}`+"\n"+
		`{"key": "{a}/hold", "value": "", "expires_at": "2020-01-01T00:00:00Z", "on_expiry": [{"increment": {"key": "{a}/balance", "delta": 25}}]}`)
	waitForValue(t, target.NewClient(), "{a}/balance", "125")
}
