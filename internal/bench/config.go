// Package bench generates load, measures it and verifies every answer.
//
// Generators build requests on a Poisson schedule and hand them to a Driver.
// Each answer is checked against the model, which holds what the acknowledged
// writes imply, and then goes to the recorder. After the load, every touched key
// is read back. The accounts must have no other writer during a run.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Driver sends requests to a store. *client.Client is one.
type Driver interface {
	// Submit calls done exactly once, at the latest soon after ctx ends. It does
	// not use request after it returns. done does not block.
	Submit(ctx context.Context, request *onelogv1.Request, done func(*onelogv1.Response))
}

// Target is the store under test.
type Target struct {
	// Drivers take turns to carry the load.
	Drivers []Driver
	// Setup carries the preload and the final check.
	Setup Driver
	// WaitUntilReady, if set, follows the preload.
	WaitUntilReady func(context.Context) error
	// GetExpiryDelay, if set, returns how much later than their TTL the store's records expire at present.
	GetExpiryDelay func(context.Context) time.Duration
	// ShardCount maps keys to shards for the per-shard figures.
	ShardCount uint32
	// Monitor, if set, measures the server processes.
	Monitor *Monitor
}

// Config describes a load. A zero field means the default, unless noted.
type Config struct {
	Workload string
	// Rate is in writes per second, and reads come on top. For workloads that
	// mostly read it is in requests per second. 0 saturates.
	Rate float64
	// Warmup precedes Duration, and is not measured. Only Run uses them.
	Warmup, Duration time.Duration
	// The accounts are [FirstKey, FirstKey+KeyCount).
	FirstKey, KeyCount uint64
	Seed               uint64
	// ValueSize replaces the size of the workload's values.
	ValueSize int
	// Each account is preloaded with RecordCount records of RecordSize bytes.
	RecordCount, RecordSize int
	TokenTTL                time.Duration
	// Retention is that of the idempotency keys, if it exceeds TokenTTL. The authorize workload ignores it.
	Retention time.Duration
	// HoldTTL is that of the hold workload. ExpiryInterval, unless 0, extends it to the next multiple, so that many holds expire at once.
	HoldTTL, ExpiryInterval time.Duration
	// ReturnsBalance makes the debit of a transfer return its result, which must wait for the account's undecided transfers.
	ReturnsBalance bool
	// Timeout bounds each request or flow with its retries.
	Timeout time.Duration
	// MaxInFlight is the concurrency at saturation. At a fixed rate, arrivals
	// beyond it are dropped and count as errors.
	MaxInFlight    int
	GeneratorCount int
	// SendInterval is the shortest sleep of a generator. It is part of the latency.
	SendInterval time.Duration
	// SubsetShards get latency figures of their own. A transfer counts if both its accounts are in them.
	SubsetShards []uint32
	// Progress receives a line of text every few seconds.
	Progress io.Writer

	driverCount int
	// isTimeSimulated must be set in a synctest bubble.
	isTimeSimulated bool
}

// The defaults of Config.
const (
	DefaultWorkload = "payments"
	DefaultTokenTTL = 2 * time.Minute
	DefaultHoldTTL  = 5 * time.Second
	DefaultTimeout  = 30 * time.Second
)

const (
	maxKeyCount       = math.MaxInt32
	maxRate           = 100e6
	maxGeneratorCount = 256
	// maxInFlightLimit keeps the sum of an account's pending amounts in 32 bits.
	maxInFlightLimit   = 1 << 22
	saturationInFlight = 1 << 16
	openLoopInFlight   = 1 << 19
	inFlightBytes      = 256 << 20
	// minValueSize holds the stamp from which a value is regenerated.
	minValueSize = 8
	// generatorRate is the request rate that one generator sustains with slack.
	// With manyDriverCount drivers each request wakes a sender and misses the CPU cache.
	generatorRate, manyDriverGeneratorRate = 80_000, 20_000
	manyDriverCount                        = 100
	// The bounds of the default SendInterval.
	minSendInterval, maxSendInterval = 100 * time.Microsecond, time.Millisecond
	// sendIntervalPerSlot leaves about 3% of the in-flight limit unused at 2 million requests per second.
	sendIntervalPerSlot = 32 * time.Nanosecond
)

