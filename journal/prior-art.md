---
kind: decision
area: architecture
status: current
---
# Prior art: what OneLog takes and rejects

The statements about other systems come from a survey made before the project. **None was re-verified for this entry**, papers were known from their abstracts only, and upstream defaults may have changed. Sources are GitHub repositories, with a path or an issue number, unless they are URLs.

## Taken

| Idea | Origin and source | In OneLog |
|---|---|---|
| One log for all groups, with one sync for what arrived during the previous one | Ra (`rabbitmq/ra`, `docs/internals/INTERNALS.md`); Raft Engine (`tikv/raft-engine`, `README.md`) | A shard sees one write in 6 ms, so only batching across shards helps |
| Ask the owners of the oldest log data to flush | ScyllaDB (`scylladb/scylladb`, `db/commitlog/commitlog.hh`); Kudu (`apache/kudu`, `src/kudu/consensus/log_anchor_registry.h`) | Flush candidates, at 3/4 of the replay budget |
| Copy the entries that block truncation | Raft Engine (`src/purge.rs`) | Moved files. Copying bounds disk use only; a separate budget bounds replay |
| A ring with a replicated superblock | TigerBeetle (`tigerbeetle/tigerbeetle`, `docs/internals/data_file.md`) | Recycled segments and a control file with two copies |
| A damaged entry is never reported as absent | TigerBeetle (`docs/internals/vsr.md`) | Recovery separates torn writes from corruption |
| The flushed index is stored with the data | YugabyteDB (`yugabyte/yugabyte-db`, `src/yb/docdb/consensus_frontier.h`); Pegasus (`apache/incubator-pegasus`, `src/server/rocksdb_wrapper.cpp`) | Each flushed table holds the shard's applied state |
| The leader evaluates, and replicates effects | CockroachDB (`cockroachdb/cockroach`, `docs/RFCS/20160420_proposer_evaluated_kv.md`) | Followers and recovery never read the engine |
| Replica IDs are never reused, and an erased node is a new node | CockroachDB (`docs/RFCS/20150729_replica_tombstone.md`); Kudu (`docs/design-docs/raft-remote-bootstrap.md`) | The same, plus log positions that reveal an old disk |
| Liveness per node pair | CockroachDB (`pkg/kv/kvserver/storeliveness/doc.go`) | Heartbeats per pair, without its leases |
| Request results live and move with the data | RIFL (https://doi.org/10.1145/2815400.2815416) | Sessions and idempotency records are shard state |
| Few distinct replica sets | Copysets (USENIX ATC 2013) | Placement; fewer peers also make larger network batches |

## Rejected

| Idea | Origin and source | Reason |
|---|---|---|
| A log per group | YugabyteDB (`docs/content/preview/architecture/docdb/performance.md`); Kudu (`docs/design-docs/consensus.md`); Pegasus (`XiaoMi/rdsn`, 1019) | All three leave per-write fsync off by default. With it, 167 logs would need almost one sync per write |
| Copy all live entries to per-group files at each rollover | Ra (`docs/internals/INTERNALS.md`) | It writes surviving entries twice. OneLog copies only those of shards that failed to flush |
| Record the flushed index in the log after the flush | TiKV (`tikv/tikv`, `components/engine_traits/src/flush.rs`) | A crash between the two replays flushed entries |
| A table property as the only flushed index | Also rejected by TiKV (`tikv/rfcs`, `text/0094-remove-kv-wal.md`) | Compaction does not preserve it. OneLog stamps it for inspection only |
| Rebuild deduplication state from the log | YugabyteDB (14013) | Restart time then grows with the retry window |
| Limit snapshots at the sender only | CockroachDB (74694) | Many senders overload one receiver |
| Fetch single damaged entries from peers | TigerBeetle (`docs/internals/vsr.md`) | etcd Raft cannot represent a gap in its log. OneLog [copies the shard](damaged-replicas.md) instead |
| Lease reads | LeaseGuard (https://arxiv.org/html/2512.15659v1) | ReadIndex needs no assumption about clocks |
| Keep values in the log | XLL (https://www.usenix.org/conference/nsdi26/presentation/shawger); Nezha (https://arxiv.org/abs/2603.09122v1) | A balance is about the size of a pointer to it, and the ring could no longer be recycled |

## Accepted risk

One corrupt shared log affects every replica on its node, as Pegasus found (`apache/incubator-pegasus`, 1572). OneLog accepts that and repairs the node from its peers without an operator.

## Published throughput

Dragonboat reports 9 million writes a second (`lni/dragonboat`, `docs/test.md`), with state in memory, clients in the process, 16-byte payloads and Optane disks. Such figures do not compare with OneLog's, which is why `bench/peers` runs the other systems on the same machine.
