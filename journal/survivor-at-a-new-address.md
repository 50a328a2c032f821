---
kind: bug
area: recovery
status: current
---
# `backup --from-survivors` ignored a survivor at a new address

**Found by** an independent check by a model.

**How it showed.** Three of five nodes were lost, and the most recent survivor started at another address, which was in `--endpoints`. The command copied the older survivor,
and exited with 0. The balance was 100 instead of 150, and the output named no source.

**Cause.** It asked only the registered addresses. Without the metadata group, `node set-address` cannot register another.

**Fix.** A store that does not answer at its registered address is read at an endpoint where it does. Such a process may be a copy, which is still a true earlier state, and the command
only reads. It also logs the source of each shard without a leader, and the nodes that it could not read.

**Options.** Failing with the survivor's address would be safe, but leaves no way to use that disk.

**What remains.** One endpoint must have its registered address, because a moved node returns no topology.

**Cost.** One more status call per endpoint.

**Test.** `TestBackUpSurvivors_ReadsASurvivorAtANewAddress`.
