package request

import (
	"strings"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Short names for the refusal reasons.
const (
	ReasonShardLimit        = onelogv1.RefusalReason_REFUSAL_REASON_SHARD_LIMIT
	ReasonShardBacklog      = onelogv1.RefusalReason_REFUSAL_REASON_SHARD_BACKLOG
	ReasonWorkerLimit       = onelogv1.RefusalReason_REFUSAL_REASON_WORKER_LIMIT
	ReasonScanLimit         = onelogv1.RefusalReason_REFUSAL_REASON_SCAN_LIMIT
	ReasonThrottled         = onelogv1.RefusalReason_REFUSAL_REASON_THROTTLED
	ReasonFlushRate         = onelogv1.RefusalReason_REFUSAL_REASON_FLUSH_RATE
	ReasonSessionLimit      = onelogv1.RefusalReason_REFUSAL_REASON_SESSION_LIMIT
	ReasonNodeMemory        = onelogv1.RefusalReason_REFUSAL_REASON_NODE_MEMORY
	ReasonClientMemory      = onelogv1.RefusalReason_REFUSAL_REASON_CLIENT_MEMORY
	ReasonClientBacklog     = onelogv1.RefusalReason_REFUSAL_REASON_CLIENT_BACKLOG
	ReasonNoMajority        = onelogv1.RefusalReason_REFUSAL_REASON_NO_MAJORITY
	ReasonCommitStalled     = onelogv1.RefusalReason_REFUSAL_REASON_COMMIT_STALLED
	ReasonLeaderChange      = onelogv1.RefusalReason_REFUSAL_REASON_LEADER_CHANGE
	ReasonNoClusterTime     = onelogv1.RefusalReason_REFUSAL_REASON_NO_CLUSTER_TIME
	ReasonReadFailed        = onelogv1.RefusalReason_REFUSAL_REASON_READ_FAILED
	ReasonNotJoined         = onelogv1.RefusalReason_REFUSAL_REASON_NOT_JOINED
	ReasonIncompleteRequest = onelogv1.RefusalReason_REFUSAL_REASON_INCOMPLETE_REQUEST
	ReasonConnectionFailed  = onelogv1.RefusalReason_REFUSAL_REASON_CONNECTION_FAILED
	ReasonClientClosed      = onelogv1.RefusalReason_REFUSAL_REASON_CLIENT_CLOSED
	ReasonAbandoned         = onelogv1.RefusalReason_REFUSAL_REASON_ABANDONED
	ReasonDiskFull          = onelogv1.RefusalReason_REFUSAL_REASON_DISK_FULL
	ReasonNodeBacklog       = onelogv1.RefusalReason_REFUSAL_REASON_NODE_BACKLOG
	ReasonKeyLocked         = onelogv1.RefusalReason_REFUSAL_REASON_KEY_LOCKED
	ReasonParticipantFailed = onelogv1.RefusalReason_REFUSAL_REASON_PARTICIPANT_FAILED

	// ReasonCount exceeds every reason of this release.
	ReasonCount = ReasonParticipantFailed + 1
)

// GetReasonCode returns the error code that goes with reason.
func GetReasonCode(reason onelogv1.RefusalReason) onelogv1.ErrorCode {
	switch reason {
	case ReasonShardLimit, ReasonShardBacklog, ReasonWorkerLimit, ReasonScanLimit, ReasonFlushRate,
		ReasonSessionLimit, ReasonNodeMemory, ReasonClientMemory, ReasonClientBacklog, ReasonAbandoned, ReasonDiskFull, ReasonNodeBacklog:
		return onelogv1.ErrorCode_ERROR_CODE_OVERLOADED
	default:
		return onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE
	}
}

// NewRefusalError is the only constructor of overloaded and unavailable errors, so that each has a reason.
func NewRefusalError(reason onelogv1.RefusalReason, message string) *onelogv1.Error {
	return &onelogv1.Error{Code: GetReasonCode(reason), Reason: reason, Message: strings.ToValidUTF8(message, "?")}
}

// FormatReason returns the short name of reason, such as "no_majority", or "" if it is unspecified.
func FormatReason(reason onelogv1.RefusalReason) string {
	if reason == onelogv1.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(reason.String(), "REFUSAL_REASON_"))
}

// NewAbandonedError returns the error of a request that is dropped because nobody waits for it.
func NewAbandonedError() *onelogv1.Error {
	return NewRefusalError(ReasonAbandoned, "the request's timeout passed, or its caller disconnected, before it could start")
}
