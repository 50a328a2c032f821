---
kind: bug
area: overload
status: current
---
# A bulk load drove a slower follower out of the log

An independent check by a model ran `onelog import` beside one node with a third of its CPU. That node installed 53 to 99 snapshots in 50 s.
A leader waited only for a throttled majority, so the load ran at the rate of the third-fastest replica. Bulk writes now wait for the slowest live one.
