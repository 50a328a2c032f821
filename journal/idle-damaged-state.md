---
kind: bug
area: damage
status: current
---
# An idle replica did not replace its damaged state

**Found by** a model that read the code of the [salvage without a state](salvage-without-state.md). The simulation reproduced it.

**How it showed.** All replicas of an idle shard found damage in their newest table, which also had the applied state. They went on serving the other records, but after a restart none could load, and the whole shard needed a backup.

**Cause.** Damage scheduled a flush up to the applied index. An idle replica had already flushed that index, so it wrote nothing, and the only intact state was in memory. A salvage relied on the same flush, but was not needed for the bug.

**Fix.** The engine marks a shard at each new damaged or unreadable table, until a flush or an installation has written its state key. A marked replica flushes without new entries too. That also covers a second damaged table, which scheduled nothing.

**Cost.** One small table per damaged table.

**Test.** `TestDamagedState_OfAnIdleShardIsWrittenAgainBeforeARestart`, with the mutation `idle_replica_keeps_damaged_state`.
