package security

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Each certificate gets accessBurstSize lines of one message, and then one per accessInterval.
	accessBurstSize = 30
	accessInterval  = 10 * time.Second
	// maxAccessKeyCount bounds the limiters. Further certificates share one.
	maxAccessKeyCount = 4096
)

// AccessLog logs events by certificate. Its rate limit is per certificate and message, so that no caller hides
// another's lines. A nil AccessLog logs nothing.
type AccessLog struct {
	logger   *slog.Logger
	mutex    sync.Mutex
	limiters map[accessKey]*accessLimiter
	// pruneTime is when unused limiters were last removed.
	pruneTime time.Time
}

type accessKey struct{ message, serialNumber string }

type accessLimiter struct {
	*rate.Limiter
	suppressedCount uint64
}

// NewAccessLog returns a log that writes to logger.
func NewAccessLog(logger *slog.Logger) *AccessLog {
	return &AccessLog{logger: logger, limiters: make(map[accessKey]*accessLimiter)}
}

// LogEvent logs nothing for a caller without TLS. attributes must contain no key or value of a user.
func (l *AccessLog) LogEvent(message string, principal *Principal, address string, attributes ...slog.Attr) {
	if l == nil || principal.SerialNumber == nil {
		return
	}
	l.LogLimited(message, principal, append([]slog.Attr{slog.String("principal", principal.Name), slog.String("address", address)}, attributes...)...)
}

// LogLimited logs attributes and the certificate's serial number, unless the rate limit is exceeded.
func (l *AccessLog) LogLimited(message string, principal *Principal, attributes ...slog.Attr) {
	if l == nil || principal.SerialNumber == nil {
		return
	}
	key := accessKey{message, string(principal.SerialNumber.Bytes())}
	suppressedCount, isAllowed := l.admitEvent(key, time.Now())
	if !isAllowed {
		return
	}
	attributes = append(attributes, slog.String("serial_number", fmt.Sprintf("%X", key.serialNumber)))
	if suppressedCount > 0 {
		attributes = append(attributes, slog.Uint64("suppressed_count", suppressedCount))
	}
	l.logger.LogAttrs(context.Background(), slog.LevelInfo, message, attributes...)
}

func (l *AccessLog) admitEvent(key accessKey, now time.Time) (suppressedCount uint64, isAllowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.limiters) >= maxAccessKeyCount && now.Sub(l.pruneTime) >= accessInterval {
		l.pruneTime = now
		for other, limiter := range l.limiters {
			if limiter.TokensAt(now) >= accessBurstSize {
				delete(l.limiters, other)
			}
		}
	}
	if l.limiters[key] == nil && len(l.limiters) >= maxAccessKeyCount {
		key = accessKey{}
	}
	limiter := l.limiters[key]
	if limiter == nil {
		limiter = &accessLimiter{Limiter: rate.NewLimiter(rate.Every(accessInterval), accessBurstSize)}
		l.limiters[key] = limiter
	}
	isAllowed = limiter.AllowN(now, 1)
	if !isAllowed {
		limiter.suppressedCount++
		return 0, false
	}
	suppressedCount, limiter.suppressedCount = limiter.suppressedCount, 0
	return suppressedCount, true
}
