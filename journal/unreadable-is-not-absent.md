---
kind: bug
area: damage
status: current
---
# Unreadable records in runs counted as absent

**Found by** an independent check by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A merged repair deleted 16 of 100 live records with a TTL, and reported success | A page had an empty record for a stub whose value was unreadable. The gap of the value's run had only the indexes of its flush, but the flush after a repair writes earlier changes again. So the gaps shared no index, and the empty records agreed on a deletion | The page has the stub itself, which agrees with nothing. Runs of values have no gaps, because they hide no change |
| After a salvage, 50 of 50 idempotency keys applied again | Above 256 shards, compactions copy runs and give them a Bloom filter of keys with the run's prefix. The salvage stored it, and lookups tested engine keys | A damaged range of a run has the run's own filter. Files of the old name are ignored, because any may have this error |
| After a restart, 75 of 200 new idempotency keys failed, also after the run's expiry | No summary or filter was loaded in a shard with any damaged table | Each run remembers whether its own trailer is damaged |

The same kind had three more cases:

- **The summary and the filter shared the block of the run's last records,** and in a small run that of all. A padding entry of one block of zeros now ends that block. Pebble's writer has no call for that, and a table of its own would cost a file per run.
- **A run with an unreadable summary was never dropped.** It now takes the last bucket of the shard's expiry histogram for its clock, which no stored record outlasts.
- **The lookup of a large value failed at any damaged run without a filter.** It now takes the first entry with the stub's tag, from the newest run on.

| Option | Verdict |
|---|---|
| Give the gaps of value runs all indexes | Safe, but three replicas that lack different values of overlapping blocks could no longer repair each other |
| A new field for an unreadable record | A node of the previous release would ignore it during an upgrade, and delete the record. It refuses to install a stub |
| No filter for a lost range of a run | Safe, but every new idempotency key in the range fails until a repair: 1,000 of 1,000 in the test, instead of about 1 in 256 |

**What failed.** The first version stored the run's filter, but still decided by the range alone which readable records a damaged block may hide. The salvage dropped those, and the filter then called them absent.
The property test found that in its first seed. Both now use one filter.

**Cost.** Each run has one more entry, which compresses to a few bytes. In a shard that an earlier release has salvaged, every absent key of a lost range fails until the repair.

**A damaged index or footer of a run** also hid its filter after a restart, so all new idempotency keys of the shard failed until a repair. The summary and the filter of such a run now have a table of their own:
one readable table of the two shows that a key is new. That costs one more file and sync per flush of a shard with idempotency records, and per merge. The previous release reads such runs, and those that it wrote stay as they are until they are merged or expire.
Doing the same for runs of values failed a test of their written bytes, by 1.6%, and no lookup of an absent key reads those. `TestDamagedRun_WithAnyUnreadableTableRefusesNoNewKeyAfterARestart` had 1,000 failed lookups of 1,000.

**Tests.** `TestDamage_LeavesEachKeyRightOrFailing` applies random histories to three replicas with both kinds of runs, repairs, restarts, salvages and the layout of over 256 shards. Each lookup, walk and merge must be
right or fail. Without the fix, 3 of 40 seeds failed. The tests of `run_damage_test.go` bound what fails.