// AddFlags binds the fields that every load command has to flags.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Workload, "workload", DefaultWorkload, "one of "+strings.Join(GetWorkloadNames(), ", "))
	flags.Float64Var(&c.Rate, "rate", c.Rate, "writes per second, with reads on top (requests per second if the workload mostly reads); 0 saturates")
	flags.DurationVar(&c.Duration, "duration", cmp.Or(c.Duration, 30*time.Second), "measured time")
	flags.DurationVar(&c.Warmup, "warmup", cmp.Or(c.Warmup, 3*time.Second), "unmeasured time before it")
	flags.Uint64Var(&c.KeyCount, "keys", c.KeyCount, "preloaded accounts; 0 means 10000000, but 100000 for scan and 1000 for large-value")
	flags.Uint64Var(&c.FirstKey, "first-key", 0, "number of the first account; concurrent runs need disjoint ranges")
	flags.Uint64Var(&c.Seed, "seed", 1, "seed of the arrival times, the accounts and the request types")
	flags.IntVar(&c.RecordCount, "records", 0, "further records to preload per account; 0 means none, but 20 for scan")
	flags.IntVar(&c.RecordSize, "record-size", defaultTokenSize, "bytes per preloaded record")
	flags.DurationVar(&c.TokenTTL, "token-ttl", DefaultTokenTTL, "lifetime of tokens and stored responses")
	flags.DurationVar(&c.Retention, "retention", 0, "retention of idempotency keys, if it exceeds --token-ttl; authorize ignores it")
	flags.DurationVar(&c.HoldTTL, "hold-ttl", DefaultHoldTTL, "lifetime of the holds of the hold workload")
	flags.DurationVar(&c.ExpiryInterval, "expiry-interval", 0, "extends each --hold-ttl to the next multiple of this time, so that many holds expire at once")
	flags.BoolVar(&c.ReturnsBalance, "return-balance", false, "the debit of a transfer returns the balance, instead of having omit_result")
	flags.DurationVar(&c.Timeout, "timeout", DefaultTimeout, "timeout of one request or flow with its retries")
	flags.IntVar(&c.MaxInFlight, "max-in-flight", 0, fmt.Sprintf("unanswered requests or flows; 0 means %d at saturation, else %d, and fewer for large values", saturationInFlight, openLoopInFlight))
	flags.IntVar(&c.GeneratorCount, "generators", 0, "goroutines that send requests; 0 chooses by the rate")
	flags.DurationVar(&c.SendInterval, "send-interval", 0, "shortest sleep of a generator, which counts as latency; 0 means 100µs to 1ms, by the load")
}

// plan is a validated Config, with its defaults and its workload.
type plan struct {
	Config
	workload
}

// Validate reports whether the configuration can run.
func (c Config) Validate() error {
	_, err := newPlan(c)
	return err
}

