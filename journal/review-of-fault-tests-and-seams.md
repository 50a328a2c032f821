---
kind: check
area: testing
status: current
---
# Review of the fault tests, the gate and the seams since 9b471f3

An independent check by a model, of `git diff 9b471f3 fb672d6` and of `f8e8cb9`. It found no lost write, wrong answer or leak.
It found two weakened checks, four rules that had lost a test or a mutation, and two ways for the gate to omit tests. All are corrected.

## Edits to fault tests

The method: list the deleted tests and mutations by name, search the product for the text that each deleted mutation replaced, and read the
edits of the tests that remain. The bodies of most deleted recover tests were not read: they were judged by their names and their mutations.

| Group | Edit | Verdict |
|---|---|---|
| `recover` with lost nodes, fenced sources and two histories | Deleted | Accepted. Tests assert the refusal for a partition, a pause and a silent voter, and that a fenced store is neither read nor erased |
| `recover` from survivors, and its interruptions | Ported to empty nodes at the same addresses | Accepted. Every subset of the installations is new, and the monitor now keeps its leaders across a recovery |
| Rules that outlived those tests | Deleted with them | **Restored.** Discovery takes the highest routing version, and a node that only the lost metadata group knew is fenced: both have a new test. The poll of topologies and the list of lost stores have a mutation again |
| Backup from survivors | The count of listed shards became "contains the lost shard" | **Weakened, and replaced.** An election does make the count vary. But no write followed the earlier backup, so taking every shard from it would have passed. Such writes now exist, and a simulation requires the exact list |
| Early expiry | The clocks diverge during the TTL instead of before it | Accepted. A TTL that starts at the latest clock would have hidden the other mechanisms. Their six mutations are detected |
| Expiry in the history checker and `bench` | 10 s more for a record whose expiry time shows a later start | **Too wide in the checker, and narrowed.** A write that took 10 s had such an expiry time too. The lease must now end at its reported time. `bench` keeps the wider rule. The bound on early expiry is unchanged |
| Repeats that the network holds | A new simulation | Accepted. The history checker has no change for them |
| Reductions with latent damage | From 3 to 1 replica, to 4 to 3 with the same record damaged on the three that stay | Accepted. One intact replica must remain, as before. The five mutations are detected |
| Consensus simulator | A replica beside library nodes accepts its disk | Accepted. It replaces the count of handshakes, which is deleted with format version 1. Schedules without library nodes are unchanged |
| Rolling upgrade | Only from 9b471f3. The old directory is refused instead of damaged | Accepted, and it tolerates no refusal for overload any more. It now also requires that no replica of that directory leads or has a leader |
| Only voters, format versions 1 to 3, the majority of endpoints, reused addresses | Deleted | Accepted. The mechanisms are gone, and each new refusal has a test |
| Scripts in `test/repro` | Those of fixed issues and of older releases are deleted, one is ported, and eight entries can fail the gate | Accepted |
| `f8e8cb9` | Fuller disks with a higher threshold, and an answer required of the empty node | Accepted. Both are stricter |

## The gate

Each of the former 15 steps has a counterpart with the same tags, flags and seeds. Tests now run with at most 4 threads, and
`test/limits` reserves 12 cores instead of the machine. These defects were planted:

| Defect | Result |
|---|---|
| A failing test, a test that exits with status 0, a test that does not compile | Each fails the gate |
| An undetected mutation, a finding of the linter, an unformatted file | Each fails the gate |
| A failing test with a letter beyond ASCII in its name | **Passed**, because the test was not run. Corrected |
| A `TestMain` that runs nothing | **Passed**, as any empty listing did. An empty listing now fails |

A skipped test passes, as it did before. The run also found an untidy `bench/peers/go.mod` and one finding of the linter.

## The seams

- The request path, the lookups, the task classes, the calls between shards and the replayer were read in full. In the division of `node`,
  the conditions and locks that differ after renaming were compared. No change of behaviour beyond the stated ones was found.
  `deadcode -test` reports only one example function.
- On real processes with TLS, a client's and an administrator's certificate claim the internal class and get the client's. A node's gets it.
  This is now a test. The participant class passes the same condition, and has only a unit test.
- Three nodes with 69,000 records ran in mixtures of 9b471f3 and this release: a node of each release was rebuilt from empty, and two nodes returned to
  9b471f3. `verify` of both binaries found all 7 shards consistent in each of six mixtures, and each binary checked the other's backup.
- Only the engine and the snapshot readers use the end of a span, as a bound. It is stored only as the end of a lost range.
  A repair between the two releases was read, but not run.
