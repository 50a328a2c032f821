package com.dorellpay.onelog;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import onelog.v1.Kv;
import onelog.v1.Kv.ErrorCode;
import onelog.v1.Kv.Outcome;
import onelog.v1.Kv.RefusalReason;

/**
 * The routing table and the retry loop of docs/reference/framed-protocol.md. One lock guards it, with its calls,
 * shards, nodes and connections.
 *
 * <p>Invariants:
 * <ul>
 * <li>An unfinished call is in calls, and in one connection, delayed or its shard's waitingCalls. It finishes exactly once.
 * <li>A tick visits only calls that are due, so those that wait for a failed shard delay no other.
 * <li>All attempts of a write have one identity. Its expiry changes only while no attempt can have taken effect.
 * <li>A write for which isUnknown is set never finishes as not applied, except with one of DEFINITE_CODES.
 * </ul>
 */
final class Router {
  private static final int MAX_OPERATION_COUNT = 128;
  private static final int MAX_REQUEST_SIZE = 17 << 18;
  private static final int MAX_OUTSTANDING_SIZE = 128 << 20;
  private static final int CALL_OVERHEAD = 512;
  private static final int MIN_REFRESH_INTERVAL_MS = 500;
  private static final int REFRESH_INTERVAL_MS = 60_000;
  private static final int STANDBY_REDIAL_DELAY_MS = 10_000;
  /** A retry after a refusal for overload costs 10, and a successful request earns 1. */
  private static final int RETRY_COST = 10;
  private static final int MAX_RETRY_CREDIT = 10_000;
  private static final Set<ErrorCode> TRANSIENT_CODES =
      Set.of(ErrorCode.ERROR_CODE_NOT_LEADER, ErrorCode.ERROR_CODE_UNAVAILABLE, ErrorCode.ERROR_CODE_TIMEOUT);
  private static final Set<RefusalReason> CALL_REASONS = Set.of(RefusalReason.REFUSAL_REASON_READ_FAILED,
      RefusalReason.REFUSAL_REASON_KEY_LOCKED, RefusalReason.REFUSAL_REASON_PARTICIPANT_FAILED);
  /** After those reasons, and for a follower read, each delayed call adds this to the backoff, which bounds the rate. */
  private static final double REPEAT_INTERVAL_MS = 0.5;
  /** A refusal with one of these codes holds for all attempts. */
  private static final Set<ErrorCode> DEFINITE_CODES = Set.of(ErrorCode.ERROR_CODE_NOT_INTEGER, ErrorCode.ERROR_CODE_OVERFLOW,
      ErrorCode.ERROR_CODE_TOO_LARGE, ErrorCode.ERROR_CODE_IDEMPOTENCY_MISMATCH, ErrorCode.ERROR_CODE_CANCELLED);
  private static final Kv.Error CLOSED_ERROR =
      createError(ErrorCode.ERROR_CODE_UNAVAILABLE, RefusalReason.REFUSAL_REASON_CLIENT_CLOSED, "the client is closed");

  final ReentrantLock lock = new ReentrantLock();
  final Discovery discovery;
  final NetworkPath path = new NetworkPath();
  volatile boolean isClosed;

  private final Condition hasWork = lock.newCondition();
  private final long clientId = new SecureRandom().nextLong() | 1;
  private final List<Shard> shards;
  private volatile Map<Integer, Node> nodes = Map.of();
  private final Set<Connection> connections = new HashSet<>();
  /** calls is ordered by deadline, and delayed by the time of the next attempt. */
  private final Schedule calls = new Schedule();
  private final Schedule delayed = new Schedule();
  private final Set<Shard> waitingShards = new HashSet<>();
  private List<Runnable> completions = new ArrayList<>();
  private long lastRequestId;
  private long outstandingSize;
  private int retryCredit = 20 * RETRY_COST;
  private long version = -1;
  private boolean hasConfirmedTime;
  private long timeOffsetMs;
  private boolean isRoutingStale;
  private boolean isDiscovering;
  private long refreshTime = Timing.getNow();

