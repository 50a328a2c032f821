---
kind: bug
area: consensus
status: current
---
# The rejection of an old pre-vote delayed a failover

**Found by** `TestFailover_DelaysNoWriteBeyondTheLimitOfItsFault`, which failed in 20 of 21 runs without the replay overlay. CI's schedule passed. The first of five faults took up to 212 ms after a kill, and 577 ms after a silent fault.

**Cause.** A follower [keeps a request for a pre-vote](failover.md#changes) until it has lost its leader, however late that is. The successor had campaigned when the shard was created. At the fault, two voters rejected that request for its short log,
and then granted the new one. The library counts each voter's first answer, so the round was lost. The next round split the shards among several nodes, and some writes waited for another 130 ms, probably in the client's backoff between probes.
Any short disconnection of a successor leaves such a request.

**Wrong guesses.** The overlay had nothing to do with it: `REPLAY_SEED=1` fails too. Nor were the connections between the followers missing.

**Fix.** A candidate ignores a rejection whose term and log end show that the voter would grant the present request. An expiry of the kept request was rejected, because a follower with a leader runs no timer, and voters of earlier releases would still answer.

**Why it is safe.** It only drops a message of a pre-vote, as the network may. A rejection with a higher term or a longer log counts as before.

**Cost.** None. The client's backoff is unchanged.

**Test.** `TestElection_IgnoresTheRejectionsOfAnEarlierRequest` fails without the fix.
