---
kind: bug
area: formats
status: current
---
# A restarted node decoded HTTP as format version 1

An independent check by a model found this in recorded histories. In six restarts per run, 139 repeats of an applied conditional write got a final
"not applied", and 22 credits applied twice.

## Cause

A node hides its topology until a peer has confirmed its address, and a missing topology counts as format version 1. The HTTP decoder read the topology by itself.
It refused a list of entity tags for good, and kept the quotes of an idempotency key. If the topology appeared during the decoding, the request then executed, and
a repeat through another interface did not find the quoted key.

## Fix

A request is decoded and executed in one view. Without a view it is decoded in the current format, so that malformed input still gets its error, and is then refused as `not_joined`.

The same final refusal was possible between the two steps of an upgrade from format version 1, on a node that had not yet received the second. It is transient now.
The other readers of the version were checked: they run only with a store, or after the check for a missing view. The fix costs nothing.

`TestHTTP_RefusesVersionListForGoodOnlyInFormatVersion1` shows it.
