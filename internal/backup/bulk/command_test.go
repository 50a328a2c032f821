package bulk_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

func startCluster(t *testing.T, options devcluster.Options) *clustertest.Cluster {
	options.NodeCount, options.ReplicaCount = 3, 3
	return clustertest.Start(t, options)
}

func sortLines(text string) []string { return slices.Sorted(strings.Lines(text)) }

// sortRecordLines omits the version counter, which every import raises.
func sortRecordLines(text string) []string {
	return slices.DeleteFunc(sortLines(text), func(line string) bool { return strings.HasPrefix(line, `{"version_counter":`) })
}

// requireEqualLines names the first difference instead of printing both texts.
func requireEqualLines(t *testing.T, expected, actual []string) {
	t.Helper()
	require.Equal(t, len(expected), len(actual))
	for index := range expected {
		require.True(t, expected[index] == actual[index], "expected %.200q, actual %.200q", expected[index], actual[index])
	}
}

// requireEqualExports lets an idempotency record expire up to maxDelay later. It must never expire earlier.
func requireEqualExports(t *testing.T, expected, actual string, maxDelay time.Duration) {
	t.Helper()
	pattern := regexp.MustCompile(`^(\{"key":"[a-z]+","idempotency_key.*"expires_at":")([^"]+)`)
	expectedLines, actualLines := sortRecordLines(expected), sortRecordLines(actual)
	require.Equal(t, len(expectedLines), len(actualLines))
	removeExpiry := func(line *string) (expiresAt time.Time) {
		if match := pattern.FindStringSubmatch(*line); match != nil {
			require.NoError(t, expiresAt.UnmarshalText([]byte(match[2])))
			*line = match[1] + (*line)[len(match[0]):]
		}
		return expiresAt
	}
	for index := range expectedLines {
		earliest := removeExpiry(&expectedLines[index])
		require.WithinRange(t, removeExpiry(&actualLines[index]), earliest, earliest.Add(maxDelay))
	}
	requireEqualLines(t, expectedLines, actualLines)
}

func newPipedCommand(t *testing.T, target *clustertest.Cluster, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), devtest.BuildBinary(t),
		append(arguments, "--endpoints", strings.Join(target.Endpoints, ","), "--timeout", devtest.GetTimeout(t).String())...)
}

func TestExportAndImport_KeepRecordsVersionsAndIdempotencyWithAnotherShardCount(t *testing.T) {
	startTime := time.Now()
	source, target := startCluster(t, devcluster.Options{ShardCount: 8}), startCluster(t, devcluster.Options{ShardCount: 3})
	ctx, sourceClient, targetClient := devtest.NewContext(t), source.NewClient(), target.NewClient()
	largeValue := bytes.Repeat([]byte{1}, request.MaxValueSize)
	values := map[string][]byte{
		"empty": nil, "\xff\x00binary": {0xfe, 0}, "text\n\"é\u2028": []byte("<\\\r\n>"), strings.Repeat("k", request.MaxKeySize): largeValue,
		"{a}/large": largeValue, "{a}/balance": []byte("100"), "deleted": nil,
	}
	for key, value := range values {
		_, err := sourceClient.Put(ctx, key, value, client.WithTTL(time.Hour))
		require.NoError(t, err)
	}
	require.NoError(t, sourceClient.Delete(ctx, "deleted"))
	runPayments := func(store *client.Client) []client.Record {
		// The stored response has the largest possible size.
		operations := append(slices.Repeat([]client.Operation{client.Get("{a}/large")}, 4), client.Increment("{a}/balance", -30))
		records, err := store.Transact(ctx, operations, client.WithIdempotencyKey("\xffpayment"))
		require.NoError(t, err)
		_, err = store.Increment(ctx, "unfunded", -1, client.WithMin(0), client.WithIdempotencyKey("decline"))
		require.ErrorIs(t, err, client.ErrConditionFailed)
		return records
	}
	firstResults := runPayments(sourceClient)
	source.RequireSuccess("put", "unfunded", "5")

	path := filepath.Join(t.TempDir(), "export.jsonl")
	summary := clustertest.DecodeJSON[bulk.ExportSummary](t, source.RequireSuccess("export", path, "--json"))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotZero(t, summary.CutTime)
	require.Equal(t, bulk.ExportSummary{RecordCount: 9, IdempotencyCount: 2, SizeBytes: uint64(len(content)), CutTime: summary.CutTime}, summary)
	target.RequireFailure("already exists", "export", path)
	var exports []string
	stallTime := devtest.NewHostClock(t).MeasureStalls(func() {
		for range 2 {
			command := newPipedCommand(t, target, "import", "-")
			command.Stdin = bytes.NewReader(content)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			exports = append(exports, target.RequireSuccess("export", "-"))
		}
	})
	for _, exported := range exports {
		// Retention time falls behind by rounding, and stands still while a stall leaves the shard without a leader.
		requireEqualExports(t, string(content), exported, min(time.Since(startTime), clock.MaxDeviationMs*time.Millisecond+stallTime))
	}

	require.Equal(t, firstResults, runPayments(targetClient))
	for key := range values {
		expected, expectedError := sourceClient.Get(ctx, key)
		actual, actualError := targetClient.Get(ctx, key)
		require.Equal(t, expectedError, actualError)
		require.Equal(t, expected, actual)
	}
	balance, err := targetClient.Increment(ctx, "{a}/balance", 0)
	require.NoError(t, err)
	require.EqualValues(t, 70, balance.Counter)
	require.Greater(t, balance.Version, firstResults[4].Version)
}

