---
kind: decision
area: backup
status: current
---
# Import and export

## Problem

Import must reach 500,000 records/s on one host, resume after any failure, and name a bad line. Export followed by import must lose nothing.

## What "lossless" has to cover

The first design used plain puts. It keeps keys, values and expiry, but the public API cannot write a version or an idempotency record. After a move, a retried payment would be charged twice, and a version held by a caller could match another value.

| Option | Result |
|---|---|
| Plain puts, and a note that points to backup | Rejected: a restore cannot change the shard count, so resharding would have no safe path. |
| Build snapshots offline and install them, as restore does | Not built. It needs sorted input and empty nodes, and cannot run on a live cluster. |
| `Operation.imported`, for administrators | Chosen. The log holds effects, so only the leader's evaluation changes. |

`max(imported, shard counter + 1)` looked like the safe version rule, but records arrive in any order, so it would change almost every version. The rule is per key instead, and the shard's counter rises to the highest imported version. That costs one lookup per versioned record. That rule alone reused versions: see the next section.

A shard panics on a stored response that it cannot decode, which was unreachable until a file could supply one. Validation now decodes the value, and a retry checks that the response fits its operations.

## Versions of absent keys

The per-key rule compared only with the current record, and a deleted or expired key has none. Two cases let a stale version match. A key that the *target* had deleted got the imported version, which it could have had before. A key that the *source* had deleted, or wrote after the export, met its old versions again, because the source's counter was not carried.

| Option for the target's absent keys | Result |
|---|---|
| Keep tombstones | Rejected: one permanent record per token defeats expiry. |
| Refuse versions unless the shard is empty | Rejected: one test write would block a migration, and a new version is as safe as a refusal. |
| A bound that rises with every delete and expiry | Rejected: an export's own tokens expire during its import, so even a new cluster would lose almost all versions. |
| A fence per shard, with the import's ID | Chosen. |

The first imported record sets the fence to the shard's counter, and an absent key keeps only a version above it. Any write that can make a key absent removes the fence, so the next imported record sets a higher one. The exception is an expiring record that the import stores unchanged under an absent key: an export lists a key once, so that import cannot meet the key again. The fence then names the import, and any other import sets a new one. The fence is in the log and in the applied state, because a fence in the leader's memory would lose versions at each election. An ordinary write pays one comparison. State without a fence, such as older data or a restored shard, is safe as it is.

What remains is an input that lists a key again after its first record has expired. [The command now detects that](reused-versions.md).

For the source's keys, `export` writes a `version_counter` line, which `import` sends to every shard, since the shard count may differ. It is rounded up to a multiple of 2^40 with at least that margin, which covers writes after the export, and lets the first shard's line serve for all. A last line was the first idea, but records that get new versions need the counter before them.

That counter was equal in every import of one file, so two successive clusters both gave their first write the version 2199023255553. `import` now adds the Unix time in microseconds. A restore adds only the backup's age, but released exports have no time. The larger of the counter and the time would not grow with each generation, but fails for the export of an imported cluster, whose counter is 25 days ahead of the clock. The sum allows about 2,500 generations of export and import, and versions take 8 bytes instead of about 4.

The test of resumption imported version 1 into shards under load and expected it back, which is the unsafe case. It now imports a version above those shards' counters.

## Order

The client retries requests independently, so two puts of one key can swap. 64 lanes each own some shards, keep one batch in flight, and drop all but the last line of a key within a batch. Shards were preferred to a hash of the key, which was not built, because a lane's batch then goes to few shards and makes large log entries.

A checkpoint holds the length and a checksum of the durable prefix. A resume reads the prefix again instead of seeking. That works for pipes, and detects a replaced file.

## Resuming without a second write

The checkpoint was saved once per second, after the writes. A balance that was imported as 100 and raised to 125 after a kill was 100 again after the resume. No file on the client can know which of the writes in flight were applied, so the shard must.

| Option | Result |
|---|---|
| Write only if the key's version is below the shard's counter at the start | Rejected: a deleted or expired key has no version, and would return. |
| Resume the client's session, or give each line an idempotency key | Rejected: both expire, and a key per line doubles the data. |
| One highest line number per shard | Rejected: retries reorder the writes of a batch, so it needs one write in flight per shard. |
| One atomic request per batch | Not built: validation, routing and authorization all assume one partition key per request. |
| One record per import and shard, with the batch and a bitmap of its writes | Chosen. |

