package main

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// callerRetryDelayMs bounds the sum of the delays before a caller's retries, which count as latency.
const callerRetryDelayMs = 50

// retryingDriver is an application that repeats refused requests, up to retryCount times.
// Unless attemptTimeout is 0, it also repeats those that have no answer by then.
type retryingDriver struct {
	bench.Driver
	retryCount     int
	attemptTimeout time.Duration
	timers         []retryTimer
}

func (d retryingDriver) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	d.submitAttempt(ctx, message.CloneVT(), d.retryCount, false, done)
}

// submitAttempt takes isUnknown if an earlier attempt may have taken effect.
func (d retryingDriver) submitAttempt(ctx context.Context, message *onelogv1.Request, remainingCount int, isUnknown bool, done func(*onelogv1.Response)) {
	attemptContext, cancel := ctx, func() {}
	if d.attemptTimeout != 0 {
		attemptContext, cancel = context.WithTimeout(context.Background(), d.attemptTimeout)
	}
	d.Driver.Submit(attemptContext, message, func(response *onelogv1.Response) {
		cancel()
		code := response.GetError().GetCode()
		isRefused := code == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED && response.Outcome == request.NotApplied
		if remainingCount == 0 || !isRefused && (d.attemptTimeout == 0 || !request.IsTransient(response)) {
			if isUnknown {
				router.KeepUnknown(response)
			}
			done(response)
			return
		}
		delayMs, isUnknown := rand.N(max(callerRetryDelayMs/d.retryCount, 1)), isUnknown || response.Outcome == request.Unknown
		d.timers[rand.N(len(d.timers))].addAction(delayMs, func() { d.submitAttempt(ctx, message, remainingCount-1, isUnknown, done) })
	})
}

// retryTimer is a timing wheel with steps of 1 ms. A goroutine for each of a million retries per second would starve the generators.
type retryTimer struct {
	mutex sync.Mutex
	step  int
	slots [callerRetryDelayMs][]func()
}

// startRetryTimers runs timers until the process ends, because the load waits for every retry.
func startRetryTimers() []retryTimer {
	timers := make([]retryTimer, max(runtime.GOMAXPROCS(0)/3, 1))
	for index := range timers {
		go timers[index].runActions()
	}
	return timers
}

func (t *retryTimer) addAction(delayMs int, action func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := &t.slots[(t.step+delayMs)%len(t.slots)]
	*slot = append(*slot, action)
}

func (t *retryTimer) runActions() {
	var due []func()
	for dueTime := time.Now(); ; dueTime = dueTime.Add(time.Millisecond) {
		time.Sleep(time.Until(dueTime))
		t.mutex.Lock()
		due, t.slots[t.step] = t.slots[t.step], due[:0]
		t.step = (t.step + 1) % len(t.slots)
		t.mutex.Unlock()
		for _, action := range due {
			action()
		}
		clear(due)
	}
}
