package com.dorellpay.onelog;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;

/** The options of {@link Client#connect}. They are immutable. */
public final class ClientOptions {
  final List<String> endpoints;
  /** 0 accepts any cluster. */
  final long clusterId;
  /** Null means plaintext. */
  final SSLContext tls;
  final long timeoutMs;

  private ClientOptions(List<String> endpoints, long clusterId, SSLContext tls, long timeoutMs) {
    this.endpoints = endpoints;
    this.clusterId = clusterId;
    this.tls = tls;
    this.timeoutMs = timeoutMs;
  }

  /** Takes the client addresses of some nodes. An argument may have several, separated by commas. */
  public static ClientOptions ofEndpoints(String... endpoints) {
    List<String> addresses = Arrays.stream(String.join(",", endpoints).split(",", -1)).map(String::strip).toList();
    addresses.forEach(FramedSocket::parseAddress);
    String clusterId = System.getenv().getOrDefault("ONELOG_CLUSTER_ID", "").strip();
    return new ClientOptions(addresses, clusterId.isEmpty() ? 0 : Long.parseUnsignedLong(clusterId), null, 30_000);
  }

  /** Takes the ID that "onelog status" prints. Several endpoints require it, or the variable ONELOG_CLUSTER_ID. */
  public ClientOptions withClusterId(String id) {
    return new ClientOptions(endpoints, Long.parseUnsignedLong(id), tls, timeoutMs);
  }

  /** Takes the cluster's CA and the client's certificate, such as from {@link Tls#loadContext}. */
  public ClientOptions withTls(SSLContext context) {
    return new ClientOptions(endpoints, clusterId, Objects.requireNonNull(context, "context"), timeoutMs);
  }

  /** Bounds the connect, and is the default for all calls. The default is 30 seconds. */
  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(endpoints, clusterId, tls, Values.convertTimeout(timeout));
  }
}
