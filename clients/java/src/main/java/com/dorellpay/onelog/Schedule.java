package com.dorellpay.onelog;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Calls by the time at which they are due. No operation but listCalls visits those that are due later. */
final class Schedule {
  private final NavigableMap<Long, Set<Call>> buckets = new TreeMap<>();
  private final Map<Call, Long> dueTimes = new LinkedHashMap<>();

  int countCalls() {
    return dueTimes.size();
  }

  boolean hasCall(Call call) {
    return dueTimes.containsKey(call);
  }

  List<Call> listCalls() {
    return List.copyOf(dueTimes.keySet());
  }

  /** call must not be in the schedule. */
  void addCall(Call call, Long dueTime) {
    dueTimes.put(call, dueTime);
    buckets.computeIfAbsent(dueTime, key -> new LinkedHashSet<>()).add(call);
  }

  void removeCall(Call call) {
    Long dueTime = dueTimes.remove(call);
    // An OutOfMemoryError in addCall leaves no bucket.
    Set<Call> bucket = dueTime == null ? null : buckets.get(dueTime);
    if (bucket != null && bucket.remove(call) && bucket.isEmpty()) {
      buckets.remove(dueTime);
    }
  }

  /** The calls stay in the schedule. */
  List<Call> listDueCalls(long now) {
    return buckets.headMap(now, true).values().stream().flatMap(Set::stream).toList();
  }
}
