---
kind: bug
area: retries
status: current
---
# A session write across a renamed certificate

An independent check by a model lost the response of an increment, gave the client a certificate with another common name, and let it retry. The balance was 2, in 3 of 3 runs.
The documents had named this as a limit.

## Cause

A node hashes the certificate's name into the session's ID, so that no caller can read another's results. Under another name the retry belonged to another session.

## Options

| Option | Verdict |
|---|---|
| Hash a secret of the client instead of the name | Not built. Nodes of different releases would bind one ID differently, so every retry across an upgrade could apply twice. |
| **The client ends such a call as unknown** | Chosen. |

The client observes the certificate of each handshake. A call is bound to the name of the first connection that sends it. It moves to another name only while none of its attempts is unknown.

## Cost

The call's outcome is unknown, where an idempotency key would give its result. A client with `GetClientCertificate` resumes no TLS sessions on its streams, because a resumed handshake hides the certificate.
A program that builds sessions itself, over gRPC, must still keep its name while it retries.

`TestSessionWrite_IsNotRetriedUnderAnotherCertificateName` shows it.
