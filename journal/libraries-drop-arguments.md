---
kind: bug
area: clients
status: current
---
# Libraries dropped arguments, and kept the caller's buffer

An independent check by a model passed Node one operation as `onExpiry`, an idempotency key in place of the options, and a bound as a third argument. Each call succeeded without
it: a hold had no refund, and a repeat debited twice. In Node and Go, a buffer that was reused while a transaction was built gave all puts its last value. An HTTP/1.0 append
with a chunked body stored an empty value, because only `PUT` required `Content-Length`.

Each method of Node now checks its argument count, and its options against a table that the compiler keeps equal to their interface. A check of the three known mistakes
would have missed `idempotency_key` and a fourth argument. Python refuses a flag that is no `bool`, and `None` as text. Go and Java refuse an idempotency key on a get or scan.
A transaction without a write still takes one, because a generic retry loop passes it. An option that does not fit an operation is sent, and refused by the node.

Operations copy their values, which costs one copy per value; Go's `Put` and `Append` methods avoid it. Every route with a body requires the header.

Tests: `lifecycle` in each language, `TestClient/OperationOwnsItsBytes` and `TestHTTP_RefusesAnHTTP10AppendWithoutContentLength`.
