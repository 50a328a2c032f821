---
kind: bug
area: time
status: current
---
# A hold was refunded early if its shard moved while it was an undecided part

An independent check by a model put a hold with a TTL of 40 s on a copyset whose clocks were 7 s behind, paused the transaction's home, and drained that copyset. The refund came after 33 s.

A change of the voters that advances their time delays the expiries until the last TTL has ended. A part gets its expiry at the prepare, but counted in that bound only from its commit.
`GetLastExpiry` and the recovery's reading of its source now include the intents. They decode them at each change of the members, so the write path pays one comparison.

`TestGetLastExpiry_CoversAnUndecidedPart` fails without the fix, for a proposed and for an inherited intent. The recovery's use has no test of its own.
