package sim

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestRequest_ThatWaitsForAShardWithoutAMajorityDelaysNoOther(t *testing.T) {
	for _, name := range []string{"scan", "many scans", "get", "get of two keys", "debit", "read of two shards", "read of the failed shard"} {
		t.Run(name, func(t *testing.T) {
			runShardPair(t, func(p *shardPair) {
				shop := string(p.remoteKey)
				entries, balance, free := shop+"entries/", shop+"balance", shop+"free"
				newPayment := func(payerKey []byte) []*onelogv1.Operation {
					return []*onelogv1.Operation{newDelta(payerKey, -1), newDelta([]byte(balance), 1), newOperation(request.Append, entries, "")}
				}
				// The healthy payer is in the other shard of the shop's copyset.
				payerShard := p.listDataShards()[slices.IndexFunc(p.listDataShards(), func(shard uint32) bool {
					return shard != p.remoteShard && findReplica(p.remoteNodes[0].requireStatus(), shard) != nil
				})]
				payerKey, leader := []byte("{"+string(p.getKey(payerShard, "payer"))+"}"), p.monitor.findLatestLeader(p.remoteShard)

				waitForCommit := p.captureStep(request.Commit)
				p.requireOutcome(request.Applied, p.startRequest(newPayment(p.homeKey)...)())
				commit := waitForCommit()
				p.crashNodes(simdisk.ProcessCrash, p.listHomeNodes()...)
				commit.answerUnknown()
				p.stepInterceptor.Store(nil)

				// A second shop is in the payer's shard, and no intent of the failed shard holds it.
				otherShop := "{" + string(p.getKey(payerShard, "other shop")) + "}"
				newRead := func(keys ...string) []*onelogv1.Request {
					read := &onelogv1.Request{}
					for _, key := range keys {
						read.Operations = append(read.Operations, newOperation(request.Get, key, ""))
					}
					return []*onelogv1.Request{read}
				}
				scan := &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte(entries)}}
				waiting := map[string][]*onelogv1.Request{
					"scan": {scan}, "many scans": slices.Repeat([]*onelogv1.Request{scan}, 300), "get": {newGet([]byte(balance), linearizable)},
					"get of two keys": newRead(free, balance), "read of two shards": newRead(balance, otherShop),
					"read of the failed shard": newRead(free, otherShop, string(p.homeKey)),
					"debit": {{
						Operations:  []*onelogv1.Operation{{Type: request.Increment, Key: []byte(balance), Delta: -1}, newOperation(request.Put, string(payerKey), "refund")},
						Idempotency: &onelogv1.Idempotency{Key: []byte("debit")},
					}},
				}[name]
				stopWaiting := runInBackground(p.ctx, func(ctx context.Context) {
					var senders sync.WaitGroup
					defer senders.Wait()
					for clock.Sleep(ctx, 300*time.Millisecond) == nil {
						senders.Go(func() { leader.sendBatch(waiting, 2*txn.MaxWaitMs*time.Millisecond) })
					}
				})
				time.Sleep(txn.CallTimeout + 2*txn.MaxWaitMs*time.Millisecond)
				for range 10 {
					startTime := time.Now()
					p.requireOutcome(request.Applied, p.startRequest(append(newPayment(payerKey), newOperation(request.Put, free, ""), newDelta([]byte(otherShop), 1))...)())
					p.requireOutcome(request.Applied, leader.sendRequest(&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: payerKey}}, time.Second))
					require.Less(p.t, time.Since(startTime), normalLatencyLimit)
					time.Sleep(70 * time.Millisecond)
				}

				waitForRead := p.startMessage(newGet([]byte(balance), linearizable))
				stopWaiting()
				p.startNodes()
				p.requireOutcome(request.Applied, waitForRead())
			})
		})
	}
}
