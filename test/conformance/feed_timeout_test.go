//go:build external

package conformance_test

import (
	"cmp"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// shortTimeout is below the longest silence timeout of a feed.
const shortTimeout = 9 * time.Second

func startFeedCluster(t *testing.T) *devcluster.Cluster {
	return devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1, ServerArguments: []string{"--memory-budget", "8GiB"}})
}

// startProxiedConsumer follows the key current.name through copyFeed, from a cursor that precedes a put of value.
func startProxiedConsumer(t *testing.T, current library, to target, value string, copyFeed func(client io.Writer, node io.Reader, cursor string)) *consumer {
	options := &onelogv1.ChangesRequest{Prefix: []byte(current.name)}
	_, first := libraries[0].startConsumer(t, to, options).waitForBatches(t, 0)
	libraries[0].startDriver(t, to).requireApplied(newOperation(request.Put, current.name, value))
	to = to.addProxies(t)
	to.timeout = cmp.Or(to.timeout, shortTimeout)
	to.proxies.setFeedCopier(func(client io.Writer, node io.Reader) { copyFeed(client, node, first.Cursor) })
	return current.startConsumer(t, to, &onelogv1.ChangesRequest{Prefix: options.Prefix, Cursor: first.Cursor})
}

// The Go client has no timeout but its context.
func TestFeed_TimesOutIfNodesOnlyRepeatItsCursor(t *testing.T) {
	cluster := startFeedCluster(t)
	runForEach(t, libraries[1:], func(t *testing.T, current library) {
		_, last := startProxiedConsumer(t, current, newTarget(cluster), "", func(client io.Writer, node io.Reader, cursor string) {
			_, _ = node.Read(make([]byte, 1)) // The request has arrived.
			_ = writeBatch(client, &onelogv1.ChangeBatch{Cursor: cursor})
			_ = writeBatch(client, &onelogv1.ChangeBatch{Failure: &onelogv1.FeedFailure{Code: "unavailable"}})
		}).waitForBatches(t, 1)
		require.Equal(t, "unavailable", last.Failure.GetCode())
	})
}

func TestFeed_DoesNotCountTheTimeOfItsConsumerTowardItsTimeout(t *testing.T) {
	cluster := startFeedCluster(t)
	runForEach(t, libraries[1:], func(t *testing.T, current library) {
		var connectionCount atomic.Int64
		to := newTarget(cluster)
		to.timeout, to.firstBatchDelay = 30*time.Second, 31*time.Second
		changeSets, last := startProxiedConsumer(t, current, to, "", func(client io.Writer, node io.Reader, cursor string) {
			count := connectionCount.Add(1)
			if count > 2 {
				_, _ = io.Copy(client, node)
				return
			}
			_, _ = node.Read(make([]byte, 1)) // The request has arrived.
			if count == 2 {
				_ = writeBatch(client, &onelogv1.ChangeBatch{Cursor: cursor})
			}
			_ = writeBatch(client, &onelogv1.ChangeBatch{Failure: &onelogv1.FeedFailure{Code: "unavailable"}})
		}).waitForBatches(t, 1)
		require.Len(t, changeSets, 1, last)
	})
}

func TestFeed_ContinuesAfterASilentNode(t *testing.T) {
	cluster := startFeedCluster(t)
	runForEach(t, libraries[1:], func(t *testing.T, current library) {
		var connectionCount atomic.Int64
		changeSets, last := startProxiedConsumer(t, current, newTarget(cluster), "", func(client io.Writer, node io.Reader, _ string) {
			if connectionCount.Add(1) == 1 {
				client = io.Discard
			}
			_, _ = io.Copy(client, node)
		}).waitForBatches(t, 1)
		require.Len(t, changeSets, 1, last)
	})
}

// slowWriter writes 8 KiB per 100 ms.
type slowWriter struct{ io.Writer }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * 100 * time.Millisecond >> 13)
	return w.Writer.Write(data)
}

func TestFeed_PassesABatchThatTakesLongerThanItsSilenceTimeout(t *testing.T) {
	cluster := startFeedCluster(t)
	runForEachLibrary(t, func(t *testing.T, current library) {
		changeSets, last := startProxiedConsumer(t, current, newTarget(cluster), strings.Repeat("v", 1<<20), func(client io.Writer, node io.Reader, _ string) {
			_, _ = io.Copy(slowWriter{client}, node)
		}).waitForBatches(t, 1)
		require.Len(t, changeSets, 1, last)
	})
}
