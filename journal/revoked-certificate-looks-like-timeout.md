---
kind: bug
area: client
status: current
---
# The calls of a revoked client ended as timeouts

**Found by** an independent check by a model, which [read the manual](manual-contradictions.md). After a revocation, a connected client's calls ended as `timeout`, for which the manual says that a retry helps.

**Cause.** All four routers took the node's TLS alert for an ordinary failure of the connection.

**Fix.** A client keeps a node's alert about its certificate until that node answers again. A call that reaches its deadline ends as `permission_denied` if a replica of its shard has such an alert, and none is connected.
The call still retries until then, because a certificate can be renewed meanwhile, and one node with an old CA must fail no call. A forwarding node keeps `timeout`, because the certificate is not its caller's.

**What remains.** The node closes the connection after its alert, so a client's write can meet the reset first. In one run, two calls of Java with a timeout of 1 s still ended as `timeout`. That is why the alert outlasts later failures.

**Test.** `TestCall_NamesARevokedCertificate`, for each library.