  Router(Discovery discovery, Kv.Routing routing) {
    this.discovery = discovery;
    shards = routing.getShardsList().stream().map(shard -> new Shard(shard.getNodeIdsList())).toList();
    adoptRouting(routing);
    Timing.startThread("timer", this::runTicks);
  }

  /** Wakes the callers whose calls action has finished only after the unlock, because their next calls need the lock. */
  void runLocked(Runnable action) {
    List<Runnable> pendingCompletions = List.of();
    lock.lock();
    try {
      action.run();
    } finally {
      try {
        if (!completions.isEmpty()) {
          List<Runnable> nextCompletions = new ArrayList<>();
          pendingCompletions = completions;
          completions = nextCompletions;
        }
      } finally {
        lock.unlock();
      }
      runCompletions(pendingCompletions);
    }
  }

  private static void runCompletions(List<Runnable> pendingCompletions) {
    for (int index = 0; index < pendingCompletions.size(); index++) {
      try {
        pendingCompletions.get(index).run();
      } catch (OutOfMemoryError e) {
        // The other callers must still wake up.
      }
    }
  }

  Call startCall(Kv.Request request, long timeoutMs) {
    Call call = new Call(request, shards, timeoutMs);
    runLocked(() -> {
      calls.addCall(call, call.deadline);
      outstandingSize += call.size + CALL_OVERHEAD;
      call.shard.outstandingSize += call.size + CALL_OVERHEAD;
      Kv.Error refusal = refuseCall(call);
      if (refusal != null) {
        failCall(call, refusal);
        return;
      } else if (call.kind == Call.WRITE) {
        if (!call.hasKey) {
          call.openSession(clientId);
        }
        call.setExpiry(call.hasKey && !hasConfirmedTime ? 0 : call.startTime + timeOffsetMs);
        call.setEpoch(0);
      }
      hasWork.signal();
      sendAttempt(call, call.startTime);
    });
    return call;
  }

  void cancelCall(Call call) {
    runLocked(() -> {
      if (calls.hasCall(call)) {
        failCall(call, createError(ErrorCode.ERROR_CODE_TIMEOUT, "the caller has cancelled the call"));
      }
    });
  }

  List<String> listAddresses() {
    return nodes.values().stream().map(node -> node.address).toList();
  }

  void requestRefresh() {
    runLocked(() -> {
      isRoutingStale = true;
      hasWork.signal();
    });
  }

  void close() {
    runLocked(() -> {
      isClosed = true;
      hasWork.signal();
      calls.listCalls().forEach(call -> failCall(call, CLOSED_ERROR));
      List.copyOf(connections).forEach(connection -> connection.close(CLOSED_ERROR.getMessage()));
    });
  }

  /** Takes the responses out of connection.sent. */
  void handleBatch(Connection connection, Kv.ResponseBatch batch) {
    long now = Timing.getNow();
    if (batch.hasRouting()) {
      adoptRouting(Discovery.keepDialedAddress(batch.getRouting(), connection.node.address));
    }
    for (Kv.Response response : batch.getResponsesList()) {
      Call call = connection.sent.remove(response.getId());
      if (call != null) {
        call.connection = null;
        handleResponse(call, connection, response, now);
      }
    }
    if (batch.getLeadersCount() > 0) {
      adoptLeaders(connection, batch.getLeadersList(), now);
    }
  }

  /** Takes calls that the connection has given up. */
  void handleLoss(Connection connection, List<Call> lostCalls, String message) {
    if (connection.isClosed) {
      connections.remove(connection);
    }
    Kv.Error error = createConnectionError(message);
    lostCalls.forEach(call -> retryCall(call, connection.node.id, error, Timing.getNow()));
  }

  void handleNamespaceChange(Call call) {
    failCall(call, createError(ErrorCode.ERROR_CODE_SESSION_EXPIRED, "the name in the certificate has changed during the call"));
  }

  /** Beyond the limit, only shards below an equal share are admitted, so that failed shards exclude no other. */
  private boolean hasReservedMemory(Call call) {
    long earlierSize = call.shard.outstandingSize - call.size - CALL_OVERHEAD;
    return earlierSize * shards.size() < MAX_OUTSTANDING_SIZE && outstandingSize <= 2L * MAX_OUTSTANDING_SIZE;
  }