func TestImport_LetsNoStaleVersionOfEitherClusterMatch(t *testing.T) {
	source, target := startCluster(t, devcluster.Options{ShardCount: 1}), startCluster(t, devcluster.Options{ShardCount: 5})
	ctx, sourceClient, targetClient := devtest.NewContext(t), source.NewClient(), target.NewClient()
	putRecord := func(store *client.Client, key, value string) uint64 {
		version, err := store.Put(ctx, key, []byte(value))
		require.NoError(t, err)
		return version
	}
	staleVersion := putRecord(targetClient, "deleted in target", "old")
	require.NoError(t, targetClient.Delete(ctx, "deleted in target"))
	require.Equal(t, staleVersion, putRecord(sourceClient, "deleted in target", "new"))
	sourceVersions := map[string]uint64{}
	for index := range 40 {
		key := fmt.Sprint("deleted in source ", index)
		sourceVersions[key] = putRecord(sourceClient, key, "old")
		require.NoError(t, sourceClient.Delete(ctx, key))
	}
	path := filepath.Join(t.TempDir(), "export.jsonl")
	source.RequireSuccess("export", path)
	sourceVersions["written after the export"] = putRecord(sourceClient, "written after the export", "old")

	summary := clustertest.DecodeJSON[bulk.ImportSummary](t, target.RequireSuccess("import", path, "--checkpoint", path+".checkpoint", "--json"))
	_, err := targetClient.Put(ctx, "deleted in target", nil, client.IfVersion(staleVersion))
	require.ErrorIs(t, err, client.ErrConditionFailed)
	require.Equal(t, bulk.ImportSummary{RecordCount: 1, NewVersionCount: 1}, summary)
	for key, version := range sourceVersions {
		require.Greater(t, putRecord(targetClient, key, "new"), version, key)
	}
}

