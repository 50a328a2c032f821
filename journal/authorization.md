---
kind: decision
area: security
status: current
---
# Roles in certificates, checked at the first node

## Problem

Prefix permissions must hold for forwarded requests and for stored replies, without cost on the write path and without the metadata group, which is off the data path.

## Decisions

None of these was measured; they were decided by what they expose.

- **Roles are in the certificate.** A table in the metadata group would allow revocation, but needs distribution, versioning and a bootstrap. The price is that locking out a certificate takes a CA rotation.
- **The first node authorizes, and forwards under its own certificate.** Passing the caller's name to the leader adds a field and proves nothing more, since the leader must trust the forwarder either way.
- **Refuse rather than redact.** An increment or a failed compare-and-set returns the value. Blanking it for a write-only caller would look like a counter of 0, a wrong answer, so these operations need read permission up front. That also guards stored idempotent replies, which are returned only for the same parameters.
- **Session IDs are hashed with the certificate's name.** The first guess was that the check above covers sessions too. It does not: a shard finds a session result by client ID and sequence number alone, so a permitted request with another caller's numbers would return that caller's values. Storing a request fingerprint with each result would cost log bytes on every write, and would still let a caller discard another's results through `first_unanswered`. XOR with a hash of the name is invertible by anyone who knows both names, so the server uses SHA-256, once per stream.
- **Nodes dial through a TLS-wrapped network,** not gRPC's credentials. Those fix the CA pool when the connection object is created, so a reloaded CA would not apply to reconnections.
