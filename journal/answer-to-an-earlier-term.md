---
kind: bug
area: replication
status: current
---
# A follower's answer to an earlier term started a snapshot

**Found by** a random case of `TestFollowLeader_MatchesTheLibraryUnderLossElectionsAndRestarts`, whose host sends no snapshots and panicked.

**Cause.** A replica answers a leader's message of an earlier term with an append response that has its own term and the index 0. If the same node leads that term too, and still probes the follower, its match index is 0 as well.
It took the response for an acknowledgement of index 0, and continued at entry 1, which no log has. The library has the same rule. It cost a needless snapshot, and no data.

**Fix.** The index 0 acknowledges nothing.

**Test.** `TestLeader_TakesTheAnswerToAnEarlierTermForNoAcknowledgement`.
