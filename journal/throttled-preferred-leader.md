---
kind: bug
area: overload
status: current
---
# A preferred leader never got its shard while all replicas were throttled

**Found by** fault seed 607248. Another node won the first election, and still led after two minutes without any fault.

**Cause.** A memtable budget of 16 KiB throttled every replica at each flush. A preferred member earns its return in ticks, and lost two for each in which it was throttled, so it earned nothing from a third of the time on. The leader was throttled about as often.

**Fix.** A tick in which the leader is throttled too costs nothing. A transfer is safe at any time, and still needs a target that is not throttled. The seed passes with only this change.

**Cost and limit.** A load that throttles all replicas can cause more transfers. A member that is throttled much more often than its leader, or always at other times, still does not lead.

**Test.** `TestPreferredMember_LeadsAgainIfTheLeaderIsThrottledAsOften`.
