---
kind: bug
area: consensus
status: current
---
# A marker after membership changes that its replica has missed

A marker needs handshakes with a majority of the replica's own membership, and only an active replica learns of a later one. Independent checks by a model found two bugs in that, on real processes.

**An outage.** The replica count went from 6 to 5 while the voters R and X were down, and X was removed. Two more voters stopped, and R restarted. Three of five voters ran without a leader, because R still counted six.

**A lost write.** The handshakes protect against a marker on an earlier machine. R ran on a second machine and compared with X, D and E. X was then rebuilt on an empty disk. A counter rose from 6 to 11 on R, D and E, which stopped.
R returned to its first machine and directory, beside A and the new X. A read returned 6, and an acknowledged increment was lost.

## Cause

Three rules had been added against outages like the first, and each let a node count that was no witness: another store on a voter's node, a voter that had joined later, and a node that had left the cluster.
Counting the newer membership would have been a fourth. A and the new X never met R's second process, so they must learn what D and E have seen while those still run.

| Option | Result |
|---|---|
| Count the newer membership | Unsafe. The mutation `absence_despite_unknown_boot` is this rule, and elects a leader that lacks the write |
| Count only the original stores | Safe, but a replica that has missed a rebuild completes no bare majority, and two lost disks then stop the shard for good |
| A comparison among six voters needs four answers, and a marker two handshakes | A reboot during a repair, with four voters of which one is lost, would never end |
| The change's entry carries the leader's sightings | A later leader can commit the entry after a comparison that saw neither it nor its leader |
| Nodes pass on all sightings, before any other message | Has no interval without evidence, but condemns stores on the word of a third node, and needs a format version |
| The leader logs the sightings after the removal of a surplus voter | Built in ecf53d8. It ended the outage, but left the three rules, and so the loss |
| **The leader logs the sightings after every change** | Chosen, with the three rules deleted |

## Fix

A handshake counts only with the store that the membership names. Once a majority has stored the commit of a change, the leader asks those voters which boots of the other members they have seen. With the reports of a majority
it logs the membership again, with the same version and an *absence* for each member that has not stored the change: its boots, and the version since which every change had such a poll. A new leader makes up for a missing poll, unless a leader of an earlier release made the change.

A replica that lacks handshakes while an active voter writes to it starts a comparison. The answers have the later membership. If its absence there reaches back to its own version, and its log contains those boots,
it may count its handshakes in that membership. If the comparison ends first, the replica discards its marker's evidence and continues as after a reboot. So a replica whose voters have all been replaced still rejoins. Nothing is condemned.

## Why it is safe

Suppose that another process of R has ended a comparison, and that k is the latest committed version that an answer named. If k is the membership in which R counts, the answers and the handshakes meet in one store, which reveals the old log.
Otherwise k is earlier, and a poll followed version k+1. Its reporters are a majority of k+1 without R, and one change adds or removes at most one voter, so one of them gave an answer. It had not stored k+1 then, and had stored it
durably before its report. So the report has that process's boot or a later one of the same log, which R's old log lacks. If R's other process stored a change, R's absence starts after the version of the old log, and does not count.

## What remains

Without an absence that reaches back, R needs a majority of each membership since its own, or a whole comparison. Beside a bare majority it may then wait, `status` names it, and `trust-disks` ends the wait. That happens if the other voters fail
within about three syncs after a change, or if the leader or most voters ran an earlier release during one.

The first case is a cost of this fix. At effd5f8, `TestOutdatedMembership_DoesNotKeepAVoterOutOfAnElection/marker` wipes two disks in that interval with 2 of 100 values of `REPLAY_SEED`, 19 and 56, and fails.
Sending each report with the acknowledgement of the change would close it, but a reporter may then lack the commit and have no absence. That was not built.

The argument does not cover a k that is later than the membership in which R counts. Enough of R's earlier stores must then still run without having met its second process, and R must be cut off from every witness
that its leader reaches. That was found on paper. An independent check by a model then showed it without any cut link: R's old directory has three voters, the shard grows to five, and R returns with one of its two old peers and a rebuilt voter.
R counts two of its three voters and never reads its absence, so a read returned 6 instead of 11. Format version 4 has that too. [A later fix](outdated-marker.md) closes it, and shows why the waits remain.

The same checks showed both waits on real processes: in 2 of 4 rebuilds of 200 shards on a busy disk, and without a time limit after a rebuild by the earlier release. Format version 4 served in those cases, by the rule that lost writes.

## Cost

Each membership change has two more entries and one more round of messages. If a majority needs voters of an earlier release, the change ends after 1 s without the poll, and no leadership is transferred meanwhile.
Earlier releases ignore the messages and keep the fields, so it needs no format version.

## Tests

The `TestMissedRemoval_` and `TestMissedRebuild_` simulations, and the `TestAbsence_` and `TestMarker_` tests of `internal/consensus`, with the mutations in `test/mutation/absence.go`.
