---
kind: decision
area: storage
status: current
---
# The zero fill of a growing log

## Problem

A new segment was filled with zeros, so that its syncs write no metadata. That doubled the bytes of every log that grows: in a new cluster, and on each
node whose peer is down. A new cluster saturated at 282,000 to 560,000 writes/s, against 855,000 for a warm one on another host, and the fill was the suspect.

## Options

| Option | Result |
|---|---|
| Always fill, unless the disk is congested | The previous rule. It reacts only after the syncs have become slow |
| Never fill | A sync of one block then writes [three](log-write-path.md#file-preparation), so a quiet node would write more, and sync at half the rate |
| Fill the whole log when the node is created | Not built. It does nothing for a log that grows later |
| **Fill only while frames average at most 8 KiB** | Chosen. The fill costs a frame its own size and saves it 8 KiB. It replaces the rule for congestion |

## Result

`payments` at saturation on a new cluster of 45 nodes and 1,500 shards, with 1 million accounts, 5 s of warm-up and 15 s measured. The runs alternated on an otherwise idle 32-vCPU machine.

| | Writes/s | p50, ms | Device bytes per write, on five nodes | Of these, log overhead | Server cores |
|---|---|---|---|---|---|
| `79781b7` | 482,000, 566,000, 610,000 | 58, 31, 42 | 1,465, 1,779, 1,522 | 569, 807, 572 | 18.0-19.6 |
| `e7b25fa` | 480,000, 560,000, 537,000 | 30, 26, 29 | 1,011, 1,031, 1,004 | 30, 30, 32 | 18.1-19.2 |

The bytes fell by a third, and the p50 with them. **The saturation rate did not rise, so the guess was wrong:** the fill does not explain the gap to the warm cluster.
Both versions used 32 to 38 µs of CPU per write here, and the warm run 24. That run was on another host, and whether the host or the age of the cluster made the difference is still open.

On a file system with a journal, a sync into reserved blocks also commits that journal. This was not measured.
