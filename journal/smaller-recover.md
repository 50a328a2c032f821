---
kind: decision
area: recovery
status: current
supersedes: [lost-nodes.md, earlier-controller-erases-stores.md, earlier-recovery-wins.md, fenced-writes-erased.md, ignored-fenced-stores.md, interrupted-recover.md, last-intact-replica-erased.md, lost-shard-blocks-recover.md, only-fenced-stores-remain.md, overlapping-recoveries.md, recovered-shard-histories.md, unnamed-unreachable-node.md, unplaced-voters-block-recover.md, writes-split-repeated-recover.md]
---
# `recover` no longer declares a silent node lost

## Problem

An independent check by a model cut two of five nodes off, ran `recover --lost-nodes 3,4,5` on them, and added three nodes. Both sides
then debited the same balance. The README had listed only old reads. Fourteen entries of this journal each add a rule for a declared node that
returns: a fence that spreads, stores that stay readable, a comparison of their last writes, a checksum before their erasure, and a repeated
command that replaces a serving shard. That last rule revived expired records, and could split a shard under load.

## Options

| Option | Result |
|---|---|
| More rules for returning nodes | No rule reaches a majority behind a partition. It cannot tell a recovery from a failure of the others |
| A lease from the metadata group, which `recover` waits out | Every shard would stop with that group, and safety would depend on clocks that agree only to 10 s |
| Every voter answers at its address | Chosen. An empty node at an address shows that the old machine is not there. Three of five nodes that answer empty already worked |

The cost is a lost address that cannot be reused. `backup --from-survivors` and `restore` cover it, with a new cluster ID, so no old node can join in.

## Decisions

- **The command joins the empty nodes.** It used to install on the survivors, even on one, and leave the rest to the controller. Three voters
  need the empty nodes first, and without a metadata group nothing else can add them. The fence comes before the joins, because a node
  that has joined passes its topology on. `node replace` needs that group too, so `--replace-nodes` carries the same consent.
- **Damaged stores are fenced and kept.** The controller used to erase those that ran as damaged. The operator now moves them aside,
  also if that is the only way to get three voters.
- **Only the stores of the recovered shards' nodes are fenced.** A skipped shard on other nodes can still get its disks back.
- **The voters alone do not suffice for the metadata group.** Without it, the survivors' topology and memberships can be outdated. Their
  shards may have moved to nodes that are now silent, while the former voters answer empty. So the silent nodes of the whole topology must be
  too few for a majority. Requiring all nodes was simpler, but one unrelated failure among 45 would have blocked everything.
- **The history number is a field of the membership.** `version / 65536` already changed with each `recover`, but also after 65,536 changes of
  members, and never with a `restore`. `recover` uses the version of its fence, which is stored first and so rises whatever the clock says.
  `restore` uses the new cluster ID, which a resumed command keeps. Only equality has a meaning.
- **A copy whose log has not grown ranks as its source.** The repeat of an interrupted command then still prefers a newer backup. Comparing
  the log's end with `RecoveryOrigin` does that, so the flag and the last write in each replica's state are gone.
- **The upgrade is refused by `answered_store_ids`.** A node with a fenced store looks the same after the old and the new command. The format
  version cannot tell them apart, because the new command also runs during an upgrade.
- **The command waits for a silent node only if it has nothing else to do.** Waiting first would delay all other shards by the whole timeout.

## Wrong guesses

- The periodic topology query looked like a part of the fence for cut-off nodes. It also carries the nodes' clock readings, so it stays.
  Only its queries to removed nodes went.
- The first version waited for the controller to add the empty nodes, and hid that the metadata group needed `trust-disks`. The existing test of that advice failed.
- Omitting full nodes from the new voters is unsafe if a repair can still give the old replicas a majority. With new voters 3, 4 and 5,
  nodes 4 and 5 elect a leader, and so do nodes 1 to 3. In that state the new voters are on all of the old ones' nodes.

## Checks

The simulation kills the command after each of the 63 proper subsets of the six installations of two shards on three nodes, and after each
of the 32 subsets of a shard on five. It then writes if the shard has a majority, repeats the command, and requires that write. Eight
more points cover the earlier steps, each with a restart of all nodes and with a second command that overtakes the first.
