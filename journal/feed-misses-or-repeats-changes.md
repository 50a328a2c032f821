---
kind: bug
area: feed
status: current
---
# Consumers silently missed or repeated changes

An independent check by a model found four ways.

| How it showed | Cause | Fix |
|---|---|---|
| A write between the opening of a feed and its first iteration was in neither the feed nor a scan | Generators do nothing before their first item | The call waits for the first batch |
| Python's feed ended without an error after a timeout | An exception finishes a generator | An iterator object. A task of its own receives each batch, which stays until the consumer has it |
| A restarted `feed >> FILE` joined two lines | It did not end the incomplete one | It reads the last byte, and adds a newline |
| An export plus the archive's feed had wrong balances at 4 to 11 of 20 start times | The export completes decided transactions, whose parts the log has later | The archiver takes whole cuts, and the feed refuses any other restore point. Now 0 of 20 |

A call in Node or asyncio cannot block. Returning a promise would have broken every `for await` over it, so the result is both iterable and awaitable. Unless it is awaited, the client delays
its calls for the prefix until the first batch. The first version lifted that delay at the first iteration, and a second check showed that a background consumer then missed a write in 6 to 9 of
10 rounds. Delaying all calls would let one shard without a leader stop the others, hence the prefix, and no delay for a caller that awaits.

Suppressing the completed parts at a partial restore point would need the decisions of all shards, for an unbounded time after it. The refusal names an earlier whole point, and a cursor for a consumer that needs no deltas.

Tests: `lifecycle` in each language, `TestFeedOutput_EndsOnlyAnIncompleteLine` and `TestReplay_HasWholeTransactionsBetweenTwoRestorePointsOrRefusesThem`.
