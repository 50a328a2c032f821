---
kind: bug
area: damage
status: current
---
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

**Cost.** After a reboot with torn frames on two of a shard's nodes, the shard needs all five voters, or `trust-disks`, where four sufficed. A directory that is restored from a copy of its
running process's boot counts as a certain loss. The control file and the answer each use a field that earlier releases ignore, so those still count every answer.

**Tests.** `TestDamagedLastFrames_OfTwoHoldersLoseNoWrite`, the `TestDamagedLastFrame_` tests, `TestRecover_ServesFromSurvivorsWithDamagedLastFrames` and `TestTailLoss_IsReportedUntilItIsCleared`.

## Parity

Two flipped bits in the last frame of a single replica still lost a write after a reboot, and one bit in an earlier unsealed frame condemned the store. Both came from a frame that could be verified but not corrected.

Each frame now ends with the XOR of its sectors and a 64-bit digest. Recovery tries the parity on each sector, and accepts the result only if the digest and both CRCs match. That also completes a write that was torn in one sector,
which is as legal as a crash just after it. Flips in several sectors are not corrected, but leave a parity that differs in few bits, where a stale sector differs in many. That loss is certain. A trailer without its header is a possible loss, where it was none.

**Why it is safe.** A restored frame has the bytes that the writer submitted. The two new findings only raise the tail loss, which only withholds answers.

| Option | Verdict |
|---|---|
| Search for flipped bits with the CRC | The correction uses up the check that would confirm it |
| A stamp in every sector | It moves the records, so every reader and the format version change. It classifies, but restores nothing |
| A parity of 4 KiB | It doubles the writes of every small frame |
| A trailer in the padding | Chosen. Earlier releases ignore it, so it needs no format version, and protects a cluster during its upgrade |

**Cost.** A frame with less than 528 bytes of padding takes another block: none below 3.5 KiB, and about one in eight above. Each byte is hashed and XORed once more.

**Tests.** `TestOpen_RestoresAnySectorOfAnyFrame`, `TestOpen_ClassifiesLastFrameWithSeveralDamagedSectors` and `TestDamagedLastFrames_OfAllHoldersAreRestoredAfterAReboot`.

## What cannot be fixed

Take any layout in which a write is acknowledged after one sync. Let S be the sectors of that write, and T a state in which a power loss has left so many of them stale that the content cannot be restored. Every layout has one, because all of S may be stale.
Two histories end with the same bytes on the disk, and without a marker:

- A: the power fails during the write, and leaves T. Nothing was acknowledged.
- B: the write is synced and acknowledged, the power fails, and damage turns S into T. In a new segment stale sectors are zeros, and zeroed sectors are ordinary damage.

Recovery must act alike in both.

**One replica.** If it serves, B loses the write. If it refuses, so does A. With all of S stale, A is every power loss of an idle node, so no reboot would succeed without an operator.

**Five replicas, T on nodes 2 and 3, node 1 down.** In B nodes 1 to 3 have acknowledged the write, and nodes 4 and 5 have not received it. The four running nodes have the same state in A and B, and only node 1 differs. If they serve, B returns an old value and loses a write
that node 1 still has. So they must wait in A too, which is `torn_frames_block_majority.py`. The wait ends with node 1 or with `trust-disks`. If T shows no trace of the frame, waiting would mean that every reboot needs all voters, so that case counts as an old disk, of which a shard tolerates one.

A second sync for a commit mark, before each acknowledgement, would double the commit latency and leave the same two histories, with damage to the mark as well. Redundancy can only raise the damage that B needs. It was two bits, and is now two overwritten sectors or more than 16 bits.
Flips in several sectors count as a possible loss too if they cancel in the parity, or if the payload has a [uniform sector](torn-padded-values.md).

These costs are computed from the [bytes per write](slow-shared-disk.md#the-disks-limit) of `services`. None of the options was built.

| Option | Cost | What remains |
|---|---|---|
| Serve in both histories | None | B loses an acknowledged write that node 1 still has |
| A commit mark with a second sync | Two serial syncs per commit instead of one, and a further block of 4 KiB per frame | B with damage to the mark too |
| A second copy of each frame, in the same sync | 2,473 more bytes per write, which is 62% more for the device | A tears both copies, so the same wait |
| Four acknowledgements of five | Writes stop with two nodes down | Nothing, but that outage is far more frequent |
