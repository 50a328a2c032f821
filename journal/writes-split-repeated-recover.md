---
kind: bug
area: recovery
status: current
---
# Writes during a repeated recovery leave a shard short of replicas

**Found by** an independent check by a model, on real processes.

**How it shows.** A second `recover` replaces serving shards from a more recent backup, and clients start to write meanwhile. Some nodes accept a shard's installation, and the others refuse it because their logs have grown.
The command fails, and the next one reports two histories and names healthy nodes as those to declare lost. The shard serves from its remaining voters, but was not repaired within 28 s. No acknowledged write was lost.
It showed in 3 of 3 runs with two paused nodes, and in 4 of 16 without a fault. Release a6236d2 has it too.

**Cause,** by reading. The replicas that refused hold an entry of the replaced membership, which `checkSingleHistory` and the controller count as a possible write.

**Not fixed.** No fix was built. All replicas would have to stop taking entries before the first installation, and resume if one refuses. That is a new step of the protocol, and [a smaller change](unplaced-voters-block-recover.md) of `recover` had just caused a loss.

**Test.** `test/repro/writes_split_repeated_recover.py` is an expected failure.