  /** Returns null for a call that may start. */
  private Kv.Error refuseCall(Call call) {
    Node leader = nodes.get(call.shard.leaderId);
    if (isClosed) {
      return CLOSED_ERROR;
    } else if (call.request.getOperationsCount() > MAX_OPERATION_COUNT || call.size > MAX_REQUEST_SIZE) {
      return createError(ErrorCode.ERROR_CODE_TOO_LARGE, "the request has " + call.request.getOperationsCount() + " operations and "
          + call.size + " bytes, and the limits are " + MAX_OPERATION_COUNT + " and " + MAX_REQUEST_SIZE);
    } else if (outstandingSize > MAX_OUTSTANDING_SIZE && !hasReservedMemory(call)) {
      return createError(ErrorCode.ERROR_CODE_OVERLOADED, RefusalReason.REFUSAL_REASON_CLIENT_MEMORY,
          "unanswered requests exceed " + MAX_OUTSTANDING_SIZE + " bytes");
    } else if (leader != null && leader.connection != null && leader.connection.shedCall(call)) {
      return createError(ErrorCode.ERROR_CODE_OVERLOADED, RefusalReason.REFUSAL_REASON_CLIENT_BACKLOG,
          "node " + leader.id + " has asked this client to send fewer requests");
    }
    return null;
  }

  private void sendAttempt(Call call, long now) {
    Shard shard = call.shard;
    int nodeId = shard.leaderId;
    call.term = shard.term;
    if (call.acceptsFollower) {
      nodeId = getNextReplica(shard, shard.replicaIds.get(ThreadLocalRandom.current().nextInt(shard.replicaIds.size())), now);
    } else if (shard.isLeaderless && now < shard.probeTimes[call.kind]) {
      call.releaseCredit();
      waitingShards.add(shard);
      shard.waitingCalls.get(call.kind).add(call);
      return;
    } else if (shard.isLeaderless) {
      shard.probeTimes[call.kind] = now + Timing.getBackoff(0, 80, 80);
    }
    Connection connection = connectNode(nodeId, now);
    if (connection == null) {
      retryCall(call, nodeId, createConnectionError("node " + nodeId + " is unreachable"), now);
      return;
    }
    call.request.setId(++lastRequestId);
    connection.addCall(call);
    if (shard.standby != null && (shard.standby.node.connection != shard.standby || shard.standby.node.id == shard.leaderId)) {
      shard.standby = null;
      shard.standbyTime = now + ThreadLocalRandom.current().nextInt(STANDBY_REDIAL_DELAY_MS);
    } else if (shard.standby == null && now >= shard.standbyTime) {
      connectStandby(shard, now);
    }
  }

  private Connection connectStandby(Shard shard, long now) {
    shard.standby = null;
    for (int nodeId : shard.replicaIds) {
      if (shard.standby == null && nodeId != shard.leaderId && isUsable(nodeId, now)) {
        shard.standby = connectNode(nodeId, now - STANDBY_REDIAL_DELAY_MS);
      }
    }
    return shard.standby;
  }

  /** Returns null for a node that is unknown, or may not be dialed yet. */
  private Connection connectNode(int nodeId, long now) {
    Node node = nodes.get(nodeId);
    if (node != null && node.connection == null && now >= node.redialTime) {
      node.connection = new Connection(this, node);
      connections.add(node.connection);
      node.connection.start();
    }
    return node == null ? null : node.connection;
  }

  private boolean isUsable(int nodeId, long now) {
    isRoutingStale |= !nodes.containsKey(nodeId);
    return nodes.containsKey(nodeId) && nodes.get(nodeId).isUsable(now);
  }

  private int getNextReplica(Shard shard, int nodeId, long now) {
    List<Integer> candidates = new ArrayList<>(shard.replicaIds);
    Collections.rotate(candidates, -1 - candidates.indexOf(nodeId));
    return candidates.stream().filter(other -> isUsable(other, now)).findFirst().orElse(candidates.get(0));
  }

