---
kind: bug
area: overload
status: current
---
# Two equally busy accounts made clients shed all other keys

**Found by** an independent check by a model: three quarters of the other transfers [were shed](hot-queue.md).

**Cause.** A slot became hot only with over half of the samples, and the protocol named one slot.

**Fix.** The hot slots are a set of up to 16, with one window. `other_hot_slots` names the further ones, and all four libraries match them. A client without that field counts their writes against the other keys' credits,
and the node refuses the excess itself.

- Each of 64 samples is one bit, and a slot has the set of its samples. The selection takes the slot with most samples that no earlier one has, so the two keys of the same transactions give one slot.
- A slot needs a third of the busiest one's samples, so that a merely popular key is not shed with a saturated one.
- While the other writes have credits too, the majority of *their* samples decides. Both windows then have the same latency, so a further account would never reach half of all samples.

| Option, judged without building it | Why not |
|---|---|
| The busier of two slots becomes hot | The other one still overloads the window of all keys |
| A window per slot | Each client needs a count and a pause per slot, and each controller has its own onset |

**Cost.** A write compares each key's slot with up to 16 instead of one, only while any is hot. That was not measured. One selection takes twice as many samples, and a slot stays hot with 1/16 of them instead of 1/8.

**What remains.** More than 16 equally busy accounts: `TestExpectedFailure_TwentyEquallyBusySlotsBecomeHot`.
No higher bound was attempted. It only moves the limit, because ever more equally busy accounts are a uniform overload. A bound of 64 needs four times the samples, which delays the detection of a single account as much.

**Tests.** `TestDo_ServesOtherKeysBesideSeveralHotKeys`, `TestHotSlot_*`, and the credits of `test/conformance`.
