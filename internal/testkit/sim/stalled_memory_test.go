package sim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The stalled requests of one second would take twice the connection's share of the memory for requests.
func TestConnection_ServesHealthyKeysWhileItsOtherRequestsWaitForAFailedCopyset(t *testing.T) {
	const intervalCount, stalledPerInterval, interval = 250, 4, 10 * time.Millisecond
	value := string(make([]byte, 24<<10))
	for name, prepareFailure := range map[string]func(p *shardPair) (failedNodes []*simNode, newStalled func(index int) *onelogv1.Request, healthyKey []byte){
		"votes": func(p *shardPair) ([]*simNode, func(int) *onelogv1.Request, []byte) {
			return p.remoteNodes, func(index int) *onelogv1.Request {
				message := newPut(p.getKey(p.shard, fmt.Sprint("stalled", index)), value)
				message.Operations = append(message.Operations, newDelta(p.remoteKey, 1))
				return message
			}, p.getKey(p.shard, "healthy")
		},
		"lock": func(p *shardPair) ([]*simNode, func(int) *onelogv1.Request, []byte) {
			waitForCommit := p.captureStep(request.Commit)
			p.requireOutcome(request.Applied, p.startTransfer(5)())
			commit := waitForCommit()
			p.loseAllSteps()
			commit.answerUnknown()
			return p.listHomeNodes(), func(int) *onelogv1.Request { return newPut(p.remoteKey, value) }, p.getKey(p.remoteShard, "healthy")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runShardPair(t, func(p *shardPair) {
				failedNodes, newStalled, healthyKey := prepareFailure(p)
				p.crashNodes(simdisk.ProcessCrash, failedNodes...)
				p.stepInterceptor.Store(nil)
				var group sync.WaitGroup
				for step := range intervalCount {
					for index := range stalledPerInterval {
						group.Go(func() { p.sendThroughClient(newStalled(step*stalledPerInterval+index), 3*time.Second) })
					}
					group.Go(func() {
						if failure := p.sendThroughClient(newIncrement(healthyKey), normalLatencyLimit).Error; failure != nil {
							p.reportViolation("write %d of a healthy key has failed: %v", step, failure)
						}
					})
					time.Sleep(interval)
				}
				group.Wait()
			})
		})
	}
}
