package com.dorellpay.onelog;

/** Selects the replicas that may serve a read. */
public enum Consistency {
  /** Served by the leader. */
  LINEARIZABLE,
  /** Linearizable, and served by any replica. */
  FOLLOWER,
  /** The local state of any replica, at most 10 seconds old. */
  STALE
}
