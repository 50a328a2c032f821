# With three replicas, one cut link blocks a rebuild

This bug is open. An independent check by a model emptied one of three nodes, and cut its link to the leader or to the follower. All shards kept two voters and a learner for as long as the link was cut.
With five replicas, two cut links have the same effect. The release of format 4 has the bug too. Its known issue had been deleted after [a fix](controller-relay.md) whose test had only five replicas.

## Cause

A replica that a snapshot has created has no marker, so it runs a comparison before it acknowledges anything. That needs the answers of both of two voters, or of three of four, whichever of them leads.
`status` shows no reason, because it lists only the waits of shards without a leader.

## Why it is not fixed

No fix was attempted. A learner has never voted, so the answer of a confirmed leader may be enough for it. But an old disk may hold a learner that has been promoted and has voted since, and nobody has shown
that the weaker rule is safe then. A mistake there would lose writes, whereas this bug delays a repair.

## Test

`test/repro/cut_link_blocks_rebuild.py` is an expected failure.
