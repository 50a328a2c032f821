---
kind: bug
area: identity
status: current
---
# Expired certificates let a stray endpoint win

## How it showed

An independent check by a model gave a command the three nodes of one cluster and one node of another. After the three certificates had expired, the repeat of a payment was applied in the other cluster, and exited with 0.

## Cause

The [count of the endpoints](stray-endpoints.md) left out every error that no retry can help. The wrong guess was that such errors never change. A certificate expires, and a CA or a role is rotated,
so the same endpoints gave a majority to one cluster and later to the other. The Go client and the commands both had that rule.

## Fix

Only a malformed address and an answer for a cluster that the caller has excluded are left out. Any other failure counts as silence: for the cluster if it is a node's address, and otherwise against it.
The error names the refusal. A repeated endpoint still counts twice, which is harmless because its weight never changes.

## Cost and test

One good endpoint beside one HTTP port, or beside a load balancer with a bad certificate, is now refused unless the caller has the cluster ID.
The test is `TestFindCluster_CountsEndpointsWithARefusedCertificateAgainstAStrayOne`.
