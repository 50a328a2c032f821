---
kind: bug
area: time
status: current
---
# A recovery shortened TTLs

**Found by** an independent check by a model, by reading. A script on real processes confirmed it.

**How it showed.** Two of five clocks were 8 s ahead, and the other three nodes were lost. After `recover`, a TTL of 30 s ended after 22.2 s.

**Cause.** A recovery changes the voters without a leader, so nothing computed an [expiry delay](voter-change-shortens-ttl.md). The new membership also dropped the existing ones, as did a restore.

**Fix.** Both keep the delays, merged into one. Each node's status reports how far its peers were behind it, from its stored [clock leads](restart-advances-clock.md).
`recover` adds the largest lead of a new voter over the former majority. A fixed delay of 10 s was rejected, because it would lengthen the TTLs of every recovered shard, also with equal clocks.

**What remained.** The measurement was missing in several cases, so [a later fix](recover-after-replacement-shortens-ttl.md) has replaced it with that fixed delay.

**Cost.** TTLs last longer by that lead and up to 100 ms, until the earlier ones have ended. Late samples just before the loss count as a lead.

**Test.** `TestTTL_IsNotShortenedByARecoveryAmongLaterClocks`.
