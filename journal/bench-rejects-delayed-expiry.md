---
kind: bug
area: performance
status: current
---
# `bench` reported wrong answers on a correct, recovered cluster

**Found by** an independent check by a model of [the fixed expiry delay](recover-after-replacement-shortens-ttl.md), on real processes. It was a regression of that change.

**How it showed.** With `--token-ttl 5s`, `bench` reported 325 tokens as present after their expiry, and exited with 1.

**Cause.** Its final check allowed an expiry to be 2 s late, and the delay is 10 s.

**Fix.** Before that check, `bench` asks the nodes for the longest delay that is in effect, and allows for that too. A fixed wider margin would have weakened the check on every cluster. The margin for an early expiry is unchanged.

**Limit.** Only an administrator gets a node's status. Without any, `bench` allows for 10 s if the topology version shows a recovery. A restored cluster that has kept a delay therefore needs an administrator's certificate.

**Tests.** `TestLoad_ToleratesOnlyTheExpiryDelayThatTheStoreReports` and `TestFindExpiryDelay_OmitsDelaysThatHaveEnded`.
