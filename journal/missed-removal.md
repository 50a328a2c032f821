# A replica that had missed a removal blocked a majority

An independent check by a model lowered the replica count from 6 to 5 while the voters R and X were down. X was removed. Then two more voters stopped, and R restarted with its marker.
Three of five voters ran, and the shard had no leader. The extra voter of a move leads to the same state.

## Cause

A marker needs handshakes with a majority of the local membership, and R's still had six voters. Only an active replica learns of a later one.

## Why R cannot just count the newer membership

The handshakes protect against a marker on an earlier machine. R starts on another machine and compares with X, D and E. X is removed, and a write commits on R, D and E. Then D and E stop, and R returns to its first machine
and directory. The other voters, A and B, know the removal but never met R's second process, so with R they would elect a leader without the write. They must learn what D and E have seen while those still run.

| Option | Result |
|---|---|
| Count the newer membership | Unsafe. The mutation `removal_despite_unknown_boot` is this rule. In this schedule it elects a leader that lacks the write |
| A comparison among six voters needs four answers, and a marker two handshakes | A reboot during a repair, with four voters of which one is lost, would never end |
| The removal's entry carries the leader's sightings | A later leader can commit the entry after a comparison that saw neither it nor its leader |
| Nodes pass on all sightings, before any other message | Has no interval without evidence, but condemns stores on the word of a third node, and needs a format version |
| Each voter collects the sightings in memory | A restart of A and B loses them |
| **The leader collects the sightings after the removal, and logs them** | Chosen |

## Fix

The removal of a surplus voter adds a record to the membership. Once a majority has stored the commit, the leader asks each voter that has stored it which boots of the other voters it has seen. With the reports of a majority
it logs the membership again, with the same version, the reporters, and their sightings of the voters that did not report. If all have reported, it deletes the records. A new leader completes a record that lacks its reports.

A voter without a leader sends the records to the replicas that they name. R omits X from its count if the removal directly follows its own membership, the reporters and R are a majority of that membership,
and its log contains every boot of it that they have seen. Nothing is condemned, and no active replica behaves differently.

## Why it is as strict

Suppose that another process of R has ended a comparison. If an answer named the removal, the comparison needed three of the four remaining voters, exactly as for a replica that has applied the removal, and two handshakes meet one of them.
Otherwise three of the five earlier voters answered without it. One of them is a reporter, because the reporters are three of those five too. A reporter has stored the removal durably, so it gave that answer before its report,
which therefore has that process's boot or a later one of the same log. R's old log lacks that boot. If R's other process was itself a reporter, the record has no sighting of R, and R ignores it.

## What remains

Without the record's reports, R waits as before, `status` names it, and `trust-disks` ends the wait. That needs one of these on top of the three voters that are down:

- The last two voters fail within about three syncs after the removal.
- Most remaining voters ran an earlier release at the removal, and the shard has had no new leader or change since their upgrade.
- R has also missed a change other than such a removal, between its six voters and that removal.

## Cost

The removal of a surplus voter has two more entries, and takes a round of messages and up to one tick of 50 ms more. With voters of an earlier release it waits 0.2 s for their reports, or 1 s if they are needed for a majority. Requests do not wait meanwhile.
Earlier releases ignore the messages and keep the record, so it needs no format version.

## Tests

`TestMissedRemoval_BlocksNoMajority`, `TestMissedRemoval_GivesNoVoteWithTheMarkerOfAnEarlierMachine`, and the `TestRemoval_` tests of `internal/consensus`, with the mutations in `test/mutation/removal.go`.
