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
