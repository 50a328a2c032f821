package cluster

import (
	"fmt"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// stuckAgeMs is above the time in which a home elects a leader.
const stuckAgeMs = 10_000

// StuckTransaction is the oldest part of a transaction whose outcome a shard has not learned.
type StuckTransaction struct {
	AgeMs       uint64 `json:"age_ms"`
	HomeShardID uint32 `json:"home_shard_id"`
	// Key is quoted, and the first of the part.
	Key string `json:"key"`
	// IntentCount counts all undecided parts of the shard.
	IntentCount uint32 `json:"intent_count"`
}

func (s *ShardStatus) addPaymentStatus(leader *nodev1.ReplicaStatus) {
	if len(leader.BlockedExpiryKey) > 0 {
		s.BlockedExpiryKey = fmt.Sprintf("%q", leader.BlockedExpiryKey)
	}
	if len(leader.SuspendedExpiryKey) > 0 {
		s.SuspendedExpiryKey = fmt.Sprintf("%q", leader.SuspendedExpiryKey)
	}
	if leader.OldestIntentAgeMs >= stuckAgeMs {
		s.StuckTransaction = &StuckTransaction{leader.OldestIntentAgeMs, leader.OldestIntentHomeShardId, fmt.Sprintf("%q", leader.OldestIntentKey), leader.IntentCount}
	}
}

// warnAboutShards returns no problem unless a shard is affected. summaryFormat takes their count.
func (s *Status) warnAboutShards(summaryFormat, advice string, isAffected func(ShardStatus) bool) []Problem {
	affected := slices.DeleteFunc(slices.Clone(s.Shards), func(shard ShardStatus) bool { return !isAffected(shard) })
	problems := describeShards(SeverityWarning, getShardIDs(affected), summaryFormat)
	for index := range problems {
		problems[index].Advice = advice
	}
	return problems
}

// listPaymentProblems describes the work of the shards that holds money back.
func (s *Status) listPaymentProblems() []Problem {
	return slices.Concat(
		s.warnAboutShards("a transaction is stuck on %s",
			`Requests for its keys are refused until its home shard answers, or after a recovery until "onelog resume --end-parts". See stuck_transaction in "onelog status --json --shards".`,
			func(shard ShardStatus) bool { return shard.StuckTransaction != nil }),
		s.warnAboutShards("on_expiry cannot apply on %s",
			`A counter that it increments is no integer or would overflow. "onelog status --json --shards" names the record as blocked_expiry_key.`,
			func(shard ShardStatus) bool { return shard.BlockedExpiryKey != "" }),
		s.warnAboutShards("overdue on_expiry is suspended on %s",
			`Finish all imports, or after a restore or a recovery reconcile the payments. Then run "onelog resume".`,
			func(shard ShardStatus) bool { return shard.SuspendedExpiryKey != "" }),
	)
}
