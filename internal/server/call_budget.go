package server

import (
	"context"
	"sync"
	"unique"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// maxShareRatio is the ratio of what one certificate may hold to what it must leave free.
const maxShareRatio = 7

// callBudget bounds the goroutines and receive windows of gRPC calls, and the messages of a chargedStream. It never waits.
// A stream can stay open for ever, so each certificate leaves an eighth of what the others do not hold.
type callBudget struct {
	limit int64

	mutex     sync.Mutex
	usedBytes int64
	// bytesByCertificate has no entry of 0.
	bytesByCertificate map[unique.Handle[string]]int64
}

func newCallBudget(limit int64) *callBudget {
	return &callBudget{limit: limit, bytesByCertificate: map[unique.Handle[string]]int64{}}
}

// callAccount is one certificate's part of a callBudget. All callers without TLS have the same.
type callAccount struct {
	budget *callBudget
	// certificate is the signed part, which identifies it.
	certificate unique.Handle[string]
}

// getAccount takes the context of a gRPC call.
func (b *callBudget) getAccount(ctx context.Context) callAccount {
	remote, _ := peer.FromContext(ctx)
	if info, isTLS := remote.AuthInfo.(credentials.TLSInfo); isTLS && len(info.State.PeerCertificates) > 0 {
		return callAccount{budget: b, certificate: unique.Make(string(info.State.PeerCertificates[0].RawTBSCertificate))}
	}
	return callAccount{budget: b}
}

// TryAcquire takes size bytes, unless that would exceed the certificate's share.
func (a callAccount) TryAcquire(size int64) bool {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.bytesByCertificate[a.certificate]+size > maxShareRatio*(b.limit-b.usedBytes-size) {
		return false
	}
	a.addUsage(size)
	return true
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
