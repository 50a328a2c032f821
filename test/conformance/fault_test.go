//go:build external

package conformance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	accountCount   = 16
	openingBalance = 300
	// Each worker has one kind of call: with a session, with an idempotency key, or with a key and a timeout of a few milliseconds.
	workerCount = 6
	// Each worker finishes that many transfers during each fault, and after it.
	transfersPerPhase = 12
	floodCallCount    = 10_000
)

// bank moves money between the accounts of one library, and derives the expected records from the outcomes that the library reports.
type bank struct {
	driver
	name    string
	proxies *proxyGroup

	finishedCounts [workerCount]atomic.Int64
	mutex          sync.Mutex
	balances       [accountCount]int64
	// entries has the IDs of the transfers from each account.
	entries       [accountCount][]string
	outcomeCounts map[string]int
}

func (b *bank) getKey(account int, suffix string) string {
	return fmt.Sprintf("{%s:%d}/%s", b.name, account, suffix)
}

func (b *bank) runWorker(ctx context.Context, worker int) {
	random := rand.New(rand.NewPCG(uint64(worker), 0))
	for ; ctx.Err() == nil && !b.t.Failed(); time.Sleep(5 * time.Millisecond) {
		source, amount := random.IntN(accountCount), random.Int64N(200)+1
		destination, id := (source+1+random.IntN(accountCount-1))%accountCount, fmt.Sprint(worker, "-", b.finishedCounts[worker].Load())
		transfer := newRequest(newIncrement(b.getKey(source, "balance"), -amount), newIncrement(b.getKey(destination, "balance"), amount),
			newOperation(request.Append, b.getKey(source, "entries/"), id))
		transfer.Operations[0].Min = new(int64(0))
		if worker%3 > 0 {
			transfer.Idempotency = &onelogv1.Idempotency{Key: []byte(id)}
		}
		if worker%3 == 2 {
			transfer.TimeoutMs = 1 + random.Uint32N(10)
		}
		response := b.execute(transfer)
		outcome := response.Outcome
		if transfer.TimeoutMs == 0 {
			assert.True(b.t, outcome == request.Applied || outcome == request.ConditionFailed || isOverloaded(response), "%s: %v", b.name, response)
		} else if outcome == request.Unknown {
			outcome = b.resolveTransfer(transfer)
		}
		b.mutex.Lock()
		b.outcomeCounts[fmt.Sprint(response.Outcome, " ", response.Error.GetCode())]++
		if outcome == request.Applied {
			b.balances[source], b.balances[destination] = b.balances[source]-amount, b.balances[destination]+amount
			b.entries[source] = append(b.entries[source], id)
		}
		b.mutex.Unlock()
		b.finishedCounts[worker].Add(1)
	}
}

func (b *bank) resolveTransfer(transfer *onelogv1.Request) onelogv1.Outcome {
	for ; ; time.Sleep(5 * time.Millisecond) {
		response := b.execute(newKeyedRequest(string(transfer.Idempotency.Key), newOperation(request.Resolve, string(transfer.Operations[0].Key), "")))
		if !isOverloaded(response) {
			assert.Equal(b.t, request.Applied, response.Outcome, "%s: %v", b.name, response)
			return response.Resolution.GetOutcome()
		}
	}
}

func (b *bank) checkRecords() {
	var total int64
	for account, expected := range b.balances {
		stored := b.requireApplied(newIncrement(b.getKey(account, "balance"), 0))[0].Counter
		assert.Equal(b.t, expected, stored, "%s: the balance of account %d", b.name, account)
		assert.GreaterOrEqual(b.t, stored, int64(0))
		total += stored
		var entries []string
		for _, result := range b.requireOutcome(request.Applied, &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte(b.getKey(account, "entries/"))}}).Results {
			entries = append(entries, string(result.Value))
		}
		assert.Equal(b.t, slices.Sorted(slices.Values(b.entries[account])), slices.Sorted(slices.Values(entries)), "%s: the entries of account %d", b.name, account)
	}
	assert.EqualValues(b.t, accountCount*openingBalance, total, "%s: money is not conserved", b.name)
	assert.NotEmpty(b.t, slices.Concat(b.entries[:]...))
	b.t.Logf("%s: %v, with %d lost replies", b.name, b.outcomeCounts, b.proxies.lossCount.Load())
}

