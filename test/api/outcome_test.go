package api_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func startSingleNode(t *testing.T, options devcluster.Options) (*clustertest.Cluster, commandLine) {
	options.NodeCount, options.ReplicaCount, options.ShardCount = 1, 1, 4
	started := clustertest.Start(t, options)
	return started, commandLine{environment: []string{"ONELOG_ENDPOINTS=" + started.Endpoints[0], "XDG_CACHE_HOME=" + t.TempDir()}}
}

func TestCommands_ReportTheOutcomeOfAChangeWhenOutputFails(t *testing.T) {
	started, c := startSingleNode(t, devcluster.Options{})
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fullDevice.Close()
	reader, closedPipe, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	defer closedPipe.Close()

	for name, output := range map[string]*os.File{"full": fullDevice, "closed": closedPipe} {
		directory := t.TempDir()
		runCommand := func(arguments ...string) (status int, diagnostics string) {
			if arguments[0] != "cert" {
				arguments = append(arguments, "--timeout="+devtest.GetTimeout(t).String())
			}
			var stderr bytes.Buffer
			command := c.newCommand(devtest.NewContext(t), t, arguments...)
			command.Dir, command.Stdout, command.Stderr = directory, output, &stderr
			require.NoError(t, command.Start())
			_ = command.Wait() // The caller checks the status.
			return command.ProcessState.ExitCode(), stderr.String()
		}
		emptyAddress := started.StartEmptyNodes(1).Endpoints[0]
		for _, arguments := range [][]string{
			{"put", name, "1"}, {"delete", name}, {"put", name, "2", "--if-absent", "--json"}, {"cas", name, "2", "100"}, {"incr", name, "20"},
			{"txn", fmt.Sprintf(`{"operations": [{"increment": {"key": %q, "delta": 5}}]}`, name)},
			{"backup", "backup"}, {"export", "export.jsonl"}, {"import", "export.jsonl"}, {"cert", "ca"}, {"accept-clock"}, {"verify", "--json"},
			{"trust-disks", "--accept-data-loss", "--json"}, {"recover", "--accept-data-loss"}, {"node", "set-address", "1", started.Endpoints[0]},
			map[string][]string{"full": {"init", emptyAddress, "--replicas=1", "--shards=1"}, "closed": {"restore", "backup", emptyAddress}}[name],
		} {
			status, diagnostics := runCommand(arguments...)
			require.Zero(t, status, "%s: %q: %s", name, arguments, diagnostics)
			require.Contains(t, diagnostics, "the output is incomplete", "%s: %q", name, arguments)
		}
		require.Equal(t, "125", c.requireStatus(t, 0, "get", name).stdout)
		status, diagnostics := runCommand("put", name, "0", "--if-absent", "--json")
		require.Equal(t, 2, status, diagnostics)
		for _, arguments := range [][]string{{"get", name}, {"txn", `{"operations": [{"get": {"key": "a"}}]}`}, {"export", "-"}} {
			status, diagnostics := runCommand(arguments...)
			require.NotZero(t, status, "%s: %q: %s", name, arguments, diagnostics)
		}
	}
}

func TestCommands_LetOneOfSeveralWriteADestination(t *testing.T) {
	started, c := startSingleNode(t, devcluster.Options{})
	directory := t.TempDir()
	backupPath, exportPath := filepath.Join(directory, "backup"), filepath.Join(directory, "export.jsonl")
	require.NoError(t, os.Mkdir(backupPath, 0o700))
	timeout := "--timeout=" + devtest.GetTimeout(t).String()
	for lockPath, arguments := range map[string][]string{
		filepath.Join(backupPath, archive.LockName):        {"backup", backupPath, timeout},
		exportPath + disk.LockSuffix:                       {"export", exportPath, timeout},
		filepath.Join(directory, "ca.key"+disk.LockSuffix): {"cert", "ca", "--dir", directory},
	} {
		lock, err := disk.AcquireTemporaryLock(lockPath)
		require.NoError(t, err)
		require.Contains(t, c.requireStatus(t, 1, arguments...).stderr, disk.ErrLocked.Error())
		require.NoError(t, lock.Close())
		// A killed command leaves the file without a lock.
		require.NoError(t, os.WriteFile(lockPath, nil, 0o600))

		commands, successCount := make([]*exec.Cmd, 4), 0
		for index := range commands {
			commands[index] = c.newCommand(devtest.NewContext(t), t, arguments...)
			require.NoError(t, commands[index].Start())
		}
		for _, command := range commands {
			if command.Wait() == nil {
				successCount++
			}
		}
		require.Equal(t, 1, successCount, "%q", arguments)
	}
	started.RequireSuccess("backup", "--check", backupPath)
	started.RequireSuccess("import", "--check", exportPath)
}

func TestCommands_CreateFilesForTheOwnerOnly(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	directory := t.TempDir()
	started, c := startSingleNode(t, devcluster.Options{DataDirectory: filepath.Join(directory, "cluster")})
	c.requireStatus(t, 0, "put", "token", "secret")
	require.NoError(t, started.Kill(1))
	// Earlier releases gave the group access to all files and directories.
	require.NoError(t, filepath.Walk(started.GetDataDirectory(1), func(path string, info fs.FileInfo, _ error) error {
		return os.Chmod(path, info.Mode().Perm()|0o040)
	}))
	require.NoError(t, started.Restart(1))
	output := filepath.Join(directory, "output")
	started.RequireSuccess("backup", filepath.Join(output, "backup"))
	c.requireStatus(t, 0, "export", filepath.Join(output, "export.jsonl"))
	c.requireStatus(t, 0, "cert", "ca", "--dir", filepath.Join(output, "certs"))
	commandLine{c.environment, "invalid"}.requireStatus(t, 1, "import", "-", "--checkpoint", filepath.Join(output, "checkpoint"))
	require.FileExists(t, filepath.Join(output, "checkpoint"))
	require.NoError(t, started.Kill(1))

	for _, root := range []string{output, started.GetDataDirectory(1)} {
		require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err == nil && !strings.HasSuffix(path, ".crt") {
				require.Zero(t, info.Mode().Perm()&0o077, "%s has mode %v", path, info.Mode())
			}
			return err
		}))
	}
}
