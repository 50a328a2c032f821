package bench

import (
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// requestBuffer holds one request at a time. A goroutine builds all its requests
// in one, which therefore stays in its CPU's cache.
type requestBuffer struct {
	request           onelogv1.Request
	operations        [maxTransferAccountCount]onelogv1.Operation
	operationPointers [maxTransferAccountCount]*onelogv1.Operation
	scan              onelogv1.ScanRequest
	idempotency       onelogv1.Idempotency
	keys              [maxTransferAccountCount][56]byte
	idempotencyKey    [32]byte
	value             []byte
	minBalance        int64
}

// getKey returns the first key or the scan prefix.
func (b *requestBuffer) getKey() []byte { return b.operations[0].Key }

// buildRequest replaces b.request with the request of c.
func (b *requestBuffer) buildRequest(c *call) {
	data, first := &c.load.dataset, &b.operations[0]
	b.operationPointers[0], b.operationPointers[1] = first, &b.operations[1]
	b.request = onelogv1.Request{Operations: b.operationPointers[:1]}
	*first = onelogv1.Operation{Type: request.Get}
	switch c.kind {
	case changeBalance:
		b.buildIncrement(c)
	case replaceHold:
		b.value = fillValue(b.value, c.stamp, c.load.holdSize)
		first.Type, first.Value = request.Put, b.value
		first.Condition, first.ExpectedVersion = onelogv1.Condition_CONDITION_VERSION, c.hold.version
		if c.isProbe {
			first.ExpectedVersion++
		}
		fallthrough
	case readHold:
		first.Key = data.appendHoldKey(b.keys[0][:0], c.rank, c.hold.number)
	case createToken:
		b.buildTokenPut(c, 0, c.stamp)
	case authorizePayment:
		b.buildIncrement(c)
		b.buildTokenPut(c, 1, c.stamp)
		tokenKey := b.operations[1].Key
		b.idempotency = onelogv1.Idempotency{Key: tokenKey[len(tokenKey)-16:], RetentionMs: b.operations[1].TtlMs}
		b.request.Operations, b.request.Idempotency = b.operationPointers[:2], &b.idempotency
	case placeHold, captureHold, voidHold, creditMerchant:
		b.buildFlowWrite(c)
	case transferMoney:
		b.buildTransfer(c)
	case authorizeExpiring:
		b.buildExpiringAuthorization(c)
	case captureExpiring, voidExpiring:
		b.buildExpiringRelease(c)
	case readBalance:
		first.Key = data.appendBalanceKey(b.keys[0][:0], c.rank)
	case readRecord:
		first.Key = data.appendRecordKey(b.keys[0][:0], c.rank, 0)
	case scanRecords:
		first.Key = data.appendRecordPrefix(b.keys[0][:0], c.rank)
		b.scan = onelogv1.ScanRequest{Prefix: first.Key, Limit: uint32(c.load.RecordCount)}
		b.request.Operations, b.request.Scan = nil, &b.scan
	}
	if c.load.isKeyed && c.kind.isWrite() {
		b.setRandomIdentity(c)
	}
}

func (b *requestBuffer) buildIncrement(c *call) {
	operation := &b.operations[0]
	operation.Type, operation.Delta = request.Increment, c.delta
	operation.Key = c.load.dataset.appendBalanceKey(b.keys[0][:0], c.rank)
	if c.isProbe {
		operation.Delta = -overdraft
	}
	if operation.Delta < 0 {
		operation.Min = &b.minBalance
	}
}

func (b *requestBuffer) buildTokenPut(c *call, index int, valueStamp uint64) {
	b.value = fillValue(b.value, valueStamp, c.load.getTokenSize(valueStamp))
	b.operations[index] = onelogv1.Operation{
		Type:      request.Put,
		Key:       c.load.dataset.appendTokenKey(b.keys[index][:0], c.rank, c.stamp),
		Value:     b.value,
		TtlMs:     uint64(c.load.TokenTTL.Milliseconds()),
		Condition: onelogv1.Condition_CONDITION_ABSENT,
	}
}