func TestImport_ResumesAfterAnInvalidLineUnderLoadWithANodeDown(t *testing.T) {
	const lineCount, invalidIndex = 100_000, 70_000
	cacheDirectory := t.TempDir()
	target := startCluster(t, devcluster.Options{})
	t.Setenv("XDG_CACHE_HOME", cacheDirectory)
	load, path := target.StartLoad(), filepath.Join(t.TempDir(), "input.jsonl")
	lines := make([]string, lineCount)
	for index := range lines {
		lines[index] = fmt.Sprintf("{\"key\":\"imported/%d\",\"value\":\"%d\",\"version\":\"1000000000\"}\n", index, 7*index)
	}
	writeInput := func(lines []string) { require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600)) }

	writeInput(slices.Replace(slices.Clone(lines), invalidIndex, invalidIndex+1, "{\"key\": \"x\"}\n"))
	target.RequireFailure("line 70001: value or value_base64 is missing", "import", "--check", path)
	target.RequireFailure("not found", "get", "imported/0")
	target.RequireFailure("line 70001: value or value_base64 is missing or null\nThe same command resumes after line 70000", "import", path)
	writeInput(lines[1:])
	target.RequireFailure("--restart", "import", path)

	writeInput(lines)
	require.NoError(t, target.Kill(1))
	summary := clustertest.DecodeJSON[bulk.ImportSummary](t, target.RequireSuccess("import", path, "--json"))
	require.Equal(t, bulk.ImportSummary{RecordCount: lineCount - invalidIndex, SkippedLineCount: invalidIndex}, summary)
	checkpoints, err := filepath.Glob(filepath.Join(cacheDirectory, "onelog", "*"))
	require.NoError(t, err)
	require.Empty(t, checkpoints)

	exported := slices.DeleteFunc(sortLines(target.RequireSuccess("export", "-")), func(line string) bool { return !strings.Contains(line, `"imported/`) })
	requireEqualLines(t, slices.Sorted(slices.Values(lines)), exported)
	require.NoError(t, target.Restart(1))
	target.WaitHealthy()
	load.Stop()
}

func TestImport_ResumesAPipeAfterItsProcessIsKilled(t *testing.T) {
	target, checkpointPath := startCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "checkpoint")
	block := strings.Repeat("\n", 32767) + `{"key":"early","value":"imported"}` + "\n"
	killed := newPipedCommand(t, target, "import", "-", "--checkpoint", checkpointPath)
	stdin, err := killed.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, killed.Start())
	// The pipe stays open, and gets blocks until a checkpoint covers one.
	var sent bytes.Buffer
	devtest.WaitUntil(t, "a checkpoint covers a block", func() bool {
		sent.WriteString(block)
		_, err := stdin.Write([]byte(block))
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond) // Limits the size of sent.
		content, err := os.ReadFile(checkpointPath)
		return err == nil && !bytes.Contains(content, []byte(`"line_count":0,`))
	})
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())

	sent.WriteString(`{"key":"late","value":"x","ttl":"1h"}` + "\n" + `{"key":"early","value":"x","expires_at":"2001-01-01T00:00:00Z"}`)
	resumed := newPipedCommand(t, target, "import", "-", "--checkpoint", checkpointPath, "--json")
	resumed.Stdin = &sent
	startTime := time.Now()
	output, err := resumed.Output()
	endTime := time.Now()
	require.NoError(t, err)
	summary := clustertest.DecodeJSON[bulk.ImportSummary](t, string(output))
	require.Positive(t, summary.SkippedLineCount)
	require.EqualValues(t, 1, summary.ExpiredCount)
	target.RequireFailure("not found", "get", "early")
	late, err := target.NewClient().Get(devtest.NewContext(t), "late")
	require.NoError(t, err)
	const maxDeviation = clock.MaxDeviationMs * time.Millisecond
	require.WithinRange(t, late.ExpiresAt, startTime.Add(time.Hour-maxDeviation), endTime.Add(time.Hour+maxDeviation))
}