  private void handleResponse(Call call, Connection connection, Kv.Response response, long now) {
    Outcome outcome = response.getOutcome();
    Kv.Error error = response.getError();
    if (call.shard.isLeaderless && !call.acceptsFollower && !concernsLeader(error)) {
      call.shard.leaderId = connection.node.id;
      call.shard.isLeaderless = false;
    }
    if (call.isUnknown && response.getIsPastRetention()) {
      failCall(call, createError(ErrorCode.ERROR_CODE_SESSION_EXPIRED, "the retention of the idempotency key has ended"));
      return;
    } else if (outcome == Outcome.OUTCOME_APPLIED || outcome == Outcome.OUTCOME_CONDITION_FAILED) {
      retryCredit = Math.min(retryCredit + 1, MAX_RETRY_CREDIT);
      // If finishCall runs out of memory, the deadline ends the call.
      call.isUnknown = call.kind == Call.WRITE;
      finishCall(call, response);
      return;
    } else if (renewIdentity(call, error, now)) {
      sendAttempt(call, now);
      return;
    }
    call.isUnknown |= outcome != Outcome.OUTCOME_NOT_APPLIED && call.kind == Call.WRITE;
    if (error.getReason() == RefusalReason.REFUSAL_REASON_ABANDONED) {
      // The node overestimates the delay if this machine was suspended. Otherwise the deadline ends the call.
      connection.stepClock();
      call.lastError = error;
      delayed.addCall(call, now + Timing.getBackoff(call.failureCount++, 10, 80));
    } else if (TRANSIENT_CODES.contains(error.getCode())) {
      retryCall(call, connection.node.id, error, now);
    } else if (error.getCode() == ErrorCode.ERROR_CODE_OVERLOADED && (call.isUnknown || takeRetry(call, connection))) {
      call.lastError = error;
      delayed.addCall(call, now + Timing.getBackoff(call.overloadCount++, 10, 320));
    } else {
      call.isUnknown &= outcome != Outcome.OUTCOME_NOT_APPLIED || !DEFINITE_CODES.contains(error.getCode());
      failCall(call, error);
    }
  }

  /** Adopts the shard's time or epoch if that is safe, and reports whether it did. */
  private boolean renewIdentity(Call call, Kv.Error error, long now) {
    if (call.kind == Call.READ || call.renewalCount == 3) {
      return false;
    } else if (error.hasShardTime() && !call.isUnknown) {
      call.setExpiry(Math.max(error.getShardTime().getTimeMs() - call.getAge(now), 0));
      call.setEpoch(error.getShardTime().getEpoch());
      isRoutingStale = true;
    } else if (error.getTimeEpoch().getAgeMs() > call.getAge(now) * 1.001 + 2) {
      call.setEpoch(error.getTimeEpoch().getEpoch());
    } else {
      return false;
    }
    call.renewalCount++;
    return true;
  }

  private boolean takeRetry(Call call, Connection connection) {
    boolean isAllowed = call.overloadCount < 5 && !connection.isShedding() && retryCredit >= RETRY_COST;
    retryCredit -= isAllowed ? RETRY_COST : 0;
    return isAllowed;
  }

  private void retryCall(Call call, int nodeId, Kv.Error error, long now) {
    Shard shard = call.shard;
    if (concernsLeader(error) && !call.acceptsFollower && call.term == shard.term) {
      if (error.getLeaderNodeId() != 0 && isUsable(error.getLeaderNodeId(), now)) {
        shard.leaderId = error.getLeaderNodeId();
        shard.isLeaderless = false;
      } else if (shard.leaderId == nodeId) {
        isRoutingStale |= shard.isLeaderless;
        shard.leaderId = getNextReplica(shard, nodeId, now);
        shard.isLeaderless = true;
      }
    }
    call.releaseCredit();
    call.lastError = error;
    if (++call.failureCount <= 2) {
      sendAttempt(call, now);
    } else {
      boolean isRateLimited = call.acceptsFollower || CALL_REASONS.contains(error.getReason());
      double sharedMs = isRateLimited ? delayed.countCalls() * REPEAT_INTERVAL_MS : 0;
      // The other calls must not prolong a short lock.
      long minMs = (long) Math.min(sharedMs, 10 * Math.pow(4, call.failureCount - 3));
      delayed.addCall(call, now + Math.max(Timing.getBackoff(call.failureCount - 3, 10, 80), Timing.getBackoff(0, minMs, minMs)));
    }
  }

