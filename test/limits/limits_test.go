//go:build linux && external

// Package limits_test checks on real processes that no client takes a node beyond
// its memory budget or its limit of open files.
package limits_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	memoryBudgetMiB = 768
	keyCount        = 128
	valueSize       = 1_000_000
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

// dialNode returns a generated client with gRPC's default settings.
func dialNode(t *testing.T, node devcluster.Node) onelogv1.KVClient {
	connection, err := grpc.NewClient(node.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return onelogv1.NewKVClient(connection)
}

func getKey(index int) []byte { return fmt.Appendf(nil, "{large}%03d", index%keyCount) }

func newGet(index int) *onelogv1.Operation {
	return &onelogv1.Operation{Type: request.Get, Key: getKey(index)}
}

// isBacklogRefusal reports whether the limiter refused a request, or each of several. On a slow machine
// these loads are a lasting overload. No timeout matches, nor a refusal for memory or a fixed limit.
func isBacklogRefusal(err error) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		return !slices.ContainsFunc(joined.Unwrap(), func(part error) bool { return !isBacklogRefusal(part) })
	}
	isBacklog := strings.Contains(err.Error(), "arrive faster than the shard") || strings.Contains(err.Error(), "arrive faster than the node")
	return isBacklog && !strings.Contains(err.Error(), "last error")
}

// runConcurrently requires that each call of run succeeds by the test's deadline. It repeats one only after a backlog refusal.
func runConcurrently(t *testing.T, count int, run func(ctx context.Context, index int) error) {
	t.Helper()
	group, ctx := errgroup.WithContext(devtest.NewContext(t))
	for index := range count {
		group.Go(func() error {
			return retry.Run(ctx, func() error {
				err := run(ctx, index)
				if err != nil && isBacklogRefusal(err) {
					return err
				}
				return retry.MarkPermanent(err)
			})
		})
	}
	require.NoError(t, group.Wait())
}

// getRemainingTime is for the protocols that do not take their timeout from ctx, which must have a deadline.
func getRemainingTime(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return time.Until(deadline)
}

func checkValue(response *onelogv1.Response, err error) error {
	if err == nil && (len(response.Results) == 0 || len(response.Results[0].Value) != valueSize) {
		err = fmt.Errorf("response has no value of %d bytes: %v", valueSize, response.Error)
	}
	return err
}

func sendHTTP(ctx context.Context, method string, node devcluster.Node, path string, body io.Reader) error {
	message, err := http.NewRequestWithContext(ctx, method, "http://"+node.HTTPAddress+path, body)
	if err != nil {
		return err
	}
	query := message.URL.Query()
	query.Set("timeout", getRemainingTime(ctx).String())
	message.URL.RawQuery, message.Close = query.Encode(), true
	response, err := http.DefaultClient.Do(message)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func getPeakResidentMiB(t *testing.T, node devcluster.Node) int {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(content)[1]))
	require.NoError(t, err)
	return kibibytes >> 10
}

type load struct {
	name string
	run  func(t *testing.T)
}

