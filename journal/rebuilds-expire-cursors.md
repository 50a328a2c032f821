---
kind: bug
area: feed
status: open
---
# Rebuilding all of a shard's nodes in turn expires a young cursor

An independent check by a model stopped a consumer, and emptied three nodes in turn. `status --check` passed before each, and the cursor of 25 s had expired. A rebuilt replica starts at a snapshot, so the last disk had the last copy of the earlier log.
Unlike a move, the controller does not choose when that disk goes. No option was built:

| Option | Obstacle |
|---|---|
| A snapshot carries the retained log | The only complete fix. It adds up to the retention budget to a rebuild, and the log would need entries below its snapshot |
| `status --check` fails while one replica is the last with retained entries | The nodes know no readers, so it would also fail for five minutes beside a consumer that has caught up |

The repair page now tells the operator to let readers catch up. `TestExpectedFailure_CursorOutlastsRebuildsOfAllReplicas` shows the bug.
