---
kind: bug
area: feed
status: current
---
# A feed did not name a revoked certificate

An independent check by a model revoked the certificates of running consumers. The nodes closed their connections, but the Go feed retried without end, and the other libraries ended as `unavailable`. Only calls looked at the TLS alert.

The libraries with a timeout now end as `permission_denied` at that timeout, if a node has sent such an alert since the last frame. The Go feed has no timeout.
Ending it at the first alert would let one node with a wrong clock or CA stop it, so most addresses must have sent the alert in one pass over them.

The test is `TestFeed_NamesARevokedCertificate`.
