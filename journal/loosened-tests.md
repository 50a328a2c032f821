---
kind: bug
area: testing
status: current
---
# Three tests were loosened, and two alerts were silent without a target

**Found by** [an independent check by a model](check-of-all-promises.md), in the history of the tests.

| Test | Now |
|---|---|
| The erasure simulation ran one seed | It runs four again, and passes. They take 35 core-seconds, from 13 |
| The relay past a cut link got 1,100 ms instead of 850 | It has 850 ms again, since a silent link is [unusable sooner](stalled-connection-after-partition.md) |
| The handler queue had to refuse from a delay of 100 ms instead of 60 | It [refuses at 60 ms again](handler-queue-limit.md) |
| The test of refusals in a slowdown was changed | It has 20 s again, with [a fix](slow-shards-count-as-stalled.md) |
| The test that leaves a hot shard alone no longer saturated all cores | It saturates all of them again, with [a fix](hot-shard-without-room.md) |

**The alerts.** `OneLogClusterDown` and `OneLogRestorePointOld` compared `up` with 0. A job without a target has no such series, so neither fired after service discovery had removed the targets,
or for a misspelled job. Both now also test `absent()`. The cost is that a cluster without an archive must delete the second rule. All other rules are silent then too, and these two cover them.

`TestExternalAlerts_FireForDownAndMissingTargets` evaluates the rules with `promtool`. Three of its eight cases fail with the earlier rules. It makes only those two and `OneLogNodeDown` fire.
`.ci/run` unpacks that one program, because the installation of its package would start a server.
