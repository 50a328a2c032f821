# Intact nodes that cannot return at other addresses

An independent check by a model found these on real processes. None lost a write.

| How it showed | Cause | Fix |
|---|---|---|
| Two nodes that had exchanged addresses could not be corrected | Each change was refused because the other node had that address | The other node gets the vacated addresses |
| A node reloaded a certificate for another host, and failed every new handshake | Only a start checked the host | Each reload checks it |
| After all nodes, or a cluster's only node, restarted at new addresses, every `node set-address` failed | The change needs the metadata group, which needs the change | [`node relocate`](#a-new-cluster-id) |

The tests are `TestSetAddress_ReadmitsNodesThatExchangedAddresses` and `TestReloadFiles_KeepsTheCertificateThatCoversTheAdvertisedHost`.

## What failed: announcing addresses without a leader

In `765ac47` and `6dc12b7`, the command told the endpoints a node's new address while none of them knew a metadata leader. They changed their topology in memory, and the controller that
resulted committed it. A node refused while the store still answered at its registered address.

A second check by a model got two wrong answers from that on real processes. Its scripts were not kept, so these causes come from reading the change:

- The refusal took silence for absence. Copies of a cluster whose originals were paused, cut off or restarting were activated, and two clusters with one ID then accepted writes.
- Old copies of a majority were pointed at each other. They then compared their logs only among themselves, and no longer dialed the addresses at which the newer stores would reject them.

The wrong guess was that a probe can replace the metadata group. The registered address is all that distinguishes a store from its copy, and only a commit by the
current majority withdraws it from the original. Nodes that have all moved observe exactly what copies with unreachable originals observe, and so does a cluster's only node.
No case could therefore be kept, and the announcement was removed with its call.

A safe version needs the operator's statement that the originals are gone, and a fence or a new cluster ID in case they are not, as `recover` has. That is a new command.

## A new cluster ID

`onelog node relocate` is that command. It takes the addresses of all nodes, and gives each node these addresses and one new, random cluster ID.

**Safety.** The command changes no log, vote or membership, so Raft sees a restart of each node. Peers, calls and clients all compare the cluster ID, and a store has one ID at a time.

| Case | Why no answer is wrong |
|---|---|
| The nodes are copies, and the originals were silent | The two have different IDs, as after a restore. Neither reaches the other, and a client of the originals refuses the copies |
| Some nodes are old copies | Every node must be named, and the command [compares their sightings](relocation-merges-histories.md) first. `--lost-nodes` waives that for nodes that the operator gives up, as a majority of rolled-back disks without a witness is undetectable anyway |
| The command is interrupted, or runs twice at once | Nodes with different IDs are partitioned, and at most one side has a shard's majority. A repeat [merges only stores that were prepared together](relocation-merges-histories.md), and draws another ID |
| A node crashes between its two files | The request is stored first, and every start completes it |
| The stored plan still has the previous ID and addresses | Every read of the plan first commits the local ones, so no controller acts on the originals |

| Rejected option | Reason |
|---|---|
| Keep the ID, and fence the originals | They have the same store IDs as the moved nodes, and may reach none of them. That is the first wrong answer again |
| Let `set-address` do it once every node has been named | The command for a routine move would then change the cluster ID, and stop all clients |
| Edit the directories of stopped nodes | Nothing could check that all nodes take part, that they get one ID, or that the originals have stopped |

No format version gates it. Every node must have the call before any is changed, and the resulting files are those of any cluster.

**Cost.** Clients must restart, and earlier backups serve `restore` but not `recover --backup`. `set-address` still fails in this state, and its error names the new command.

The `TestRelocation_` simulations keep both wrong answers of the first attempt as cases, and cut the power at each step. `TestRelocate_ReadmitsNodesThatHaveAllMoved` runs the command on real processes.
