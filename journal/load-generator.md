---
kind: decision
area: performance
status: current
---
# The load generator

The generator shares 32 cores with 45 servers, so it has about 1 µs per request. It must also verify every answer,
and work again on a cluster that holds an earlier run's data. All times here are from a machine that was shared with
other work.

## Compare-and-set on skewed accounts

`payments` allows 5% failed conditions. With Zipf 0.99 over 10 million accounts, the first account gets 5.5% of the
traffic, and concurrent compare-and-sets of one hold conflict. The first three rows are calculated, as the sum over
accounts of p·λ/(1+λ), where λ is the account's mean number of compare-and-sets in flight.

| Design | Failed conditions, of all writes |
|---|---|
| One hold per account, 250,000 writes/s at 3 ms | 4.2% |
| The same at 10 ms | 5.9% |
| The same, 65,536 requests in flight | 10.3% |
| A free list of holds per account, which grows when all are in use | 0, plus 0.05% deliberate (measured: 227 of 498,940) |

One hold per account would also reward a slow store, because a failed condition writes less. Holds drawn uniformly
would avoid conflicts but remove the skew. The free list keeps the skew, and an exclusive hold has an exactly known
state.

A store that ignored conditions would pass a load in which none fails. So 1 in 1,024 debits overdraws, and 1 in 1,024
compare-and-sets names a wrong version. 1 in 128 was the first choice, but failed conditions do not count as writes,
and `--rate 250000` would have reported 249,000.

Holds have the run's random ID in their key and start absent. The first compare-and-set of a cold account is therefore
a miss, which a filter can answer without a read. That is somewhat easier than a preloaded hold.

## Checking a balance in constant time

An account keeps its acknowledged credits, its acknowledged debits, and the amounts in flight. A request copies the
first two when it is sent. Its answer must lie between "no later credit and every possible debit" and the opposite.
The range is one value without concurrency, and wide on the hottest accounts. There, a stale answer is caught by the
version, which must not be below one already seen. A lost or repeated increment is caught by the exact final read. An
unknown outcome leaves its amount in flight for good.

This is weaker than a linearizability checker: a wrong counter inside the range of concurrent writes passes, and so do
two errors that cancel. Tokens are sampled (the first 8 of each of 256 stripes, then 1 in 128).

## The start of a balance in a repeated run

| Option | Why not |
|---|---|
| Preload again | Slow, and it disturbs the engine state that the run should measure |
| Learn it from the first answer | Most accounts are touched once, so a repeated increment would go unseen |
| Store the model in the cluster after a run | One manual increment between runs makes a correct store fail |
| **Read all balances first** | Chosen: exact and immune to edits. It warms the caches, and costs one read per account |

## Timers

Mean lateness of a 200 µs sleep in an idle process (`BenchmarkSleeper`): `time.Sleep` 918 µs, a timerfd read through
the network poller 54 µs. The former is comparable to a whole unloaded write. Spinning would cost a core per
generator. A generator sleeps for at least the send interval, which bounds its wake-ups and counts as latency.

## Cost

`BenchmarkGenerator` draws, builds, checks and records one `payments` request on 10 million accounts in 0.54 µs on one
goroutine, without allocation. Values are regenerated from an 8-byte stamp, Zipf ranks come from rejection-inversion
without a table, requests share one context per 50 ms, and callbacks only append a sample that one goroutine later
puts into histograms.

Beside the servers it costs several times that, because its memory is cold and it wakes often. The table has the CPU of the whole process,
client included, in µs per request, on a virtual machine with 8 vCPUs that also runs 5 nodes. Runs of 8 s, alternating:

| Change | Load | Before | After | Decision |
|---|---|---|---|---|
| Send interval 500 µs instead of 100 | 25,000 writes/s, one generator | 30.4, 27.8, 27.6 | 23.2, 22.8, 21.8 | Led to the last change |
| One request buffer and one free list per generator | 60,000/s | 13.0, 13.1, 14.9 | 11.8, 12.5, 13.4 | Taken |
| | Saturation, two runs | 9.2, 8.8 | 8.9, 8.8 | |
| Huge pages for the heap, in addition | 60,000/s | 11.8, 12.5, 13.4 | 11.5, 14.4, 13.8 | Not taken: no clear gain |
| | Saturation, two runs | 8.9, 8.8 | 8.6, 8.0 | |
| Buffer, free list, and a send interval that grows with the load | 130,000/s, three generators | 10.4, 10.2, 9.4 | 7.0, 8.0, 7.6 | Taken |
| | Saturation | 7.3, 7.2, 6.8 | 5.7, 6.3, 5.5 | |

The default interval is 100 µs times the number of generators, so together they wake at most 10,000 times a second. At 250,000
writes/s it is 400 µs, which adds about 150 µs to the mean latency. At saturation it is 32 ns per permitted request in flight. Both are
between 100 µs and 1 ms. Throughput at saturation did not change measurably (166,000 to 177,000 before, 158,000 to 188,000 after), and
neither did the p99 at 130,000/s (97, 90 and 69 ms before; 66, 144 and 123 after).

The first guess was that the verification is expensive. It is not: with 15 nodes at 30,000 writes/s, all of `internal/bench` was about
11% of the process. Socket writes were 25%, the scheduler 13%, gRPC's receive path 13%, and the router's map of attempts 6%. So the
rest of the cost follows the number of gRPC messages: see [client-batching](client-batching.md).

Checking answers on the generator's goroutine would keep each call in one cache. It was not built: a request that is sent between an
answer and its check would have a lower floor, so the check would be weaker.

## Starved requests in the preload

One request of a preload was refused for 2 minutes while the others advanced. Under lasting overload the client refuses without a
queue. A new request takes a freed slot at once, and a retry returns only after 20 to 100 ms. Now no new request starts while an
unfinished one has been refused 50 times, and the preload keeps 32 MiB in flight instead of 256. The test reproduces it with the real
client in simulated time, and fails without the pause.

The measured load does not pause. At saturation its p99 therefore includes the random retries of requests for the slowest shard.

## Mistakes

- With one shared buffer, each retry built its request again. For 100 KiB values at saturation that was 65% of the generator's CPU.
  A call now keeps its own copy from its first retry on.
- The first overload run showed refusals after 2 s, and looked like a slow server. Later runs showed that the generator
  was up to 4 s behind its schedule, partly blocked in `Submit` behind the client's sweep of outstanding calls. The
  report now has `send_delay_ms`.
- A saturating scan run had no errors and no answers: all its requests had been scheduled in the warm-up, and were still
  outstanding. The report now has `warmup_error_count` too.
- Throughput counts a request when it finishes. A backlog from the warm-up made one 2 s run at 10,000 writes/s report
  12,414. Latency, which counts from the schedule, showed the backlog. Use runs much longer than their latency.
- The rebuild rate first included the controller's time before and after the snapshots, which was about half of a short
  rebuild (46 against 106 MB/s). The scenarios report both rates.
