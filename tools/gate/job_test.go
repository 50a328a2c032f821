//go:build linux

package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runScript(t *testing.T, timeout time.Duration, script string) result {
	current := &job{class: toolClass, step: "test", packagePath: "internal/kv", name: "TestName/part", isCheck: true, arguments: []string{"sh", "-c", script}}
	return executor{t.TempDir(), 1, timeout}.runJob(t.Context(), current)
}

func TestRunJob_EndsTheProcessGroupWithTheJob(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	results := make(chan result)
	go func() { results <- runScript(t, time.Hour, "exec 3>"+path+"; sleep 3600 &") }()
	fifo, err := os.Open(path)
	require.NoError(t, err)
	defer fifo.Close()
	require.NoError(t, (<-results).err)
	// The read ends when the orphan has exited.
	_, err = io.ReadAll(fifo)
	require.NoError(t, err)
}

func TestRunJob_FailsAfterTheTimeout(t *testing.T) {
	require.ErrorContains(t, runScript(t, 50*time.Millisecond, "sleep 3600").err, "timed out after 50ms")
}

func TestReport_NamesAFailureAndTheCommandThatRepeatsIt(t *testing.T) {
	var output strings.Builder
	summary := &report{writer: &output, startTime: time.Now(), measuredCosts: costTable{}}
	passed, failed := runScript(t, time.Hour, "true"), runScript(t, time.Hour, "echo the reason; exit 3")
	summary.addResult(passed)
	require.NoError(t, summary.printSummary())
	summary.addResult(failed)
	require.ErrorContains(t, summary.printSummary(), "1 of 2 jobs failed")
	require.Regexp(t, `(?m)^--- FAIL: TestName/part \(.*\n.*exit status 3\n.*the reason`, output.String())
	require.Contains(t, output.String(), "go run ./tools/gate -steps test -packages '^internal/kv$' -run '^TestName$'")
	require.NoDirExists(t, passed.directory)
	require.FileExists(t, filepath.Join(failed.directory, "output.log"))
}
