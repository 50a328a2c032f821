package com.dorellpay.onelog;

import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import onelog.v1.Kv;

/**
 * Batches the attempts for one node. An attempt moves from queued to sent, and leaves with its response.
 *
 * <p>One thread writes and one reads, each without the router's lock, which guards all other methods and fields.
 */
final class Connection {
  /** Silence is counted in ticks of the router, so that a pause of this process does not count. */
  static final int TICK_INTERVAL_MS = 10;
  private static final int SUSPECT_TICKS = 12;
  private static final int PING_TICKS = 15;
  private static final int SILENCE_TICKS = 100;
  /** With 128 operations in each request, a batch then stays within the node's limits. */
  private static final int MAX_BATCH_COUNT = 512;
  private static final int MAX_BATCH_SIZE = 1 << 20;
  private static final int CREDIT_LIFETIME_MS = 1000;
  private static final long CLOCK_STEP_MS = 24 * 3600_000;
  private static final int HOT = 2;
  /** It also matches the exception of FramedSocket.connect for an alert that could not be read. */
  static final Pattern CERTIFICATE_ALERT = Pattern.compile("alert.*(certificate|unknown_ca)");

  final Node node;
  final Map<Long, Call> sent = new LinkedHashMap<>();
  /** Set by the answer to the first ping. */
  boolean isReady;
  /** Set while the node owes an answer. */
  boolean isAwaiting = true;
  boolean isClosed;

  private final Router router;
  private final Condition hasOutput;
  private final Map<Long, Call> queued = new LinkedHashMap<>();
  private volatile boolean hasInput;
  /** Set if an Error has ended the reader or the writer. The next tick closes the connection, because that needs memory. */
  private volatile boolean hasLostThread;
  private final FramedSocket socket = new FramedSocket(() -> hasInput = true);
  /** Null, or the ping that the writer sends next. */
  private Kv.RequestBatch.Builder ping = Kv.RequestBatch.newBuilder().setSubscribeToLeaders(true);
  private boolean isConnected;
  private boolean isDraining;
  private int silentTicks;
  private final Credits credits = new Credits();
  private final Credits hotCredits = new Credits();
  /** It is indexed by Call.kind, or by HOT for the writes of hotSlot and otherHotSlots. */
  private final int[] shedCounts = new int[3];
  private int hotSlot;
  private List<Integer> otherHotSlots = List.of();
  private long receiveTime;
  private long sessionNamespace;
  private long clockOffsetMs;
  /** 0 unless a ping is unanswered. */
  private long pingTime;

  Connection(Router router, Node node) {
    this.router = router;
    this.node = node;
    hasOutput = router.lock.newCondition();
  }

  void start() {
    startThread("writer", this::writeFrames);
  }

  private void startThread(String role, Runnable task) {
    Timing.startThread(role, () -> {
      try {
        task.run();
      } catch (Error e) {
        hasLostThread = true;
      }
    });
  }

  /** Reports whether a new call has no credit, and counts it. Otherwise it takes one until it finishes or retries. */
  boolean shedCall(Call call) {
    int kind = call.kind == Call.WRITE && hotCredits.count > 0 && call.hasSlot(hotSlot, otherHotSlots) ? HOT : call.kind;
    Credits selected = kind == HOT ? hotCredits : credits;
    long now = Timing.getNow();
    if (selected.isExhausted(now) && (!sent.isEmpty() || now - receiveTime <= CREDIT_LIFETIME_MS)) {
      shedCounts[kind]++;
      return true;
    }
    call.credits = selected;
    selected.callCount++;
    return false;
  }

  boolean isShedding() {
    return credits.count > 0;
  }

  boolean isSuspect() {
    return silentTicks >= SUSPECT_TICKS;
  }

  void stepClock() {
    clockOffsetMs += CLOCK_STEP_MS;
  }

  void addCall(Call call) {
    call.connection = this;
    queued.put(call.request.getId(), call);
    bindSession(call);
    hasOutput.signal();
  }

  /** Ends a queued write whose earlier attempt may have taken effect in another session namespace. */
  private void bindSession(Call call) {
    if (!call.bindSession(sessionNamespace)) {
      router.handleNamespaceChange(call);
    }
  }

  /** Abandons the call's attempt. A later response to it is ignored. */
  void removeCall(Call call) {
    call.connection = null;
    queued.remove(call.request.getId());
    call.isUnknown |= sent.remove(call.request.getId()) != null && call.kind == Call.WRITE;
  }

  List<Call> listCalls() {
    return Stream.concat(sent.values().stream(), queued.values().stream()).toList();
  }

  /** Returns the ping, to which the caller may add fields. */
  Kv.RequestBatch.Builder sendPing() {
    ping = ping == null ? Kv.RequestBatch.newBuilder() : ping;
    isAwaiting = true;
    hasOutput.signal();
    return ping;
  }

  void pingOnce() {
    if (isReady && pingTime == 0) {
      pingTime = Timing.getNow();
      sendPing();
    }
  }

  /** Counts one tick, and reports whether the node has left a ping unanswered. */
  boolean checkSilence(long now) {
    // The router still has a closed connection if close has run out of memory.
    if (hasLostThread || isClosed) {
      finishClose("a thread of the connection has failed, as it does without memory");
      return false;
    } else if (hasInput) {
      hasInput = false;
      silentTicks = 0;
    } else if (isAwaiting) {
      silentTicks++;
    }
    // The timeout of a handshake doubles after each failure.
    if (silentTicks >= SILENCE_TICKS << (isConnected ? 0 : Math.min(node.failureCount, 3))) {
      if (!isReady || router.path.confirmFailure(pingTime, now)) {
        close("the node does not answer");
      }
      silentTicks = SILENCE_TICKS / 2;
    } else if (silentTicks == PING_TICKS) {
      pingOnce();
    }
    return silentTicks > PING_TICKS && silentTicks % PING_TICKS == 2;
  }

