package router

import (
	"sync/atomic"
	"time"
)

const (
	// A wait is slow from roundTripFactor times the path's round trip, which allows for a retransmission.
	roundTripFactor = 4
	// maxSlowdown bounds the factor by which a slow path extends the timeouts of a ping.
	maxSlowdown = 16
	// roundTripLifetime ends a round trip that no answer has renewed.
	roundTripLifetime = 10 * time.Second
	// answerDelayLifetime is how long a link's answerDelay counts toward tailDelay.
	answerDelayLifetime = 3 * time.Second
	// While no link answers, one link per unprovenInterval is taken for failed, and all are after maxUnprovenTime.
	unprovenInterval, maxUnprovenTime = 2500 * time.Millisecond, 10 * time.Second
)

// pathMonitor tells a failed node from a delay that all links share, such as a queue at this machine's network interface.
// Pings, searches and handshakes would only lengthen that queue. It takes no lock, and a race costs one sample.
//
// Invariants:
//   - A link is taken for failed only after another has answered a later message. A shared queue cannot cause that order.
//     The exception is for a path that answers nothing, because only a new connection then shows that it has returned.
//   - Only a link that was pinged raises roundTrip, because a node that is slow to commit answers pings at once. Any link lowers it.
//   - tailDelay is 0 unless most links have answered a ping late, so a minority of slow nodes delays no detection.
type pathMonitor struct {
	// provenAt is when the latest message that has an answer was sent.
	provenAt, roundTrip atomic.Int64
	// tailDelay is the second highest answerDelay of the links. A full queue drops packets, so each connection
	// waits for its own retransmissions, while roundTrip measures the one that has lost nothing.
	tailDelay atomic.Int64
	// silentAt is when a ping was last overdue without a later answer, and unprovenAt when such a link was last taken for
	// failed. Both belong to the sweeps, and are 0 at first.
	silentAt, unprovenAt time.Duration
}

func (p *pathMonitor) addAnswer(sentAt, now time.Duration, wasPinged bool) {
	if int64(sentAt) <= p.provenAt.Load() {
		return
	}
	if roundTrip := p.getLatestRoundTrip(now); wasPinged || now-sentAt < roundTrip {
		p.roundTrip.Store(int64(now - sentAt))
	} else if roundTrip == 0 && p.roundTrip.Load() != 0 {
		p.roundTrip.Store(0)
	}
	p.provenAt.Store(int64(sentAt))
}

// recordAnswerDelay requires l.mutex. sentAt is 0 if the answered message is unknown.
func (l *link) recordAnswerDelay(sentAt, now time.Duration, wasPinged bool) {
	if wasPinged && now-time.Duration(l.pingSentAt.Load()) >= pingTimeout {
		l.lateAnswerAt.Store(int64(now))
	}
	// Even on a link that loses packets most answers are fast, so a lower delay replaces only an old one.
	isOld := now-time.Duration(l.answerDelayAt.Load()) >= answerDelayLifetime/2
	if delay := int64(now - sentAt); sentAt != 0 && (isOld || delay > l.answerDelay.Load()) {
		l.answerDelay.Store(delay)
		l.answerDelayAt.Store(int64(now))
	}
}

// updateTailDelay belongs to the sweeps.
func (p *pathMonitor) updateTailDelay(links map[uint32]*link, now time.Duration) {
	isRecent := func(eventAt *atomic.Int64, lifetime time.Duration) bool {
		return eventAt.Load() != 0 && now-time.Duration(eventAt.Load()) < lifetime
	}
	var answeringCount, lateCount int
	var highestDelay, secondDelay int64
	for _, l := range links {
		if isRecent(&l.receivedAt, roundTripLifetime) {
			answeringCount++
		}
		if !isRecent(&l.lateAnswerAt, roundTripLifetime) {
			continue
		}
		if lateCount++; isRecent(&l.answerDelayAt, answerDelayLifetime) {
			delay := l.answerDelay.Load()
			highestDelay, secondDelay = max(highestDelay, delay), max(secondDelay, min(highestDelay, delay))
		}
	}
	if 2*lateCount <= answeringCount {
		secondDelay = 0
	}
	p.tailDelay.Store(secondDelay)
}

func (p *pathMonitor) getRoundTrip(now time.Duration) time.Duration {
	return max(p.getLatestRoundTrip(now), time.Duration(p.tailDelay.Load()))
}

func (p *pathMonitor) getLatestRoundTrip(now time.Duration) time.Duration {
	if roundTrip := time.Duration(p.roundTrip.Load()); now-time.Duration(p.provenAt.Load()) < roundTrip+roundTripLifetime {
		return roundTrip
	}
	return 0
}

// extendDelay returns the wait after which an answer is late, which is delay on a fast path.
func (p *pathMonitor) extendDelay(delay, now time.Duration) time.Duration {
	return max(delay, roundTripFactor*p.getRoundTrip(now))
}

// getSlowdown returns the factor, from 1 to maxSlowdown, by which silence counts less.
func (p *pathMonitor) getSlowdown(now time.Duration) float64 {
	return min(float64(p.extendDelay(pingDelay, now))/float64(pingDelay), maxSlowdown)
}

// getBatchDelay returns 0, or on a slow path the time for which a request waits for others while its link has unanswered ones.
// The packets then fall as the queue grows. With one per request, it would drain only at the rate of the path's spare capacity.
func (r *Router) getBatchDelay() time.Duration {
	if max(r.path.roundTrip.Load(), r.path.tailDelay.Load()) < int64(pingDelay) {
		return 0
	}
	return r.path.getRoundTrip(r.getNow()) / roundTripFactor
}

// confirmFailure reports whether a link whose ping of pingSentAt is overdue may be taken for failed.
func (p *pathMonitor) confirmFailure(pingSentAt, now time.Duration) bool {
	switch {
	case now-pingSentAt >= maxUnprovenTime:
		return true
	case p.provenAt.Load() >= int64(pingSentAt):
		// After the whole path has lost packets, TCP's backoff holds each connection for up to as long again.
		return p.silentAt < pingSentAt || now-p.silentAt > min(p.silentAt-pingSentAt, unprovenInterval)+unusableTimeout
	}
	if p.silentAt = now; p.unprovenAt != 0 && now-p.unprovenAt < unprovenInterval {
		return false
	}
	p.unprovenAt = now
	return true
}
