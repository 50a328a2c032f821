//go:build external

// Package conformance_test runs the same tests on every client library, against clusters of real processes.
//
// Each library is built into its package, installed outside the checkout, and controlled through a driver program. A driver
// connects as the ONELOG_ variables say, and prints "ready". It then reads one Request per line, in base64, executes it
// concurrently with the others through the library's public methods, and prints the result as a Response with the same ID.
// Request.timeout_ms is the call's timeout, and ScanRequest.limit bounds the whole scan. With a ChangesRequest as its
// second argument, it prints each ChangeBatch of that feed instead, and at the end one with the failure.
package conformance_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// library is one client. Its programs run as "DIRECTORY/language/run PROGRAM ARGUMENT...". Go has no language.
type library struct{ name, language, driverArgument string }

var (
	libraries = []library{
		{"go", "", ""}, {"python", "python", "threads"}, {"asyncio", "python", "asyncio"}, {"node", "node", ""}, {"java", "java", ""},
	}
	// installDirectory has the output of clients/install.sh for each language. The gate prepares it.
	installDirectory = os.Getenv("CLIENTS_INSTALL_DIRECTORY")
	installErrors    = map[string]func() error{}
)

func TestMain(m *testing.M) {
	isInstalled := installDirectory != ""
	if !isInstalled {
		installDirectory = filepath.Join(os.TempDir(), fmt.Sprint("onelog-clients-", os.Getpid()))
		defer os.RemoveAll(installDirectory)
	}
	for _, current := range libraries {
		installErrors[current.language] = sync.OnceValue(func() error {
			if isInstalled {
				return nil
			}
			output, err := exec.Command("../../clients/install.sh", current.language, installDirectory).CombinedOutput()
			if err != nil {
				return fmt.Errorf("install %s: %w\n%s", current.language, err, output)
			}
			return nil
		})
	}
	devtest.RunMain(m)
}

func runForEachLibrary(t *testing.T, test func(*testing.T, library)) { runForEach(t, libraries, test) }

// runForEachLanguage runs test once for each directory in clients/.
func runForEachLanguage(t *testing.T, test func(*testing.T, library)) {
	runForEach(t, slices.DeleteFunc(slices.Clone(libraries), func(current library) bool { return current.name != current.language }), test)
}

func runForEach(t *testing.T, selected []library, test func(*testing.T, library)) {
	for _, current := range selected {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			test(t, current)
		})
	}
}

// target is what a client connects to.
type target struct {
	endpoints []string
	clusterID uint64
	tls       security.Files
	// timeout is the default of a client other than Go's. 0 means 10 minutes.
	timeout time.Duration
	// proxies, if set, replace the nodes' addresses.
	proxies *proxyGroup
	// With feed, the client passes the batches of that feed to handleBatch, and executes no requests.
	feed        *onelogv1.ChangesRequest
	handleBatch func(*onelogv1.ChangeBatch)
	// firstBatchDelay is the time that a client other than Go's spends on the first batch of feed.
	firstBatchDelay time.Duration
}

func newTarget(cluster *devcluster.Cluster) target {
	return target{endpoints: cluster.GetEndpoints(), clusterID: cluster.GetShape().ClusterID}
}

func (l library) newCommand(t testing.TB, to target, program string, arguments ...string) *exec.Cmd {
	require.NoError(t, installErrors[l.language]())
	command := exec.CommandContext(devtest.NewContext(t), filepath.Join(installDirectory, l.language, "run"), append([]string{program}, arguments...)...)
	endpoints := slices.Clone(to.endpoints)
	for index := range endpoints {
		endpoints[index] = to.proxies.getAddress(endpoints[index])
	}
	command.Dir = installDirectory
	command.Env = append(os.Environ(), "ONELOG_ENDPOINTS="+strings.Join(endpoints, ","), fmt.Sprint("ONELOG_CLUSTER_ID=", to.clusterID),
		"ONELOG_TLS_CA="+to.tls.CA, "ONELOG_TLS_CERT="+to.tls.Certificate, "ONELOG_TLS_KEY="+to.tls.Key,
		fmt.Sprint("ONELOG_TIMEOUT_MS=", cmp.Or(to.timeout, 10*time.Minute).Milliseconds()),
		fmt.Sprint("ONELOG_FIRST_BATCH_DELAY_MS=", to.firstBatchDelay.Milliseconds()))
	return command
}