// Each load goes to several nodes, so part of it is forwarded.
func TestLargeRequests_AllSucceedWithinTheMemoryBudget(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 2, ServerArguments: []string{
		"--memory-budget", fmt.Sprint(memoryBudgetMiB, "MiB"),
		"--log-segment-size", "16MiB", "--log-replay-budget", "128MiB", "--log-retention-budget", "256MiB",
	}})
	nodes := cluster.GetNodes()
	stubs := []onelogv1.KVClient{dialNode(t, nodes[0]), dialNode(t, nodes[1]), dialNode(t, nodes[2])}
	// JSON escapes each of these bytes with six.
	value := make([]byte, valueSize)
	padding := strings.Repeat(" ", valueSize)
	for index := range keyCount {
		devtest.WaitUntil(t, "a put succeeds", func() bool {
			_, err := stubs[0].Put(devtest.NewContext(t), &onelogv1.PutRequest{Key: getKey(index), Value: value})
			return err == nil
		})
	}
	framed := newFramedCluster(t, nodes)
	for _, load := range append([]load{
		{"oversized transactions", func(t *testing.T) {
			transaction := new(onelogv1.TransactRequest)
			for index := range keyCount {
				transaction.Operations = append(transaction.Operations, newGet(index))
			}
			runConcurrently(t, 30, func(ctx context.Context, index int) error {
				if _, err := stubs[index%3].Transact(ctx, transaction); status.Code(err) != codes.InvalidArgument {
					return fmt.Errorf("expected a refusal as too large: %w", err)
				}
				return nil
			})
		}},
		{"unary gets", func(t *testing.T) {
			runConcurrently(t, 2000, func(ctx context.Context, index int) error {
				return checkValue(stubs[index%3].Get(ctx, &onelogv1.GetRequest{Key: getKey(index)}))
			})
		}},
		{"gets of the Go client", func(t *testing.T) {
			c, err := client.New(devtest.NewContext(t), client.Config{Endpoints: cluster.GetEndpoints()})
			require.NoError(t, err)
			defer c.Close()
			runConcurrently(t, 1000, func(ctx context.Context, index int) error {
				result := make(chan error, 1)
				c.Submit(ctx, &onelogv1.Request{Operations: []*onelogv1.Operation{newGet(index)}}, func(response *onelogv1.Response) { result <- checkValue(response, nil) })
				return <-result
			})
		}},
		{"scans", func(t *testing.T) {
			runConcurrently(t, 300, func(ctx context.Context, index int) error {
				return checkValue(stubs[index%3].Scan(ctx, &onelogv1.ScanRequest{Prefix: []byte("{large}")}))
			})
		}},
		{"HTTP gets and scans", func(t *testing.T) {
			runConcurrently(t, 600, func(ctx context.Context, index int) error {
				path := "/v1/kv/" + url.PathEscape(string(getKey(index)))
				if index%20 == 0 {
					path = "/v1/scan?prefix=%7Blarge%7D"
				}
				return sendHTTP(ctx, http.MethodGet, nodes[index%3], path, nil)
			})
		}},
		{"chunked HTTP bodies", func(t *testing.T) {
			runConcurrently(t, 300, func(ctx context.Context, index int) error {
				body := io.MultiReader(strings.NewReader(`{"operations": [{"get": {"key": "absent"}}]}`), strings.NewReader(padding[:index%2*valueSize]))
				return sendHTTP(ctx, http.MethodPost, nodes[0], "/v1/txn", body)
			})
		}},
		{"unread streams", func(t *testing.T) {
			// Together the batches exceed the 16,384 requests that a shard admits.
			batch := &onelogv1.RequestBatch{Requests: slices.Repeat([]*onelogv1.Request{{Operations: []*onelogv1.Operation{newGet(0)}}}, 8)}
			for _, node := range nodes {
				stub := dialNode(t, node)
				for range 1000 {
					stream, err := stub.Stream(t.Context())
					require.NoError(t, err)
					require.NoError(t, stream.Send(batch))
				}
			}
			runConcurrently(t, 300, func(ctx context.Context, index int) error {
				return checkValue(stubs[index%3].Get(ctx, &onelogv1.GetRequest{Key: getKey(index)}))
			})
		}},
		// A failed condition keeps the disk, which may throttle writes, out of the test.
		{"unary puts", func(t *testing.T) {
			runConcurrently(t, 2000, func(ctx context.Context, index int) error {
				_, err := stubs[index%2].Put(ctx, &onelogv1.PutRequest{
					Key: getKey(index), Value: value, Condition: onelogv1.Condition_CONDITION_ABSENT, Idempotency: &onelogv1.Idempotency{Key: fmt.Append(nil, index)},
				})
				return err
			})
		}},
	}, framed.listLoads()...) {
		t.Run(load.name, func(t *testing.T) {
			load.run(t)
			require.NoError(t, cluster.CheckProcesses())
			for _, node := range nodes {
				peakMiB := getPeakResidentMiB(t, node)
				t.Logf("node %d: peak of %d MiB", node.ID, peakMiB)
				require.LessOrEqual(t, peakMiB, memoryBudgetMiB)
			}
		})
		framed.waitUntilUncharged(t)
	}
}

// With cgo, the cache is outside the heap that the runtime limits.
func TestFullCache_StaysWithinTheMemoryBudget(t *testing.T) {
	const budgetMiB = 400
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ServerArguments: []string{
		"--memory-budget", fmt.Sprint(budgetMiB, "MiB"), "--cpus", "8",
		"--log-segment-size", "16MiB", "--log-replay-budget", "128MiB", "--log-retention-budget", "256MiB",
	}})
	node := cluster.GetNodes()[0]
	output, err := exec.CommandContext(t.Context(), node.Command[0], "bench", "--endpoints", node.ClientAddress, "--workload", "uniform",
		"--keys", "250000", "--records", "1", "--record-size", "1000", "--rate", "0", "--max-in-flight", "1024", "--duration", "5s").CombinedOutput()
	require.NoError(t, err, "%s", output)
	peakMiB := getPeakResidentMiB(t, node)
	t.Logf("peak of %d MiB", peakMiB)
	require.LessOrEqual(t, peakMiB, budgetMiB)
}

func startWithFewDescriptors(t *testing.T) *devcluster.Cluster {
	wrapper := filepath.Join(t.TempDir(), "onelog")
	require.NoError(t, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nulimit -n 512\nexec %q \"$@\"\n", devtest.BuildBinary(t)), 0o700))
	return devtest.StartCluster(t, devcluster.Options{Binary: wrapper, NodeCount: 1, ReplicaCount: 1})
}

func TestIdleConnections_LeaveTheNodeItsFileDescriptors(t *testing.T) {
	cluster := startWithFewDescriptors(t)
	node := cluster.GetNodes()[0]
	for _, address := range []string{node.HTTPAddress, node.ClientAddress, node.PeerAddress} {
		for range 550 {
			socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
		}
	}
	// These writes make the node create log segments and tables.
	for index := range 40 {
		devtest.WaitUntil(t, "a put succeeds", func() bool {
			require.NoError(t, cluster.CheckProcesses())
			return sendHTTP(devtest.NewContext(t), http.MethodPut, node, fmt.Sprint("/v1/kv/", index), bytes.NewReader(make([]byte, valueSize))) == nil
		})
	}
	require.NoError(t, checkValue(dialNode(t, node).Get(devtest.NewContext(t), &onelogv1.GetRequest{Key: []byte("0")})))
	require.NotContains(t, node.ReadLogTail(1<<20), "too many open files")
}
