# A replica that is not loaded is no source of a repair

**Found by** an independent check by a model, on real processes. Format version 4 has the bug too. It is open.

**How it showed.** Each of three replicas had one flipped bit, and all restarted. One could not read an old record, and two could not read the block with their applied state.
Every record and the state had an intact copy, but no replica was repaired, and the shard had no leader.

**Cause.** Streams and pages are captured from a loaded replica. The loaded one waits for a record that only the two others have, and those wait for a complete source.

**Why it is not fixed.** The proposed fix serves pages from the tables of a replica that is not loaded, with one more gap for all indexes after its last flush. It was reviewed, but not built.
The [merge's proof](overlapping-damage.md) does not cover such pages, and an error would turn an outage into a wrong record on every replica.

- The applied state is the only place where tables name their replica and membership. An installation changes the tables before the log, so after a crash during `recover`, the log's replica ID does not say which history the tables have.
- The proof needs every page to be at or above the installed state, and at or below an index that the target will apply. The index of such tables is unknown if their newest table is unreadable, and can be on either side.
- No entry of such a page is certain, so the merge would need a new rule that orders versions by their index.
- A gap in a compacted table covers all indexes, so it would overlap the added gap. The merge would still stop at most old records.

A complete fix has to store the replica ID and the flushed index outside the state's block, and to apply the source's log to its pages.

**What remains.** The shard is unavailable until `recover --backup` replaces it, which loses its writes since that backup. With five replicas, more independent faults are needed.

**Test.** `test/repro/unloaded_replicas_are_no_repair_sources.py` is an expected failure.
