---
kind: bug
area: consensus
status: open
---
# Slow syncs on all nodes of an idle cluster caused elections

**Found by** an independent check by a model, and measured in the simulation.

**How it showed.** With every sync delayed by 600 ms and about one put per second, three and five nodes had 19 to 22 elections in a minute, and 8 to 10 puts failed within 5 s. `992f56b7` did the same.

**Cause.** A node with a sync of over 500 ms is unfit unless its peers report such syncs too. Nodes exchanged reports only from five requests per second on, so each took the shared stall for its own fault.
The elections that followed took several terms each at that sync time.

| Option | Result |
|---|---|
| No stall counts without reports | On paper: an idle leader whose disk hangs would never become unfit |
| **A stall starts the exchange of reports, as load does** | Chosen. No election and no failed put in 12 runs with 600 and 900 ms |

On three real processes with such delays for 40 s, the nodes logged 81 stalls as their own before the fix and 4 after it, in one run each. No put failed in either.

**Cost.** An idle node and its peers ping each other for a few seconds after such a sync, and the node can then become slow, as it would under load.

**What remains.** With syncs of 1.5 s, 8 to 11 puts of a minute fail, which is most of them, before and after the fix. There are at most two elections. Presumably the leader and a majority are rarely unthrottled together. No fix was tried.

**Tests.** `TestSlowSyncs_OfAllNodesCauseNoElectionInAnIdleCluster`, with the mutation `idle_node_compares_no_stall`, and `TestExpectedFailure_SyncsOfSecondsOnAllNodesFailNoWrite`.
