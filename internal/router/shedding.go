package router

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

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

func (l *link) getShedder(isRead bool, slot uint16) *shedder {
	if isRead {
		return &l.readShedder
	}
	if l.hotShedder.permille.Load() != 0 && l.hotSlot.Load() == uint32(slot) {
		return &l.hotShedder
	}
	return &l.writeShedder
}

func (l *link) adoptShedding(batch *onelogv1.ResponseBatch) {
	if batch.ShedReadPermille|batch.ShedWritePermille|batch.ShedHotPermille == 0 && !l.isShedding() && l.hotShedder.permille.Load() == 0 {
		return
	}
	l.shedExpiresAt.Store(int64(l.router.getNow() + admission.ShedLifetime))
	l.hotSlot.Store(batch.HotSlot)
	l.hotShedder.permille.Store(min(batch.ShedHotPermille, admission.MaxShedPermille))
	l.readShedder.permille.Store(min(batch.ShedReadPermille, admission.MaxShedPermille))
	l.writeShedder.permille.Store(min(batch.ShedWritePermille, admission.MaxShedPermille))
}

// shedCall reports whether a new call must be refused, and counts it. It is false for a nil link.
func (l *link) shedCall(ctx context.Context, isRead bool, slot uint16) (isShed bool) {
	if l == nil {
		return false
	}
	s := l.getShedder(isRead, slot)
	permille := s.permille.Load()
	if permille == 0 {
		return false
	}
	// A node that owes responses will renew the ratio, and needs it most when they are late.
	if l.inFlight.count.Load() == 0 && l.router.getNow() >= time.Duration(l.shedExpiresAt.Load()) {
		s.permille.CompareAndSwap(permille, 0)
		return false
	}
	if rand.Uint32N(1000) >= permille || l.router.config.IsForwarder && ctx.Value(lightKey{}) != nil {
		return false
	}
	s.unreportedCount.Add(1)
	return true
}

// isShedding omits a hot slot, because a pause between batches would delay the other keys.
func (l *link) isShedding() bool {
	return l.writeShedder.permille.Load() != 0 || l.readShedder.permille.Load() != 0
}

func (l *link) appendShedCounts(buffer []byte) []byte {
	buffer = l.writeShedder.appendCount(buffer, rpc.BatchShedWriteCountField)
	buffer = l.readShedder.appendCount(buffer, rpc.BatchShedReadCountField)
	return l.hotShedder.appendCount(buffer, rpc.BatchShedHotCountField)
}

func (s *shedder) appendCount(buffer []byte, field protowire.Number) []byte {
	if s.unreportedCount.Load() != 0 {
		buffer = appendVarintField(buffer, field, uint64(s.unreportedCount.Swap(0)))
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
func (s *shard) admitCall(ctx context.Context, isRead bool, slot uint16) (failure *onelogv1.Error) {
	switch {
	case s.isFull():
		failure = request.NewRefusalError(request.ReasonClientMemory, s.router.fullMessage)
	case s.getLastLink(isRead).Load().shedCall(ctx, isRead, slot):
		failure = newShedError()
	default:
		return nil
	}
	s.router.overloadCount.Add(1)
	return failure
}
