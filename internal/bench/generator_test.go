package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestZipf_MatchesExactProbabilities(t *testing.T) {
	const rankCount, drawCount = 1000, 1_000_000
	var total float64
	for rank := range rankCount {
		total += math.Pow(float64(rank+1), -zipfExponent)
	}
	distribution, random := newZipf(rankCount), rand.New(rand.NewPCG(1, 2))
	var counts [rankCount]float64
	for range drawCount {
		counts[distribution.drawRank(random)]++
	}
	var chiSquare float64
	for rank, count := range counts {
		expected := drawCount * math.Pow(float64(rank+1), -zipfExponent) / total
		chiSquare += (count - expected) * (count - expected) / expected
	}
	require.InDelta(t, rankCount-1, chiSquare, 4*math.Sqrt(2*rankCount))
}

func TestDataset_MapsRanksToDistinctAccounts(t *testing.T) {
	data, seen := dataset{firstKey: 500, keyCount: 1000}, map[uint64]bool{}
	for rank := range uint32(1000) {
		number := data.getAccountNumber(rank)
		require.True(t, number >= 500 && number < 1500)
		seen[number] = true
	}
	require.Len(t, seen, 1000)
}

// modelDriver answers at once from the model, so that only the generator is measured.
type modelDriver struct {
	call     *call
	response onelogv1.Response
	result   onelogv1.Result
	results  []*onelogv1.Result
	text     []byte
}

func (d *modelDriver) Submit(_ context.Context, _ *onelogv1.Request, done func(*onelogv1.Response)) {
	c := d.call
	balance := c.floor.credited - c.floor.debited + c.delta
	d.results = append(d.results[:0], &d.result)
	d.response.Outcome, d.response.Results, d.result.Counter = request.Applied, d.results, balance
	d.result.Version++
	if c.kind == readBalance {
		d.text = strconv.AppendInt(d.text[:0], balance, 10)
		d.result.Value = d.text
	}
	if c.isProbe {
		d.response.Outcome = request.NotApplied
	}
	done(&d.response)
}

// BenchmarkGenerator measures drawing, building, checking and recording one
// payments request on 10 million accounts.
func BenchmarkGenerator(b *testing.B) {
	p, err := newPlan(Config{GeneratorCount: 1})
	require.NoError(b, err)
	driver := new(modelDriver)
	load := &Load{plan: p, origin: time.Now(), dataset: dataset{keyCount: p.KeyCount}, target: Target{Drivers: []Driver{driver}, ShardCount: 1500}}
	load.model.accounts = make([]account, p.KeyCount)
	for rank := range load.model.accounts {
		load.model.accounts[rank].credited = InitialBalance
	}
	load.recorder, err = newRecorder(1500, nil)
	require.NoError(b, err)
	load.BeginPhase(b.Context(), "measure")
	g, err := newGenerator(b.Context(), load, 0)
	require.NoError(b, err)
	defer g.sleeper.closeTimer()
	driver.call = newCall(load)
	g.freeCalls = driver.call
	for index := 0; b.Loop(); index++ {
		g.sendRequest(g.drawKind(), load.recorder.phases[0].start, 0)
		if index%20000 == 0 {
			load.recorder.collectSamples(0)
		}
	}
	require.Empty(b, load.model.violations)
}

// BenchmarkSleeper reports by how much a sleep of 200 µs is late.
func BenchmarkSleeper(b *testing.B) {
	const duration = 200 * time.Microsecond
	precise, err := newPreciseSleeper()
	require.NoError(b, err)
	defer precise.closeTimer()
	for name, sleep := range map[string]func(time.Duration){"sleeper": precise.sleepFor, "time.Sleep": time.Sleep} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sleep(duration)
			}
			b.ReportMetric(float64(b.Elapsed()/time.Duration(b.N)-duration)/1000, "late-µs")
		})
	}
}