func newPlan(c Config) (plan, error) {
	c.Workload = cmp.Or(c.Workload, DefaultWorkload)
	w, found := workloads[c.Workload]
	if !found {
		return plan{}, fmt.Errorf("workload is %q, expected one of %s", c.Workload, strings.Join(GetWorkloadNames(), ", "))
	}
	if err := c.checkRanges(); err != nil {
		return plan{}, err
	}
	c.KeyCount = cmp.Or(c.KeyCount, w.defaultKeyCount)
	if w.singleKey {
		c.KeyCount = 1
	}
	if c.KeyCount < w.minKeyCount {
		return plan{}, fmt.Errorf("key count is %d, expected at least %d for workload %s", c.KeyCount, w.minKeyCount, c.Workload)
	}
	if c.ValueSize != 0 {
		w.holdSize, w.tokenSize = c.ValueSize, c.ValueSize
		if w.isReadOnly() {
			c.RecordSize, w.defaultRecordCount = c.ValueSize, max(w.defaultRecordCount, 1)
			w.weights[readRecord], w.weights[readBalance] = w.weights[readBalance], 0
		}
	}
	c.RecordCount = cmp.Or(c.RecordCount, w.defaultRecordCount)
	c.RecordSize = cmp.Or(c.RecordSize, defaultTokenSize)
	if size := c.RecordCount * c.RecordSize; size > request.MaxRequestSize/2 {
		return plan{}, fmt.Errorf("%d records of %d bytes are %d bytes per account, expected at most %d", c.RecordCount, c.RecordSize, size, request.MaxRequestSize/2)
	}
	c.TokenTTL = cmp.Or(c.TokenTTL, DefaultTokenTTL)
	c.HoldTTL = cmp.Or(c.HoldTTL, DefaultHoldTTL)
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	if c.Progress == nil {
		c.Progress = io.Discard
	}
	p := plan{c, w}
	sustainedRate := float64(generatorRate)
	if c.driverCount >= manyDriverCount {
		sustainedRate = manyDriverGeneratorRate
	}
	inFlight, generatorCount := openLoopInFlight, int(math.Ceil(w.getArrivalRate(c.Rate)/sustainedRate))
	if c.Rate == 0 {
		inFlight, generatorCount = saturationInFlight, 16
	}
	p.MaxInFlight = cmp.Or(c.MaxInFlight, p.limitInFlight(inFlight, inFlightBytes))
	p.GeneratorCount = min(cmp.Or(c.GeneratorCount, min(generatorCount, max(runtime.GOMAXPROCS(0)/2, 1))), p.MaxInFlight)
	p.SendInterval = cmp.Or(c.SendInterval, p.chooseSendInterval())
	return p, nil
}

// chooseSendInterval bounds the wakeups of all generators together, because one
// costs as much CPU as several requests.
func (p *plan) chooseSendInterval() time.Duration {
	interval := time.Duration(p.GeneratorCount) * minSendInterval
	if p.Rate == 0 {
		interval = time.Duration(p.MaxInFlight) * sendIntervalPerSlot
	}
	return min(max(interval, minSendInterval), maxSendInterval)
}

// limitInFlight lowers count until the values in flight fit into maxBytes.
func (p *plan) limitInFlight(count, maxBytes int) int {
	return min(count, maxBytes/max(p.holdSize, p.tokenSize, p.RecordCount*p.RecordSize, 1))
}

func (c Config) checkRanges() error {
	for _, field := range []struct {
		name            string
		value, min, max float64
	}{
		{"rate", c.Rate, 0.001, maxRate},
		{"key count", float64(c.KeyCount), 1, maxKeyCount},
		{"first key", float64(c.FirstKey), 1, 1e15},
		{"value size", float64(c.ValueSize), minValueSize, request.MaxValueSize},
		{"record count", float64(c.RecordCount), 1, request.MaxOperationCount - 1},
		{"record size", float64(c.RecordSize), minValueSize, request.MaxValueSize},
		{"in-flight limit", float64(c.MaxInFlight), 1, maxInFlightLimit},
		{"generator count", float64(c.GeneratorCount), 1, maxGeneratorCount},
		{"token TTL in seconds", c.TokenTTL.Seconds(), 0.001, 365 * 86400},
		{"retention in seconds", c.Retention.Seconds(), 0.001, 365 * 86400},
		{"hold TTL in seconds", c.HoldTTL.Seconds(), 0.001, 3600},
		{"expiry interval in seconds", c.ExpiryInterval.Seconds(), 0.001, 3600},
		{"timeout in seconds", c.Timeout.Seconds(), 0.001, 1800},
		{"send interval in seconds", c.SendInterval.Seconds(), 1e-9, 1},
		{"warm-up in seconds", c.Warmup.Seconds(), 0, 86400},
		{"duration in seconds", c.Duration.Seconds(), 0.001, 30 * 86400},
	} {
		if inRange := field.value >= field.min && field.value <= field.max; field.value != 0 && !inRange {
			return fmt.Errorf("%s is %.15g, expected %.15g to %.15g", field.name, field.value, field.min, field.max)
		}
	}
	return nil
}
