---
kind: bug
area: overload
status: current
---
# One client blocked a node for all others

An independent check by a model found two single requests that did that.

**A padded read.** A get with an idempotency key of 64 MiB passed validation, because a read ignores its identity. The forwarded frame exceeded the leader's limit, which ended the link that
all forwarded requests share, and the router repeated it on each new link. Unknown fields did the same. Validation now bounds the whole encoded request. That costs one `SizeVT` per request, which
was not measured. Test: `TestValidate_BoundsIgnoredAndUnknownFields`.

**A large batch with one request for a shard without a majority.** The batch was charged 51 of the pool's 48 MiB until that request's timeout, and nothing was left even for small gets.

Releasing each request's part was rejected: the requests alias one buffer, and a batch in which all of them wait would block the node as before. Protecting only the reserve would still have stopped
every client with more than 64 KiB in flight. Instead, the bytes beyond an account's largest ordinary share take nothing from others, and one request at a time may have such an excess. A second one waits, and
others overtake it. The pool's peak can be a sixteenth of its limit higher than before. Test: `TestAcquire_AdmitsOrdinaryRequestsBesideAHeldAndAWaitingOversizedOne`.

[Many stalled connections](stalled-connections.md) can still delay other clients.
