package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The keys of a partition. Counters only receive increments, so that their
// final values are sums. The lease is written once, with a TTL.
const (
	balanceKey = iota
	totalKey
	firstHoldKey
	secondHoldKey
	leaseKey
	// modelKeyCount is the number of keys that the linearizability model covers.
	modelKeyCount = leaseKey
	// scannedPrefix selects the model's keys.
	scannedPrefix = "/record/"
)

// keySuffixes lists the model's keys in scan order.
var keySuffixes = [...]string{
	balanceKey:    scannedPrefix + "counter/balance",
	totalKey:      scannedPrefix + "counter/total",
	firstHoldKey:  scannedPrefix + "hold/1",
	secondHoldKey: scannedPrefix + "hold/2",
	leaseKey:      "/lease",
}

// getKeyIndex returns the index of key in keySuffixes, or -1.
func getKeyIndex(key []byte) int {
	for index, suffix := range keySuffixes {
		if bytes.HasSuffix(key, []byte(suffix)) {
			return index
		}
	}
	return -1
}

// partition generates the requests of one partition key.
type partition struct {
	name       string
	callCount  int
	writeCount int
	// unknownCount is the number of writes whose first attempt had an unknown outcome.
	unknownCount int
	// lastSeen holds the latest result of each key. A conditional write uses
	// only versions that a response has revealed; the model relies on that.
	lastSeen [len(keySuffixes)]struct {
		version uint64
		value   []byte
	}
}

func (p *partition) getKey(keyIndex int) []byte {
	return []byte("{" + p.name + "}" + keySuffixes[keyIndex])
}

func (p *partition) newGet(keyIndex int) *onelogv1.Operation {
	return &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET, Key: p.getKey(keyIndex)}
}

func (p *partition) newIncrement(keyIndex int, random *rand.Rand) *onelogv1.Operation {
	operation := &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_INCREMENT, Key: p.getKey(keyIndex)}
	if keyIndex == totalKey {
		operation.Delta = 1 + random.Int64N(1_000_000)
		return operation
	}
	operation.Delta, operation.Min, operation.Max = 1+random.Int64N(1000), new(int64(0)), new(int64(5000))
	if random.IntN(5) < 2 {
		operation.Delta = -operation.Delta
	}
	return operation
}

// newPut returns a put of a value that no other write of the partition has.
func (p *partition) newPut(keyIndex int, random *rand.Rand, maxValueSize int) *onelogv1.Operation {
	value := fmt.Sprintf("write %d%s", p.writeCount, strings.Repeat(".", random.IntN(maxValueSize)))
	return &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_PUT, Key: p.getKey(keyIndex), Value: []byte(value)}
}

// newHoldWrite returns a put or delete with a random condition.
func (p *partition) newHoldWrite(keyIndex int, random *rand.Rand, maxValueSize int) *onelogv1.Operation {
	operation := p.newPut(keyIndex, random, maxValueSize)
	conditionCount := int32(onelogv1.Condition_CONDITION_VALUE) + 1
	if random.IntN(5) == 0 {
		operation.Type, operation.Value = onelogv1.OperationType_OPERATION_TYPE_DELETE, nil
		conditionCount--
	}
	operation.Condition = onelogv1.Condition(random.Int32N(conditionCount))
	switch operation.Condition {
	case onelogv1.Condition_CONDITION_VERSION:
		operation.ExpectedVersion = p.lastSeen[keyIndex].version
	case onelogv1.Condition_CONDITION_VALUE:
		operation.ExpectedValue = p.lastSeen[keyIndex].value
	}
	return operation
}

// newWrite returns a write request without an identity. No transaction has a
// condition on a key that it has already written.
func (p *partition) newWrite(random *rand.Rand, maxValueSize int) *onelogv1.Request {
	p.writeCount++
	holdKey := firstHoldKey + random.IntN(2)
	var operations []*onelogv1.Operation
	switch choice := random.IntN(10); {
	case p.writeCount == 1:
		lease := p.newPut(leaseKey, random, maxValueSize)
		lease.TtlMs = uint64([...]time.Duration{time.Second, 3 * time.Second, 12 * time.Hour}[random.IntN(3)].Milliseconds())
		operations = append(operations, lease)
	case choice < 4:
		operations = append(operations, p.newIncrement(random.IntN(2), random))
	case choice < 8:
		operations = append(operations, p.newHoldWrite(holdKey, random, maxValueSize))
	default:
		operations = append(operations,
			p.newIncrement(totalKey, random), p.newIncrement(balanceKey, random),
			p.newHoldWrite(holdKey, random, maxValueSize), p.newGet(random.IntN(modelKeyCount)))
	}
	return &onelogv1.Request{Operations: operations}
}

func (p *partition) newRead(random *rand.Rand) *onelogv1.Request {
	consistency := [...]onelogv1.Consistency{
		onelogv1.Consistency_CONSISTENCY_LINEARIZABLE, onelogv1.Consistency_CONSISTENCY_LINEARIZABLE,
		onelogv1.Consistency_CONSISTENCY_FOLLOWER, onelogv1.Consistency_CONSISTENCY_FOLLOWER,
		onelogv1.Consistency_CONSISTENCY_STALE,
	}[random.IntN(5)]
	switch random.IntN(4) {
	case 0:
		return &onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: []byte("{" + p.name + "}" + scannedPrefix), Consistency: consistency}}
	case 1:
		return p.newFullRead(consistency)
	default:
		return &onelogv1.Request{Operations: []*onelogv1.Operation{p.newGet(random.IntN(len(keySuffixes)))}, Consistency: consistency}
	}
}

// newFullRead returns an atomic read of all keys.
func (p *partition) newFullRead(consistency onelogv1.Consistency) *onelogv1.Request {
	request := &onelogv1.Request{Consistency: consistency}
	for keyIndex := range keySuffixes {
		request.Operations = append(request.Operations, p.newGet(keyIndex))
	}
	return request
}

// observeResponse updates lastSeen.
func (p *partition) observeResponse(request *onelogv1.Request, response *onelogv1.Response) {
	if getConsistency(request) == onelogv1.Consistency_CONSISTENCY_STALE {
		return
	}
	for _, observed := range listObservations(request, response) {
		if keyIndex := getKeyIndex(observed.key); keyIndex >= 0 {
			p.lastSeen[keyIndex].version, p.lastSeen[keyIndex].value = observed.version, observed.value
		}
	}
}

func getConsistency(request *onelogv1.Request) onelogv1.Consistency {
	return max(request.Consistency, request.Scan.GetConsistency())
}
