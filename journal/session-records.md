---
kind: decision
area: retries
status: current
---
# Session responses that do not fit in memory

## Problem

A shard kept every unanswered session response in one table of at most 32 MiB, and refused session writes above that. A client that
exits never confirms its last response, which then stays for over two minutes. A failed compare-and-set returns the current value, so
32 `onelog cas` calls on a 1 MiB value blocked the shard. So did 215,000 clients with one increment each.

## Options

| Option | Verdict |
|---|---|
| The client confirms its responses when it closes | Not built. It does nothing for a client that is killed, or for the released one. |
| Drop old responses, and answer their repeats as unknown | Not built. Nothing applies twice, but one client could take away another's definite result. The identities alone still need a bound. |
| Do not store a failed condition | Not built. A delayed duplicate could then succeed after the caller saw the failure. Transactions with gets are as large. |
| Store every response as a record | Not built. Every session write would pay a lookup and table space. |
| Store a record only if the response exceeds 1 KiB or the table 4 MiB | Chosen. |

A repeat must find the record, and other writes should not look for one. A large response therefore leaves an empty one in the table.
A full table has no room for that, so one session with client ID 0 stands for all requests until the last such record expires. Both
markers use the existing effect and table encoding. A first idea, to look only if the request's expiry is at most that of the latest
record, saves more lookups, but applies a write twice if a caller recomputes the expiry for its retry.

The table's limit fell to 4 MiB, because exceeding it now only costs lookups, and each flush encodes the whole table on the worker.

## Measurement

Three node processes, 300,000 increments of one counter from 128 goroutines, each with a new client ID, and every tenth repeated. One
run each, on a shared host with a load average of up to 53.

| | Refused | Counter | Thousand requests a second, per 25,000 |
|---|---|---|---|
| Before | 84,724 | 215,276 | 20 to 43, refusals included |
| After | 0 | 300,000 | 16 to 31 |
