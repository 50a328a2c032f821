---
kind: bug
area: fleet
status: current
---
# Other processes moved the leaders of an idle cluster

**Found by** an independent check by a model, with six nodes of one core each on a busy host. After the load had ended, the leaders of one node rose from 15 to 21 of 60 within a minute.

## Cause

[A node's utilization](leaders-by-capacity.md) includes the other processes on its cores. Without requests that is all of it, so a node on a quiet machine was underused, and no gain of leaders changed that.

## Fix

The controller discards the evidence about a node while its copysets serve under 1,000 requests a second, and none of their nodes is overloaded or over 20% busy with its own work.
`TestShares_IgnoreOtherProcessesOnIdleNodes` has 96 transfers without that. Under so light a load, only a node's own verdict that it is slow now moves leaders.