func waitForProgress(t *testing.T, banks []*bank, phase string) {
	var expectedCounts []int64
	for _, b := range banks {
		for worker := range workerCount {
			expectedCounts = append(expectedCounts, b.finishedCounts[worker].Load()+transfersPerPhase)
		}
	}
	for index, expected := range expectedCounts {
		b := banks[index/workerCount]
		devtest.WaitUntil(t, b.name+" makes progress with "+phase, func() bool { return t.Failed() || b.finishedCounts[index%workerCount].Load() >= expected })
	}
}

// overloadCluster floods nodes that run only a tenth of the time, until they have refused some of the flood for overload.
func overloadCluster(t *testing.T, cluster *clustertest.Cluster) {
	store := cluster.NewClient()
	var group sync.WaitGroup
	defer group.Wait()
	var refusalCount atomic.Int64
	devtest.WaitUntil(t, "the nodes refuse requests", func() bool {
		for _, node := range cluster.GetNodes() {
			require.NoError(t, cluster.Pause(node.ID))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		t.Cleanup(cancel)
		for index := range floodCallCount {
			group.Add(1)
			store.Submit(ctx, newRequest(newIncrement(fmt.Sprint("flood", index), 1)), func(response *onelogv1.Response) {
				if isOverloaded(response) {
					refusalCount.Add(1)
				}
				group.Done()
			})
		}
		time.Sleep(90 * time.Millisecond)
		for _, node := range cluster.GetNodes() {
			require.NoError(t, cluster.Resume(node.ID))
		}
		return refusalCount.Load() > floodCallCount
	})
}

func TestTransfers_ConserveMoneyUnderFaults(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ReplicaCount: 3})
	var banks []*bank
	for _, current := range libraries {
		to := newTarget(cluster.Cluster).addProxies(t)
		b := &bank{driver: current.startDriver(t, to), name: current.name, proxies: to.proxies, outcomeCounts: map[string]int{}}
		for account := range b.balances {
			b.balances[account] = b.requireApplied(newIncrement(b.getKey(account, "balance"), openingBalance))[0].Counter
		}
		banks = append(banks, b)
	}
	ctx, stopWorkers := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWorkers()
	for _, b := range banks {
		for worker := range workerCount {
			workers.Go(func() { b.runWorker(ctx, worker) })
		}
	}

	setActions := func(probability float64, injected ...action) {
		for _, b := range banks {
			b.proxies.setActions(func(*onelogv1.Request) action {
				if rand.Float64() < probability {
					return injected[rand.IntN(len(injected))]
				}
				return action{}
			})
		}
	}
	setActions(0.1, lostReply, unknownReply, overloaded)
	for _, b := range banks {
		devtest.WaitUntil(t, b.name+" loses replies", func() bool { return t.Failed() || b.proxies.lossCount.Load() >= 5 })
	}
	setActions(0)
	for _, fault := range []struct {
		name       string
		start, end func(uint32) error
	}{
		{"a killed node", cluster.Kill, cluster.Restart}, {"a paused node", cluster.Pause, cluster.Resume}, {"a stopped node", cluster.Terminate, cluster.Restart},
	} {
		nodeID := findBusiestLeader(t, cluster.Cluster)
		require.NoError(t, fault.start(nodeID))
		waitForProgress(t, banks, fault.name)
		require.NoError(t, fault.end(nodeID))
		devtest.WaitReady(t, cluster.Cluster)
		waitForProgress(t, banks, "the return of "+fault.name)
	}
	overloadCluster(t, cluster)
	waitForProgress(t, banks, "the end of the overload")

	stopWorkers()
	workers.Wait()
	for _, b := range banks {
		b.checkRecords()
	}
}

// findBusiestLeader returns the node that leads the most shards.
func findBusiestLeader(t testing.TB, cluster *devcluster.Cluster) (busiestID uint32) {
	devtest.WaitUntil(t, "a node leads a shard", func() bool {
		statuses, _ := cluster.GetStatuses(devtest.NewContext(t)) // It has the nodes that have answered.
		maxCount := 0
		for nodeID, status := range statuses {
			leaderCount := 0
			for _, replica := range status.Replicas {
				if replica.ShardId != 0 && replica.IsLeader {
					leaderCount++
				}
			}
			if leaderCount > maxCount {
				busiestID, maxCount = nodeID, leaderCount
			}
		}
		return maxCount > 0
	})
	return busiestID
}
