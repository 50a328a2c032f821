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
  /** A node sends a batch every second. A third of the client's timeout applies within these bounds. */
  private static final int MIN_SILENCE_TIMEOUT_MS = 2000;
  private static final int MAX_SILENCE_TIMEOUT_MS = 10_000;

  private final Router router;
  private final FeedOuterClass.ChangesRequest.Builder request;
  private final long timeoutMs;
  private final List<String> untried = new ArrayList<>();
  private volatile FramedSocket socket;
  private volatile boolean isClosed;
  private String address;
  private boolean needsAcknowledgement;
  /** Stays set after an Error, when socket may be past the cursor of request. */
  private boolean isReceiving;
  /** Null, or the batch that has given the feed its position and was not read yet. */
  private ChangeBatch firstBatch;
  /** These count from the first failure since the last cut or new cursor, or from the start without a position. */
  private int failureCount;
  private long deadline = Long.MAX_VALUE;
  /** 0, or the time of the last batch. The time until the next read is the consumer's, and postpones the deadline. */
  private long batchTime;
  /** Null, or describes a TLS alert about the certificate since the last frame of any node. */
  private String certificateAlert;

  ChangeFeed(Router router, FeedOptions options, long timeoutMs) {
    this.router = router;
    this.timeoutMs = timeoutMs;
    request = options.message.toBuilder().setSendsAcknowledgements(true);
  }

  /** Waits for the first batch of a feed that starts now. An interrupt ends the wait as its timeout would. */
  ChangeFeed waitForPosition() {
    if (request.getCursor().isEmpty() && !request.getFromSnapshot()) {
      deadline = Timing.getNow() + timeoutMs;
      try {
        firstBatch = readBatch();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new NotAppliedException("timeout", "", "the caller has cancelled the call");
      }
    }
    return this;
  }

  /**
   * Waits for the next batch, which a node sends at least every second.
   *
   * @throws NotAppliedException if the feed cannot continue, or no node serves it for the client's timeout
   */
  public ChangeBatch readBatch() throws InterruptedException {
    if (batchTime != 0 && deadline != Long.MAX_VALUE) {
      deadline += Timing.getNow() - batchTime;
    }
    batchTime = 0;
    while (!isClosed && !router.isClosed) {
      try {
        ChangeBatch batch = firstBatch == null ? receiveBatch() : firstBatch;
        firstBatch = null;
        return batch;
      } catch (IOException e) {
        socket.close();
        socket = null;
        deadline = Math.min(deadline, Timing.getNow() + timeoutMs);
        if (Connection.CERTIFICATE_ALERT.matcher(e.toString()).find()) {
          certificateAlert = address + " refuses the client's certificate, which may be revoked or expired: " + e;
        }
        if (Timing.getNow() >= deadline) {
          deadline = Long.MAX_VALUE;
          if (certificateAlert != null) {
            throw new NotAppliedException("permission_denied", "", certificateAlert);
          }
          throw new NotAppliedException("unavailable", "connection_failed", address + ": " + e);
        }
      }
      router.requestRefresh();
      Thread.sleep(Timing.getBackoff(failureCount++, 200, 2000));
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
    if (isReceiving && socket != null) {
      socket.close();
      socket = null;
    }
    isReceiving = true;
    if (socket == null) {
      if (untried.isEmpty()) {
        untried.addAll(router.listAddresses());
        Collections.shuffle(untried);
      }
      address = untried.remove(0);
      socket = new FramedSocket(() -> {});
      int silenceTimeoutMs = (int) Math.min(Math.max(timeoutMs / 3, MIN_SILENCE_TIMEOUT_MS), MAX_SILENCE_TIMEOUT_MS);
      socket.connect(address, router.discovery.tls(), FramedSocket.FEED_MAGIC, router.discovery.clusterId(), silenceTimeoutMs);
      socket.writeFrame(request.build().toByteArray());
    } else if (needsAcknowledgement) {
      socket.writeFrame(new byte[0]);
    }
    FeedOuterClass.ChangeBatch batch = FeedOuterClass.ChangeBatch.parseFrom(socket.readFrame());
    certificateAlert = null;
    FeedOuterClass.FeedFailure failure = batch.getFailure();
    if (Set.of("unavailable", "overloaded").contains(failure.getCode())) {
      throw new IOException(failure.getMessage());
    } else if (batch.hasFailure()) {
      close();
      throw new NotAppliedException(failure.getCode(), "", failure.getMessage());
    } else if (batch.hasCut() || !batch.getCursor().equals(request.getCursor())) {
      // A node that can read no shard still repeats the cursor.
      failureCount = 0;
      deadline = Long.MAX_VALUE;
    }
    ChangeBatch converted = ChangeBatch.create(batch);
    request.setCursor(batch.getCursor());
    needsAcknowledgement = batch.getNeedsAcknowledgement();
    batchTime = Timing.getNow();
    isReceiving = false;
    return converted;
  }
}
