---
kind: bug
area: time
status: current
---
# A minority with late wall clocks started TTLs too early

**Found by** an independent check by a model, on real processes.

**How it showed.** Seven nodes stopped for an hour. The three of one shard booted with the time of their stop, started first, and took puts with a TTL of 10 minutes. After the others' start and the clocks' correction, `accept-clock` ended 13 of 13 records.

**Cause.** Unconfirmed TTLs start at the latest known wall clock. No running node knew the real time, and nothing recorded that. The simulation wrote no record in that state.

| Option | Why not |
|---|---|
| Refuse TTLs until most wall clocks are known | A shard would need most nodes of the cluster after every start, also with right clocks |
| Set the flag whenever a minority serves | After most long outages of a large cluster, the operator would wait for the longest TTL |
| Set it only once a later wall clock is seen | The three forget their first clocks if they restart before that |

**Fix.** A node that serves without a confirmation sets the flag of [early TTLs](confirmations-of-the-previous-release.md) if its TTLs start at cluster time, and the first node with that time stores it before it uses the time.
It also sets it when its own wall clock, or most, pass the earliest start of its TTLs by 10 s. Until most are known to be no later, the stored file has the flag, because a restart forgets that start.
`accept-clock` then refuses, and 0 of 13 records ended. It also refuses while most nodes of a shard are absent, because only they would have the flag.

The extended simulation then found the same loss without `accept-clock`: after an outage of 14 minutes, a second start of all nodes believed the corrected clocks. With the flag, a start now continues from the stored time.
The flag that stands for a file of `992f56b7` takes effect only after that decision, so an upgrade of all nodes still believes a short stop.

**Cost.** The flag does not tell whether any TTL was started. A minority with right clocks looks the same after a stop of under 10 s, or after any stop once it has restarted before it has heard most nodes. If it stops again in that state, the next start may await `accept-clock --end-early-ttls`, and expiry is late until then.

**Tests.** `TestOutage_OfAnyNodesInAnyOrderEndsNoRecordEarly` now writes in every state, stops the clocks of a whole shard, and may restart all nodes. See also `TestHasEarlyTTLs_IsSetByAMinorityThatServesWithLateWallClocks`.
