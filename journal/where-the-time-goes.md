---
kind: measurement
area: performance
status: current
---
# Where the time goes at full size

## Question

On one host, `services` at 250,000 writes/s runs out of CPU, because 45 nodes and their clients share 32 cores and one disk. That host also cannot store 2 billion keys five times.
So it cannot say what limits the main job on the user's fleet: 45 machines, 2 billion keys, 2,000 clients. Is it CPU, the disk, the network or a wait, and which machines are last?
And does the fleet keep its promises there while a zone fails?

The smallest fleet that answers this is 45 machines of 4 vCPUs, and 10 of 8 for the clients: [three were too few](separate-machines.md#many-clients). One copyset rehearses the scripts first.
