---
kind: decision
area: overload
status: current
---
# One rule for overload

A node gives credits only for its own backlog, if that keeps growing and is more than it can expect to drain in time.
