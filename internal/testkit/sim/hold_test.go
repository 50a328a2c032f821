package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	holdAccountCount = 4
	holdTTL          = time.Second
	// holdClockTolerance is that of the history's check of expiry.
	holdClockTolerance = 500 * time.Millisecond
)

// holdAccount takes holds whose amount is 1, and captures some of them near their expiry.
type holdAccount struct {
	*simulation
	tag                      string
	random                   *rand.Rand
	holdCount, capturedCount int
	// lateCount captures have found their hold expired.
	lateCount int
}

// sendUntilDefinite outlasts the faults, and so ignores the end of the load.
func (a *holdAccount) sendUntilDefinite(identity string, operations ...*onelogv1.Operation) *onelogv1.Response {
	for {
		response := a.sendThroughClient(&onelogv1.Request{Operations: operations, Idempotency: &onelogv1.Idempotency{Key: []byte(identity)}}, 2*time.Second)
		if response.Error == nil || clock.Sleep(a.ctx, 20*time.Millisecond) != nil {
			return response
		}
	}
}

func (a *holdAccount) getMerchantKey() string { return "{merchant of " + a.tag[1:] }

func (a *holdAccount) runHolds(ctx context.Context) {
	for ctx.Err() == nil {
		a.holdCount++
		key, startTime := fmt.Append(nil, a.tag, "/hold/", a.holdCount), time.Now()
		hold := &onelogv1.Operation{Type: request.Put, Key: key, TtlMs: uint64(holdTTL.Milliseconds())}
		_ = request.SetOnExpiry(hold, []*onelogv1.Operation{
			{Type: request.Increment, Key: []byte(a.tag + "/refunded"), Delta: 1},
			{Type: request.Append, Key: []byte(a.tag + "/refunds/"), Value: key},
		})
		a.sendUntilDefinite(fmt.Sprint("hold", a.holdCount), hold)
		if a.random.IntN(4) > 0 {
			time.Sleep(drawDuration(a.random, 50*time.Millisecond))
			continue
		}
		time.Sleep(drawDuration(a.random, 3*holdTTL/2))
		// The hold is in the home of its capture, or in a participant.
		operations := []*onelogv1.Operation{
			{Type: request.Delete, Key: key, Condition: onelogv1.Condition_CONDITION_PRESENT},
			{Type: request.Increment, Key: []byte(a.getMerchantKey()), Delta: 1},
		}
		if a.random.IntN(2) == 0 {
			slices.Reverse(operations)
		}
		capture := a.sendUntilDefinite(fmt.Sprint("capture", a.holdCount), operations...)
		if capture.Outcome == request.Applied {
			a.capturedCount++
			continue
		}
		a.lateCount++
		if age := time.Since(startTime); age < holdTTL-holdClockTolerance {
			a.reportViolation("hold %d of an account has expired after %v", a.holdCount, age)
		}
	}
}

// checkRefunds reads no hold, which would run its on_expiry.
func (a *holdAccount) checkRefunds() error {
	ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
	defer cancel()
	counter, err := a.clients[0].Get(ctx, a.tag+"/refunded")
	if expected := strconv.Itoa(a.holdCount - a.capturedCount); err != nil || string(counter.Value) != expected {
		return fmt.Errorf("the count of refunds is %q, expected %s: %w", counter.Value, expected, err)
	}
	if a.capturedCount > 0 {
		counter, err = a.clients[0].Get(ctx, a.getMerchantKey())
		if err != nil || string(counter.Value) != strconv.Itoa(a.capturedCount) {
			return fmt.Errorf("the count of captures is %q, expected %d: %w", counter.Value, a.capturedCount, err)
		}
	}
	refundedHolds := map[string]bool{}
	for record, err := range a.clients[0].Scan(ctx, a.tag+"/refunds/", client.Reverse()) {
		if err != nil {
			return err
		}
		refundedHolds[string(record.Value)] = true
	}
	if len(refundedHolds) != a.holdCount-a.capturedCount {
		return fmt.Errorf("%d distinct holds have a refund, expected %d", len(refundedHolds), a.holdCount-a.capturedCount)
	}
	page, err := a.clients[0].ScanPage(ctx, a.tag+"/hold/", "", 0)
	if len(page.Records) > 0 {
		return fmt.Errorf("%d holds remain", len(page.Records))
	}
	return err
}

func TestSimulation_CapturesOrRefundsEachHoldOnceUnderFaults(t *testing.T) {
	runWithFaultSeeds(t, func(t *testing.T, options options, random *rand.Rand) {
		runSimulation(t, options, func(s *simulation) {
			defer s.startLoadSchedule()()
			ctx, cancel := context.WithCancel(s.ctx)
			defer cancel()
			var accounts []*holdAccount
			var group sync.WaitGroup
			for index := range holdAccountCount {
				account := &holdAccount{simulation: s, tag: fmt.Sprintf("{holder%d}", index), random: rand.New(rand.NewPCG(options.seed, uint64(index)))}
				accounts = append(accounts, account)
				group.Go(func() { account.runHolds(ctx) })
			}
			time.Sleep(2 * time.Second)
			s.runFaultSchedule(random)
			s.healAll()
			// The last requests need the same operator as healAndVerify does.
			defer runInBackground(s.ctx, s.trustDisksOfReducedShards)()
			cancel()
			group.Wait()
			captureCount := 0
			for _, account := range accounts {
				s.waitUntil(recoveryTimeout, "one refund of each hold that was not captured", account.checkRefunds)
				captureCount += account.capturedCount + account.lateCount
			}
			require.Positive(s.t, captureCount)
		})
	})
}

func TestSimulation_RunsOnExpiryOnAnIdleClusterWithinTwoSeconds(t *testing.T) {
	runBubble(t, newOptions(), func(s *simulation) {
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		s.waitUntilHealthy()
		s.createWorkload()
		for index := range 4 {
			key := fmt.Sprintf("{idle%d}", index)
			_, err := s.clients[0].Put(s.ctx, key, nil, client.WithTTL(time.Minute), client.OnExpiry(client.Increment(key+"/refunded", 1)))
			require.NoError(s.t, err)
			time.Sleep(time.Minute + 2*time.Second)
			_, err = s.clients[0].Get(s.ctx, key+"/refunded")
			require.NoError(s.t, err)
		}
	})
}
