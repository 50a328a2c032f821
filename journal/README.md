# Journal

Each entry records a problem, the options with their numbers, and what failed, as they were when it was written.
The [manual](../README.md#manual) describes the present. `go run ./tools/journal` writes this index from the
[headers of the entries](../CONTRIBUTING.md#the-journal).

## Decisions

| Area | Entry | Status |
|---|---|---|
| api | [A change feed that any node serves by polling the logs](change-feed.md) | current |
| api | [Operations at expiry](operations-at-expiry.md) | current |
| api | [Appends, reverse scans, checks and resolve](statements.md) | current |
| architecture | [Where the applied index lives](applied-index.md) | current |
| architecture | [The log holds effects, not commands](effects-not-commands.md) | current |
| architecture | [Prior art: what OneLog takes and rejects](prior-art.md) | current |
| backup | [A backup is snapshots plus log segments, which readers replay](archive-layout.md) | current |
| backup | [An independent check of the feed and the archive, and what it changed](check-of-feed-and-archive.md) | current |
| backup | [A cut is two collections from the leaders, and needs no cut number](cuts-by-two-collections.md) | current |
| backup | [Import and export](import-export.md) | current |
| backup | [Resuming a restore](restore.md) | current |
| client | [Batching requests on client streams](client-batching.md) | current |
| client | [The data path retries until the caller's deadline](client-deadlines.md) | current |
| client | [Client failover without retry storms](client-failover.md) | superseded by [small-client](small-client.md) |
| client | [Three more client libraries, and one suite for all four](client-libraries.md) | current |
| client | [The framed client protocol](client-protocol.md) | current |
| client | [HTTP identities, conditions and hosts](http-semantics.md) | current |
| client | [Nodes push leaders](pushed-leaders.md) | current |
| client | [A client without probes, limiters or saturation detectors](small-client.md) | current |
| client | [Thousands of TLS clients reconnect: the generator was the limit](thousands-of-tls-clients.md) | current |
| commands | [Deadlines of the admin client](admin-deadlines.md) | current |
| commands | [Outcomes and files of commands](command-outcomes.md) | current |
| consensus | [Failover in 400 ms](failover.md) | current |
| consensus | [Driving the Raft library for thousands of groups](replica.md) | current |
| consensus | [Replication streams](replication-streams.md) | current |
| consensus | [Slow nodes](slow-nodes.md) | current |
| consensus | [Followers that append without the Raft library](steady-followers.md) | current |
| damage | [Damaged replicas](damaged-replicas.md) | current |
| damage | [An I/O error is no evidence of corruption](io-errors.md) | current |
| docs | [A manual by task, with checked links and commands](manual-structure.md) | current |
| fleet | [Leaders with 222 million keys per node](cold-leaders.md) | current |
| fleet | [Control plane: polling cost and scale](control-plane-scale.md) | current |
| fleet | [Leader placement](leader-placement.md) | superseded by [leaders-by-capacity](leaders-by-capacity.md) |
| fleet | [Leaders are divided by measured capacity, and no arrangement is tried](leaders-by-capacity.md) | current |
| fleet | [Moves that raise the quorum, depend on one zone, or never end](moves.md) | current |
| fleet | [Placement: copysets by wrap-around, rebalancing by affinity](placement.md) | current |
| fleet | [Leaders move in small steps, to nodes that can take them](quiet-leaders.md) | current |
| fleet | [Snapshots: catching up under load, and the rebuild rate](rebuild.md) | current |
| fleet | [The quorum during a repair](repair-quorum.md) | current |
| fleet | [Repair, moves and recovery](repair.md) | current |
| fleet | [Moving shards by load](shard-swaps.md) | current |
| formats | [Format 5: all new fields at once, and a canonical checksum](format-5.md) | current |
| formats | [The cluster's format version](format-version.md) | current |
| identity | [Several endpoints require the cluster ID](clients-name-their-cluster.md) | current |
| identity | [One cluster per client](cluster-discovery.md) | current |
| identity | [Stores that leave a node and return](former-stores.md) | current |
| identity | [A volume that is mounted while the node runs](late-mounts.md) | current |
| identity | [An empty node names its cluster](nodes-name-their-cluster.md) | current |
| identity | [Old disks and copied directories](old-disks.md) | current |
| identity | [A node with `log/` or `tables/` on its own volume](subdirectory-volumes.md) | current |
| identity | [No rebuild erases an unlabeled volume](unlabeled-volumes-are-kept.md) | current |
| membership | [A cluster with fewer than three replicas never changes its members](at-least-three-replicas.md) | current |
| monitoring | [One health model for `status` and the status page](health-model.md) | current |
| monitoring | [The server's log output](log-output.md) | current |
| monitoring | [Metrics and the status page](observability.md) | current |
| node | [The division of `node`](node-packages.md) | current |
| overload | [Credits instead of an admission ratio](credits.md) | current |
| overload | [One admission controller per node, and a ratio for its clients](node-admission.md) | current |
| overload | [One rule for overload](one-admission-rule.md) | current |
| overload | [Overload: a bound on the delay, deadlines and fair shares](overload-delay.md) | current |
| overload | [Goodput and latency under overload, after the first controller](overload-goodput.md) | current |
| overload | [Overload: bounding the queue by its own speed](overload.md) | current |
| overload | [Memory and connections of clients](request-memory.md) | current |
| overload | [A shard that cannot flush](throttling.md) | current |
| performance | [Paced event loops in nodes and clients, and prefetches in followers](cpu-per-request.md) | current |
| performance | [The manual has only figures of its own release](earlier-figures.md) | current |
| performance | [The event loop, and the tail that remains](event-loop.md) | current |
| performance | [The goals and their results are in the journal, and the manual has the figures](goals-and-results.md) | current |
| performance | [When a worker's cycle ends](group-commit.md) | current |
| performance | [Large values](large-values.md) | current |
| performance | [The load generator](load-generator.md) | current |
| performance | [Driving the peers](peer-benchmarks.md) | current |
| performance | [Rounds of syncs and packets were built, and removed](rounds.md) | current |
| performance | [Event loops waited for the Go scheduler, not for the network](runnable-loops.md) | current |
| performance | [The services workload](services-workload.md) | current |
| performance | [A disk that is slow for all nodes moves no leader](slow-shared-disk.md) | current |
| performance | [A node has more processors than event loops](spare-processors.md) | current |
| recovery | [Recovery from a lost majority](recover.md) | current |
| recovery | [`recover` no longer declares a silent node lost](smaller-recover.md) | current |
| recovery | [`on_expiry` and presumed abort wait while the data may be incomplete](suspended-expiry.md) | superseded by [reconciliation-moves-money](reconciliation-moves-money.md) |
| retries | [A retry that outlasts the retention](retry-deadline.md) | current |
| retries | [Session responses that do not fit in memory](session-records.md) | current |
| security | [Roles in certificates, checked at the first node](authorization.md) | current |
| security | [Revoke certificates through the topology, and check them only at the handshake](certificate-revocation.md) | current |
| server | [One request path for four protocols](request-path.md) | current |
| shard | [Named lookups, task classes, calls between shards, and one replayer](shard-seams.md) | current |
| space | [Reclaiming expired records](expiry.md) | current |
| space | [Full disks](full-disks.md) | current |
| storage | [The cost of a bulk load per key](bulk-load-cost.md) | current |
| storage | [Ingestion against conventional batches, and level sizing](engine-compaction.md) | current |
| storage | [The cost of a lookup](engine-lookups.md) | current |
| storage | [Running Pebble without a WAL, and without letting it end the process](engine-pebble.md) | current |
| storage | [Erasing a partition](erasure.md) | current |
| storage | [The log's bytes, its growth and its budgets](log-bytes.md) | current |
| storage | [Log store: the index and catch-up reads](log-reads.md) | current |
| storage | [Log store: recovery, truncation and moving entries aside](log-recovery.md) | current |
| storage | [Log store: the write path](log-write-path.md) | current |
| storage | [Purging what other partitions have read, and a compaction between two chunks](purge-of-foreign-results.md) | current |
| storage | [The record cache](record-cache.md) | current |
| storage | [Records that expire, stored apart](runs.md) | current |
| storage | [Scans over hash-table memtables](scans.md) | current |
| storage | [The steady state on real processes](steady-clusters.md) | current |
| storage | [The zero fill of a growing log](zero-fill.md) | current |
| testing | [Consensus as a package of its own, with a simulator](consensus-simulator.md) | current |
| testing | [A gate that gives the same answer every time](deterministic-gate.md) | current |
| testing | [One queue for all checks](one-queue-for-all-checks.md) | current |
| testing | [Histories are checked across keys by dependency cycles](serializability-checker.md) | current |
| testing | [Simulation](simulation.md) | current |
| time | [The age bound of stale reads](stale-read-bound.md) | current |
| time | [Each node stores cluster time](stored-cluster-time.md) | current |
| time | [Time under wrong clocks](time.md) | current |
| time | [Every TTL starts at the latest clock](ttl-starts-at-latest-clock.md) | current |
| transactions | [Steps travel in batches between workers, and a hot shard gets a leader of its own](direct-calls.md) | current |
| transactions | [One batch of calls per pair of nodes, paced by the CPU of both](paced-batches.md) | current |
| transactions | [A transaction waits for its busy key before it holds another](reservations-of-busy-keys.md) | current |
| transactions | [The home commits last, and only increments without a result share a counter](transactions-across-shards.md) | current |
| upgrade | [Format version 6 ends the rolling upgrade from `9b471f3`](format-version-6.md) | current |
| upgrade | [A rolling upgrade starts only from the previous release](one-upgrade-path.md) | current |

## Measurements

| Area | Entry | Status |
|---|---|---|
| fleet | [225 idle nodes, and 6,000 shards](many-nodes-and-shards.md) | current |
| fleet | [A lower replica count does not stall reads](read-latency-during-reduction.md) | current |
| overload | [Reproducing the failures under overload](overload-reproduction.md) | current |
| performance | [The baseline](baseline.md) | current |
| performance | [What the fixes of format version 4 cost](cost-of-format-4.md) | current |
| performance | [What a consumer and the archive cost](cost-of-log-readers.md) | current |
| performance | [What the fixes of format version 6 cost the main job](cost-of-the-fixes-of-format-6.md) | current |
| performance | [What the seams, the fixes and the admission controller cost](cost-of-the-seams.md) | current |
| performance | [Data beyond memory](data-size.md) | current |
| performance | [Double logging on real clusters](double-logging.md) | current |
| performance | [The fleet at its limits](fleet-at-its-limits.md) | current |
| performance | [The cost of unary gRPC and HTTP](interfaces.md) | current |
| performance | [2,000 clients](many-clients.md) | current |
| performance | [`services` on one host is bound by memory latency](memory-latency.md) | current |
| performance | [OneLog against Dragonboat and etcd](peer-comparison.md) | current |
| performance | [Scale and zone loss on separate machines](separate-machines.md) | current |
| performance | [What bounds `services` on one host before its disk does](services-on-one-host.md) | current |
| performance | [Why the p99 rises after the first minutes](table-writes.md) | current |
| performance | [Spikes of 50 to 95 ms](tail-spikes.md) | current |
| performance | [Thirty minutes of the main job](thirty-minutes.md) | current |
| performance | [Where the time goes at full size](where-the-time-goes.md) | superseded by [fleet-at-its-limits](fleet-at-its-limits.md) |
| performance | [Where the write path's CPU goes](write-path-cpu.md) | current |
| testing | [The promises after the bug round](check-after-the-bug-round.md) | current |
| transactions | [What a transfer costs in the state machine, and five defects](cost-and-defects-of-intents.md) | current |
| transactions | [The hot shard's worker, the bytes of a transfer, and TigerBeetle](hot-worker-and-transfer-bytes.md) | current |

## Checks

| Area | Entry | Status |
|---|---|---|
| api | [A check of statements, on_expiry, cuts and admission](check-of-statements-and-cuts.md) | current |
| retries | [A repeat that the network holds beyond its retention ends as unknown](repeat-dated-on-arrival.md) | superseded by [repeat-dated-by-a-later-node](repeat-dated-by-a-later-node.md) |
| storage | [An independent check of runs, erasure, upgrades and recover](check-of-runs-erasure-and-upgrade.md) | current |
| testing | [A check of all promises, through every client](check-of-all-promises.md) | current |
| testing | [An independent check of direct calls, reservations and credits](check-of-direct-calls-and-credits.md) | current |
| testing | [Check of detached reads, pushed routing, revocation and CSV](check-of-reads-routing-revocation-and-import.md) | current |
| testing | [A check of the fixes for recovery, clocks, identity and the upgrade](check-of-the-loss-fixes.md) | current |
| testing | [Checking the promises on real processes, and checking the checks](fault-checks.md) | current |
| testing | [Independent check on separate machines](independent-check.md) | current |
| testing | [Tests that failed without a defect](intermittent-tests.md) | current |
| testing | [The store's label failed the test that lists its files](label-fails-file-list-test.md) | current |
| testing | [Mutations that their tests no longer detected](masked-mutations.md) | current |
| testing | [Review of the fault tests, the gate and the seams since 9b471f3](review-of-fault-tests-and-seams.md) | current |
| testing | [What the simulation found](simulation-findings.md) | current |
| testing | [Simulation seeds: exact replay, and the seeds that have failed](simulation-seeds.md) | current |
| testing | [Two failures in 2,500 fresh fault seeds](two-failed-fault-seeds.md) | superseded by [snapshot-loop-and-missing-audit](snapshot-loop-and-missing-audit.md) |
| testing | [The test of a repeated vote intercepted another sync](vote-test-intercepts-other-sync.md) | current |
| upgrade | [The release beside the previous one: speed, upgrades and old data](check-of-the-release.md) | current |

## Bugs

| Area | Entry | Status |
|---|---|---|
| api | [An omitted or erased result read as an absent key, and two recipes gave wrong answers](omitted-results-and-recipes.md) | current |
| backup | [An archive reported restore points that could not be restored](archive-confirms-its-storage.md) | current |
| backup | [An archive records its end, and a manifest has one successor](archive-end-and-manifest-chain.md) | current |
| backup | [The log of an archive that spans an upgrade has the old format version](archive-log-format-version.md) | current |
| backup | [The loss of a cluster lost far more than 5 s](archive-progress-is-a-restore-point.md) | current |
| backup | [A gap in one shard's log stopped the archiving of all others](archive-stops-during-a-gap.md) | current |
| backup | [A backup makes `resume` fail](backup-blocks-resume.md) | current |
| backup | [`backup --check` called an intact archive damaged during a prune](check-beside-prune.md) | current |
| backup | [`backup`, `export` and `verify` failed although every shard served](commands-under-faults.md) | current |
| backup | [A restore is silent while it omits records](derived-snapshot-is-silent.md) | current |
| backup | [An export had an expiry that no import accepts](export-beyond-year-9999.md) | current |
| backup | [An import skipped the lines that a recovery had lost](import-across-recovery.md) | current |
| backup | [An import resumed its first chunk after a recovery](import-first-chunk-across-recovery.md) | current |
| backup | [An import counted a line as written that it had left out](import-repeat-hides-existing-key.md) | current |
| backup | [An import failed at its timeout although it made progress](import-timeout-despite-progress.md) | current |
| backup | [An imported idempotency record crashed each leader](imported-result-crash.md) | current |
| backup | [`export X` deleted an existing `X.lock`](lock-deletes-file.md) | current |
| backup | [Requests to object storage hung or gave up](object-store-retries.md) | current |
| backup | [A restore or an export did not do what it was told](restore-follows-its-arguments.md) | current |
| backup | [Two restores of a backup with a future date reused versions](restore-of-a-future-backup.md) | current |
| client | [A chunked PUT in HTTP/1.0 stored an empty value](chunked-http10-put.md) | current |
| client | [A client's failure detection kept its own network saturated](client-congestion-collapse.md) | current |
| client | [A client measured its path by the connection that had lost no packet](client-congestion-with-loss.md) | open |
| client | [Java reported a timeout for a revoked certificate](java-misses-revocation.md) | current |
| client | [After an OutOfMemoryError, a Java feed skipped a batch and calls failed for a minute](java-out-of-memory.md) | current |
| client | [The Go client's repeats for a locked key saturated a healthy node](locked-calls-saturate-the-node.md) | current |
| client | [Reused versions](reused-versions.md) | current |
| client | [The calls of a revoked client ended as timeouts](revoked-certificate-looks-like-timeout.md) | current |
| client | [Requests that did not route around one fault](routing-around-one-link.md) | current |
| client | [The Go client kept a draining stream that had become silent](silent-draining-stream.md) | current |
| client | [After a partition, writes waited for TCP's retransmission](stalled-connection-after-partition.md) | current |
| client | [The transfer example created and stranded money](transfer-example.md) | current |
| client | [Calls that waited for a failed copyset slowed a client's other calls](waiting-calls-slow-the-client.md) | current |
| clients | [The libraries' timeouts and limits failed under faults](libraries-disagree-on-timeouts.md) | current |
| clients | [Libraries dropped arguments, and kept the caller's buffer](libraries-drop-arguments.md) | current |
| clients | [Python's client hung at exit, after a fork and in a signal handler](python-waits-without-bound.md) | current |
| clients | [A session crossed a fork or a certificate name](session-crosses-process-or-name.md) | current |
| commands | [The server did not start in common environments](common-environments.md) | current |
| commands | [CSV import stored a file's syntax, and rounded numbers, as data](csv-stores-file-syntax.md) | current |
| commands | [Input that was silently misread](misread-input.md) | current |
| commands | [A URL was taken for a local path](paths-are-local.md) | current |
| commands | [A repeated flag replaced the first](repeated-flags.md) | current |
| consensus | [A returning follower catches up with two system calls per entry](catch-up-in-file-order.md) | current |
| consensus | [A comparison left a live majority without a leader](comparison-waits.md) | current |
| consensus | [A restarted voter does not rejoin while its link to the leader is cut](cut-link-blocks-rejoin.md) | superseded by [quiet-leaders](quiet-leaders.md) |
| consensus | [A distant node fails the probe of its client address](distant-node-fails-its-probe.md) | open |
| consensus | [A peer whose connections kept failing prevented elections](flapping-peer-blocks-election.md) | current |
| consensus | [Slow syncs on all nodes of an idle cluster caused elections](idle-nodes-share-no-stall.md) | open |
| consensus | [A crash during a start discarded the marker](interrupted-start-marker.md) | current |
| consensus | [A marker after membership changes that its replica has missed](missed-removal.md) | current |
| consensus | [A cluster of one node waits for a node that has never voted](only-voter-waits-for-added-node.md) | superseded by [at-least-three-replicas](at-least-three-replicas.md) |
| consensus | [A marker that was counted in an outdated membership](outdated-marker.md) | current |
| consensus | [The rejection of an old pre-vote delayed a failover](outdated-pre-vote.md) | current |
| consensus | [A voter that had missed a change completed no bare majority until the change's poll](poll-before-commit.md) | current |
| consensus | [A slow follower overflows its connection's queue, and its waiting snapshots count as failures](slow-follower-queue.md) | current |
| consensus | [A leader whose link was slower than its load could not hand over](slow-link-keeps-leader.md) | open |
| consensus | [A large message never finished on a slow link](slow-links.md) | current |
| consensus | [A peer that keeps reconnecting blocks the activation of all replicas](slow-peer-blocks-activation.md) | current |
| consensus | [A snapshot overwrites a diverged replica](snapshot-divergence.md) | current |
| consensus | [A snapshot waited for a peer that was known to be down](snapshot-silent-peer.md) | current |
| consensus | [A leader that could not commit blocked a healthy majority](stalled-leader-blocks-majority.md) | current |
| consensus | [A leader that could not serve kept its shards, and looked healthy](unfit-nodes.md) | current |
| consensus | [A leader that received no requests kept its shards](unreachable-leader.md) | current |
| damage | [Repairs that failed, or stalled other keys](blocked-repairs.md) | current |
| damage | [Damage to several sectors of an unsealed frame condemns the store](damaged-frames-condemn-stores.md) | open |
| damage | [A damaged last frame passed as a torn write](damaged-last-frame.md) | current |
| damage | [An idle replica did not replace its damaged state](idle-damaged-state.md) | current |
| damage | [An interrupted start excluded unloaded replicas from repairs](interrupted-start-positions.md) | current |
| damage | [Damaged sources at different indexes did not complete a repair](lagging-repair-sources.md) | current |
| damage | [One flipped bit stalled or stopped a node](large-block-damage.md) | current |
| damage | [A repair by merged pages ignores the snapshot rate](merged-repair-rate.md) | open |
| damage | [Overlapping damaged blocks were not repaired](overlapping-damage.md) | current |
| damage | [The page cache hid damage from the check before an erasure](page-cache-hides-damage.md) | current |
| damage | [A lower replica count erased the last readable copies of a record](reduction-erases-intact-replicas.md) | current |
| damage | [An intact replica could not repair one that was not loaded](repair-source-commit-index.md) | current |
| damage | [A repaired voter that had missed only writes completed no bare majority](repaired-voter-blocks-majority.md) | current |
| damage | [The salvage dropped intact records](salvage-drops-intact-records.md) | current |
| damage | [An unreadable state stopped all shards of a node](salvage-without-state.md) | current |
| damage | [The scrub missed damage in cached tables, and in those without records](scrub-misses-cached-damage.md) | current |
| damage | [A damaged table of several shards blocked the check before an erasure](shared-table-blocks-check.md) | current |
| damage | [A damaged state block overlapped every gap of a compacted table](state-block-overlaps-compacted-block.md) | open |
| damage | [A replica that is not loaded was no source of a repair](unloaded-repair-sources.md) | current |
| damage | [Unreadable records in runs counted as absent](unreadable-is-not-absent.md) | current |
| damage | [An unreadable copy of the MANIFEST stopped every start](unreadable-manifest-copy.md) | current |
| damage | [The replay budget after a start with an unreadable state](unreadable-state-replay.md) | current |
| damage | [A bad sector made a leader's keys unavailable](unreadable-tables.md) | current |
| damage | [One shard's failed check delayed the reduction of all others](verification-blocks-other-shards.md) | current |
| damage | [The check before an erasure missed damage that only a restart reads](verification-misses-cached-damage.md) | current |
| damage | [A zeroed metadata file condemned the store](zeroed-metadata.md) | current |
| docs | [Pages of the manual contradicted each other and the product](manual-contradictions.md) | open |
| feed | [A job of small erasures stopped all cuts](erasures-stop-cuts.md) | current |
| feed | [The feed lacked what the manual's recipes need](feed-lacks-what-recipes-need.md) | current |
| feed | [Consumers silently missed or repeated changes](feed-misses-or-repeats-changes.md) | current |
| feed | [A feed did not name a revoked certificate](feed-misses-revocation.md) | current |
| feed | [Rebuilding all of a shard's nodes in turn expired a young cursor](rebuilds-expire-cursors.md) | current |
| feed | [A consumer with a constant cost per batch fell behind without bound](slow-consumers-fall-behind.md) | current |
| feed | [Cursors that were seconds old expired](young-cursors-expire.md) | current |
| fleet | [`node add` succeeded before a new disk was adopted](add-succeeds-before-adoption.md) | current |
| fleet | [One cut link blocked a repair](controller-relay.md) | current |
| fleet | [With three replicas, one cut link blocked a rebuild](cut-link-blocks-rebuild.md) | current |
| fleet | [A drain skipped the limit of replicas per node](drain-replica-limit.md) | current |
| fleet | [`node drain` and `node add` succeeded without their effect](fleet-commands-succeed-early.md) | current |
| fleet | [A hot shard got no node of its own while all nodes were saturated](hot-shard-without-room.md) | current |
| fleet | [Other processes moved the leaders of an idle cluster](idle-leader-moves.md) | current |
| fleet | [An interrupted init](interrupted-init.md) | current |
| fleet | [Leaders kept moving if all hosts withheld CPU time](noise-of-withheld-cpu-time.md) | current |
| fleet | [A slow node kept the leaders that it had just gained for a minute](recently-moved-leaders.md) | current |
| fleet | [A node that only a relay reached was never replaced](relayed-node-not-replaced.md) | current |
| fleet | [A removal left a majority that took no writes](removal-beside-stalled-voters.md) | current |
| fleet | [`node replace` succeeded although the node was not rebuilt](replace-succeeds-before-rebuild.md) | current |
| fleet | [Each new metadata leader restarted the replacement delay](replacement-delay-across-leaders.md) | current |
| fleet | [The limit of replicas per node counted dead nodes](replica-limit-dead-nodes.md) | current |
| fleet | [`init` accepted a cluster that could not serve](replicas-per-node.md) | current |
| fleet | [The restoration of copysets panicked without an active node](restore-copysets-panic.md) | current |
| fleet | [A dead node that returns behind a relay stays dead](returned-node-behind-relay.md) | current |
| formats | [New fields changed the checksum of a shard's state between releases](field-order-in-checksums.md) | current |
| formats | [Format version 1 admitted an old disk after the upgrade](format-1-admits-old-disk.md) | superseded by [one-upgrade-path](one-upgrade-path.md) |
| formats | [A restarted node decoded HTTP as format version 1](http-format-after-restart.md) | superseded by [one-upgrade-path](one-upgrade-path.md) |
| formats | [An empty node of an older release joined after the format version was reserved](old-release-after-reservation.md) | current |
| formats | [A rollback after a salvage without a state condemns the store](rollback-after-salvage.md) | superseded by [one-upgrade-path](one-upgrade-path.md) |
| identity | [Intact nodes that cannot return at other addresses](address-changes.md) | current |
| identity | [A late answer made the controller replace a store that had returned](late-poll-replaces-store.md) | current |
| identity | [An old disk of an only voter served beside outdated nodes](old-only-voter-beside-outdated-nodes.md) | superseded by [at-least-three-replicas](at-least-three-replicas.md) |
| identity | [An old disk of an only voter answered reads](old-only-voter.md) | superseded by [at-least-three-replicas](at-least-three-replicas.md) |
| identity | [A node was not rebuilt beside its own volume](own-volume-blocks-rebuild.md) | current |
| identity | [A rebuild erased the `log/` or `tables/` volume of another cluster](rebuild-erases-other-volume.md) | current |
| identity | [Expired certificates let a stray endpoint win](refusing-endpoints.md) | current |
| identity | [The repair of an old directory made its marker count](repair-admits-old-disk.md) | current |
| identity | [A restarted node called its own cluster's ID wrong](restarted-node-denied-cluster-id.md) | current |
| identity | [An old copy of a former store serves](returned-copies.md) | current |
| identity | [An old cluster adopts the empty node of another](reused-addresses.md) | superseded by [nodes-name-their-cluster](nodes-name-their-cluster.md) |
| identity | [Stale host names](stale-host-names.md) | current |
| identity | [One endpoint of another cluster wins during a stall](stray-endpoints.md) | superseded by [clients-name-their-cluster](clients-name-their-cluster.md) |
| identity | [One start with another store's `log/` or `tables/` destroyed a store](subdirectory-of-another-store.md) | current |
| identity | [A rebuild erased a volume that only earlier releases had used](unlabeled-volume-erased.md) | superseded by [unlabeled-volumes-are-kept](unlabeled-volumes-are-kept.md) |
| identity | [Nodes that restart in turn without their volumes](unmounted-volumes.md) | current |
| import | [Imports lost or invented refunds](imports-lose-refunds.md) | current |
| monitoring | [A fatal error hung on a full standard error](crash-output.md) | current |
| monitoring | [A fatal error hung on a full socket](crash-relay.md) | current |
| monitoring | [`status` said "Writes work" while every write was refused](headline-follows-leaders.md) | current |
| monitoring | [Health checks passed while voters waited for snapshots](lagging-voter-health.md) | current |
| monitoring | [The status page showed old text as current, and chance as hot shards](misleading-status-page.md) | current |
| monitoring | [A node that cannot forward stays ready](ready-without-forwarding.md) | current |
| monitoring | [An older refresh overwrote the engine's statistics](stale-engine-stats.md) | current |
| overload | [A bulk load drove a slower follower out of the log](bulk-pacing.md) | current |
| overload | [A busy participant bypassed admission control](busy-participant.md) | current |
| overload | [Open streams locked out other clients, and administrative messages had no charge](calls-share-by-certificate.md) | current |
| overload | [A bulk load left its compactions to the payments](compaction-debt.md) | current |
| overload | [A busy node's clients shed a request two seconds after an overload](credits-recover-slowly-on-a-busy-node.md) | current |
| overload | [Requests that waited for an erasure kept their credits and memory](erasure-waiters-keep-credits.md) | current |
| overload | [Transfers to a failed copyset start credits on healthy nodes](failed-copyset-starts-credits.md) | open |
| overload | [A mild overload stayed at the fixed limits without credits](fixed-limit-without-credits.md) | current |
| overload | [A hung compaction delayed bulk writes again after each flush](flushes-count-as-compaction-progress.md) | current |
| overload | [The handler queue refused nothing at a lasting wait of 60 ms](handler-queue-limit.md) | current |
| overload | [The handler queue refused requests while it drained after a pause](handler-queue-refuses-after-a-pause.md) | current |
| overload | [One overloaded copyset made clients shed requests for healthy ones](healthy-copyset-sheds.md) | current |
| overload | [The queue of a shared account delayed other keys, and its onset wasted begun transactions](hot-queue.md) | current |
| overload | [A slot that became hot forgot the age of its slowdown](hot-slot-forgets-the-slowdown.md) | current |
| overload | [Large transactions used up the budget for calls](large-calls-fill-the-budget.md) | current |
| overload | [Holds that expired together slowed all writes](mass-expiry.md) | current |
| overload | [A node whose memory for requests was full gave no credits](memory-wait-hides-overload.md) | current |
| overload | [A slowdown at the start of a load causes refusals](new-load-counts-as-surge.md) | open |
| overload | [One client blocked a node for all others](one-client-blocks-node.md) | current |
| overload | [Session tables and catch-up caches were outside the memory budget](replica-memory.md) | current |
| overload | [Two equally busy accounts made clients shed all other keys](several-hot-slots.md) | current |
| overload | [One slow flush stopped every shard of its worker](slow-shard-flush.md) | current |
| overload | [An overload of transactions can time out before credits begin](slow-shards-count-as-stalled.md) | open |
| overload | [An overload caused elections](slow-target-of-a-transfer.md) | current |
| overload | [A slowdown failed requests long before their deadline](slowdown-refusals.md) | current |
| overload | [Many stalled connections, and a blocked worker](stalled-connections.md) | current |
| overload | [Connections that read nothing delayed other clients' large reads](stalled-readers.md) | current |
| overload | [Requests that wait for a failed copyset stalled their connection](stalled-requests-hold-memory.md) | current |
| overload | [Several stalled shards throttled their worker](stalled-shards.md) | current |
| overload | [A node that its follower traffic throttled kept its leaders, and starved them](starved-leader.md) | current |
| overload | [Calls for a throttled shard used up a client's credits](throttled-calls-keep-credits.md) | current |
| overload | [A throttled shard refused reads of expired records](throttled-expired-reads.md) | current |
| overload | [A preferred leader never got its shard while all replicas were throttled](throttled-preferred-leader.md) | current |
| overload | [Certificates with few roles could stall a node, lock out its clients or exhaust its memory](uncharged-and-partial-messages.md) | current |
| overload | [An overload with gaps in its arrivals was never limited](uneven-overload.md) | current |
| overload | [One certificate could exhaust a node's memory with unread responses, or hold all its connections or feeds](unread-responses-and-busy-connections.md) | current |
| performance | [`bench` reported wrong answers on a correct, recovered cluster](bench-rejects-delayed-expiry.md) | current |
| performance | [What idle nodes and waiting clients cost](cost-of-waiting.md) | current |
| performance | [One client's reads did not saturate a leader](one-client-reads.md) | current |
| performance | [Other processes made a lightly loaded node work in rounds](rounds-beside-other-processes.md) | current |
| recovery | [`verify` removed a healthy replica after `recover`](checksum-of-replaced-replica.md) | current |
| recovery | [A rebuilt node of an earlier release erased the kept stores](earlier-controller-erases-stores.md) | superseded by [one-upgrade-path](one-upgrade-path.md), [smaller-recover](smaller-recover.md) |
| recovery | [An earlier recovery erased a later one](earlier-recovery-wins.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [The export of a new history put an import's counter 20 days ahead](export-counter-ahead-of-time.md) | current |
| recovery | [The controller erased the only copy of acknowledged writes](fenced-writes-erased.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [The format version fell from 6 to 5 after `trust-disks`](format-version-falls-after-trust.md) | current |
| recovery | [Nine empty starts of one node blocked `recover`](former-stores-block-recover.md) | current |
| recovery | [A repeated recovery ignored two kinds of fenced store](ignored-fenced-stores.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [A wall clock chose between two trusted histories](incomparable-histories.md) | current |
| recovery | [`inspect` called an intact store damaged after a crash during `recover`](inspect-compares-replaced-log.md) | current |
| recovery | [An interrupted recovery lost later writes](interrupted-recover.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [The controller erased a named node with the last readable copy of a record](last-intact-replica-erased.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [Nodes that a recovery declared lost kept serving](lost-nodes.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [One shard without a copy prevented the recovery of all others](lost-shard-blocks-recover.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [`trust-disks` and `restore` reused versions, and a backup took a lost replica](new-history-reuses-versions.md) | current |
| recovery | [Intact data was unusable once only fenced stores remained](only-fenced-stores-remain.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [Three losses after recoveries on both sides of a partition](overlapping-recoveries.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [The plan of many recovered shards exceeded a record](plan-exceeds-record.md) | current |
| recovery | [A rebuild erased the volumes of a lost store](rebuild-erases-lost-volumes.md) | current |
| recovery | [The procedures after `restore` and `recover` created and destroyed money](reconciliation-moves-money.md) | current |
| recovery | [Two errors of `recover` left the operator without a next step](recover-advice.md) | current |
| recovery | [`recover` lost writes that its archive had](recover-loses-archived-writes.md) | current |
| recovery | [`recover` and `restore` left a cluster that did not serve](recover-outages.md) | current |
| recovery | [A recovery dropped a pending replica count](recover-replica-count.md) | current |
| recovery | [An expired record returned after a recovery](recover-revives-expired-record.md) | current |
| recovery | [A recovery discarded newer data that it had](recover-sources.md) | current |
| recovery | [A repeated recovery guessed which history had writes](recovered-shard-histories.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [`node replace` succeeded for a kept store](replace-kept-store.md) | current |
| recovery | [A second recovery reused record versions](second-recovery-reuses-versions.md) | current |
| recovery | [`node set-address` let `recover` split a shard](set-address-lets-recover-split-shard.md) | current |
| recovery | [Large replica IDs gave most shards the same successor](successors-with-large-replica-ids.md) | current |
| recovery | [`backup --from-survivors` ignored a survivor at a new address](survivor-at-a-new-address.md) | current |
| recovery | [Trusted copies from before a recovery gave a shard two leaders](trusted-copies-from-before-a-recovery.md) | current |
| recovery | [`trust-disks` began no history on disks of format version 5](trusted-disks-of-format-5.md) | current |
| recovery | [Trusted nodes advised erasing the intact nodes of other copysets](trusted-nodes-and-other-copysets.md) | current |
| recovery | [A returning node stopped the shards of trusted stores that had been replaced](trusted-stores-that-were-replaced.md) | open |
| recovery | [A recovery left an unreachable node unfenced](unnamed-unreachable-node.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [A repeated `recover` was refused after `node add`](unplaced-voters-block-recover.md) | superseded by [smaller-recover](smaller-recover.md) |
| recovery | [The controller erased a lost store that returned unreadable](unreadable-lost-store-erased.md) | current |
| recovery | [The abandoned disk of a witness condemned a trusted store](witness-returns-with-abandoned-disk.md) | current |
| recovery | [Writes during a repeated recovery leave a shard short of replicas](writes-split-repeated-recover.md) | superseded by [smaller-recover](smaller-recover.md) |
| replication | [A follower's answer to an earlier term started a snapshot](answer-to-an-earlier-term.md) | current |
| replication | [Control traffic that grew with an overload](control-traffic-under-overload.md) | current |
| replication | [A loop of snapshots, and two seeds without an audit](snapshot-loop-and-missing-audit.md) | current |
| retries | [A retry that was late by a step back applied again](call-age.md) | current |
| retries | [A clock that was a few seconds ahead let a repeat apply again](calls-dated-by-a-later-clock.md) | current |
| retries | [A node without cluster time dated a call by its wall clock](calls-dated-by-a-wall-clock.md) | current |
| retries | [A step of the wall clock within 5 s of a node's start ended its keyed writes as unknown](clock-step-after-start.md) | current |
| retries | [A write applied after a paused node had declined its repeat](decline-after-a-pause.md) | current |
| retries | [A repeat within its retention ended as unknown](decline-dated-by-a-later-clock.md) | current |
| retries | [A write applied after its repeat was declined](decline-in-grace-period.md) | current |
| retries | [A held batch without a timeout applied again](held-call-without-timeout.md) | current |
| retries | [A held call applied again after a step back](held-calls.md) | superseded by [stored-cluster-time](stored-cluster-time.md) |
| retries | [The Go client's first batch was not measured](held-first-batch.md) | current |
| retries | [A repeat got the response for another call's retry deadline](joined-call-deadline.md) | current |
| retries | [A late request applied again](late-requests.md) | current |
| retries | [A write started seconds after its timeout](late-start-after-memory-wait.md) | current |
| retries | [A node's local attempt escaped the limit of half of the retention](local-attempt-before-forwarding.md) | current |
| retries | [A session write across a renamed certificate](renamed-certificate.md) | current |
| retries | [A renewal raced with the encoding of an earlier attempt](renewal-races-with-encoding.md) | current |
| retries | [A repeat within its retention ends as unknown if a later clock has dated it](repeat-dated-by-a-later-node.md) | current |
| retries | [A repeat shortly before the end of its retention ended as unknown](repeat-near-retention-end.md) | superseded by [repeat-dated-on-arrival](repeat-dated-on-arrival.md) |
| retries | [A repeat with a longer retention applied again](repeat-with-longer-retention.md) | current |
| retries | [A request that waited across a pause was dated too late](request-dates-after-a-pause.md) | current |
| retries | [Retention ran down while no caller could repeat](retention-during-outages.md) | current |
| retries | [A call from before a step back applied again](step-back-without-rewind.md) | current |
| retries | [A suspended node renewed a retry deadline too late](suspended-node-renews-late.md) | current |
| retries | [A suspension before the first retry deadline applied a write again](suspension-before-first-deadline.md) | current |
| retries | [A refused attempt counted as unknown](withdrawn-attempts.md) | current |
| security | [A request could store or reveal something outside its certificate's prefixes](authorize-by-effect.md) | current |
| security | [A step of the wall clocks refused every TLS connection](certificate-clock.md) | current |
| security | [A damaged node did not learn a revocation](damaged-node-misses-revocation.md) | current |
| security | [A failed lookup's error belongs to its own request](read-errors.md) | current |
| security | [A certificate without a role could exhaust a node](roleless-callers.md) | current |
| security | [Gaps in roles, the audit log and file modes](roles-and-modes.md) | current |
| shard | [Expiries made entries that no follower could receive](entries-exceed-the-transport.md) | current |
| space | [A drain ignores its timeout while a destination's disk is full](drain-to-full-disk.md) | current |
| space | [After a full disk, a node panicked at every start](empty-state-after-full-disk.md) | current |
| space | [Full disks stay full until an expiry bucket ends](expiry-bucket-delays-reclaim.md) | superseded by [dead-bytes-are-measured](dead-bytes-are-measured.md) |
| space | [A full disk lost the clock leads](full-disk-clock-leads.md) | current |
| space | [A full volume of the log was not reported](full-log-volume.md) | current |
| space | [An outage kept full disks full after their records had expired](outage-delays-reclaim.md) | current |
| space | [A refused removal blocked the drain of full nodes](refused-removal-blocks-drain.md) | current |
| space | [A removal ignored the leader's own full disk](removal-beside-full-leader.md) | current |
| space | [Full disks had no exit](reserve-used-up.md) | current |
| space | [A restart let a voter's removal pass beside full disks](restart-permits-removal-beside-full-disks.md) | current |
| space | [A start failed on a disk that obsolete tables had filled](start-on-full-disk.md) | current |
| storage | [A checksum delayed the purge of other shards](checksum-delays-purge.md) | current |
| storage | [Disks stayed full after deletions and expiries, and queue scans stayed slow](dead-bytes-are-measured.md) | current |
| storage | [A start restored a frame that an earlier start had discarded](discarded-frame-restored.md) | current |
| storage | [`replay_bytes` after an interrupted snapshot](interrupted-snapshot-replay-bytes.md) | current |
| storage | [The log beyond its budgets](log-budget-excess.md) | current |
| storage | [One lost write to a reused table file reverted balances on all replicas](lost-write-to-reused-table.md) | current |
| storage | [An erased key outlasted a restart in the manifest](manifest-keeps-erased-keys.md) | current |
| storage | [Pebble at 84,000 tables](many-tables.md) | current |
| storage | [One shard without a majority stopped the purge of all others](purge-waits-for-other-shard.md) | current |
| storage | [A refused start changed the data directory](refused-start-changed-log.md) | current |
| storage | [Elections and membership changes exceeded the replay budget](replay-budget-elections.md) | current |
| storage | [Deletes leaked the metadata of tables](table-statistics-queue.md) | current |
| storage | [A torn write of a padded value counted as a certain loss](torn-padded-values.md) | current |
| testing | [A timer without a delay crashed the race detector](expired-timers-crash-race-detector.md) | current |
| testing | [Three tests were loosened, and two alerts were silent without a target](loosened-tests.md) | current |
| testing | [The gate failed now and then on unchanged code](mutation-missed-by-a-compaction.md) | current |
| time | [An aborted start invalidated the clock leads](aborted-start-clock-leads.md) | current |
| time | [A start without the late minority ends its TTLs early](absent-late-minority-ends-ttls.md) | open |
| time | [The first append after a step back was lost](append-before-a-rewind.md) | current |
| time | [One blocked `on_expiry` delayed the retries of stuck holds](blocked-record-delays-stuck-holds.md) | current |
| time | [A confirmation of `992f56b7` may be right or wrong](confirmations-of-the-previous-release.md) | current |
| time | [A clock that drifts behind shortened TTLs](drifting-clock-shortens-ttl.md) | superseded by [ttl-starts-at-latest-clock](ttl-starts-at-latest-clock.md) |
| time | [TTLs ended early](early-expiry.md) | current |
| time | [The expiry delay grew with each removed voter](expiry-delay-accumulates.md) | current |
| time | [The expiry delay of a recovery applied in undocumented cases](expiry-delay-exceeds-documentation.md) | current |
| time | [A change of voters still shortened the TTLs of format versions 1 to 3](expiry-delay-omits-old-ttls.md) | current |
| time | [A test of the first write after a rewind depended on its schedule](first-write-after-rewind.md) | current |
| time | [Wrong clocks caused outages after they were corrected](first-write-after-step-back.md) | current |
| time | [A hold was refunded early if its shard moved while it was an undecided part](intent-ttl-during-move.md) | current |
| time | [A minority with late wall clocks started TTLs too early](late-minority-starts-ttls-early.md) | current |
| time | [A late clock sample lengthened all TTLs of a shard](late-sample-delays-expiry.md) | current |
| time | [A recovery from an earlier release's backup ended a TTL early](old-backup-has-no-expiry-delay.md) | current |
| time | [Clocks on both sides of cluster time shortened a TTL](opposite-clocks.md) | current |
| time | [A recovery shortened TTLs after empty nodes had replaced the lost ones](recover-after-replacement-shortens-ttl.md) | current |
| time | [A recovery shortened TTLs](recover-shortens-ttl.md) | current |
| time | [The manual understated the margin of a TTL](reported-expiry-margin.md) | current |
| time | [A restart of a majority shortened TTLs](restart-advances-clock.md) | current |
| time | [A node that outlasted an outage made accept-clock delete live records](returning-node-ends-ttl-early.md) | current |
| time | [A step back revived expired records on idle shards](revived-records.md) | current |
| time | [The slew shortened TTLs](slew-shortens-ttl.md) | current |
| time | [Reboots set cluster time back repeatedly](stale-clock-leads.md) | current |
| time | [A record returned after a stale read had found it expired](stale-read-revival.md) | current |
| time | [After a restart, some shards added 10 s to new TTLs](starting-voter-lengthens-ttl.md) | current |
| time | [The wall clock of a starting node ended TTLs](starting-wall-clock.md) | current |
| time | [Suspended holds delayed the refunds of an outage](suspended-holds-delay-refunds-after-outage.md) | current |
| time | [Suspended holds delayed other refunds after each election](suspended-holds-delay-refunds.md) | current |
| time | [One running node did not keep a large cluster's time](time-of-running-node.md) | current |
| time | [An unreadable block of the clock leads stopped every start](unreadable-clock-leads.md) | current |
| time | [A change of voters shortened TTLs](voter-change-shortens-ttl.md) | current |
| transactions | [A decline saw half of another transaction](decline-at-one-instant.md) | current |
| transactions | [A decline across shards hid an overflow](decline-hides-overflow.md) | current |
| transactions | [Due holds of one locked account made other transfers fail](due-holds-exhaust-call-budget.md) | current |
| transactions | [Requests for one locked key failed the writes of free keys](locked-key-fills-the-window.md) | current |
| transactions | [A stale read omitted acknowledged credits for as long as a partition lasted](stale-read-old-intent.md) | current |
| transactions | [Requests that waited for a failed shard stopped healthy keys](waiters-of-stuck-holders.md) | current |
