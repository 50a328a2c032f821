---
kind: bug
area: identity
status: current
---
# One endpoint of another cluster wins during a stall

## How it showed

An independent check by a model gave a command the three nodes of one cluster and one node of another. It paused the three for 4 s, and repeated a payment. The command exited with 0, and
the payment was applied in both clusters. `set-replicas` changed the wrong cluster in the same way.

## Cause

[Discovery](cluster-discovery.md) compared only the endpoints that answered, so one answer was enough.

## Fix

Without a cluster ID, the Go client and the commands accept a cluster only if more than half of the endpoints have answered for it or are addresses of its nodes. They retry otherwise.
Two majorities intersect, so the same endpoints cannot stand for two clusters. Exactly half is not enough: one endpoint of each cluster would otherwise select whichever runs.

An endpoint with a malformed address or another cluster name is left out of the count. A first version counted those, and one typo
beside one good endpoint then stopped the client. [A refused certificate](refusing-endpoints.md) counts as silence.

## What remains

A cluster that lists the other's addresses gets their votes while they are silent, unless its controller has met the other cluster there. So the cluster ID is still the only complete check.

`test/repro/listed_addresses_select_stray_endpoint.py` shows that: the repeat of a payment is applied in an old cluster that was down while two of its machines became a new one. The client and the old cluster observe exactly what they do
when two of five nodes are paused and the endpoints are those two and one more. Requests must succeed then, so no count can refuse the one case and accept the other.

## Cost

Endpoints that are not the nodes' registered addresses, such as load balancers, removed nodes and empty ones, count only while they answer. If half of the endpoints are such and are down,
a new client waits, unless it has the cluster ID. A running client is not affected.

## Tests

`TestFindCluster_SelectsNoClusterByHalfOfTheEndpoints` and `TestCommands_UseNoStrayEndpointWhileTheirClusterIsDown`.

## Faults of the first version

A second check by a model found that endpoints with host names were refused after one kill, if the nodes advertised IP addresses. Names are now resolved and compared before a refusal. It also found a refusal after `recover` and
`node remove`, so the address of a lost node now counts for neither side. And it selected the wrong cluster through [reused addresses](reused-addresses.md), which now count against a cluster.

The commands' default endpoints name five local nodes, so a single local server had one of five and was refused. The commands now drop the default endpoints that refuse a connection.
`node add` was refused when its new nodes were half of the endpoints, and now leaves them out.

## Empty nodes

A cluster that was about to double had its new nodes in the endpoints, and no command or new client could start. The client could not even tell an empty node from one that is starting.
An empty node now refuses `GetRouting` with a status detail that has its cluster name.

Leaving such nodes out of the count was not taken. Three nodes that restart without their volumes, beside one stray endpoint, give the same answers as a one-node cluster that is about to get three more,
and the first case would apply a payment in the wrong cluster. So empty nodes only yield a tie, if they are all of the opposition and the cluster has at least two endpoints.
A cluster with fewer endpoints than another, or with a single stray one, is still never selected. A wrong choice needs endpoints that are evenly divided between two clusters with one name, and the loss of every store behind one half.

Endpoints that are mostly empty nodes are therefore still refused, with an error that names them and the cluster ID as the remedy (`test/repro/client_refuses_cluster_with_empty_endpoints.py`). So is a tie with empty nodes of an earlier release, by the Go client.
The tests are `TestCheckMajority_LetsEmptyNodesYieldOnlyATie` and `TestCommands_UseTheirClusterWhileHalfOfTheEndpointsAreEmptyNodes`.

## Removed nodes

A new client is still refused once half of its endpoints are removed nodes. `2eb2802` kept the last 64 vacated addresses in the topology, counted them for neither side, and polled them so as to forget
one at which another cluster answers. An independent check by a model then stopped a cluster that had removed two of its three nodes, and created another on those machines. While the new one stalled and the old one ran,
the repeat of a payment was applied in the old one, with one of three endpoints. The wrong guess was that a cluster which has met nobody at an address knows that nobody is there.

The commit was reverted, and no rule can replace it. A client sees one answer and two silent former addresses both in that case and when the two machines are simply off, so it must refuse both or accept both.
A refused connection does not tell them apart either, because the new cluster may be restarting. The cluster ID does.
