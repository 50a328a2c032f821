---
kind: bug
area: backup
status: current
---
# An import skipped the lines that a recovery had lost

**Found by** an independent check by a model, on real processes of 504bdeb.

**How it showed.** A majority failed during an import, and `recover` used a lagging survivor. The repeated import resumed, and exited with 0 while 262,144 of 1,000,000 records were missing.

**Cause.** The checkpoint was tied only to the cluster ID, which a recovery keeps. An import that waits out the outage within its timeout had the same mistake, without any checkpoint.

**Fix.** A recovery raises the topology version by a gap that no other change makes. The checkpoint stores that version, and the command compares it when it resumes and after its last write.
`recover` now raises the version also if it fences no store, as when it replaces damaged replicas with a backup.

**Rejected.** Starting again by itself would overwrite the keys that clients have changed since, so the operator must choose `--restart`.

**Cost.** An import fetches the routing once more. It also fails after a recovery that has lost none of its lines.

**Regression.** The last check first asked only `--endpoints`, so a complete import failed if those had stopped, as a check by a model showed. It now also asks the nodes of the first routing.

**Tests.** `TestImport_NeitherSucceedsNorResumesAcrossARecovery` and `TestImport_SucceedsAfterItsOnlyEndpointHasStopped`.
