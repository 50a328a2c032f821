---
kind: measurement
area: performance
status: current
---
# The fleet at its limits

## Questions

1. On machines of 4 vCPUs, where do a node's CPU time and a write's slowest 1% go under `services` from 2,000 TLS clients, and under a bulk load? One host cannot say,
   because its loopback packets are cheap and its nodes share cores. One copyset with a ninth of the load has the same load per node, so five machines and two generators answer it.
2. After the changes to admission, leaders and packets, do 45 machines load 2 billion keys, and carry the peak for 20 minutes without an error? Which machines are last, and why?
   Only the whole fleet has the slow machines, the 44 peers per node and the data that [the last run](where-the-time-goes.md) failed on.
