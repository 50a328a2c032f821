---
kind: bug
area: recovery
status: current
---
# The format version fell from 6 to 5 after `trust-disks`

**Found by** an independent check by a model of [the rise without a reservation](trusted-disks-of-format-5.md), on real processes.

**How it showed.** Ten nodes in two copysets had format version 5. Three started from copies whose plan was two changes old, and `trust-disks` raised it to topology version 2 with
format version 6. The other copyset then started with topology version 3, and all nodes had format version 5 again. `992f56b7` opened a trusted directory, took a
returning node's sighting for proof, and marked the store as damaged, which left its shards without a majority.

**Cause.** A node adopts every topology with a higher version, and the version of its topology file is what makes the previous release exit.

**Fix.** A node keeps its format version and its reserved version when it adopts a topology. The previous release now exits in that case.

| Option, judged without building it | Why not |
|---|---|
| Ignore such a topology | `recover` builds on the newest topology, which the trusted nodes would then never adopt |
| Let the rise skip many topology versions | The old plan would replace the newer placements, stores and revoked certificates on intact nodes |

**The returning nodes kept format version 5.** With three of the other copyset's five nodes back, `trust-disks` failed for their shards with "format version 5 has no new history", because
the controller sends no topology with a lower version. A node now takes the higher format versions from any topology, and its queries of peers compare them too. The same run then succeeded in 0.2 s.
That costs one field in `NodeStatus`. The controller now also [continues its plan](trusted-stores-that-were-replaced.md) from the higher topology version, so the second test accepts that version or the next one.

**Tests.** `TestSetTopology_NeverLowersTheFormatVersion` and `TestFormatVersion_SpreadsFromAnOlderTopology`. That test passed without the fix for 4 of 20 seeds,
so `TestFormatVersion_SpreadsWithoutAController` requires the exact version.
