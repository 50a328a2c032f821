# An old disk of an only voter answered reads

An independent check by a model copied R's directory at a replica count of 1 and a balance of 5. The count rose to 5 and the balance to 10. X was rebuilt while R was down, the three others stopped,
and R rebooted with the copy beside X. A linearizable read returned 5. Format version 4 has the bug too.

## Cause

A comparison asks the other voters of the replica's membership, and a read is confirmed by them. R had none. The [argument for markers](outdated-marker.md#why-it-is-safe) had assumed another voter.
R had adopted the topology with five replicas from X. That made it refuse writes but not reads, because a recovered shard serves reads with too few voters.

## Fix

An only voter refuses every request while the topology gives its shard more replicas, unless its membership descends from a recovery. A higher count applies only once the shard has been moved, so a current replica has other voters by then.

| Option | Result |
|---|---|
| R stays inactive | R can activate before it learns the topology. A current only voter could not change its membership either |
| R asks the nodes of the placement | It lacks their replica IDs, and a node without a replica does not answer, so this needs a new message or a timeout |
| **R refuses requests** | Chosen. Elections, comparisons and membership changes are untouched, so no shard loses its leader |

Only the last one was built.

## Cost

Requests test one more flag. A shard that a release before format version 4 has recovered to one voter has no recovery origin, so it refuses reads until it has a second voter or the count is 1.

## What remains

- R and all nodes that it reaches have missed the rise of the count. R then serves reads and writes, as `test/repro/old_only_voter_serves.py` shows. Their state is that of a cluster whose count is still 1 and whose other nodes are down.
  Refusing it would make every shard with one replica wait for a majority of the metadata group after a start. That was not built, and it would not help a directory from a cluster of one node.
- The recovery origin outlives later changes. An old disk that is the only voter of a recovered shard still answers reads. This was found on paper.
- R still leads its old membership until a node with a later sighting condemns its store. The rule covers neither backups nor the metadata group, and neither was tested.

## Tests

`TestMissedPromotions_LetNoFormerOnlyVoterAnswer` is the simulation of the find, and detects the mutation `old_only_voter_answers`. The script of the find gets a refusal.
