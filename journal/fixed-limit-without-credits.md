---
kind: bug
area: overload
status: current
---
# A mild overload stayed at the fixed limits without credits

**Found by** an independent check by a model. The load rose in steps from 60% of the capacity to above it, with a timeout of 60 s. For 35 s the leader refused 118,000 requests at the limits of its shards and its worker,
and gave no credits. Writes took up to 24 s, and the node used 1,874 MiB of a budget of 2 GiB.

**Cause.** [The rule](one-admission-rule.md) allowed a backlog of 20 s, because the node might recover. The fixed limits hold under 1 s, and no recovery serves what they have refused.

**Fix.** Once a growing backlog has lost 0.5 s of requests, it counts like a surge. Credits then began after the first 7 s of refusals, the p99 fell below 1 s, and no node exceeded 1,169 MiB. Each is one run on a busy host.
`TestController_GivesCreditsIfAFixedLimitKeepsRefusing` had 110,010 refusals before the credits, and now has under 10,000.

**Cost.** A slowdown that has already lost that many requests now sheds its backlog too.