// driver executes requests with one client. It is safe for concurrent use.
type driver struct {
	t    testing.TB
	send func(*onelogv1.Request) *onelogv1.Response
}

// execute gives a request without a timeout that of the test.
func (d driver) execute(message *onelogv1.Request) *onelogv1.Response {
	message = message.CloneVT()
	message.TimeoutMs = cmp.Or(message.TimeoutMs, uint32(min(devtest.GetTimeout(d.t), request.MaxRetryDuration).Milliseconds()))
	return d.send(message)
}

// requireOutcome repeats a request that a busy machine has made a node refuse.
func (d driver) requireOutcome(expected onelogv1.Outcome, message *onelogv1.Request) (response *onelogv1.Response) {
	d.t.Helper()
	devtest.WaitUntil(d.t, "the request is admitted", func() bool {
		response = d.execute(message)
		return !isOverloaded(response)
	})
	require.Equal(d.t, expected, response.Outcome, "%.300v", response)
	return response
}

func (d driver) requireApplied(operations ...*onelogv1.Operation) []*onelogv1.Result {
	d.t.Helper()
	results := d.requireOutcome(request.Applied, newRequest(operations...)).Results
	require.Len(d.t, results, len(operations))
	return results
}

func isOverloaded(response *onelogv1.Response) bool {
	return response.Outcome == request.NotApplied && response.Error.Code == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED
}

func (l library) startDriver(t testing.TB, to target) driver {
	started, err := l.connect(t, to)
	require.NoError(t, err)
	return started
}

func (l library) connect(t testing.TB, to target) (driver, error) {
	if l.language == "" {
		return connectGoClient(t, to)
	}
	command := l.newCommand(t, to, "driver", l.driverArgument)
	if to.feed != nil {
		command.Args = append(command.Args, encodeLine(to.feed))
	}
	var diagnostics bytes.Buffer
	command.Stderr, command.Cancel = &diagnostics, nil
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	reader := bufio.NewReader(output)
	if line, _ := reader.ReadString('\n'); line != "ready\n" {
		return driver{}, fmt.Errorf("the driver printed %q: %w\n%s", line, command.Wait(), &diagnostics)
	}
	pipe := &driverPipe{input: input, ended: make(chan struct{})}
	go func() {
		defer close(pipe.ended)
		if to.feed != nil {
			readLines(reader, to.handleBatch)
		} else {
			readLines(reader, pipe.deliverResponse)
		}
	}()
	t.Cleanup(func() {
		// The driver closes its client at the end of its input, after which nothing may keep the process alive.
		input.Close()
		<-pipe.ended
		assert.NoError(t, command.Wait())
		assert.Empty(t, diagnostics.String())
	})
	return driver{t, pipe.sendRequest}, nil
}

// driverPipe matches the lines of a driver program with their requests.
type driverPipe struct {
	mutex  sync.Mutex
	input  io.Writer
	lastID uint64
	// waiters has a channel for each unanswered ID.
	waiters sync.Map
	ended   chan struct{}
}

func (p *driverPipe) sendRequest(message *onelogv1.Request) *onelogv1.Response {
	answer := make(chan *onelogv1.Response, 1)
	p.mutex.Lock()
	p.lastID++
	message.Id = p.lastID
	p.waiters.Store(message.Id, answer)
	_, _ = fmt.Fprintln(p.input, encodeLine(message)) // An error closes ended.
	p.mutex.Unlock()
	select {
	case response := <-answer:
		return response
	case <-p.ended:
		return &onelogv1.Response{Error: &onelogv1.Error{Message: "the driver has ended"}}
	}
}