  void close(String message) {
    if (!isClosed) {
      isClosed = true;
      if (CERTIFICATE_ALERT.matcher(message).find()) {
        node.certificateAlert = message;
      }
      finishClose(message);
    }
  }

  private void finishClose(String message) {
    isClosed = true;
    socket.close();
    detach(listCalls(), message);
  }

  /** Takes no further calls, and returns calls to the router. */
  private void detach(List<Call> calls, String message) {
    isReady = false;
    hasOutput.signal();
    if (node.connection == this) {
      node.connection = null;
      node.redialTime = Timing.getNow() + Timing.getBackoff(node.failureCount++, 100, 800);
    }
    calls.forEach(this::removeCall);
    router.handleLoss(this, calls, node.address + ": " + message);
  }

  private void writeFrames() {
    try {
      socket.connect(node.address, router.discovery.tls(), FramedSocket.REQUEST_MAGIC, router.discovery.clusterId(), 0);
      startThread("reader", this::readFrames);
      for (Kv.RequestBatch batch = waitForBatch(); batch != null; batch = waitForBatch()) {
        socket.writeFrame(batch.toByteArray());
      }
      socket.writeFinalFrame();
    } catch (IOException | InterruptedException | RuntimeException e) {
      router.runLocked(() -> close(e.toString()));
    }
  }

  /** Returns null once the connection is closed or draining. */
  private Kv.RequestBatch waitForBatch() throws InterruptedException {
    router.lock.lock();
    try {
      if (!isConnected) {
        isConnected = true;
        pingTime = Timing.getNow();
        silentTicks = 0;
      }
      while (!isClosed && !isDraining) {
        if (ping != null || isReady && !queued.isEmpty()) {
          return takeBatch();
        }
        hasOutput.await();
      }
      return null;
    } finally {
      router.lock.unlock();
    }
  }

  private Kv.RequestBatch takeBatch() {
    long now = Timing.getNow();
    Kv.RequestBatch.Builder batch = ping == null ? Kv.RequestBatch.newBuilder().setDisableForwarding(true) : ping;
    Iterator<Call> calls = queued.values().iterator();
    for (int size = 0; ping == null && calls.hasNext() && batch.getRequestsCount() < MAX_BATCH_COUNT && size < MAX_BATCH_SIZE;) {
      Call call = calls.next();
      calls.remove();
      sent.put(call.request.getId(), call);
      call.sendTime = now;
      batch.addRequests(call.createAttempt(now));
      size += call.size;
    }
    batch.setSentAtMs(now + clockOffsetMs).setShedReadCount(shedCounts[Call.READ]).setShedWriteCount(shedCounts[Call.WRITE]);
    batch.setShedHotCount(shedCounts[HOT]);
    Arrays.fill(shedCounts, 0);
    ping = null;
    isAwaiting = true;
    return batch.build();
  }

  private void readFrames() {
    try {
      while (true) {
        Kv.ResponseBatch batch = Kv.ResponseBatch.parseFrom(socket.readFrame());
        if (batch.getNodeId() != 0 && batch.getNodeId() != node.id) {
          throw new IOException("it belongs to node " + batch.getNodeId() + ", expected node " + node.id);
        }
        router.runLocked(() -> handleBatch(batch));
      }
    } catch (IOException | RuntimeException e) {
      router.runLocked(() -> {
        if (e instanceof FramedSocket.FinalFrameException) {
          // The node has executed none of the unanswered requests.
          queued.putAll(sent);
          sent.clear();
        }
        close(e.toString());
      });
    }
  }

  private void handleBatch(Kv.ResponseBatch batch) {
    receiveTime = Timing.getNow();
    credits.adoptLimit(batch.getCreditCount(), batch.getPauseMs(), receiveTime);
    hotCredits.adoptLimit(batch.getHotCreditCount(), batch.getHotPauseMs(), receiveTime);
    hotSlot = batch.getHotSlot();
    otherHotSlots = batch.getOtherHotSlotsList();
    if (node.connection == this && batch.getDraining()) {
      isDraining = true;
      detach(List.copyOf(queued.values()), "the node is stopping");
    } else if (node.connection == this && !isReady) {
      isReady = true;
      sessionNamespace = batch.getSessionNamespace();
      List.copyOf(queued.values()).forEach(this::bindSession);
      node.failureCount = 0;
      node.certificateAlert = null;
      hasOutput.signal();
    }
    // A push is no answer, because it also arrives while TCP holds back the other direction.
    boolean isAnswer = batch.getResponsesCount() > 0 || batch.getLeadersCount() == 0 || batch.getNodeId() != 0 || batch.hasRouting();
    if (isAnswer) {
      recordAnswer(batch);
    } else if (pingTime != 0) {
      sendPing();
    }
    router.handleBatch(this, batch);
    if (isAnswer) {
      isAwaiting = !sent.isEmpty() || !isReady;
    }
  }

  private void recordAnswer(Kv.ResponseBatch batch) {
    long sendTime = pingTime;
    if (batch.getResponsesCount() > 0) {
      Call call = sent.get(batch.getResponses(batch.getResponsesCount() - 1).getId());
      sendTime = call == null ? 0 : call.sendTime;
    }
    router.path.addAnswer(node.id, sendTime, pingTime, receiveTime);
    silentTicks = 0;
    pingTime = 0;
  }
}
