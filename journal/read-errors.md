---
kind: bug
area: security
status: current
---
# A failed lookup's error belongs to its own request

**Problem.** A reader takes up to 16 requests of any callers as one batch. Only an error of a damaged table stayed with its request. Any other, such as
`EIO`, ended the whole batch, and its text began with the failed key. A caller with a certificate for another prefix got that key.

| Option | Result |
|---|---|
| Give each error to its own request, and keep the key in the engine's error | Ends the leak between callers. The same error still goes to the store's failure cause, and so can reach the log output |
| Name no key anywhere | Breaks the documented message, by which an operator finds the damaged record |
| No key in any error of the engine, and the shard adds it to the one response | Chosen |

The installer's errors had the first 13 bytes of a key, and now have only slot and kind. So do the errors in which Pebble formats a key with the comparer.
The description of a damaged table in `status`, which needs an administrator, keeps its keys.

**Other shared errors.** These reach several requests, and contain nothing of any one: the failure of a forwarding connection, the router's stored refusal of
a throttled shard, a stream's decoding error, and a closed store. A joined retry shares its original's response, but has the same operations.

**Evidence.** In the simulation, one `EIO` failed 12 of 12 requests before, and fails 1 now. With `EIO` injected into every second read of a real node with two
tenants, 0 of 2,394 errors named the other tenant's key. Every simulation now also searches the nodes' log output for the keys of its workload.

**A wrong guess.** I expected that a missing table would log the key, through the cause that stops the store. A test of that passed without the fix, because the
engine's own callback reports the corruption first, without a key. The test was dropped. The engine's test asserts instead that its errors name no key.
