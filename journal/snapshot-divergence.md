---
kind: bug
area: consensus
status: current
---
# A snapshot overwrites a diverged replica

## How it showed

An independent check by a model ran `trust-disks` on an old disk, wrote beyond the log's retention, and restarted the processes. Two nodes then returned with the only copies of ten
acknowledged credits. They installed snapshots, the balance fell from 150 to 100, and `status` said "healthy".

## Cause

Only an append was compared with the committed entries. A leader that has truncated the entries sends a snapshot at once, and that had no history.

## Fix

The applied state lists the first entry of up to 16 terms. In one history, an entry has at least a listed term exactly if it is at or after that term's start. A receiver
whose last committed entry breaks that rule declares the divergence, as for an append, and installs nothing.

Every subset of the list is valid, so it needs no format version: an earlier release drops it, and no checksum covers it. The start that follows the term gap of `trust-disks` is
dropped last. The other starts also reveal most histories that come from two rolled-back disks.

## What remains

A replica that its shard has removed, for example after the replacement delay, is erased without a comparison. So is the state of one that is damaged and cannot be loaded.

## Cost and test

Each flush and snapshot of a shard has up to about 200 more bytes. `TestDivergence_IsNotOverwrittenByASnapshot` shows the bug.
