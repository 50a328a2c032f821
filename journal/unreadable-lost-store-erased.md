---
kind: bug
area: recovery
status: current
---
# The controller erased a lost store that returned unreadable

**Found by** an independent check by a model of [the fix for fenced writes](fenced-writes-erased.md), on real processes.

**How it showed.** Three nodes acknowledged a credit, and were declared lost. They returned without their `log` directories, and were erased within 20 s. The balance stayed at 10 instead of 61.

**Cause.** The controller recognized a lost store by the node's own report. A store that does not open asks for no topology, so it reported ordinary damage.

**Fix.** The controller looks up the store in its own list of lost stores. A store with a damaged identity reports a random ID, so the descriptor's ID counts too, and the controller does not replace it.
That list also has the stores that `recover` saw as damaged, which the operator has given up with the command. The topology now records those as `discarded_store_ids`, and they are rebuilt as before.
A repeated command adds no store of an earlier one. If the field is missing, the store is kept.

**Rejected.** Keeping those stores too needs no field, but after damage on a majority the recovered shards would refuse writes until an operator had emptied each node.

**Cost.** An unreadable lost store waits for an operator, even if it has no other write.

**Tests.** `TestRecover_KeepsLostStoresThatReturnUnreadable`, `TestListDiscardedStores_OmitsUnseenStoresAndThoseOfAnEarlierRecovery`, and the mutations `unreadable_lost_store_erased` and `lost_store_without_identity_adopted`.
