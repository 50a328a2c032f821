---
kind: decision
area: identity
status: current
supersedes: [reused-addresses.md]
---
# An empty node names its cluster

**Problem.** Two clusters of one name listed one address. After a new disk and a reboot, the wrong one adopted the node,
which then answered with that cluster's balances. Three rules guessed the owner: a flag for a reused address, the last
cluster in the marker, and a delay of 7 s for a dead node. None has evidence after a reboot.

| Option | Result |
|---|---|
| A command for every replaced disk | Safe, but ends automatic repair |
| `cluster-id` in the configuration, and a command without it | Chosen. The three rules are deleted |
| `init` takes the ID from the nodes' configuration | Rejected: a copied configuration gives two clusters one ID, which is the same bug |

A node without an identity reports an `AdoptionToken`: the cluster that it names, and a random process ID. The controller
adopts it if the cluster is its own, or if an operator's command has copied the token into the descriptor.

- The first design accepted the store ID. An erasure draws a new one, so a damaged node without `identity` needed two commands.
- A process that has run a store names that store's cluster. So the rebuild of a damaged store needs no configuration.
- The token has the wire format of the previous store that `9b471f3` reports. Its controller compares and copies that in the
  same way, so it applies the new rule to upgraded nodes without any code for the mixed state.
- `restore` accepts nodes that name the backup's cluster, because after a disaster the configuration is unchanged. For the same
  reason a store of another cluster than `cluster-id` starts, with a warning.
- `TestRestore_ServesIfVotersCannotCompareTheirDisks` showed that a node that loses its disk during a restore cannot name
  the new cluster yet. The repeated `restore` now adds it.

**Tests.** `TestEmptyNode_WithoutAClusterIDIsAdoptedOnlyOnRequest`, `TestEmptyNode_ThatNamesAnotherClusterIsNeverAdopted` and
`TestRebuild_OfADamagedStoreNeedsNoClusterID`.
