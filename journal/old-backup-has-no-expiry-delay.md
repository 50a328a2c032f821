---
kind: bug
area: time
status: current
---
# A recovery from an earlier release's backup ended a TTL early

**Found by** an independent check by a model of [the fixed expiry delay](recover-after-replacement-shortens-ttl.md), on real processes.

**How it showed.** The backup was read from release `1e4daa5`, and the lost clocks were 8 s late. After `recover --backup`, a TTL of 50 s lasted 42.1 s.

**Cause.** `recover` took the end of the delay from two fields of the applied state. That release writes neither, and 0 counted as no TTL.

**Fix.** `recover` takes the last expiry time from the data records of the copy, whichever release wrote it. The TTL then lasted 52.1 s.

**Cost.** The command reads each shard's file once more.

**Test.** `TestReadSourceExpiries_NeedsNoBoundsInTheState`.
