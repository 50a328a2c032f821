package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// Command is a process of onelog that runs beside the test, until the test ends it or itself ends.
type Command struct {
	cluster    *Cluster
	process    *exec.Cmd
	outputPath string
}

// StartCommand starts onelog with the cluster's endpoints.
func (c *Cluster) StartCommand(arguments ...string) *Command {
	c.t.Helper()
	command := &Command{cluster: c, process: exec.Command(c.getBinary(), arguments...), outputPath: filepath.Join(c.t.TempDir(), "output")} //nolint:noctx // The cleanup kills it.
	output, err := os.Create(command.outputPath)
	require.NoError(c.t, err)
	defer output.Close()
	command.process.Env = append(os.Environ(), "ONELOG_ENDPOINTS="+strings.Join(c.Endpoints, ","))
	command.process.Stdout, command.process.Stderr = output, output
	require.NoError(c.t, command.process.Start())
	c.t.Cleanup(func() {
		if _ = command.Stop(os.Kill); c.t.Failed() {
			c.t.Logf("onelog %v:\n%s", arguments, command.ReadOutput())
		}
	})
	return command
}

// Stop sends signal, and returns the error of the process's exit.
func (c *Command) Stop(signal os.Signal) error {
	_ = c.process.Process.Signal(signal)
	return c.process.Wait()
}

// ReadOutput returns standard output and standard error so far.
func (c *Command) ReadOutput() string {
	output, err := os.ReadFile(c.outputPath)
	require.NoError(c.cluster.t, err)
	return string(output)
}
