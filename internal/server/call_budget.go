package server

import (
	"context"
	"crypto/tls"
	"sync"
	"unique"

	"google.golang.org/grpc/peer"
)

const (
	// maxShareRatio is the ratio of what one certificate may hold to what it must leave free.
	maxShareRatio = 7
	// minCallShare fits a stream with a small message, or four unary calls.
	minCallShare = 64 << 10
)

// certificateID is the signed part of a certificate. It is the zero value for all callers without TLS.
type certificateID = unique.Handle[string]

// getCertificateID takes nil without TLS.
func getCertificateID(state *tls.ConnectionState) certificateID {
	if state == nil || len(state.PeerCertificates) == 0 {
		return certificateID{}
	}
	return unique.Make(string(state.PeerCertificates[0].RawTBSCertificate))
}

func getCallCertificateID(ctx context.Context) certificateID {
	remote, _ := peer.FromContext(ctx)
	return getCertificateID(getTLSState(remote.AuthInfo))
}

// callBudget bounds the goroutines and receive windows of gRPC calls, and the messages of a chargedStream. It never waits.
// A stream can stay open for ever, so each certificate leaves an eighth of what the others do not hold.
// Each also gets minShare beyond the limit, so that no number of others can lock it out. The connections bound that excess.
type callBudget struct {
	limit, minShare int64

	mutex     sync.Mutex
	usedBytes int64
	// bytesByCertificate has no entry of 0.
	bytesByCertificate map[certificateID]int64
}

func newCallBudget(limit, minShare int64) *callBudget {
	return &callBudget{limit: limit, minShare: minShare, bytesByCertificate: map[certificateID]int64{}}
}

// callAccount is one certificate's part of a callBudget. All callers without TLS have the same.
type callAccount struct {
	budget      *callBudget
	certificate certificateID
}

// getAccount takes the context of a gRPC call.
func (b *callBudget) getAccount(ctx context.Context) callAccount {
	return callAccount{budget: b, certificate: getCallCertificateID(ctx)}
}

// TryAcquire takes size bytes, unless that would exceed the certificate's share.
func (a callAccount) TryAcquire(size int64) bool {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share, free := b.bytesByCertificate[a.certificate]+size, b.limit-b.usedBytes-size
	isAllowed := share <= max(maxShareRatio*free, b.minShare)
	if a.certificate == (certificateID{}) {
		// A node without TLS has no other callers.
		isAllowed = free >= 0
	}
	if isAllowed {
		a.addUsage(size)
	}
	return isAllowed
}

// Release returns size bytes.
func (a callAccount) Release(size int64) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.addUsage(-size)
}

// addUsage requires the mutex.
func (a callAccount) addUsage(delta int64) {
	b := a.budget
	b.usedBytes += delta
	if b.bytesByCertificate[a.certificate] += delta; b.bytesByCertificate[a.certificate] == 0 {
		delete(b.bytesByCertificate, a.certificate)
	}
}

func (b *callBudget) isOverHalfUsed() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes > b.limit/2
}
