package backup

import (
	"time"

	"github.com/dorellpay/onelog/internal/cluster/planner"
)

// Two recoveries on nodes that do not reach each other know nothing of each other's versions. The time
// orders them. They have no survivor in common, so a survivor's node ID separates those of the same time.

const (
	versionSlotCount = 1 << 14
	// versionsPerSecond leaves a RecoveryGap to each slot.
	versionsPerSecond = versionSlotCount * planner.RecoveryGap
	// maxVersionSeconds keeps a wrong clock from overflowing a version.
	maxVersionSeconds = 1 << 33
)

// getVersionSlot returns a number below versionSlotCount that is derived from the first running node.
func (s *recoverySurvey) getVersionSlot() uint64 {
	for _, descriptor := range s.Topology.Nodes {
		if planner.IsServing(descriptor, s.Statuses[descriptor.Id]) {
			return uint64(descriptor.Id) % versionSlotCount
		}
	}
	return 0
}

// raiseVersion returns the version that a recovery gives to a membership or topology. It exceeds
// highestKnown by RecoveryGap or more, and differs by as much from the result for any other slot.
func raiseVersion(highestKnown uint64, now time.Time, slot uint64) uint64 {
	seconds := max(uint64(min(max(now.Unix(), 0), maxVersionSeconds)), (highestKnown+planner.RecoveryGap)/versionsPerSecond+1)
	return seconds*versionsPerSecond + slot*planner.RecoveryGap
}

// computeRecoveredCounter also skips the record versions that followed an earlier recovery from another copy of the shard.
// The rounding removes the difference between the copies, and a shard assigns fewer than one version per microsecond.
func computeRecoveredCounter(lastVersion uint64, now time.Time, slot uint64) uint64 {
	return SkipLostVersions(lastVersion) + slot*VersionGap + uint64(max(now.UnixMicro(), 0))
}
