---
kind: bug
area: damage
status: current
---
# An unreadable state stopped all shards of a node

**Found by** an independent check by a model. One flipped bit hit the state of a shard that no peer could repair. After 50 to 70 MB of writes to other shards, level 0 was full and every shard was throttled. Format version 4 has the fault too.

**Cause.** The salvage that removes a damaged table from the compactions' path began by reading the state, and gave up.

**Fix.** It goes on without the state, drops no record as expired, and keeps the damaged files. An empty state would read as "never stored", so it adds a lost range that starts at the state key, and reading such a state fails as before. That range covers the whole shard, because the lost state listed the earlier ranges. A running replica still knows those, and its next flush stores them.

**Cost.** Format version 4 takes such a store for corrupt, since its log has a replica that its tables lack. A running replica that lost only its state no longer reports damage, although a restart before its next flush needs a repair.

**Test.** `TestSalvage_WithoutAReadableStateKeepsTheRecordsAndTheDamage`.
