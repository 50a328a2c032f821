---
kind: decision
area: identity
status: current
supersedes: [stray-endpoints.md]
---
# Several endpoints require the cluster ID

**Problem.** A client selected the cluster that had most of its endpoints, and counted a silent endpoint for a cluster that
listed its address. An old cluster still listed two machines that had become a new one. While those were paused, a repeated
payment was applied in the old cluster. The count also refused correct clusters, if half of the endpoints were removed or empty.

| Option | Result |
|---|---|
| Count only endpoints that answer | Safe, but a client cannot start while half of its endpoints are down |
| Require a cluster name | Two clusters have the default name |
| Require the ID with several endpoints | Chosen. One running endpoint suffices, and the count with its DNS lookups is deleted |

- The Go client reads `ONELOG_CLUSTER_ID`, so a deployment changes, but no program's code.
- A cluster named `dev` is exempt, so that the first steps need no setting. Endpoints of two answering clusters are still refused.
  The name alone was not enough: a shared test cluster can have it too, so every endpoint must also be a loopback address. A list that
  mixes a `dev` cluster with another local one can still select the `dev` cluster while the other is down.
- `status` and `node list` are exempt, because they change nothing and `status` is where the ID comes from. The other administrative
  commands are not: without the count, `node drain` could reach a stray cluster.
- The refusal does not print the ID that has answered, because that may be the wrong cluster's.

**Tests.** `TestFindCluster_SelectsNoStrayEndpointWhileTheClusterIsSilent`, `TestNew_RequiresAClusterIDWithSeveralEndpoints` and
`TestClient_UsesOnlyOneCluster`.
