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

`max(imported, shard counter + 1)` looked like the safe version rule, but records arrive in any order, so it would change almost every version. The rule is per key instead, and the shard's counter rises to the highest imported version. That costs one lookup per versioned record. The counter of the old cluster is not carried, so a key that was deleted there can meet one of its old versions again.

A shard panics on a stored response that it cannot decode, which was unreachable until a file could supply one. Validation now decodes the value, and a retry checks that the response fits its operations.

## Order

The client retries requests independently, so two puts of one key can swap. 64 lanes each own a slot range, keep one batch in flight, and drop all but the last line of a key within a batch. Slot ranges were preferred to a hash of the key, which was not built, because a lane's batch then goes to few shards and makes large log entries.

A checkpoint holds the length and a checksum of the durable prefix. A resume reads the prefix again instead of seeking. That works for pipes, and detects a replaced file.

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

`encoding/json` replaces invalid UTF-8 and lone surrogates silently, matches field names in any case and accepts duplicates, each of which would change data. The `jsontext` tokenizer refuses them. Of 43 variants of a sample file, one ordinary form was refused, a space in place of the `T` of a timestamp, and is now accepted. 160,000 fuzz executions found nothing.