func TestImport_KeepsWritesThatFollowedItsKilledRun(t *testing.T) {
	const chunkLineCount = 32768
	target, checkpointPath := startCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "checkpoint")
	ctx, store := devtest.NewContext(t), target.NewClient()
	input := `{"key":"balance","value":"100"}` + "\n" + `{"key":"versioned","value":"100","version":"7"}` + "\n" + `{"key":"token","value":"x"}` +
		strings.Repeat("\n", chunkLineCount-2)
	killed := newPipedCommand(t, target, "import", "-", "--checkpoint", checkpointPath)
	stdin, err := killed.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, killed.Start())
	// The pipe stays open after one chunk, so the checkpoint never confirms it.
	_, err = stdin.Write([]byte(input))
	require.NoError(t, err)
	for _, key := range []string{"balance", "versioned", "token"} {
		devtest.WaitUntil(t, key+" is imported", func() bool {
			_, err := store.Get(ctx, key)
			return err == nil
		})
	}
	target.RequireFailure("in use by another process", "import", "-", "--checkpoint", checkpointPath)
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())

	target.RequireSuccess("incr", "balance", "25")
	target.RequireSuccess("incr", "versioned", "25")
	target.RequireSuccess("delete", "token")
	for nodeID := range uint32(3) {
		require.NoError(t, errors.Join(target.Kill(nodeID+1), target.Restart(nodeID+1)))
	}
	resumed := newPipedCommand(t, target, "import", "-", "--checkpoint", checkpointPath, "--json")
	resumed.Stdin = strings.NewReader(input + `{"key":"last","value":"1"}`)
	output, err := resumed.Output()
	require.NoError(t, err)
	require.Zero(t, clustertest.DecodeJSON[bulk.ImportSummary](t, string(output)).SkippedLineCount)
	for key, expected := range map[string]string{"balance": "125", "versioned": "125", "last": "1"} {
		require.Equal(t, expected, target.RequireSuccess("get", key), key)
	}
	target.RequireFailure("not found", "get", "token")
	require.Equal(t, 3, strings.Count(target.RequireSuccess("export", "-"), `"key"`))
	target.WaitHealthy()
	target.RequireSuccess("verify")
}

func TestImport_LetsNoVersionOfAnEarlierClusterWithTheSameExportMatch(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.jsonl")
	// Release 1.0.0 writes this.
	require.NoError(t, os.WriteFile(path, []byte(`{"version_counter":"2199023255552"}`+"\n"+`{"key":"a","value":"1","version":"1"}`+"\n"), 0o600))
	var lostVersion uint64
	for range 2 {
		target := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
		target.RequireSuccess("import", path, "--checkpoint", path+".checkpoint")
		ctx, store := devtest.NewContext(t), target.NewClient()
		version, err := store.Put(ctx, "a", nil, client.IfVersion(1))
		require.NoError(t, err)
		require.Greater(t, version, lostVersion)
		_, err = store.Put(ctx, "a", nil, client.IfVersion(lostVersion))
		require.ErrorIs(t, err, client.ErrConditionFailed)
		lostVersion = version
	}
}

func TestExport_LeavesAnIncompleteOutputWhenItFails(t *testing.T) {
	source, path := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1}), filepath.Join(t.TempDir(), "export.jsonl")
	source.RequireSuccess("put", "a", "1")
	lines := slices.Collect(strings.Lines(source.RequireSuccess("export", "-")))
	for _, output := range []string{strings.Join(lines[:len(lines)-1], ""), source.RequireFailure("belongs to cluster", "export", "-", "--cluster-name", "other")} {
		require.NoError(t, os.WriteFile(path, []byte(output), 0o600))
		source.RequireFailure("the export is incomplete", "import", "--check", path)
		source.RequireFailure("the export is incomplete", "import", path, "--checkpoint", path+".checkpoint", "--restart")
	}
}

func TestImport_RequiresAnAdministratorOnlyForVersions(t *testing.T) {
	directory := t.TempDir()
	target := startCluster(t, devcluster.Options{DataDirectory: directory, TLS: true})
	target.RequireSuccess("cert", "client", "writer", "--dir", filepath.Join(directory, "certs"), "--write", "a")
	importLine := func(name, line string) (string, error) {
		files := devcluster.GetCertificateFiles(directory, name)
		command := newPipedCommand(t, target, "import", "-", "--checkpoint", filepath.Join(directory, "checkpoint"),
			"--tls-ca", files.CA, "--tls-cert", files.Certificate, "--tls-key", files.Key)
		command.Stdin = strings.NewReader(line)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	const versionedLine = `{"key":"a","value":"b","version":"7"}`
	output, err := importLine("writer", `{"key":"a","value":"b"}`)
	require.NoError(t, err, output)
	output, err = importLine("writer", versionedLine)
	require.Error(t, err)
	require.Contains(t, output, "line 1: not applied: importing a version or an idempotency record requires an administrator")
	output, err = importLine("admin", versionedLine)
	require.NoError(t, err, output)
}
