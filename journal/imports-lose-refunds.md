---
kind: bug
area: import
status: current
---
# Imports lost or invented refunds

**Found by** independent checks by models, in five ways, each with exit status 0.

| Trigger | Result |
|---|---|
| 17 or more imports at once | The oldest import's holds refunded early, and its later lines overwrote the refunds: 189 to 201 of 1,000 balances |
| An export that was split between a hold and its balance | 8,750 instead of 10,000 |
| An export of a restored cluster, or of a backup | A captured hold was refunded without `resume` |
| `--restart` with `--if-absent` | The holds kept the first run's ID, and waited for ever without a message |

**Cause.** Each import lifted the suspension of its own `on_expiry` at its end, and a shard evicted the oldest of 17. But no import can know that it
has all balances, or that its input lacks no capture.

**Fix.** An imported `on_expiry` waits for `onelog resume`, and `import` says so. The leader gives all records that are imported between two resumes
one ID, so the list neither grows nor evicts. A resume with an import's ID is refused with that advice, so an earlier release's command fails at its end
instead of reporting refunds that wait.

| Option | Why not |
|---|---|
| Refuse the 17th import, and mark split and restored exports | Three more rules, and a hand-made file still has the bug |
| One constant ID, or a flag in the record | Each import would suspend the holds of all earlier ones again |
| Suspend by version, as a restore does | An imported record keeps its old version, and live holds would wait too |
| Answer an old command's resume as applied | A false success |

No entry or record changes, so this needs no format version. The shared ID is even, because those of the previous release are odd: in a mixed cluster
its command cannot lift the records of other imports. The command sends the ID 1 for all imports, so a leader of that release evicts none.

**Cost.** One more command after an import with `on_expiry`, which needs an administrator. Clients' own holds still expire meanwhile.

**Tests.** `TestImportedPut_WaitsForAResumeAfterAnyNumberOfImports`, `TestImportedPut_DoesNotSuspendAResumedRecordAgain`,
`TestImport_RunsOnExpiryOnlyAfterAResume`, and for an unfinished import of format 5 `TestDataDirectory_KeepsTransfersAndHolds`.
