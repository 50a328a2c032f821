---
kind: bug
area: monitoring
status: current
---
# Health checks passed while voters waited for snapshots

**Found by** an independent check by a model. Two of five nodes were paused until the log was truncated, and resumed without a restart. During their snapshots, `status --check` and `/readyz` succeeded. The stop of a third node then failed 32 of 32 writes.

**Cause.** A replica counts as caught up from its first confirmed commit index until it is replaced. A heartbeat's commit index is capped at what the follower has, so the follower could not know of its lag.

**Fix.** A heartbeat names the later of the leader's truncated index and its commit index when the connection last changed. A replica whose log ends before that reports `is_lagging`, which `status`, `/readyz`, gRPC health and the readiness metric read.

| Option | Verdict |
|---|---|
| Clear `caught_up` | `recover`, the controller and the routing take it as evidence of a current disk |
| A threshold for the lag | It would alternate under load |
| Not ready from the loss of a leader until a new read index | Every election would fail the readiness of all nodes at once |

**Cost and limits.** A heartbeat has a few more bytes. A leader of an earlier release names no index. A follower that falls behind without a disconnection, or whose leader changes meanwhile, is reported only once it needs a snapshot.

**Test.** `TestHealth_FailsWhileAReconnectedVoterLags`, with the mutations `heartbeat_omits_rejoin_index`, `lagging_voter_counts_as_live` and `lagging_node_counts_as_ready`.
