---
kind: decision
area: storage
status: current
---
# Log store: recovery, truncation and moving entries aside

## Problem

The log is a ring that all shards share. Recovery has to tell a torn write from damage, notice a missing file, work on a full disk, and keep hard states and boot history although the segments that recorded them are gone. One shard that cannot flush must not stop the ring.

## Where the list of files lives

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| The directory listing | A missing first or last segment looks like truncation, or like a rollover that never happened |
| Truncation records in the log | Freeing a segment needs room in the log, which is what a full disk lacks |
| A manifest replaced by rename | Needs a free block for every update, including the one at startup |
| Two alternating blocks, one write per update | A bit flip in the newer block looks like a torn write and silently undoes an update |
| Two blocks, both written per update | Chosen. It costs two background syncs per update |

The boot history is in the same file, so a restart writes no frame and uses none of the retention. The file also records a frame number known to be durable, so after a clean stop even the last frame cannot be mistaken for a torn one.

The order of the two writes matters after a crash: the first has to go to the block that may not be durable. Otherwise two crashes in a row can tear both.

## The tail

- Only one frame is ever unsynced, so a valid header after a damaged frame proves corruption. That holds only if a value cannot imitate a header, hence the secret salt.
- A torn frame can come back. Its header survives, Raft sends the same entries again, and a second torn write supplies exactly the missing block. Recovery therefore erases the header before it accepts writes.
- After a failed sync, Linux can keep readable pages that the disk lacks, and a second sync does not store them. Recovery writes the last frame again. This assumes that a sector rewritten with the same bytes stays intact. Copying the frame forward would not assume that, but would need space on every restart.

## Moving entries aside

Appending a slow shard's entries to the head of the ring would copy them on every lap, and put the shard's log out of order. Instead each segment can have one moved file, with the same sequence and the same footer format. It is written once, and is just another source for the same entries.

My first threshold was twice the replay budget. That lets one held shard keep replay at twice its budget, so the threshold is now the budget itself. Shards are asked to flush at 3/4 of it, and a segment is at most 1/8 of it, which leaves about two segments of time to flush before anything is copied.

A moved file outlives the segments after it, so it can hold entries that a dropped segment overwrote. Matching ranges by index would revive them. Each stored range therefore names the segment of its predecessor, and recovery follows that chain backward from the newest checkpoint.

## The bug in that chain

The model test and the crash-point test both failed on their first run, with a truncated index above the flushed index: lost entries.

1. A shard has unflushed entries in two moved files, A and B. The checkpoint says that its chain starts in B.
2. A new leader overwrites everything in B. That frame is in the active segment.
3. B has no live entries and is deleted.
4. After a crash, the chain starts in a file that is gone, and A is never reached.

I had seen that an overwrite after the checkpoint affects the last range, and had missed that it can remove the link to earlier ones. Delaying the deletion until the next checkpoint would fix it, but can deadlock on a full disk, where the next checkpoint needs that deletion. Instead an overwrite record names the segment of the preceding entry, and recovery follows the chains after it has applied the tail.

## Do the tests notice?

I removed ten safeguards, one at a time. The tests caught eight: the rewrite of the last frame, the erased header, the directory sync before a segment is listed, the control update before reuse, the footer sync, the overwrite's link, the reader's retry, and the per-segment salt. Two mutants passed: no directory sync in recovery, and the wrong control block first. The second passed because a short boot history fits in one sector and never tears. Each now has a test that fails without it.
