---
kind: bug
area: recovery
status: current
---
# A repeated `recover` was refused after `node add`

**Found by** an independent check by a model, in one of 24 random sequences of commands on real processes.

**How it showed.** One of five nodes survived, and two were added after `recover`. The lost nodes then returned with more recent writes. The repeated `recover` failed with "its voters are changing", although none changed, so the kept writes could not be restored.

**Cause.** A move publishes no new voter while most of the placement is lost. The shard had the voters 1, 6 and 7, and the placement 1 to 5. `recover` chose only the placed node 1, and correctly refused that, because 6 and 7 could have committed beside it.

**Not fixed.** Commit 3f841c5 added the shard's other running voters if the placed nodes failed that check, and the reproduction passed. A second check by a model then interrupted the command after it had installed a shard on node 1 only.
The next command saw only the partly installed membership, skipped the check, and chose node 1 alone. The other voters kept their majority and acknowledged writes beside it. That is worse than a refusal, so the commit was reverted.

A fix must apply the check to every membership that a running replica reports, and needs a test that interrupts after each subset of the installations.

**Test.** `test/repro/unplaced_voters_block_recover.py` is an expected failure.
