---
kind: bug
area: overload
status: current
---
# Open streams locked out other clients, and administrative messages had no charge

**Found by** an independent check by a model of [the first fixes](uncharged-and-partial-messages.md).

| At a memory budget of 256 MiB | Before | After |
|---|---|---|
| An administrator's put beside 2,000 health watches of another certificate | Refused | Succeeds |
| Peak resident size with one `ReadLog` of 16 MiB of empty positions | Above the budget | 64 MiB, refused |
| The same with 500,000 and 900,000 positions | Not measured | At most 149 MiB |

**Cause.** The budget of gRPC calls was one counter, and gRPC decoded the messages of nodes and administrators itself.

**Fix.** A certificate holds at most seven times what it leaves free. Every call other than the KV service's now takes one path: it charges its certificate for a message's size before it reads it, and for the
decoded size before it decodes it. One walk of the encoding with the message's descriptor estimates that size. Nothing waits, so calls that nodes make on behalf of other calls cannot deadlock.
That replaced the pools of the role `backup`, the factor of 64 and the unary interceptor. By the code, it also ends a second lockout: a health watch held 64 times its request in the clients' pool of requests.

| Option, judged without building it | Why not |
|---|---|
| A share per connection | A certificate opens more connections |
| Half of the budget per certificate | Clients that share a certificate would lose half of their calls |
| The factor of 64 for nodes | A snapshot chunk with one value of 1 MiB would be charged 64 MiB |
| The waiting pools for administrators | They grant one message of any size, and a status query would wait behind snapshots |

**Wrong guess:** that 32 MiB suffice for nodes. A snapshot's state can have 20 MiB of small intents and decisions, whose estimate is about 90 MiB by calculation. A refusal would repeat for ever, so the minimum is 128 MiB.

**Cost.** Clients that share one certificate, or have no TLS, get 7/8 of the former calls. A unary call takes a mutex twice and hashes its certificate, which was not measured.

**What remained** is in [a later entry](unread-responses-and-busy-connections.md).

**Tests.** `TestSecurity/OpenStreamsLockOutNoOtherCertificate`, `TestSecurity/AdministrativeMessagesAreChargedBeforeDecoding`, `TestCallBudget_LeavesAnEighthAfterEachCertificate` and `TestEstimateDecodedSize_MatchesTheHeapWithinAFactor`.
