---
kind: bug
area: damage
status: open
---
# Damage to several sectors of an unsealed frame condemns the store

**Found by** an independent check by a model, on real processes.

**How it showed.** On three of five crashed nodes, two sectors of a different committed frame had a flipped bit. Each entry had at least two intact copies, but all three stores were condemned, and the shards stopped.

**Cause.** The [parity](damaged-last-frame.md#parity) restores one sector. An unsealed segment has no checkpoint, so a frame is the only record of which shards it changed. It may hold a vote, a replacement of entries or the removal of a replica, and no later frame has to repeat that.

**No fix was attempted.** These were considered:

| Option | Verdict |
|---|---|
| Skip the frame, and copy the entries that later frames show to be missing | A lost vote, or the last append of an idle shard, leaves no such trace. The replica could vote twice, or deny a write that it has acknowledged |
| Treat the frame and all later ones as a certain tail loss | Safe for the writes, but on a majority it also waits for an operator, and it discards the intact later frames |
| More parity | It only raises the damage that is needed, and a small frame has no padding left for 4 KiB |
| Repeat each frame's record headers and hard states in the next frame | It would reduce the damage to single entries, which peers can supply. It changes the log's format and every write |

**Test.** `test/repro/damaged_frames_condemn_stores.py` is an expected failure.
