# A damaged last frame passed as a torn write

**Found by** an independent check by a model, on real processes.

**How it showed.** Three of five nodes acknowledged an increment and crashed. One bit flipped in the last log frame of two of them, and the third stayed down. The other
four served the balance 10 instead of 11, and nothing reported the loss. With one replica, one flipped bit was enough.

**Cause.** Recovery discarded any invalid last frame. The marker proved that the frame was synced, but only lost its bits. Each of the two nodes then compared its log with three
other voters, and counted the other damaged node as one of them. A comparison tolerates one old disk, and these were two.

**Fix.** Recovery classifies the end of the log, and stores the result in the control file before it erases the frame.

| Finding | Tail loss |
|---|---|
| The marker of the last boot is not ahead of the log | None: nothing that depended on the frame was sent |
| That marker is ahead | Certain |
| No marker, and one flipped bit explains the checksum | Certain |
| No marker, and any other invalid frame | Possible |

An answer to a comparison carries that value, and does not count unless it is "none". A possible loss counts once all voters have answered, because a power loss can tear a frame
on every node. A replica whose own comparison has ended answers with its floor, so one damaged node among four running ones needs no operator. A shard's only voter waits
for `trust-disks` after a certain loss, and so does a shard with such a loss on a majority.

**Why it is safe.** The change only withholds answers from the count, so no comparison ends earlier than before. A comparison that ends by the count has heard, from every majority
with this replica, a voter that has lost no frame or has itself completed such a comparison.

**Rejected.** Treating a certain loss as corruption erases a store for one frame, and leaves a single replica without an exit. Correcting the bit is wrong for one torn frame in 2,000 of 256 KiB.
As a mere classification, that error only asks for an operator.

**Wrong guesses.** The first version gave the loss to every replica of the node, also to those that `recover` had just created, which then waited for each other. It also recognized a damaged header
only by its salt. A second check found both. That check proposed to take a frame with sectors of zeros for torn. A zeroed sector is ordinary damage too, and a reused segment has no zeros, so the cost below stays.

**What remains.** After a reboot, damage of several bits to the last frame leaves the same bytes as a write that the power loss tore before its sync. No rule can accept one and refuse the
other, unless every acknowledgement waits for a second sync. If that happens on every node that has the write, and all voters answer, the write is lost with only a warning in the log. The window is short,
because any later frame makes the damage corruption. A disk that loses the frame's first sector without a trace is an old disk.

**Cost.** After a reboot with torn frames on two of a shard's nodes, the shard needs all five voters, or `trust-disks`, where four sufficed. A directory that is restored from a copy of its
running process's boot counts as a certain loss. The control file and the answer each use a field that earlier releases ignore, so those still count every answer.

**Tests.** `TestDamagedLastFrames_OfTwoHoldersLoseNoWrite`, the `TestDamagedLastFrame_` tests, `TestRecover_ServesFromSurvivorsWithDamagedLastFrames` and `TestTailLoss_IsReportedUntilItIsCleared`.
