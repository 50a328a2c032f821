---
kind: bug
area: consensus
status: current
---
# A restarted voter does not rejoin while its link to the leader is cut

[The leaders now move](quiet-leaders.md), which fixed this bug. An independent check by a model cut the link between a leader and one of four followers, and restarted that follower. It was not ready after 50 s, although it reached the three other nodes.
The shard served with four voters, and `status` showed the node as catching up, without a cause. Format version 4 has the bug too.

## Cause

A voter gets entries and its read index only over a direct link to the leader. The controller moves a leadership to a connected voter [only for a learner](controller-relay.md).

## Why it is not fixed

No fix was built. The same transfer would not last, because the preferred leader takes the shard back after about a second unless it has a learner. The node would then be ready, and receive no entries.
A lasting fix must tell each leader which voters the preferred one reaches, and keep leaderships from moving back and forth when several links are cut. That needs a new message and changes the choice of every leader.

## What was changed

`status` now names each voter that knows no leader while a majority follows one, and that leader's node. It derives this from the existing reports, and does not change which cluster is healthy.

## Test

`TestStatus_NamesVotersWithoutContactToALeaderThatAMajorityFollows` checks that list.
