---
kind: decision
area: formats
status: current
---
# The cluster's format version

**Problem.** Several fixes write entries, records and memberships that release 1.0.0 misreads, and a cluster upgrades one node at a time.

| Option | Result |
|---|---|
| One version in the topology, raised when all nodes report support | Rejected on paper. A leader can send version 2 entries to a follower whose topology still says 1. Nothing then keeps 1.0.0 from opening that directory |
| Mark a directory at its first start with the new release | Rejected: no node could be rolled back |
| Mark it on the first version 2 input | Rejected: it needs a check and a sync in every receiving path |
| Reserve the version, and raise it when all nodes have stored the reservation | Chosen. It costs two topology changes per upgrade, and nothing per write |

The mark is the version in the header of the `topology` file. It changes atomically with the reservation, and 1.0.0 already reads that
header before it opens the log. 1.0.0 keeps unknown protobuf fields, so a node that is rolled back in time stores the reservation
without the mark. The second step therefore also requires support in the same status, and a start marks such a file.

A snapshot stream at first had version 2 only if its `AppliedState` needed it. That missed records of new kinds, which the `backup` of
1.0.0 would have stored under a version 1 manifest. A stream now has the sender's reserved version. Checksums use a constant version,
because replicas are compared while their topologies differ.

**Missed at first:** `inspect` read the `topology` file with a literal version 1, and failed on every new cluster.
