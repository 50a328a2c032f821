package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

// The test checks correctness and completion. Timing targets need a quiet machine.
func TestRunScenario_VerifiesAnswersAndRecovers(t *testing.T) {
	for name, condition := range map[string]string{
		"partition":   "error_count",
		"failed-sync": "exits_after_failed_sync",
		"held-flush":  "replay_bytes",
		"large-data":  "error_count",
		"rejoin":      "snapshot_count",
		"old-disk":    "store_replaced",
	} {
		t.Run(name, func(t *testing.T) {
			var o options
			require.NoError(t, newFlagSet(&o).Parse([]string{
				"--binary", devtest.BuildPackage(t, faultnode.MainPackage), "--shards=8", "--rate=300", "--keys=500",
				"--warmup=100ms", "--baseline=1s", "--duration=2s", "--timeout=30m", "--token-ttl=24h", "--node-mib=1",
			}))
			o.stepTimeout = devtest.GetTimeout(t)
			o.cluster.ServerArguments = []string{"--log-segment-size=1MiB"}
			output, err := runScenario(devtest.NewContext(t), scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })], o)
			require.NoError(t, err)
			require.True(t, output.Verified)
			index := slices.IndexFunc(output.Targets, func(t target) bool { return t.Name == condition })
			require.True(t, output.Targets[index].Met, "%+v, errors: %v", output.Targets[index], output.Load.ErrorExamples)
		})
	}
}
