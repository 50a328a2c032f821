---
kind: bug
area: identity
status: current
---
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

Requests test one more flag. The rule first recognized a recovery by its origin, which the releases before format version 4 do not set. A shard that they had recovered to one voter therefore refused reads and `backup`,
until `set-replicas 1` or `node replace`. That regression is fixed: the recovery of every release raises the membership version by at least 65,536, and the rule now tests that.

## What remains

R still served while all nodes that it reached had missed the rise of the count, and after a recovery. It also led its old membership. [A later fix](old-only-voter-beside-outdated-nodes.md) keeps it inactive.
This rule stays for a topology that arrives after the activation.

## Tests

`TestMissedPromotions_LetNoFormerOnlyVoterAnswer` is the simulation of the find. `TestOnlyVoter_AnswersBelowItsReplicaCountOnlyAfterARecovery` detects the regression and the mutation `old_only_voter_answers`.
