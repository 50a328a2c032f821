---
kind: bug
area: recovery
status: current
supersedes: [suspended-expiry.md]
---
# The procedures after `restore` and `recover` created and destroyed money

**Found by** independent checks by models, which followed the manual.

| How it showed | Cause |
|---|---|
| 25 of 100 vanished | The runbook said to delete a captured or voided hold |
| Up to 160 were credited twice | A listed part had no idempotency key, and a caller's repeat looked like its commit |
| A captured hold was refunded | One command aborted the parts and ran `on_expiry`, and the part locked the hold until then |
| A hold never expired | The list printed it as a plain put |
| Parts were in no list | The list was one command's output. An interrupted `recover`, a backup of the survivors and an export had none |
| Parts aborted without `resume`, or new ones stuck | The home compared the command's wall clock with a participant's shard time |
| A part of a silent home was listed as waiting, and later committed | No decision had been read, which counted as none |
| A lost part was not listed | The survivor's uncommitted entries had taken the same versions, or had a decision that a later leader aborted |

**Fix.** One [procedure](../docs/operate/reconcile.md), on state that the cluster keeps.

- An intent stores its *origin*: the home's history number, the idempotency key and the end of its retention. The idempotency record stores the decision.
  The home then proves a commit or an abort of that very attempt, for as long as callers may repeat.
- A part waits if its home has lost entries and has another history number, or if it came back and nothing is proven.
- `resume --list-parts` reads the parts from all leaders, or from a backup. It fails while a home is silent. `recover` calls such a part `pending`.
- `resume --end-parts` aborts them, and `resume` refuses until then.

| Option | Why not |
|---|---|
| Only the attempt ID in the record | A prepare that arrives twice leaves a second intent of the same attempt, which would commit too |
| Name the intent by its first key, as a query does | After `restore --shards`, the other children of the part would be proven to abort. The origin has the original slot |
| An absent record proves the abort | It may have expired, and a later `resolve` would then abort a commit. The bound is the home's own retention time, by which the record expires |
| Keep decisions until the participant's next backup | Unbounded state for each transaction |
| Abort the only part of a recovered home by itself | That conserves the money, but hides a payment that may have been acknowledged |
| Decide in the command | It would need to read idempotency records and to send commits, which only nodes may |

**A wrong guess:** that repeating every payment with its key repairs everything. If the home has the payment and the participant's copy ends before
the prepare, the repeat is a replay and the credit stays lost. In the opposite case it credits twice. Neither leaves an intent or a decision, so no list can
have it. The page therefore counts each payment's entries per account, and prints the exact difference before and after.

A later check by a model broke the first version of the page twice. Repairs with their original `min` were declined, because the refunds that they had spent
wait until the last step, so they are sent without bounds. And `awk` compared long numeric keys as floating-point numbers.

A third check broke it twice more, each time with the right sum. Step 3 let callers repeat unknown requests before the repairs, so a debit passed its `min` on a balance
that lacked an acknowledged one (-100), and a capture took a hold whose void was lost. Step 3 now only resolves, and the pages of `restore`, `recover` and `trust-disks` stop the clients first.
And a repaired authorization got its TTL anew, unsuspended, so in 2 of about 30 rounds it was refunded before the repair of its capture. Such a hold now gets a long TTL.
Suspending every new hold until `resume` would also have fixed that, but delays live refunds after each `trust-disks`, and an open hold needs its remaining time anyway.
`TestReconcilePage_KeepsBoundsAndEndsEachHoldOnce` takes the commands and that TTL from the page. It fails with a repeat in step 3, and with the original TTL.

**Cost.** Format version 6. A transfer across two shards with a UUID as its key logs 315 bytes instead of 242, and its idempotency record has 48 bytes
instead of 27 (1,000 transfers over HTTP on one node). Throughput was not measured.
A query for an attempt that the home does not know reads one record. Requests within one shard are unchanged. `resume` reads the state of every shard.
Intents from before format version 6 have no origin, and are listed as `unknown` or `waits`.

**Tests.** `TestReconcilePage_ConservesTheMoneyOfEveryCopy` runs the page's own commands on 72 payments: a transfer, an authorization and a capture from
either side, with and without a key, and with each of three ends of the home's copy and of the participant's. It does so for callers that were
acknowledged, that repeat and that resolve. `TestReviseAbort_DecidesOnlyWhatTheHomeProves`, `TestResume_RunsNoOnExpiryWhileAPartWaits`, `TestListParts_*`,
and in the simulation `TestRecover_ReportsTransactionsAndAbortsNoneBeforeAResume`.
