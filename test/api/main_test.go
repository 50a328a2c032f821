// Package api_test checks the public interface against real node processes.
package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

// startCluster starts more nodes than replicas, so that every key has a leader,
// followers and a node without a replica.
func startCluster(t *testing.T) *devcluster.Cluster {
	return devtest.StartCluster(t, devcluster.Options{NodeCount: 4, ReplicaCount: 3})
}

func newClient(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	created, err := client.New(devtest.NewContext(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, created.Close()) })
	return created
}

func newHTTPClient(node devcluster.Node) devtest.HTTPClient {
	return devtest.NewHTTPClient(node.HTTPAddress, nil)
}

// requireTransientStatus expects a status that HTTPClient.Send would retry. It repeats only an attempt without a reply.
func requireTransientStatus(t *testing.T, n devtest.HTTPClient, expected int, method, path, body string, headers ...string) (reply devtest.HTTPReply) {
	t.Helper()
	ctx := devtest.NewContext(t)
	require.NoError(t, retry.Run(ctx, func() (err error) {
		reply, err = n.SendOnce(ctx, method, path, strings.NewReader(body), headers...)
		return err
	}))
	require.Equal(t, expected, reply.Status, "%s %s: %s", method, path, reply.Body)
	return reply
}

// repeatUntilFinal repeats SendOnce, and so adds no idempotency key.
func repeatUntilFinal(t *testing.T, n devtest.HTTPClient, method, path, body string) (reply devtest.HTTPReply) {
	t.Helper()
	ctx := devtest.NewContext(t)
	devtest.WaitUntil(t, "a final reply to "+method+" "+path, func() bool {
		var err error
		// A reader of unknown length is sent in chunks.
		reply, err = n.SendOnce(ctx, method, path, io.MultiReader(strings.NewReader(body)))
		return err == nil && !reply.IsTransient()
	})
	return reply
}

// requireExchange fails the test if exchange fails, with one exception. A node closes the connection of a
// client that needs more than nodeTimeout, so exchange is repeated if the host has also stalled during it.
func requireExchange(t *testing.T, nodeTimeout time.Duration, exchange func() error) {
	t.Helper()
	host := devtest.NewHostClock(t)
	devtest.WaitUntil(t, "a complete exchange", func() bool {
		var err error
		startTime := time.Now()
		stallTime := host.MeasureStalls(func() { err = exchange() })
		isClosed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
		if elapsed := time.Since(startTime); isClosed && elapsed >= nodeTimeout && stallTime > 0 {
			t.Logf("the node closed the connection after %v, with stalls of %v: %v", elapsed, stallTime, err)
			return false
		}
		require.NoError(t, err)
		return true
	})
}

// getField returns a string field of a JSON object.
func getField(t *testing.T, document, name string) string {
	t.Helper()
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal([]byte(document), &fields), document)
	var value string
	require.NoError(t, json.Unmarshal(fields[name], &value), "field %s of %s", name, document)
	return value
}

var commandsWithTimeout = []string{"get", "put", "delete", "incr", "cas", "txn", "scan", "append", "resolve", "erase", "init", "status", "export", "import"}

// commandLine runs the binary with additional environment variables.
type commandLine struct {
	environment []string
	stdin       string
}

type commandResult struct{ stdout, stderr string }

func (c commandLine) newCommand(ctx context.Context, t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, devtest.BuildBinary(t), arguments...)
	command.Env, command.Stdin = append(os.Environ(), c.environment...), strings.NewReader(c.stdin)
	return command
}

func (c commandLine) requireStatus(t *testing.T, expected int, arguments ...string) commandResult {
	t.Helper()
	// An explicit --timeout comes later, and so replaces this one.
	if index := slices.IndexFunc(arguments, func(argument string) bool { return slices.Contains(commandsWithTimeout, argument) }); index >= 0 {
		arguments = slices.Insert(slices.Clone(arguments), index+1, "--timeout="+devtest.GetTimeout(t).String())
	}
	var stdout, stderr bytes.Buffer
	command := c.newCommand(devtest.NewContext(t), t, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		_, hasExited := errors.AsType[*exec.ExitError](err)
		require.True(t, hasExited, err)
	}
	require.Equal(t, expected, command.ProcessState.ExitCode(), "%.200q: %s%s", arguments, &stdout, &stderr)
	return commandResult{stdout.String(), stderr.String()}
}