  private void adoptLeaders(Connection source, List<Kv.Leadership> leaders, long now) {
    Set<Shard> changedShards = new HashSet<>();
    for (Kv.Leadership leader : leaders) {
      isRoutingStale |= !nodes.containsKey(leader.getNodeId());
      for (int index = 0; index < leader.getShardIdsCount(); index++) {
        Shard shard = shards.get(leader.getShardIds(index) - 1);
        if (leader.getTerms(index) > shard.term) {
          shard.leaderId = leader.getNodeId();
          shard.term = leader.getTerms(index);
          shard.isLeaderless = false;
          changedShards.add(shard);
        }
      }
    }
    for (Call call : changedShards.isEmpty() ? List.<Call>of() : calls.listCalls()) {
      Connection current = call.connection;
      if (changedShards.contains(call.shard) && current != null && current != source && current.node.id != call.shard.leaderId) {
        current.removeCall(call);
        sendAttempt(call, now);
      }
    }
  }

  private void failCall(Call call, Kv.Error error) {
    if (call.connection != null) {
      call.connection.removeCall(call);
    }
    delayed.removeCall(call);
    call.shard.waitingCalls.get(call.kind).remove(call);
    Outcome outcome = call.isUnknown ? Outcome.OUTCOME_UNKNOWN : Outcome.OUTCOME_NOT_APPLIED;
    finishCall(call, Kv.Response.newBuilder().setOutcome(outcome).setError(error).build());
  }

  private void finishCall(Call call, Kv.Response response) {
    completions.add(() -> call.response.complete(response));
    calls.removeCall(call);
    outstandingSize -= call.size + CALL_OVERHEAD;
    call.shard.outstandingSize -= call.size + CALL_OVERHEAD;
    call.releaseCredit();
    if (call.request.hasSession()) {
      call.shard.releaseSequence(call.request.getSessionOrBuilder().getSequence());
    }
  }

  private void runTicks() {
    while (!isClosed) {
      LockSupport.parkNanos(Connection.TICK_INTERVAL_MS * 1_000_000L);
      try {
        runLocked(() -> runTick(Timing.getNow()));
        runLocked(() -> {
          if (!isClosed && calls.countCalls() == 0 && completions.isEmpty()
              && connections.stream().noneMatch(connection -> connection.isAwaiting)) {
            hasWork.awaitUninterruptibly();
          }
        });
      } catch (OutOfMemoryError | LinkageError e) {
        // The application may free memory or threads. A call that has lost its attempt ends at its deadline, in a later tick.
        // A class whose initialization has run out of memory throws a LinkageError at each later use.
      }
    }
  }

  private void runTick(long now) {
    for (Call call : calls.listDueCalls(now)) {
      String cause = call.lastError.getMessage().isEmpty() ? "no response" : call.lastError.getMessage();
      String message = "the timeout of " + (call.deadline - call.startTime) + " ms has passed: " + cause;
      Kv.Error.Builder timeout = createError(ErrorCode.ERROR_CODE_TIMEOUT, message).toBuilder();
      Kv.Error refusal = findCertificateRefusal(call.shard);
      failCall(call, refusal != null ? refusal : timeout.setReasonValue(call.lastError.getReasonValue()).build());
    }
    for (Connection connection : path.takeTick(now) ? List.copyOf(connections) : List.<Connection>of()) {
      if (connection.checkSilence(now)) {
        Stream<Shard> affectedShards = connection.listCalls().stream().map(call -> call.shard).distinct();
        affectedShards.map(shard -> connectStandby(shard, now)).filter(Objects::nonNull).forEach(Connection::pingOnce);
      }
    }
    List.copyOf(waitingShards).forEach(shard -> sendWaitingCalls(shard, now));
    for (Call call : delayed.listDueCalls(now)) {
      delayed.removeCall(call);
      sendAttempt(call, now);
    }
    if (!isClosed && now - refreshTime >= (isRoutingStale ? MIN_REFRESH_INTERVAL_MS : REFRESH_INTERVAL_MS)) {
      refreshRouting(now);
    }
  }