func (p *driverPipe) deliverResponse(response *onelogv1.Response) {
	answer, _ := p.waiters.LoadAndDelete(response.Id)
	answer.(chan *onelogv1.Response) <- response
}

func encodeLine(message encodable) string {
	encoded, _ := message.MarshalVT()
	return base64.StdEncoding.EncodeToString(encoded)
}

// readLines returns at the end of the input, or at a line that is no message.
func readLines[Message any, Pointer decodable[Message]](reader *bufio.Reader, handle func(Pointer)) {
	for {
		line, err := reader.ReadString('\n')
		encoded, decodingErr := base64.StdEncoding.DecodeString(line)
		message := Pointer(new(Message))
		if err != nil || decodingErr != nil || message.UnmarshalVT(encoded) != nil {
			return
		}
		handle(message)
	}
}

func connectGoClient(t testing.TB, to target) (_ driver, err error) {
	config := client.Config{Endpoints: to.endpoints, ClusterID: to.clusterID, DialContext: func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", to.proxies.getAddress(address))
	}}
	if to.tls.CA != "" {
		if config.TLS, err = to.tls.LoadClientConfig(); err != nil {
			return driver{}, err
		}
	}
	store, err := client.New(devtest.NewContext(t), config)
	if err != nil {
		return driver{}, err
	}
	var group sync.WaitGroup
	t.Cleanup(func() { group.Wait(); store.Close() })
	if feed := to.feed; feed != nil {
		group.Go(func() {
			err := store.ReadChanges(t.Context(), client.FeedOptions{
				Prefix: string(feed.Prefix), Cursor: feed.Cursor, FromSnapshot: feed.FromSnapshot, ConsumerIndex: feed.ConsumerIndex, ConsumerCount: feed.ConsumerCount,
			}, func(batch *onelogv1.ChangeBatch) error { to.handleBatch(batch); return nil })
			failure := &onelogv1.FeedFailure{Message: err.Error()}
			if errors.Is(err, client.ErrInvalid) {
				failure.Code = "invalid"
			} else if errors.Is(err, client.ErrPermissionDenied) {
				failure.Code = "permission_denied"
			}
			to.handleBatch(&onelogv1.ChangeBatch{Failure: failure})
		})
	}
	return driver{t, func(message *onelogv1.Request) *onelogv1.Response {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(message.TimeoutMs)*time.Millisecond)
		defer cancel()
		if message.TimeoutMs = 0; message.Scan == nil {
			return store.Do(ctx, message)
		}
		limit, whole := int(message.Scan.Limit), &onelogv1.Response{Outcome: request.Applied, More: true}
		for whole.More && (limit == 0 || len(whole.Results) < limit) {
			page := store.Do(ctx, message)
			if page.Outcome != request.Applied {
				return page
			}
			whole.Results, whole.More = append(whole.Results, page.Results...), page.More
			request.AdvanceScan(message.Scan, page)
		}
		return whole
	}}, nil
}

func newRequest(operations ...*onelogv1.Operation) *onelogv1.Request {
	return &onelogv1.Request{Operations: operations}
}

func newKeyedRequest(idempotencyKey string, operations ...*onelogv1.Operation) *onelogv1.Request {
	return &onelogv1.Request{Operations: operations, Idempotency: &onelogv1.Idempotency{Key: []byte(idempotencyKey)}}
}

func newOperation(kind onelogv1.OperationType, key, value string) *onelogv1.Operation {
	return &onelogv1.Operation{Type: kind, Key: []byte(key), Value: []byte(value)}
}

func newGet(key string) *onelogv1.Operation { return newOperation(request.Get, key, "") }

func newIncrement(key string, delta int64) *onelogv1.Operation {
	return &onelogv1.Operation{Type: request.Increment, Key: []byte(key), Delta: delta}
}