The record is in the entry of each write, so it survives what the write survives. It replaces the session's stored response. Lanes used to own slot ranges, which would need a record per lane and shard; they now own whole shards, so a cluster with fewer than 64 shards uses fewer lanes. A finished import gives its records an expiry, since a deletion would let a delayed attempt through. An abandoned one leaves a record of at most 300 bytes per shard.

A position must name the same line in every run. The checkpoint therefore became a write-ahead record: it stores each chunk's end and checksum before the chunk is sent, and a resumed run cuts the same chunks and compares them first. Without that, a line that was edited after the kill would be skipped as written. A chunk ends before an invalid line, so that line can still be corrected. The timer for saving is gone.

A leader of format version 2 ignores the position. Imports into such a cluster still run, but refuse to repeat a chunk.

The cost was measured with 1,000,000 plain lines, 5 nodes and 64 shards, alternately, at a load average of 27 to 38 on 32 cores. Before: 289,000; 393,000; 295,000; 296,000; 432,000; 511,000 records/s. After: 373,000; 329,000; 218,000; 280,000; 415,000; 393,000. The new code was slower in five of six pairs, by 4 to 26%, which the noise does not resolve. In the last three pairs, the user CPU time of all processes rose by 3 to 6%.

## Incomplete exports

A prefix of an export was a valid input. Requiring a last line from every input would refuse users' files and released exports, so a first line announces it. A record count or checksum in the last line was rejected, because filtering an export is a documented use. The lines are counted rather than matched in order, so sorted and concatenated exports work. Both carry `version_counter`, by which existing readers skip lines. The first is written before the command connects: otherwise an export that failed early would leave an empty input, which is valid.

## Overload that the commands cause themselves

A bulk read of the load generator once [got no answer for 2 minutes](data-size.md#a-failed-run). `export` and `backup` do not share that path: they stream snapshots. Reading their code for the same kind of failure found three, each reproduced in simulated time.

| Failure | Cause | Fix |
|---|---|---|
| `export` into a slow consumer failed with "no reachable leader" | A node ends a stream that is blocked for 10 s. The export resumed, but each break counted toward the five passes of its search for a leader. | A stream that delivered a new record restarts the search. |
| During an export, a checksum waited for a whole shard; a repair's snapshot needs the same slot | Four streams per node took all four send slots. The limit also counted preferred leaders, so more streams met on one node after a failover. | At most three streams per address. |
| `import` failed although the cluster accepted its writes | The 2 minutes counted per lane, and lanes compete: one with success retries after 10 ms, one without after 500 ms. The test uses a store that prefers other lanes. | Any lane's success restarts the 2 minutes. A dead shard still ends the import, because the other lanes stop a few chunks later. |

A resumed stream reads the shard from its start again. The export figures below are from before the limit of three.

## Measurements

3,000,000 records with 100-byte random values, a new `dev` cluster per run, 5 replicas, on a 32-core host that other jobs kept at a load average of 20 to 40. The noise is as large as most differences.

| Input | Cluster | Records/s, each run |
|---|---|---|
| `--check` only | none | 3,666,000 |
| Plain lines in account order | 5 nodes, 64 shards | 557,000; 573,000; 480,000 |
| Plain lines in account order | 45 nodes, 1,500 shards | 343,000 |
| Export with 1 shard per node in 256 KiB blocks | 5 nodes, 64 shards | 388,000; 427,000; 369,000 |
| Export with 4 shards per node in 64 KiB blocks | 5 nodes, 64 shards | 386,000; 567,000 |

Export of the same data took 1.0 to 1.6 s, and the sorted exports before and after an import were identical. Decoding is not the limit. An export that holds only 5 shards at a time keeps about 5 lanes busy, hence the finer interleaving; two runs do not prove its gain. Larger inputs, with compaction during the import, were not measured.

## Decoder

`encoding/json` replaces invalid UTF-8 and lone surrogates silently, matches field names in any case and accepts duplicates, each of which would change data. The `jsontext` tokenizer refuses them. Of 43 variants of a sample file, one ordinary form was refused, a space in place of the `T` of a timestamp, and is now accepted. 160,000 fuzz executions found nothing. A later run of 44 variants, with the `version_counter` line, found no misread either, and neither did 43 variants each of an export with its first and last line and of a user's file. No variant of a truncated export was accepted, unless it had lost the `export` field or was empty.
