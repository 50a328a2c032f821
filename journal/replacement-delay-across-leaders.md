---
kind: bug
area: fleet
status: current
---
# Each new metadata leader restarted the replacement delay

**Found by** an independent check by a model, which restarted the metadata leader every 14 s while a node was down, with a delay of 20 s.

**How it showed.** The node was still `active` after 71 s, so its shards stayed one replica short.

**Cause.** The start of the downtime existed only in the memory of one period of leadership.

**Fix.** The plan holds each active node's observed downtime. A controller whose first poll of the node fails continues from it, and one that sees the node serve deletes it.
A stored start time was rejected: a clock step or an outage of the whole cluster would then count as downtime. The topology keeps its version, so no node syncs anything for it.
It waits for format version 4, because an earlier controller would preserve the unknown field after the node's return.

**Wrong guess.** The simulation first expected `dead` after two periods of 16 s. Each period loses its unfinished step and the timeout of its first poll, so it now runs four.

**Cost.** An outage writes the plan up to 60 times, once per 10 s by default. With the check's schedule the node is `dead` after 39 s.

**What remains.** Leaders that each last less than one step store nothing.

**Tests.** `TestReplacementDelay_ContinuesAcrossRestartsOfTheMetadataLeader` and `TestPlanner_ContinuesReplacementDelayOfPreviousController` fail without the fix.
`TestPlanner_DeclaresNoNodeDeadWhenHalfAreDown` required an identical plan, and now requires an equal one apart from the downtimes.
