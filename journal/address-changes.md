---
kind: bug
area: identity
status: current
---
# Intact nodes that cannot return at other addresses

An independent check by a model found these on real processes. None lost a write.

| How it showed | Cause | Fix |
|---|---|---|
| Two nodes that had exchanged addresses could not be corrected | Each change was refused because the other node had that address | The other node gets the vacated addresses |
| A node reloaded a certificate for another host, and failed every new handshake | Only a start checked the host | Each reload checks it |
| After all nodes, or a cluster's only node, restarted at new addresses, every `node set-address` failed | The change needs the metadata group, which needs the change | Open |

The tests are `TestSetAddress_ReadmitsNodesThatExchangedAddresses` and `TestReloadFiles_KeepsTheCertificateThatCoversTheAdvertisedHost`.
`test/repro/all_nodes_change_address.py` shows the open case.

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

## What failed: a new cluster ID

`0ba9fe0` built that command, `node relocate`. It took the addresses of all nodes, and gave each these addresses and one new, random cluster ID. It changed no log, vote or membership, and copies
whose originals were silent became another cluster. An independent check by a model still lost data with it in three ways, on real processes:

| How it showed | Cause |
|---|---|
| Three nodes that `recover` had declared lost served old data and acknowledged writes for good, although they were fully connected | They kept the previous ID, and a fence is exchanged only within one ID |
| Readmitting an omitted node with a second call condemned four serving nodes, and `recover` then lost their writes | The command took two IDs for the remainder of an interrupted call, but that node had run with the originals |
| A repeated `import` started over, and replaced acknowledged writes | Its checkpoint is named after the cluster ID |

`9dae2ea` fixed the first two. It refused to omit a majority, carried earlier fences across the change, prepared every node durably before any changed, and compared the nodes' sightings first.
Its simulations passed, and each rule had a mutation that they detected.

The wrong guess was that only peers and clients depend on the cluster ID. Fences, checkpoints and backups do too, and the third find showed that the list was not complete.
The command only ends an outage that has a remedy, so both commits were reverted. No release had it.
