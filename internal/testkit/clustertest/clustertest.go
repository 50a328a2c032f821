// Package clustertest runs administrative commands and a checked load against
// clusters of real processes.
package clustertest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// timeoutFlagSupport caches, by binary and command, whether the command has --timeout. Released binaries lack some.
var timeoutFlagSupport sync.Map

// Cluster is a development cluster with its test.
type Cluster struct {
	*devcluster.Cluster
	// Endpoints are passed to commands and clients.
	Endpoints []string
	// CommandBinary runs the commands instead of the nodes' binary, unless it is empty.
	CommandBinary string
	t             *testing.T
}

// Start starts a cluster of small nodes.
func Start(t *testing.T, options devcluster.Options) *Cluster {
	t.Helper()
	started := devtest.StartCluster(t, options)
	return &Cluster{Cluster: started, Endpoints: started.GetEndpoints(), t: t}
}

// StartEmptyNodes starts nodes that belong to no cluster. The result has only
// them as its endpoints.
func (c *Cluster) StartEmptyNodes(count int) *Cluster {
	c.t.Helper()
	empty := &Cluster{Cluster: c.Cluster, t: c.t}
	for range count {
		node, err := c.AddNode(devtest.NewContext(c.t))
		require.NoError(c.t, err)
		empty.Endpoints = append(empty.Endpoints, node.ClientAddress)
	}
	return empty
}

func (c *Cluster) getBinary() string { return cmp.Or(c.CommandBinary, c.GetNodes()[0].Command[0]) }

// RunCommand runs onelog with its default timeout, and returns its standard output and standard error.
func (c *Cluster) RunCommand(arguments ...string) (output, diagnostics string, err error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(c.t.Context(), c.getBinary(), arguments...)
	command.Env = append(os.Environ(), "ONELOG_ENDPOINTS="+strings.Join(c.Endpoints, ","))
	command.Stdout, command.Stderr = &stdout, &stderr
	err = command.Run()
	return stdout.String(), stderr.String(), err
}

// addTimeout makes timeout the default of the command's --timeout.
func (c *Cluster) addTimeout(timeout time.Duration, arguments []string) []string {
	key := [2]string{c.getBinary(), arguments[0]}
	isSupported, found := timeoutFlagSupport.Load(key)
	if !found {
		help, _, err := c.RunCommand(arguments[0], "--help")
		require.NoError(c.t, err)
		isSupported = strings.Contains(help, " --timeout duration")
		timeoutFlagSupport.Store(key, isSupported)
	}
	if !isSupported.(bool) {
		return arguments
	}
	return slices.Insert(slices.Clone(arguments), 1, "--timeout="+timeout.String())
}

// RequireSuccess returns the standard output of a command that must succeed before the test's deadline.
func (c *Cluster) RequireSuccess(arguments ...string) string {
	c.t.Helper()
	output, diagnostics, err := c.RunCommand(c.addTimeout(devtest.GetTimeout(c.t), arguments)...)
	require.NoError(c.t, err, "onelog %v:\n%s%s", arguments, output, diagnostics)
	return output
}

// RequireFailure returns the standard output of a command that must fail with message. Unless
// arguments has --timeout, the error must be permanent: the command retries until the test's deadline.
func (c *Cluster) RequireFailure(message string, arguments ...string) string {
	c.t.Helper()
	output, diagnostics, err := c.RunCommand(c.addTimeout(devtest.GetTimeout(c.t), arguments)...)
	require.Error(c.t, err, "onelog %v:\n%s%s", arguments, output, diagnostics)
	require.Contains(c.t, diagnostics, message)
	return output
}

// RequireTimeout returns the standard output of a command that must retry an error with message until
// its timeout. Every run must fail. One that ends with another error, as during an election, is repeated.
func (c *Cluster) RequireTimeout(message string, arguments ...string) (output string) {
	c.t.Helper()
	devtest.WaitUntil(c.t, fmt.Sprintf("onelog %v fails with %q", arguments, message), func() bool {
		var diagnostics string
		var err error
		output, diagnostics, err = c.RunCommand(c.addTimeout(2*time.Second, arguments)...)
		require.Error(c.t, err, "onelog %v:\n%s%s", arguments, output, diagnostics)
		c.t.Log(diagnostics)
		return strings.Contains(diagnostics, message)
	})
	return output
}

// DecodeJSON decodes the output of a command.
func DecodeJSON[T any](t *testing.T, output string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(output), &value), output)
	return value
}

// WaitUntil polls the cluster's status until condition holds, and returns that status.
func (c *Cluster) WaitUntil(description string, condition func(*cluster.Status) bool) (status *cluster.Status) {
	c.t.Helper()
	ctx := devtest.NewContext(c.t)
	require.NoError(c.t, clock.WaitUntil(ctx, 50*time.Millisecond, func() (err error) {
		require.NoError(c.t, c.CheckProcesses())
		if status, err = cluster.CollectStatus(ctx, c.GetDialer().Dial, c.Endpoints); err == nil && !condition(status) {
			return fmt.Errorf("the status is %+v", status)
		}
		return err
	}), "wait until %s", description)
	return status
}

// WaitHealthy waits until every shard has exactly its placed replicas.
func (c *Cluster) WaitHealthy() *cluster.Status {
	c.t.Helper()
	return c.WaitUntil("the cluster is healthy", func(status *cluster.Status) bool { return status.Healthy })
}

// GetDataDirectory returns a node's data directory.
func (c *Cluster) GetDataDirectory(nodeID uint32) string { return c.GetNodes()[nodeID-1].DataDirectory }

// WipeNode kills a node and deletes its data. It does not restart the node.
func (c *Cluster) WipeNode(nodeID uint32) {
	c.t.Helper()
	require.NoError(c.t, c.Kill(nodeID))
	require.NoError(c.t, os.RemoveAll(c.GetDataDirectory(nodeID)))
}

// FormatIDs returns node IDs as command arguments.
func FormatIDs(nodeIDs ...uint32) []string {
	return strings.Fields(strings.Trim(fmt.Sprint(nodeIDs), "[]"))
}
