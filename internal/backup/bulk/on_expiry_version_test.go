package bulk_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestImport_KeepsTheVersionOfARecordWithOnExpiry(t *testing.T) {
	source, target, ctx := startSingleNode(t, 1), startSingleNode(t, 2), devtest.NewContext(t)
	written, err := source.NewClient().Transact(ctx, []client.Operation{
		client.Put("{a}/hold", nil, client.WithTTL(time.Hour), client.OnExpiry(client.Increment("{a}/total", 25))),
		client.Put("{a}/token", nil, client.WithTTL(time.Hour)),
	})
	require.NoError(t, err)
	importText(t, target, source.RequireSuccess("export", "-"))
	require.NoError(t, target.NewClient().Delete(ctx, "{a}/hold", client.IfVersion(written[0].Version)))
}

func TestImport_ReusesNoVersionOfAnEarlierExportInItsInput(t *testing.T) {
	formatExport := func(fields string) string {
		return fmt.Sprintf(`{"version_counter":"100","export":"begin"}
{"key":"{a}/hold","value":"","version":"7",%s}
{"version_counter":"100","export":"end"}
`, fields)
	}
	// The filler puts the two lines into separate batches.
	filler := strings.Repeat(`{"key":"{a}/filler","value":""}`+"\n", 5000)
	target := startSingleNode(t, 1)
	importText(t, target, formatExport(`"expires_at":"2020-01-01T00:00:00Z"`)+filler+
		formatExport(`"expires_at":"2100-01-01T00:00:00Z","on_expiry":[{"increment":{"key":"{a}/total","delta":25}}]`))
	record, err := target.NewClient().Get(devtest.NewContext(t), "{a}/hold")
	require.NoError(t, err)
	require.Greater(t, record.Version, uint64(7))
}
