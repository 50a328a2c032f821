package router

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// shedBatchInterval separates the batches for a node that asks for shedding. Small batches would spend its CPU on system calls.
const shedBatchInterval = 10 * time.Millisecond

// shedder refuses the share of a link's new reads, or writes, that its node has asked for. It takes no lock.
type shedder struct {
	// permille holds until link.shedExpiresAt, and then for as long as the link has unanswered attempts.
	permille atomic.Uint32
	// unreportedCount counts the calls that were shed since the last batch.
	unreportedCount atomic.Uint32
}

func newShedError() *onelogv1.Error {
	return request.NewRefusalError(request.ReasonClientBacklog, "requests arrive faster than the node finishes them, so it has asked this client to send fewer")
}

func (l *link) getShedder(isRead bool) *shedder {
	if isRead {
		return &l.readShedder
	}
	return &l.writeShedder
}

func (l *link) adoptShedding(batch *onelogv1.ResponseBatch) {
	if batch.ShedReadPermille|batch.ShedWritePermille|l.readShedder.permille.Load()|l.writeShedder.permille.Load() == 0 {
		return
	}
	l.shedExpiresAt.Store(int64(l.router.getNow() + admission.ShedLifetime))
	l.readShedder.permille.Store(min(batch.ShedReadPermille, admission.MaxShedPermille))
	l.writeShedder.permille.Store(min(batch.ShedWritePermille, admission.MaxShedPermille))
}

// shedCall reports whether a new call must be refused, and counts it. It is false for a nil link.
func (l *link) shedCall(isRead bool) (isShed bool) {
	if l == nil {
		return false
	}
	s := l.getShedder(isRead)
	permille := s.permille.Load()
	if permille == 0 {
		return false
	}
	// A node that owes responses will renew the ratio, and needs it most when they are late.
	if l.inFlight.count.Load() == 0 && l.router.getNow() >= time.Duration(l.shedExpiresAt.Load()) {
		s.permille.CompareAndSwap(permille, 0)
		return false
	}
	if rand.Uint32N(1000) >= permille {
		return false
	}
	s.unreportedCount.Add(1)
	return true
}

func (l *link) isShedding() bool {
	return l.writeShedder.permille.Load() != 0 || l.readShedder.permille.Load() != 0
}

func (l *link) appendShedCounts(buffer []byte) []byte {
	if l.writeShedder.unreportedCount.Load() != 0 {
		buffer = appendVarintField(buffer, rpc.BatchShedWriteCountField, uint64(l.writeShedder.unreportedCount.Swap(0)))
	}
	if l.readShedder.unreportedCount.Load() != 0 {
		buffer = appendVarintField(buffer, rpc.BatchShedReadCountField, uint64(l.readShedder.unreportedCount.Swap(0)))
	}
	return buffer
}

func (s *shard) getLastLink(isRead bool) *atomic.Pointer[link] {
	if isRead {
		return &s.lastReadLink
	}
	return &s.lastWriteLink
}

// admitCall returns the refusal of a new call, or nil. It takes no lock: a flood of refusals would keep responses from it.
func (s *shard) admitCall(isRead bool) (failure *onelogv1.Error) {
	switch {
	case s.isFull():
		failure = request.NewRefusalError(request.ReasonClientMemory, s.router.fullMessage)
	case s.getLastLink(isRead).Load().shedCall(isRead):
		failure = newShedError()
	default:
		return nil
	}
	s.router.overloadCount.Add(1)
	return failure
}
