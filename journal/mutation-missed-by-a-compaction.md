---
kind: bug
area: testing
status: current
---
# The gate failed now and then on unchanged code

**Found by** an independent check by a model, on a fresh clone: 1 of 4,302 jobs failed, because no test detected `reverse_scan_hides_key_above_tombstone`.

**Cause.** `TestWalkStep_VisitsARecreatedKeyOnceInReverse` needs a record, its tombstone and a new record in three tables. It took the default tuning, but kept the tests' memtable budget of 256 bytes,
from which the engine derives its thresholds. So maintenance was due, and raced with the scan. When the test waits for it, the mutation passes 300 of 300 runs.

**Fix.** The test has a budget of 64 MiB, waits until the engine is idle, and asserts the three tables. The mutation then fails 2,000 of 2,000 runs.

**The same kind elsewhere.** At a load average of 50 to 80 on 32 cores, each other mutation had to fail with every one of many seeds:

| Mutations | Seeds each | Missed |
|---|---|---|
| 208 whose test takes under 0.5 s | 100 | 0 |
| 160 of up to 4 s | 8 | 0 |
| 67 longer ones | 4 | 0 |

One more long one did not build in that run, and 11 are not in the table of costs, from which the lists came. A test that misses once in 40 runs can still hide in the second and third row.

One simulation failed for a similar reason under another schedule: `TestRecover_LeavesOnlyTheShardWhoseMostRecentLogIsDamaged` asked three of five nodes for a shard whose leader can be on any. It now asks all.

**Cost.** None.
