package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// callerTimeout is far above every outage of this file.
const callerTimeout = time.Minute

// outages stop all nodes for a duration, and return at its end.
var outages = map[string]func(s *simulation, duration time.Duration){
	"disk_stall": func(s *simulation, duration time.Duration) {
		for _, machine := range s.nodes {
			machine.stallDisk(duration, isAnyFile)
		}
		time.Sleep(duration)
	},
	"flush_stall": func(s *simulation, duration time.Duration) {
		for _, machine := range s.nodes {
			machine.stallFlushes(duration)
		}
		time.Sleep(duration)
	},
	"pause": func(s *simulation, duration time.Duration) {
		var group sync.WaitGroup
		for _, machine := range s.nodes {
			group.Go(func() { machine.pauseProcess(duration) })
		}
		group.Wait()
	},
	"restart": func(s *simulation, duration time.Duration) {
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		time.Sleep(duration)
		s.startNodes()
	},
}

// requireIncrementsDuringOutage starts increment every interval, from 1 s before an outage to 3 s after it.
// Each must succeed and take effect once.
func requireIncrementsDuringOutage(t *testing.T, outage string, duration, interval time.Duration, newIncrementer func(s *simulation) incrementer) {
	t.Run(fmt.Sprint(outage, "_", duration), func(t *testing.T) {
		runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
			key, increment := s.getKey(testedShard, "counter"), newIncrementer(s)
			count := int((duration + 4*time.Second) / interval)
			results := make(chan error, count)
			s.goroutines.Go(func() {
				for index := range count {
					s.goroutines.Go(func() {
						ctx, cancel := context.WithTimeout(s.ctx, callerTimeout)
						defer cancel()
						results <- increment(ctx, key, index)
					})
					time.Sleep(interval)
				}
			})
			time.Sleep(time.Second)
			outages[outage](s, duration)
			var failures []error
			for range count {
				if err := <-results; err != nil {
					failures = append(failures, err)
				}
			}
			require.Zero(s.t, len(failures), "failures of %d increments, first: %v", count, failures[:min(len(failures), 3)])
			require.Equal(s.t, strconv.Itoa(count), s.readValue(key))
		})
	})
}

// incrementer adds 1 to key. index is unique.
type incrementer func(ctx context.Context, key []byte, index int) error

func TestClient_AppliesEveryWriteThroughAnOutageOfAllNodes(t *testing.T) {
	for outage, durations := range map[string][]time.Duration{
		"disk_stall":  {2 * time.Second, 6 * time.Second, 20 * time.Second},
		"flush_stall": {6 * time.Second},
		"pause":       {3 * time.Second, 14 * time.Second},
	} {
		for _, duration := range durations {
			requireIncrementsDuringOutage(t, outage, duration, 10*time.Millisecond, func(s *simulation) incrementer {
				return func(ctx context.Context, key []byte, index int) error {
					// The padding fills the memtable, so that the writes depend on flushes.
					message := newIncrement(key)
					message.Operations = append(message.Operations, newPut(fmt.Appendf(nil, "{%s}/%d", key, index), strings.Repeat(".", 100)).Operations...)
					return client.GetError(s.clients[0].Do(ctx, message))
				}
			})
		}
	}
}

// A data command of the CLI creates a client and sends one request within one timeout.
func TestNewClient_ConnectsAndWritesThroughAnOutageOfAllNodes(t *testing.T) {
	for outage, duration := range map[string]time.Duration{"restart": 2 * time.Second, "pause": 14 * time.Second} {
		requireIncrementsDuringOutage(t, outage, duration, 500*time.Millisecond, func(s *simulation) incrementer {
			config := client.Config{Endpoints: s.getEndpoints(), ClusterID: s.clusterID.Load(), DialContext: s.fabric.Start("command").Dial}
			return func(ctx context.Context, key []byte, _ int) error {
				store, err := client.New(ctx, config)
				if err != nil {
					return err
				}
				defer store.Close()
				return client.GetError(store.Do(ctx, newIncrement(key)))
			}
		})
	}
}

// The calls go to each node in turn, so they reach the leader both directly and through a forwarder.
func TestUnaryAndHTTPWrites_AreRetriedUntilTheirDeadlineThroughADiskStall(t *testing.T) {
	requireIncrementsDuringOutage(t, "disk_stall", 20*time.Second, 100*time.Millisecond, func(s *simulation) incrementer {
		interfaces := []incrementer{s.newUnaryIncrementer(request.DefaultRetention), s.newHTTPIncrementer(request.DefaultRetention)}
		return func(ctx context.Context, key []byte, index int) error { return interfaces[index%2](ctx, key, index) }
	})
}

func newIdempotency(index int, retention time.Duration) *onelogv1.Idempotency {
	return &onelogv1.Idempotency{Key: []byte(strconv.Itoa(index)), RetentionMs: uint64(retention.Milliseconds())}
}

// newUnaryIncrementer calls the node that index selects, with index as the idempotency key.
func (s *simulation) newUnaryIncrementer(retention time.Duration) incrementer {
	return func(ctx context.Context, key []byte, index int) error {
		_, err := onelogv1.NewKVClient(s.nodes[index%len(s.nodes)].connection).Increment(ctx, &onelogv1.IncrementRequest{
			Key: key, Delta: 1, Idempotency: newIdempotency(index, retention),
		})
		if status.Code(err) == codes.Unknown {
			return errors.Join(client.ErrUnknown, err)
		}
		return err
	}
}

// newHTTPIncrementer is newUnaryIncrementer for HTTP.
func (s *simulation) newHTTPIncrementer(retention time.Duration) incrementer {
	caller := s.fabric.Start("caller")
	transport := &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return caller.Dial(ctx, address) },
	}
	return func(ctx context.Context, key []byte, index int) error {
		address := fmt.Sprintf("http://%s:%s/v1/increment/%s?timeout=%v", s.nodes[index%len(s.nodes)].host, httpPort, key, callerTimeout)
		post, err := http.NewRequestWithContext(ctx, http.MethodPost, address, strings.NewReader(`{"delta": 1}`))
		if err != nil {
			return err
		}
		post.Header.Set("Idempotency-Key", strconv.Itoa(index))
		post.Header.Set("Idempotency-Retention", retention.String())
		response, err := transport.RoundTrip(post)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode == http.StatusGatewayTimeout {
			return fmt.Errorf("%w: %s", client.ErrUnknown, body)
		} else if err != nil || response.StatusCode != http.StatusOK {
			return fmt.Errorf("status %s, body %s, read error %v", response.Status, body, err) //nolint:errorlint // err may be nil.
		}
		return nil
	}
}
