---
kind: bug
area: recovery
status: current
---
# `node set-address` let `recover` split a shard

**Found by** an independent check by a model. Two of a shard's three nodes were behind a partition. The operator pointed both at empty replacements, and ran
`recover`. Both sides then acknowledged a debit of 100 from one balance of 100, in 4 of 4 runs.

**Cause.** `recover` takes an empty or damaged node at a voter's registered address for proof that its store is gone. `set-address` changed that address on
silence alone.

**Fix.** An address that has another store than the node's, or a damaged one, is refused while a shard of the node has no confirmed leader. The leader's
majority answers, so the silent stores are a minority at each such change. A store that has really moved takes its new address as before.

| Other command | Why it is safe |
|---|---|
| `node replace`, `node add` of a known address, `recover --replace-nodes` | The process answers at the registered address |
| `node drain` and `remove` | They already need the leaders of the node's shards |
| The exchange of two addresses by `set-address` | The other node's address is occupied, so its store does not run there |

Letting `recover` remember readdressed nodes would have needed a new field in the topology, and a rule for when to forget it.

**Cost.** One survey per such command. A shard that has lost its majority together with its addresses needs `backup --from-survivors`, as the manual already said.

**Test.** `TestSetAddress_RefusesAnEmptyNodeWhileAShardHasNoLeader`.
