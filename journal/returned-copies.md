---
kind: bug
area: identity
status: current
---
# An old copy of a former store serves

## How it showed

An independent check by a model let two of five nodes lag while the other three acknowledged 20 increments. It stopped those three, started two of them empty, and then with copies
from before the increments. With the lagging nodes they answered 1 instead of 21. Format version 2 had refused every replaced store.

## Cause

[A former store may return](former-stores.md). Each copy compared its log with three voters, and one of those was the other copy.

## Fix

Both rules use the mechanism for a [damaged last frame](damaged-last-frame.md), by which a replica is no witness in another's comparison until its own has ended.

| The returned store | Its answer counts |
|---|---|
| Lacks the log position that the controller last polled from it before the replacement | Never |
| Is any other, until the controller has seen it ready | Only if every voter has answered |

The disk's own topology does not show its replacement, so no answer counts before the node has asked the others for theirs. The rules only discard answers, so every comparison that ends would also have ended before.

Marking a store with a missing position as damaged was not taken, because it may be all that `recover` has. Never counting a returned store was not taken, because three intact ones would then need `trust-disks`.

## What remains

If a majority of a shard returns as old copies and all voters answer, only the position can tell. It is up to 3 s old, and is lost with a change of the controller before the replacement.
Those are three rolled-back disks, which can go undetected without a replacement too.

## Cost

Two returned stores of one shard wait while a third voter is down, until it returns or for `trust-disks`. After a reboot, a comparison can take one more round of 200 ms.

## Test

`TestFormerStores_AreNoWitnessesWhenTheyReturnAsOldCopies` has a case for each rule.
