package com.dorellpay.onelog;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import onelog.v1.Kv;

/** Finds the routing of a cluster through its endpoints. */
record Discovery(List<String> endpoints, long clusterId, SSLContext tls) {
  /** The next endpoint is tried too if none has answered for this long. */
  private static final int HEDGE_DELAY_MS = 200;
  private static final int FETCH_TIMEOUT_MS = 10_000;

  /** Repeats findRouting until timeoutMs has passed, or no retry can help. */
  Kv.Routing waitForRouting(long timeoutMs) throws IOException, InterruptedException {
    String failure = "no endpoint has answered as the client address of a node";
    for (long deadline = Timing.getNow() + timeoutMs; Timing.getNow() < deadline;) {
      try {
        return findRouting(deadline);
      } catch (FramedSocket.PermanentException e) {
        throw new IOException("connect to the cluster: " + e.getMessage());
      } catch (IOException e) {
        failure = e.getMessage().isEmpty() ? failure : e.getMessage();
        Thread.sleep(Timing.getBackoff(0, HEDGE_DELAY_MS, HEDGE_DELAY_MS));
      }
    }
    throw new IOException("connect to the cluster within " + timeoutMs + " ms: " + failure);
  }

  /** Asks the endpoints in random order, and prefers a routing that is not tentative. */
  Kv.Routing findRouting(long deadline) throws IOException, InterruptedException {
    List<String> untried = new ArrayList<>(endpoints);
    Collections.shuffle(untried);
    ExecutorCompletionService<Kv.Routing> fetches = new ExecutorCompletionService<>(task -> Timing.startThread("discovery", task));
    Map<Future<Kv.Routing>, String> pending = new HashMap<>();
    List<String> failures = new ArrayList<>();
    Kv.Routing best = null;
    int permanentCount = 0;
    try {
      while (untried.size() + pending.size() > 0 && (best == null || best.getTentative()) && Timing.getNow() < deadline) {
        if (!untried.isEmpty()) {
          String address = untried.remove(0);
          pending.put(fetches.submit(() -> fetchRouting(address)), address);
        }
        Future<Kv.Routing> finished = fetches.poll(HEDGE_DELAY_MS, TimeUnit.MILLISECONDS);
        String address = pending.remove(finished);
        if (finished == null && best != null && untried.isEmpty()) {
          break;
        }
        try {
          best = finished == null ? best : finished.get();
        } catch (ExecutionException e) {
          failures.add(address + ": " + e.getCause());
          permanentCount += isPermanent(e.getCause()) ? 1 : 0;
        }
      }
    } finally {
      pending.keySet().forEach(fetch -> fetch.cancel(true));
    }
    if (best == null) {
      String message = String.join("; ", failures);
      throw permanentCount == endpoints.size() ? new FramedSocket.PermanentException(message) : new IOException(message);
    }
    return best;
  }

  /** A node alone may be registered under an address that the client cannot reach. */
  static Kv.Routing keepDialedAddress(Kv.Routing routing, String address) {
    return routing.getNodesCount() == 1
        ? routing.toBuilder().setNodes(0, routing.getNodes(0).toBuilder().setClientAddress(address)).build()
        : routing;
  }

  private static boolean isPermanent(Throwable failure) {
    boolean isRefused = failure instanceof SSLException && !(failure.getCause() instanceof IOException);
    return isRefused || failure instanceof FramedSocket.PermanentException;
  }

  private Kv.Routing fetchRouting(String address) throws IOException {
    Kv.Routing routing = readRouting(address);
    String registered = routing.getRegisteredAddress();
    if (clusterId != 0 && routing.getClusterId() != clusterId) {
      throw new FramedSocket.PermanentException(
          "it belongs to the cluster " + Long.toUnsignedString(routing.getClusterId()) + ", expected " + Long.toUnsignedString(clusterId));
    } else if (routing.getNodesCount() > 1 && !registered.equals(address)
        && !readRouting(registered).getProcessId().equals(routing.getProcessId())) {
      throw new IOException("it is a copy of the node at " + registered);
    }
    return keepDialedAddress(routing, address);
  }

  private Kv.Routing readRouting(String address) throws IOException {
    try (FramedSocket socket = new FramedSocket(() -> {})) {
      socket.connect(address, tls, FramedSocket.REQUEST_MAGIC, 0, FETCH_TIMEOUT_MS);
      Kv.Routing routing = Kv.ResponseBatch.parseFrom(socket.readFrame()).getRouting();
      if (routing.getShardsCount() == 0) {
        throw new IOException("the node has not joined a cluster");
      }
      return routing;
    } catch (EOFException e) {
      throw new IOException("the node has closed the connection, as it does if it requires TLS", e);
    }
  }
}
