---
kind: decision
area: monitoring
status: current
---
# Metrics and the status page

## Problem

Operators need latency by stage and the state of 1,500 shards, while a write has a CPU budget of about 30 µs over five replicas.

## Stage latency

Timing every request needs about four clock reads and three histogram updates on the worker, which is the bottleneck. One request in 64 gets a trace instead; the others pay a nil check per stage. A batch draws one random start index, so the probability is equal for any batch size. A counter was not used, because it can lock onto a periodic workload. `BenchmarkTraces` gives 8 to 15 ns per request on a busy host. That is under 0.1% of the budget, too little for an end-to-end comparison to resolve, and none was run.

Refusals are left out, since they make an overloaded node look fast. The stages of a request add up to its total by construction.

## Gauges

All gauges come from `NodeStatus` at scrape time, so `status`, the page and Prometheus cannot disagree. A label per shard would give 7,500 series per metric, so shards are only counted. A node with 167 replicas has about 630 series, and a scrape took 4 ms.

The first alert for unavailable shards used only `onelog_leaderless_shards`. Killing nodes 11 to 19 of 45 showed the gap: with copysets, 167 shards lost all five replicas, and no node was left to report them. A second rule compares the sum of leaders with the shard count.

## Status page

The serving node polls the others and renders HTML. A browser that polled each node would need a route and a cross-origin grant for each, and a second place that escapes text. With 45 nodes and 1,500 shards a page is 140 KB and took 55 ms. The first view takes 1 s, because rates need two polls.

Rates are differences per replica. A difference of per-shard sums jumps when a node returns from a partition with its old counts. At 20,000 writes/s and 5,000 reads/s, the page showed 19,911 and 4,986. Latency buckets travel as counters in `NodeStatus`, so percentiles are computed over the merged histograms and not averaged.
