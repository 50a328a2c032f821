// Package api_test checks the public interface against real node processes.
package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// waitTimeout bounds waits that are expected to end much sooner.
const waitTimeout = time.Minute

func TestMain(m *testing.M) { devtest.RunMain(m) }

// startCluster starts more nodes than replicas, so that every key has a leader,
// followers and a node without a replica.
func startCluster(t *testing.T) *devcluster.Cluster {
	return devtest.StartCluster(t, devcluster.Options{NodeCount: 4, ReplicaCount: 3})
}

func newClient(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	created, err := client.New(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, created.Close()) })
	return created
}

// httpNode sends requests to one node's HTTP port.
type httpNode struct {
	client  *http.Client
	baseURL string
}

func newHTTPNode(node devcluster.Node) httpNode {
	return httpNode{&http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}, "http://" + node.HTTPAddress}
}

type httpReply struct {
	status int
	header http.Header
	body   string
}

// trySend takes header names and values alternately.
func (n httpNode) trySend(ctx context.Context, method, path string, body io.Reader, headers ...string) (httpReply, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.baseURL+path, body)
	if err != nil {
		return httpReply{}, err
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := n.client.Do(request)
	if err != nil {
		return httpReply{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return httpReply{response.StatusCode, response.Header, string(content)}, err
}

// requireStatus sends a request and checks the status of its reply.
func (n httpNode) requireStatus(t *testing.T, expected int, method, path, body string, headers ...string) httpReply {
	t.Helper()
	reply, err := n.trySend(t.Context(), method, path, strings.NewReader(body), headers...)
	require.NoError(t, err)
	require.Equal(t, expected, reply.status, "%s %.100s: %.300s", method, path, reply.body)
	return reply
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
	devtest.BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := c.newCommand(ctx, t, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		_, hasExited := errors.AsType[*exec.ExitError](err)
		require.True(t, hasExited, err)
	}
	require.Equal(t, expected, command.ProcessState.ExitCode(), "%.200q: %s%s", arguments, &stdout, &stderr)
	return commandResult{stdout.String(), stderr.String()}
}
