---
kind: decision
area: client
status: current
---
# HTTP identities, conditions and hosts

## Problem

Directed tests on real processes found that the HTTP interface reported an applied write as not applied, applied a payment twice,
dropped guards, stored parts and compressed bodies as whole values, and answered to any `Host`.

## A refusal of a write that may be a replay

`net/http` and proxies resend a request with an `Idempotency-Key` after a lost connection. The caller sees only the last answer.

| Option | Decision |
|---|---|
| Look up the record before refusing | Impossible: the refusals are those of a node without a leader, or without capacity |
| Keep 429 and 503, and change only `outcome` | Not taken: the manual tells callers that these statuses mean not applied |
| 504 and `unknown`, with the original `code` and `Retry-After` | Taken. The cost: a caller must repeat a write that was really refused, and `bench --interface http` retries it instead of counting a refusal |

Refusals that every transmission gets, such as `invalid`, stay not applied. A failure to read the body had the code `invalid`, and is
now transient. gRPC replays only under a retry policy, and marks those attempts with `grpc-previous-rpc-attempts`, so only they change.

## Quoted keys

Format version 1 stored the header's literal text.

| Option | Decision |
|---|---|
| Remove the quotes | Not taken: a repeat across the upgrade would apply again |
| Look up both forms, and store the literal one | Not taken: the Go client would not find a key that HTTP sent in quotes |
| Let the leader equate both forms for every interface | Not taken: a second lookup for every write of the Go client, whose keys are bytes |
| HTTP sends an alternate key; the unquoted form is stored from format version 2 on | Taken. The literal form is looked up first, because version 1 may hold both with different results |

During an upgrade, an old leader still tells the two forms apart. An HTTP write costs one more lookup, which was not measured.

## Conditions

Both headers reduce to a set of versions or its complement. The common sets keep their old conditions, so stored fingerprints match.
Lists needed two new conditions: a read followed by a compare-and-set would give a repeat another fingerprint. The list is `fixed64`,
because packed varints decode to eight times their size. A wrong guess: that nothing relied on `If-Match: "0"`. The load generator did.

A `PUT` that creates a key still answers 200 rather than 201, because callers compare with the documented status.

## Null

`protojson` takes `null` for an absent field. All nulls are refused, not only guards, since a lost `ttl` is a wrong write too. `import`
keeps its documented rule that `null` is absent, which SQL dumps need. There, 43 variants of a sample file gave 34 exact imports and
9 refusals that name the line.

## Hosts

DNS rebinding needs a name, so IP addresses and `localhost` always pass. Checking only loopback listeners was not taken: a page can
rebind to a private address as well.
