---
kind: decision
area: security
status: current
---
# Revoke certificates through the topology, and check them only at the handshake

A leaked certificate's open connection kept writing until the nodes were restarted, and no log named it. The only remedy was a new CA.
The options below were compared by reasoning, and none was measured.

## Where the list lives

| Option | Result |
|---|---|
| A CRL file on each node | Needs the CA's key and a copy to 45 nodes, and a forgotten node stays open |
| A record of the metadata group | A node that starts cannot read it without a majority, so it needs a local copy and a push as well |
| The topology (chosen) | Already stored on every node, pushed by the controller, and confirmed by version in each status |

An entry is a 32-byte digest and an expiry, so 1,000 stay below 50 kB. Entries are removed only by a later revocation, a day after their expiry by the
earliest clock that any node reports, because one clock that is ahead must not make a certificate valid again.

The digest covers the signed part only. A digest of the whole certificate would not do: from an ECDSA signature (r, s) anyone can derive the valid
(r, n-s). A serial number is unique only per CA, and a CA file can have several.

## Where it is checked

A check per request would cost the write path a lookup, and miss peer connections and streams in progress. Instead each connection is registered below
TLS during its handshake, under the mutex that also orders changes of the list. A change closes the matching sockets before the node reports the new
topology version.

The stored topology is not enough for a node that was down: it would accept the certificate until the controller's next round, and forward its writes
under its own. So a node asks the others for their list before it publishes its topology, until half of the nodes have answered, for at most 3 s.
A node that reaches none continues with the stored list, because the first node of a stopped cluster has to start.

At first every revocation polled all nodes, so one paused node kept a leaked certificate valid for 3 s. The poll only finds the nodes that use a certificate, and the
clocks for pruning. It now runs only for a node's certificate, or from 900 entries on. The command also lost 3 s if the first node of the metadata group hung, so it
asks them all at once for the leader. With one node of five paused, another refused the certificate 254 ms after the command's start, and 74 ms after it without a pause (one run each).

## The log

The first plan logged accepted connections in `VerifyConnection`. A TLS 1.3 server calls that before the client has proved that it has the key, so the
line could name a certificate falsely. Accepted connections are logged after the handshake, and only refusals in the callback. The rate limit is per
certificate, because with a common one a noisy client would hide the leaked one.

## Limits

A backup does not carry the list, so a restored cluster needs the revocations again. A revoked administrator may already have changed anything,
and may have revoked others: the CA can issue new certificates.
