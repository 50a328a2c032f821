package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// stepInterceptor takes a step on its sender's worker. It must not block, and must answer the step once.
type stepInterceptor func(*stepCall)

// stepCall is a step of a transaction on its way to shard.
type stepCall struct {
	*onelogv1.Step
	source *simNode
	shard  uint32
	// send delivers a copy of the step, and can be called repeatedly. Each copy has the whole timeout.
	send   func(onResponse func(*onelogv1.Response))
	answer func(*onelogv1.Response)
}

func (c *stepCall) pass() { c.send(c.answer) }

// deliver waits for the response to a copy.
func (c *stepCall) deliver() *onelogv1.Response {
	responses := make(chan *onelogv1.Response, 1)
	c.send(func(response *onelogv1.Response) { responses <- response })
	return <-responses
}

func (c *stepCall) answerUnknown() {
	c.answer(&onelogv1.Response{Outcome: request.Unknown, Error: request.NewRefusalError(request.ReasonConnectionFailed, "the simulation has lost the step")})
}

func (n *simNode) interceptSteps(send node.CallSender) node.CallSender {
	s := n.simulation
	return func(ctx context.Context, class request.Class, shard uint32, message *onelogv1.Request, done func(*onelogv1.Response)) {
		intercept := s.stepInterceptor.Load()
		if intercept == nil || message.Step == nil {
			send(ctx, class, shard, message, done)
			return
		}
		copied := message.CloneVT()
		(*intercept)(&stepCall{Step: copied.Step, source: n, shard: shard, answer: done, send: func(onResponse func(*onelogv1.Response)) {
			copyContext, cancel := context.WithTimeout(s.ctx, txn.CallTimeout)
			send(copyContext, class, shard, copied.CloneVT(), func(response *onelogv1.Response) {
				cancel()
				onResponse(response)
			})
		}})
	}
}

// mustRouteCall makes a step pass the interceptor, which no direct call does.
func (s *simulation) mustRouteCall() bool {
	return s.stepInterceptor.Load() != nil && (!s.allowsDirectCalls.Load() || rand.IntN(2) == 0)
}

func (s *simulation) interceptSteps(intercept stepInterceptor) {
	s.allowsDirectCalls.Store(false)
	s.stepInterceptor.Store(&intercept)
}

func (s *simulation) loseAllSteps() {
	s.interceptSteps(func(call *stepCall) { time.AfterFunc(100*time.Millisecond, call.answerUnknown) })
}

// captureStep passes all steps but the next one of stepType, which it returns with a function that waits for it.
func (s *simulation) captureStep(stepType onelogv1.Step_Type) (waitForStep func() *stepCall) {
	previous, captured := s.stepInterceptor.Load(), make(chan *stepCall, 1)
	var isCaptured atomic.Bool
	s.interceptSteps(func(call *stepCall) {
		switch {
		case call.Type == stepType && !isCaptured.Swap(true):
			captured <- call
		case previous != nil:
			(*previous)(call)
		default:
			call.pass()
		}
	})
	return func() *stepCall {
		s.t.Helper()
		select {
		case call := <-captured:
			return call
		case <-time.After(recoveryTimeout):
			s.t.Fatalf("expected a step of type %v", stepType)
			return nil
		}
	}
}

// injectStepFaults loses, delays or repeats percent of the steps and their responses, until healAll.
// Those are twice that share of the half that it intercepts. The others may be direct calls.
func (s *simulation) injectStepFaults(percent int) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(s.options.seed, 2000))
	s.interceptSteps(func(call *stepCall) {
		mutex.Lock()
		isFaulty, fault := random.IntN(100) < 2*percent, random.IntN(6)
		delay := drawDuration(random, pickOne(random, 10*time.Millisecond, 100*time.Millisecond, 600*time.Millisecond))
		mutex.Unlock()
		sendLater := func() { call.send(func(*onelogv1.Response) {}) }
		switch {
		case !isFaulty:
			call.pass()
		case fault == 0:
			call.answerUnknown()
		case fault == 1:
			call.send(func(*onelogv1.Response) { call.answerUnknown() })
		case fault == 2:
			time.AfterFunc(delay, call.pass)
		case fault == 3:
			call.send(func(response *onelogv1.Response) { time.AfterFunc(delay, func() { call.answer(response) }) })
		case fault == 4:
			time.AfterFunc(delay, sendLater)
			call.answerUnknown()
		default:
			time.AfterFunc(delay, sendLater)
			call.pass()
		}
	})
	s.allowsDirectCalls.Store(true)
}
