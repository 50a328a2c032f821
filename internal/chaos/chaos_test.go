package chaos

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/history"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

// takeRound returns the first round of a schedule, which has every kind once.
func takeRound(seed uint64) iter.Seq[Fault] {
	return func(yield func(Fault) bool) {
		faultCount := 0
		for fault := range GenerateSchedule(seed, ReplicaCount) {
			if faultCount++; faultCount > len(allKinds) || !yield(fault) {
				return
			}
		}
	}
}

func newOptions(t *testing.T) Options {
	return Options{Seed: 1, Duration: maxDuration, Rate: 500, RecoveryTimeout: time.Minute, OutputDirectory: t.TempDir(), Progress: io.Discard}
}

// runCommand runs "onelog chaos" with temporaryDirectory as its working and temporary directory.
func runCommand(t *testing.T, temporaryDirectory string, arguments ...string) (report Report, diagnostics string, err error) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(devtest.NewContext(t), devtest.BuildBinary(t), append([]string{"chaos", "--json"}, arguments...)...)
	command.Dir, command.Env = temporaryDirectory, append(os.Environ(), "TMPDIR="+temporaryDirectory)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err = command.Run(); stdout.Len() > 0 {
		require.NoError(t, json.Unmarshal(stdout.Bytes(), &report))
	}
	return report, stderr.String(), err
}

func TestRun_KeepsEveryPromiseUnderEveryKindOfFault(t *testing.T) {
	t.Parallel()
	shape := devcluster.Options{Binary: devtest.BuildBinary(t), DataDirectory: t.TempDir(), NodeCount: ReplicaCount, ShardCount: 4}
	report, err := Run(devtest.NewContext(t), newOptions(t), shape, takeRound(1))
	require.NoError(t, err)
	require.Zero(t, report.ViolationCount, "%v", report)
	require.Len(t, report.FaultCounts, len(allKinds))
	for _, promise := range report.Promises {
		for _, check := range promise.Checks {
			require.Positive(t, check.CheckedCount, check.Name)
		}
	}
}

// Node 1 leads every shard, and each fault of the first round includes it.
func TestRun_KeepsEveryPromiseUnderFaultsOfFollowers(t *testing.T) {
	t.Parallel()
	kinds := []Kind{KindKill, KindPartition, KindWipe, KindPause, KindRollBack, KindOneWay, KindTerminate}
	var faults []Fault
	for fault := range GenerateSchedule(1, ReplicaCount) {
		if len(faults) == len(kinds) {
			break
		}
		if fault.Kind != kinds[len(faults)] || slices.Contains(fault.NodeIDs, 1) {
			continue
		}
		if fault.Kind == KindKill || fault.Kind == KindPause {
			// These links are between the other nodes, and could leave the leader without a majority.
			fault.BlockedLinks = nil
		}
		faults = append(faults, fault)
	}
	shape := devcluster.Options{Binary: devtest.BuildBinary(t), DataDirectory: t.TempDir(), NodeCount: ReplicaCount, ShardCount: 4}
	report, err := Run(devtest.NewContext(t), newOptions(t), shape, slices.Values(faults))
	require.NoError(t, err)
	require.Zero(t, report.ViolationCount, "%v", report)
	require.Len(t, report.FaultCounts, len(kinds))
}

func TestCommand_PrintsOneDocumentAndRemovesItsData(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	report, diagnostics, err := runCommand(t, directory, "--duration", "3s", "--seed", "2", "--shards", "2", "--rate", "500")
	require.NoError(t, err, "%s%v", diagnostics, &report)
	require.Positive(t, report.OperationCount)
	require.Positive(t, report.FaultCount)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestCommand_RefusesInvalidOptions(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--duration 0s": "duration is 0s", "--rate 0": "rate is 0", "--duration 30m --rate 100000": "the history holds at most",
		"--nodes 3": "node count is 3", "--recovery-timeout 0s": "recovery timeout is 0s", "--endpoints= --seed 1": "none of the others",
	} {
		_, diagnostics, err := runCommand(t, t.TempDir(), strings.Fields(arguments)...)
		require.Error(t, err, arguments)
		require.Contains(t, diagnostics, expected)
	}
}

func TestCommand_ChecksExistingClusterOverTLSAndFailsIfItStaysDegraded(t *testing.T) {
	t.Parallel()
	dataDirectory, directory := t.TempDir(), t.TempDir()
	nodes := devtest.StartCluster(t, devcluster.Options{DataDirectory: dataDirectory, NodeCount: 3, ShardCount: 2, TLS: true})
	files := devcluster.GetCertificateFiles(dataDirectory, "admin")
	arguments := []string{
		"--endpoints", strings.Join(nodes.GetEndpoints(), ","), "--duration", "1s", "--rate", "500", "--output-dir", "output",
		"--tls-ca", files.CA, "--tls-cert", files.Certificate, "--tls-key", files.Key,
	}
	report, diagnostics, err := runCommand(t, directory, arguments...)
	require.NoError(t, err, "%s%v", diagnostics, &report)
	require.Positive(t, report.AcknowledgedWriteCount)
	require.Zero(t, report.FaultCount)

	require.NoError(t, nodes.Kill(3))
	report, _, err = runCommand(t, directory, append(arguments, "--recovery-timeout", "1s")...)
	require.Error(t, err)
	require.Equal(t, "violated", report.Promises[len(report.Promises)-1].Verdict)
	require.FileExists(t, filepath.Join(directory, "output", "history.jsonl"))
}

// Writes from outside the workload simulate a lost and a duplicated update.
func TestObserver_ReportsChangedCountersAndWritesVisualization(t *testing.T) {
	t.Parallel()
	nodes, options := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ShardCount: 1}), newOptions(t)
	ctx := devtest.NewContext(t)
	o, err := startObserver(ctx, options, nodes.GetDialer(), nodes.GetEndpoints(), nodes.GetShape().ClusterID)
	require.NoError(t, err)
	defer o.closeConnections()
	require.NoError(t, o.waitForRecovery(ctx))
	endOutage := o.beginOutage()
	_, historyErr := o.clients[1].Increment(ctx, "{history-1-0-0}/record/counter/total", 1)
	_, probeErr := o.clients[1].Put(ctx, o.probes.counters[0].key, []byte("-1000000"))
	require.NoError(t, errors.Join(historyErr, probeErr))
	for o.probes.counters[0].acknowledged.Load() >= 0 {
		require.NoError(t, clock.Sleep(ctx, pollInterval))
	}
	require.NoError(t, o.waitForRecovery(ctx))
	endOutage()

	report, err := o.finishRun(ctx, options)
	require.NoError(t, err)
	var failedChecks []string
	for _, promise := range report.Promises {
		for _, check := range promise.Checks {
			// The changed counter is part of a sum only if a transaction has also incremented another.
			if check.ViolationCount > 0 && check.Name != history.CheckConservation {
				failedChecks = append(failedChecks, check.Name)
			}
		}
	}
	require.ElementsMatch(t, []string{
		history.CheckExactlyOnce, history.CheckLinearizable, history.CheckSerializable, checkAcknowledged, checkNoMajority,
	}, failedChecks)
	require.FileExists(t, filepath.Join(options.OutputDirectory, "history.jsonl"))
	require.FileExists(t, filepath.Join(options.OutputDirectory, "history-1-0-0.html"))
}

func TestGenerateSchedule_DependsOnlyOnSeed(t *testing.T) {
	require.Equal(t, slices.Collect(takeRound(7)), slices.Collect(takeRound(7)))
	require.NotEqual(t, slices.Collect(takeRound(7)), slices.Collect(takeRound(8)))
}
