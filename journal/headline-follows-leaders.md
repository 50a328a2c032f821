---
kind: bug
area: monitoring
status: current
---
# `status` said "Writes work" while every write was refused

## How it showed

Independent checks by models got that headline with a leader that had two cut links and one follower with a hung disk, and with three voters of five after `recover`.
The new simulation found two more cases: flushes that hang on all nodes, and one node down beside a full and a hung disk.

## Cause

`status` inferred a shard's state from the voters on nodes that serve. A leader refuses writes for reasons that no count of voters shows.

## Fix

Each leader reports `write_refusal`, from the conditions on which it refuses a put. A shard with one is stalled, and a problem names the reason. A wait for flushes, cluster time or a
transfer counts once it has lasted as long as a write would wait, also without a write.

| Option | Result |
|---|---|
| Count only voters with contact, and add the write quorum | Two more rules, which miss the two cases of the simulation |
| Let `status` write to each shard | Every poll of the controller and the status page would log an entry per shard, and the role `backup` must change nothing |
| The leader's report (chosen) | A stalled commit shows only 2 s after the first proposal, so an idle shard with that fault is reported once a write has met it |

The inference remains only for a leader of format version 5, which reports nothing.

## Cost

One store per write, and one check per tick of a leader.

## Tests

`compareHeadline` writes to every shard for 5 s, and requires that a shard counts as refusing if it applied nothing, and not if it applied each write promptly.
It runs for three directed faults, and for random combinations of crashes, hung disks, hung flushes, full disks and cut links. Without the fix it fails for the hung flushes, for the cut links and for one of four random seeds.
