package bench

import (
	"maps"
	"slices"
)

// callKind is a type of request. The writes come first.
type callKind uint8

const (
	changeBalance callKind = iota
	replaceHold
	createToken
	authorizePayment
	placeHold
	captureHold
	voidHold
	creditMerchant
	transferMoney
	authorizeExpiring
	captureExpiring
	voidExpiring
	readBalance
	readHold
	readRecord
	scanRecords
	callKindCount
)

func (k callKind) isWrite() bool { return k < readBalance }

const (
	zipfExponent     = 0.99
	defaultKeyCount  = 10_000_000
	defaultHoldSize  = 200
	defaultTokenSize = 100
	// An authorization stores a response of a uniformly drawn size.
	minResponseSize = 100
	maxResponseSize = 4000
)

// workload is a mix of requests. Changing one makes its results incomparable.
type workload struct {
	weights            [callKindCount]uint32
	uniform, singleKey bool
	// isKeyed gives each write an idempotency key.
	isKeyed bool
	// hasFlows makes each arrival a flow from firstStep on, whose steps weights counts.
	hasFlows  bool
	firstStep callKind
	// conservesMoney is set if no request changes the sum of the balances, once all holds have ended.
	conservesMoney, hasHotAccount bool
	// sharedDelta, unless 0, is what every transfer adds to the account with hotRank.
	sharedDelta         int64
	minKeyCount         uint64
	defaultClientCount  int
	defaultKeyCount     uint64
	defaultRecordCount  int
	holdSize, tokenSize int
}

var paymentWeights = [callKindCount]uint32{changeBalance: 2, replaceHold: 1, createToken: 1, readBalance: 1}

var workloads = map[string]workload{
	"payments": {weights: paymentWeights, defaultKeyCount: defaultKeyCount, holdSize: defaultHoldSize, tokenSize: defaultTokenSize},
	"uniform":  {weights: paymentWeights, defaultKeyCount: defaultKeyCount, holdSize: defaultHoldSize, tokenSize: defaultTokenSize, uniform: true},
	"keyed":    {weights: paymentWeights, defaultKeyCount: defaultKeyCount, holdSize: defaultHoldSize, tokenSize: defaultTokenSize, isKeyed: true},
	"read-heavy": {
		weights:         [callKindCount]uint32{changeBalance: 2, replaceHold: 1, createToken: 1, readBalance: 76},
		defaultKeyCount: defaultKeyCount, holdSize: defaultHoldSize, tokenSize: defaultTokenSize,
	},
	"authorize":   {weights: [callKindCount]uint32{authorizePayment: 1}, defaultKeyCount: defaultKeyCount, tokenSize: maxResponseSize},
	"services":    {weights: flowWeights, hasFlows: true, firstStep: readBalance, defaultClientCount: 300, defaultKeyCount: defaultKeyCount, tokenSize: meanMixedSize},
	"hot-key":     {weights: [callKindCount]uint32{changeBalance: 1}, singleKey: true},
	"large-value": {weights: [callKindCount]uint32{replaceHold: 4, readHold: 1}, defaultKeyCount: 1000, holdSize: 100 << 10},
	"read-only":   {weights: [callKindCount]uint32{readBalance: 1}, defaultKeyCount: defaultKeyCount},
	"scan":        {weights: [callKindCount]uint32{scanRecords: 1}, defaultKeyCount: 100_000, defaultRecordCount: 20},
	"transfer":    {weights: [callKindCount]uint32{transferMoney: 1}, conservesMoney: true, minKeyCount: 2, defaultKeyCount: defaultKeyCount},
	"transfer-hot": {
		weights: [callKindCount]uint32{transferMoney: 1}, conservesMoney: true, hasHotAccount: true, minKeyCount: 3, defaultKeyCount: defaultKeyCount,
	},
	"transfer-fee":    newSplitWorkload(1),
	"transfer-rebate": newSplitWorkload(-1),
	"hold": {
		weights: expiringHoldWeights, hasFlows: true, firstStep: authorizeExpiring, conservesMoney: true,
		defaultKeyCount: defaultKeyCount, tokenSize: defaultTokenSize,
	},
}

func newSplitWorkload(sharedDelta int64) workload {
	return workload{
		weights: [callKindCount]uint32{transferMoney: 1}, conservesMoney: true, uniform: true, sharedDelta: sharedDelta,
		minKeyCount: maxTransferAccountCount, defaultKeyCount: defaultKeyCount,
	}
}

// GetWorkloadNames returns the valid values of Config.Workload.
func GetWorkloadNames() []string { return slices.Sorted(maps.Keys(workloads)) }

func (w *workload) sumWeights() (writes, reads uint32) {
	for kind, weight := range w.weights {
		if callKind(kind).isWrite() {
			writes += weight
		} else {
			reads += weight
		}
	}
	return writes, reads
}

func (w *workload) isReadOnly() bool {
	writes, _ := w.sumWeights()
	return writes == 0
}

// GetDefaultClientCount returns the number of Go clients that a workload is defined for.
func GetDefaultClientCount(workloadName string) int {
	return max(workloads[workloadName].defaultClientCount, 1)
}

// getArrivalRate converts Config.Rate to requests, or flows, per second.
func (w *workload) getArrivalRate(rate float64) float64 {
	writes, reads := w.sumWeights()
	if w.hasFlows {
		return rate * float64(w.weights[w.firstStep]) / float64(writes)
	}
	if reads > writes {
		return rate
	}
	return rate * float64(writes+reads) / float64(writes)
}

// buildKindTable repeats each kind of arrival by its weight, for a uniform draw.
func (w *workload) buildKindTable() []callKind {
	if w.hasFlows {
		return []callKind{w.firstStep}
	}
	var table []callKind
	for kind, weight := range w.weights {
		table = append(table, slices.Repeat([]callKind{callKind(kind)}, int(weight))...)
	}
	return table
}
