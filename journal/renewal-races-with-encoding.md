---
kind: bug
area: retries
status: current
---
# A renewal raced with the encoding of an earlier attempt

**Found by** reading. No real process has shown it.

**How it showed.** The race detector reports `encodeBatch` against `detachEncoding` in the test below.

**Cause.** A link marks an attempt as sent, and then read `call.encoded` without the shard's mutex. If its goroutine stalls there, the call can move to another node, whose response renews the epoch or the expiry.
The renewal copied the bytes for that case, but replaced the field in several steps. Between them the field is the request without its session or retry deadline, which could apply again, and two reads of it can give a wrong length prefix.

**Fix.** Each attempt takes the slice at its dispatch, under the mutex. The bytes are overwritten only if every sent attempt has its response. The other fields that a link reads are constant or atomic.

**Cost.** An attempt has 24 more bytes. The speed was not measured.

**Test.** `TestEncodeBatch_SendsTheRequestOfItsAttemptDuringARenewal`, which fails without the fix also without the race detector.
