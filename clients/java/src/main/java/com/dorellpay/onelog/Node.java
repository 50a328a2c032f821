package com.dorellpay.onelog;

/** A member of the cluster. After a failed connection, it is not dialed before redialTime. */
final class Node {
  final int id;
  final String address;
  /** Null, or the connection that takes new calls. */
  Connection connection;
  int failureCount;
  long redialTime = Long.MIN_VALUE;
  /** Null unless the node has refused the client's certificate since its last answer. */
  String certificateAlert;

  Node(int id, String address) {
    this.id = id;
    this.address = address;
  }

  boolean isUsable(long now) {
    return connection == null ? now >= redialTime : !connection.isSuspect();
  }
}