  private void sendWaitingCalls(Shard shard, long now) {
    for (int kind = Call.WRITE; kind <= Call.READ; kind++) {
      Set<Call> waiting = shard.waitingCalls.get(kind);
      while (!waiting.isEmpty() && (!shard.isLeaderless || now >= shard.probeTimes[kind])) {
        Call call = waiting.iterator().next();
        waiting.remove(call);
        sendAttempt(call, now);
      }
    }
    if (shard.waitingCalls.stream().allMatch(Set::isEmpty)) {
      waitingShards.remove(shard);
    }
  }

  /** Returns null unless a replica refuses the client's certificate, and none is connected. */
  private Kv.Error findCertificateRefusal(Shard shard) {
    Kv.Error refusal = null;
    for (int nodeId : shard.replicaIds) {
      Node node = nodes.get(nodeId);
      if (node != null && node.connection != null && node.connection.isReady) {
        return null;
      } else if (node != null && node.certificateAlert != null) {
        refusal = createError(ErrorCode.ERROR_CODE_PERMISSION_DENIED,
            "node " + nodeId + " refuses the client's certificate, which may be revoked or expired: " + node.certificateAlert);
      }
    }
    return refusal;
  }

  private void refreshRouting(long now) {
    isRoutingStale = false;
    refreshTime = now;
    List<Connection> ready = connections.stream().filter(connection -> connection.isReady).toList();
    if (!ready.isEmpty()) {
      ready.get(ThreadLocalRandom.current().nextInt(ready.size())).sendPing().getGetRoutingBuilder().setKnownVersion(version);
    } else if (!isDiscovering) {
      Timing.startThread("discovery", this::rediscoverRouting);
      isDiscovering = true;
    }
  }

  private void rediscoverRouting() {
    try {
      Kv.Routing routing = discovery.findRouting(Long.MAX_VALUE);
      runLocked(() -> adoptRouting(routing));
    } catch (IOException | InterruptedException e) {
      runLocked(() -> isRoutingStale = true);
    } finally {
      runLocked(() -> isDiscovering = false);
    }
  }

  private void adoptRouting(Kv.Routing routing) {
    if (!routing.getTentative() || !hasConfirmedTime) {
      timeOffsetMs = routing.getClusterTimeMs() - Timing.getNow();
    }
    hasConfirmedTime |= !routing.getTentative();
    isRoutingStale |= routing.getTentative();
    if (routing.getVersion() <= version || routing.getShardsCount() == 0) {
      return;
    }
    version = routing.getVersion();
    Map<Integer, Node> previous = nodes;
    Map<Integer, Node> current = new HashMap<>();
    for (Kv.Routing.Node node : routing.getNodesList()) {
      Node known = previous.get(node.getId());
      boolean isUnchanged = known != null && known.address.equals(node.getClientAddress());
      current.put(node.getId(), isUnchanged ? known : new Node(node.getId(), node.getClientAddress()));
    }
    nodes = current;
    for (int index = 0; index < shards.size(); index++) {
      shards.get(index).replicaIds = routing.getShards(index).getNodeIdsList();
      shards.get(index).standby = null;
    }
    for (Node node : previous.values()) {
      if (current.get(node.id) != node && node.connection != null) {
        node.connection.close("the node has left the cluster or changed its address");
      }
    }
  }

  /** Reports whether error is transient, and not about the keys of one call. */
  private static boolean concernsLeader(Kv.Error error) {
    return TRANSIENT_CODES.contains(error.getCode()) && !CALL_REASONS.contains(error.getReason());
  }

  private static Kv.Error createConnectionError(String message) {
    return createError(ErrorCode.ERROR_CODE_UNAVAILABLE, RefusalReason.REFUSAL_REASON_CONNECTION_FAILED, message);
  }

  private static Kv.Error createError(ErrorCode code, String message) {
    return createError(code, RefusalReason.REFUSAL_REASON_UNSPECIFIED, message);
  }

  private static Kv.Error createError(ErrorCode code, RefusalReason reason, String message) {
    return Kv.Error.newBuilder().setCode(code).setReason(reason).setMessage(message).build();
  }
}
