# Intact nodes that cannot return at other addresses

An independent check by a model found these on real processes. None lost a write.

| How it showed | Cause | Fix |
|---|---|---|
| After all nodes, or a cluster's only node, restarted at new addresses, every `node set-address` failed | The change needs the metadata group, which needs the change | While no endpoint knows a metadata leader, the command first announces the address to them. They change their topology in memory, and the controller that results commits it |
| Two nodes that had exchanged addresses could not be corrected | Each change was refused because the other node had that address | The other node gets the vacated addresses |
| A node reloaded a certificate for another host, and failed every new handshake | Only a start checked the host | Each reload checks it |

An announcement is not written to disk and raises no version, because only the metadata group may order topologies. A node refuses it while the store still answers at its
registered address, so the copies of a running cluster stay passive. Copies that cannot reach their originals become a second cluster with the same ID if an operator announces them.

The cost is one more poll of the endpoints in `node set-address`. The tests are `TestSetAddress_ReadmitsAllNodesAtNewAddresses`, `TestSetAddress_ReadmitsNodesThatExchangedAddresses` and
`TestReloadFiles_KeepsTheCertificateThatCoversTheAdvertisedHost`.
