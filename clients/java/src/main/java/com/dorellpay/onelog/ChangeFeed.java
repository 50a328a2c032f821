package com.dorellpay.onelog;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import onelog.v1.FeedOuterClass;

/** Delivers every committed change once, through node failures, on a connection of its own. One thread reads, and any closes. */
public final class ChangeFeed implements AutoCloseable {
  /** A node sends a batch every second. */
  private static final int SILENCE_TIMEOUT_MS = 10_000;

  private final Router router;
  private final FeedOuterClass.ChangesRequest.Builder request;
  private final long timeoutMs;
  private final List<String> untried = new ArrayList<>();
  private volatile FramedSocket socket;
  private volatile boolean isClosed;
  private String address;

  ChangeFeed(Router router, FeedOptions options, long timeoutMs) {
    this.router = router;
    this.timeoutMs = timeoutMs;
    request = options.message.toBuilder();
  }

  /**
   * Waits for the next batch, which a node sends at least every second.
   *
   * @throws NotAppliedException if the feed cannot continue, or no node serves it for the client's timeout
   */
  public ChangeBatch readBatch() throws InterruptedException {
    long deadline = Timing.getNow() + timeoutMs;
    for (int failureCount = 0; !isClosed && !router.isClosed; failureCount++) {
      try {
        return receiveBatch();
      } catch (IOException e) {
        socket.close();
        socket = null;
        if (Timing.getNow() >= deadline) {
          throw new NotAppliedException("unavailable", "connection_failed", address + ": " + e);
        }
      }
      router.requestRefresh();
      Thread.sleep(Timing.getBackoff(failureCount, 200, 2000));
    }
    close();
    throw new NotAppliedException("unavailable", "client_closed", "the feed or its client is closed");
  }

  @Override
  public void close() {
    isClosed = true;
    Optional.ofNullable(socket).ifPresent(FramedSocket::close);
  }

  private ChangeBatch receiveBatch() throws IOException {
    if (socket == null) {
      if (untried.isEmpty()) {
        untried.addAll(router.listAddresses());
        Collections.shuffle(untried);
      }
      address = untried.remove(0);
      socket = new FramedSocket(() -> {});
      socket.connect(address, router.discovery.tls(), FramedSocket.FEED_MAGIC, router.discovery.clusterId(), SILENCE_TIMEOUT_MS);
      socket.writeFrame(request.build().toByteArray());
    }
    FeedOuterClass.ChangeBatch batch = FeedOuterClass.ChangeBatch.parseFrom(socket.readFrame());
    FeedOuterClass.FeedFailure failure = batch.getFailure();
    if (Set.of("unavailable", "overloaded").contains(failure.getCode())) {
      throw new IOException(failure.getMessage());
    } else if (batch.hasFailure()) {
      close();
      throw new NotAppliedException(failure.getCode(), "", failure.getMessage());
    } else if (!batch.getCursor().isEmpty()) {
      request.setCursor(batch.getCursor());
    }
    return ChangeBatch.create(batch, request.getCursor());
  }
}
