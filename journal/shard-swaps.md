---
kind: decision
area: fleet
status: current
---
# Moving shards by load

## Problem

With skewed keys the hottest of nine copysets took 1.18 to 1.23 times the mean load, and 1.9 times with one generator (`separate-machines.md`). That copyset limits the cluster. Leaders can be balanced
only within a copyset, because all its nodes apply every write.

## Decision

The controller swaps hot shards for cold ones. The choice is in `internal/cluster/placement/swap.go`, and the timing in `internal/cluster/planner/swap.go`.

| Question | Answer | Why |
|---|---|---|
| Move or swap? | Swap | Every node keeps its replica count, and hashed shards have about one size. The balance by count has nothing to reverse, so the plan needs no pin, and no copyset is added |
| When? | A spread copyset is 10% above the mean | While one leader suffices, balance gains nothing, and copying costs wear |
| Which rates? | Each shard's median of 12 samples, 10 s apart | A burst moves no data |
| Which shards? | The hottest one that closes at most 60% of the gap to the coldest copyset, for that copyset's coldest | A hotter shard would only move the imbalance. A dominant shard stays, and its neighbors leave |
| When does it stop? | At 3% above the mean, or when a swap gains under 0.5% of the mean | The gap to 10% keeps noise from causing swaps |
| How much data? | One round per hour, of at most 2% of the shards | A hot set that keeps changing cannot cause continuous copying |

A shard that arrives takes its destination's arrangement. It used to keep its own, so one shard from a spread copyset would have spread the destination.

## Results in a model

`TestPlanSwaps_EvensOutZipfLoadsWithinTheLimitAndStops` has 45 nodes, 1,500 shards and five seeds per row. The figures are the busiest node's rate over the mean, before and after one round.

| Independent Zipf distributions | Before | After | Shards moved |
|---|---|---|---|
| 1 | 1.36 to 1.53 | 1.18 to 1.21 | 30, the limit |
| 3 | 1.16 to 1.39 | 1.05 to 1.10 | 4 to 14 |
| 9 | 1.08 to 1.19 | 1.03 to 1.09 | 0 to 6 |

## Real processes

Six nodes with 16 shards of three replicas shared three cores, with saturating scans of 12 accounts beside 300 writes/s. Two minutes after the first spread, the controller swapped the hottest shard for a
cold one of the other copyset. No request failed, and every answer was verified. The nodes shared their cores, so this run shows no gain. **The target of 85% of linear scaling has not been measured.**

## Limits

- A read counts as much as a write, although only the leader serves it.
- A large partition makes its shard larger than the others, and the choice does not know that.
- The hour is not stored in the plan, so each change of the metadata leader allows one more round.
