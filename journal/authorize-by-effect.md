---
kind: bug
area: security
status: current
---
# A request could store or reveal something outside its certificate's prefixes

## How it showed

Independent checks by models found four faults:

| Fault | Cause |
|---|---|
| A certificate that may only read an account took its idempotency key with `[get account, put report]`. The owner's `resolve` then called an unpaid debit `applied` | Each operation was authorized by its type, but the result is stored in the partition of the first one |
| Any writer learned whether any key exists, and its version | `ends_import` and the first `version_counter` were exempt, because their key "only selects a shard". The repeat of an import position returns that key's version |
| A denied feed was not in the audit log | Only the path of requests logged denials |
| `onelog:read?prefix` and `onelog:read?prefix=#a` granted all keys | `url.ParseQuery` is lenient, and every shortened prefix covers more keys |

Validation also preceded authorization, and decoded lists without counting them: 48 imported results with 2 million empty elements each stalled a node for 7 s.

## Fix

Every key of a request must be under a prefix of the certificate, and a stored result counts as a write of the first key. Authorization comes first. The lists
in `on_expiry` and in an imported result are counted before they are decoded. Operation types above `erase` are for administrators, so a new one is denied by default.

| Option for the import's two requests | Result |
|---|---|
| Return version 0 for them | The exemption had already leaked once, through a resume with an idempotency key. A wait for the key's lock would still reveal something |
| No exemption (chosen) | An import whose certificate is denied some shard addresses each shard with the key of its first record there |

Roles are parsed from the certificate's extension, because `url.Parse` drops a final `#` without a trace. A malformed role grants nothing, and each denial names it. Refusing
the whole certificate would show its holder only a TLS alert.

## Cost

An import with a certificate for some prefixes logs up to 30 denials at its start, and makes one more write per shard. If it is resumed, a shard that only an earlier run has written keeps a progress record of at most 270 bytes.

## What this fix broke in an upgrade

An independent check by a model found both.

**A repeat was denied.** `992f56b7` applies a payment that begins with a check of a read-only key. After the upgrade its repeat was `not applied`, which invites a second payment. Such a request now
reaches the leader with `replays_only`, and gets the stored result of the same operations or the denial. It stores and extends nothing, and a denial does not tell whether the key is taken.
The denial now needs a leader. One of `992f56b7` ignores the field and applies the request, as it does when that certificate calls it directly. `TestSecurity/AReadOnlyFirstKeyGetsOnlyItsOwnRepeat` covers it.

**The previous `import` raised no versions** with a certificate for some prefixes, because it ignores the denial of its counter. A shard now raises its counter at the first write with an import's position
(`TestImportPosition_RaisesTheVersionsToTheTime`). From a pipe without `--checkpoint`, that command sends no position. Its puts then differ from others only by `is_bulk`, which any client may set, and
which would give those clients versions of 8 bytes. That cost is now accepted for a request with `is_bulk` and one put, which raises the counter whenever it is behind the time
(`TestImportWithoutPositions_RaisesTheVersionsToTheTime`). It logs at most one more effect per entry. A raise only at the first such put would miss the second import into a cluster.
The preload of `bench` adds a get to its put, so that its versions stay short.

## Tests

`TestAuthorize_RequiresWhatEachOperationAndOptionStoresAndReveals` combines every operation type in four positions with every field of the request, by reflection, for six certificates.
`TestSecurity/NoKeyIsExempt` covers the import and the feed's log line.
