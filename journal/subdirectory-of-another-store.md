---
kind: bug
area: identity
status: current
---
# One start with another store's `log/` or `tables/` destroyed a store

**Found by** a model that checked, on real processes, whether [exchanged volumes](unmounted-volumes.md#what-remains) can lose a write.

**How it showed.** Three nodes got an empty volume in turn, and were rebuilt. All then started once with the previous volumes, and again with the current ones. With whole data directories, the previous ones refused
linearizable and stale reads, and the current ones served every write. With only `log/` or only `tables/` exchanged, two or three stores stayed `damaged` for good, and no read succeeded, although every volume was kept.

**Cause.** Only `identity` named the store. A start combined the halves of two stores, reset the log of each replica whose tables were newer, and recorded the mismatch as permanent damage.

**Fix.** Each subdirectory has an empty file with the store ID in its name. A start that finds another ID treats the directory as an unmounted one: it opens nothing and records nothing.
The controller could still rebuild that node, which [erased the volume](rebuild-erases-other-volume.md). The ID is in the name, so there is no content to damage.
A missing label is added only once the store has opened. The first version added it before, which a review by a model found to mislabel another store's volume.

**Rejected.** Refusing a subdirectory without a label would also recognize the volumes of earlier releases. But a crash or a full disk can leave a store with only one label.

**Limit.** A volume that this release has never opened has no label. It was taken for the store's own until a [third label](unlabeled-volume-erased.md) was added.

**Cost.** The first start of a store creates two files.

**Test.** `TestStore_ServesAgainAfterAStartWithTheSubdirectoryOfAnotherStore`, with the mutation `subdirectory_of_other_store_opened`.
