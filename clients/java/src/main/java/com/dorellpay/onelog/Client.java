package com.dorellpay.onelog;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import onelog.v1.Kv;
import onelog.v1.Kv.Outcome;

/**
 * A connection to one cluster. Share one among all threads, because it batches concurrent calls.
 *
 * <p>It sends each request to its shard's leader, and gives every write an identity, so that it can retry through
 * timeouts, elections and restarts without applying a write twice. A write returns its result, or throws
 * {@link ConditionFailedException}, {@link NotAppliedException} or {@link UnknownOutcomeException}.
 *
 * <p>An interrupt ends a blocking call as its timeout would, and stays set. Cancelling a future ends its call, with an
 * unknown outcome. Futures complete on a pool of the client that has one thread per processor.
 */
public final class Client implements AutoCloseable {
  private static final int SCAN_PAGE_LIMIT = 1000;

  private final Router router;
  private final long timeoutMs;
  /** Its threads end when they are idle. */
  private final Executor callbacks =
      new ForkJoinPool(Runtime.getRuntime().availableProcessors(), ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

  private Client(Router router, long timeoutMs) {
    this.router = router;
    this.timeoutMs = timeoutMs;
  }

  /** Fetches the cluster's routing. It retries until the timeout, unless no retry can help. */
  public static Client connect(ClientOptions options) throws IOException, InterruptedException {
    if (options.endpoints.size() > 1 && options.clusterId == 0) {
      throw new IllegalArgumentException("got " + options.endpoints.size() + " endpoints, expected one, or several and a cluster ID");
    }
    Kv.Routing routing = new Discovery(options.endpoints, options.clusterId, options.tls).waitForRouting(options.timeoutMs);
    return new Client(new Router(new Discovery(options.endpoints, routing.getClusterId(), options.tls), routing), options.timeoutMs);
  }

  /** Returns the record of key, if it is present. */
  public Optional<StoredRecord> get(String key) {
    return get(key, CallOptions.DEFAULT);
  }

  /** Returns the record of key, if it is present. */
  public Optional<StoredRecord> get(String key, CallOptions options) {
    options.checkRead();
    return Optional.of(execute(Operation.get(key), options)).filter(found -> found.version() != 0);
  }

  /** Executes one operation. */
  public StoredRecord execute(Operation operation) {
    return execute(operation, CallOptions.DEFAULT);
  }

  /** Executes one operation. */
  public StoredRecord execute(Operation operation, CallOptions options) {
    return transact(List.of(operation), options).get(0);
  }

  /** Starts one operation. */
  public CompletableFuture<StoredRecord> executeAsync(Operation operation, CallOptions options) {
    List<Operation> steps = List.of(operation);
    return convertResponse(startCall(steps, options), response -> decodeRecords(response, steps).get(0));
  }

  /** Applies all operations or none, in any shards, and returns one record for each. Later operations see earlier ones. */
  public List<StoredRecord> transact(List<Operation> operations, CallOptions options) {
    return decodeRecords(waitForResponse(startCall(operations, options)), operations);
  }

  /** Starts a transaction. */
  public CompletableFuture<List<StoredRecord>> transactAsync(List<Operation> operations, CallOptions options) {
    List<Operation> steps = List.copyOf(operations);
    return convertResponse(startCall(steps, options), response -> decodeRecords(response, steps));
  }

  /**
   * Returns the result of the write with the idempotency key of options in the partition of key, or else cancels that
   * write. Call it within the write's retention, after which an applied write counts as cancelled. An exception means
   * that nothing was learned. The key must be in the partition of the write's first operation. Any other partition
   * answers cancelled, even for an applied write.
   */
  public Resolution resolve(String key, CallOptions options) {
    Operation operation = Operation.create(Kv.OperationType.OPERATION_TYPE_RESOLVE, key, ByteString.EMPTY, 0);
    Kv.Response response = checkOutcome(waitForResponse(startCall(List.of(operation), options)), List.of());
    Kv.Resolution status = response.getResolution();
    return status.getOutcome() == Outcome.OUTCOME_APPLIED
        ? new Resolution(Optional.empty(), response.getResultsList().stream().map(result -> StoredRecord.create("", result)).toList())
        : new Resolution(Optional.of(OneLogException.create(status.getOutcome(), status.getError(), response, List.of())), List.of());
  }

  /** Reads records lazily. Each page of up to 1,000 is consistent by itself, and has its own timeout. */
  public Stream<StoredRecord> scan(ScanOptions range, CallOptions options) {
    options.checkRead();
    Kv.ScanRequest.Builder scan = range.message.toBuilder().setConsistency(options.fields.getConsistency());
    return StreamSupport.stream(new Spliterators.AbstractSpliterator<>(Long.MAX_VALUE, Spliterator.ORDERED) {
      private Iterator<Kv.Result> results = Collections.emptyIterator();
      private long remainingCount = range.limit;

      @Override
      public boolean tryAdvance(Consumer<? super StoredRecord> action) {
        while (!results.hasNext()) {
          if (remainingCount == 0) {
            return false;
          }
          Kv.Response page = readPage(scan.setLimit((int) Math.min(remainingCount, SCAN_PAGE_LIMIT)), options);
          remainingCount = page.getMore() ? remainingCount - page.getResultsCount() : 0;
          results = page.getResultsList().iterator();
        }
        action.accept(StoredRecord.create("", results.next()));
        return true;
      }
    }, false);
  }

  /**
   * Returns a feed that has its position, so that it has every later write.
   *
   * @throws NotAppliedException if the feed starts now, and no node serves it for the client's timeout
   */
  public ChangeFeed readChanges(FeedOptions options) {
    return new ChangeFeed(router, options, timeoutMs).waitForPosition();
  }

  /** Ends all unanswered calls, as not applied or unknown, and closes the connections. */
  @Override
  public void close() {
    router.close();
  }

  /** Reads one page, and advances scan to the next. */
  private Kv.Response readPage(Kv.ScanRequest.Builder scan, CallOptions options) {
    Kv.Response page = checkOutcome(waitForResponse(startCall(Kv.Request.newBuilder().setScan(scan), options)), List.of());
    if ((scan.getReverse() || !scan.getEndBefore().isEmpty()) && !page.getIsRanged()) {
      throw new NotAppliedException("invalid", "", "reverse and endBefore need format version 5: upgrade every node");
    }
    ByteString bound = scan.getReverse() ? page.getNextEndBefore() : page.getNextStartAfter();
    if (bound.isEmpty() && page.getMore()) {
      bound = page.getResults(page.getResultsCount() - 1).getKey();
    }
    if (scan.getReverse()) {
      scan.setEndBefore(bound);
    } else {
      scan.setStartAfter(bound);
    }
    return page;
  }

  private Call startCall(List<Operation> operations, CallOptions options) {
    Kv.Request.Builder request = options.fields.toBuilder();
    operations.forEach(operation -> request.addOperations(operation.message));
    return startCall(request, options);
  }

  private Call startCall(Kv.Request.Builder request, CallOptions options) {
    return router.startCall(request.build(), options.timeoutMs == 0 ? timeoutMs : options.timeoutMs);
  }

  private Kv.Response waitForResponse(Call call) {
    try {
      return call.response.get();
    } catch (InterruptedException e) {
      router.cancelCall(call);
      Thread.currentThread().interrupt();
      return call.response.join();
    } catch (ExecutionException e) {
      throw new AssertionError("a call always completes with a response", e);
    }
  }

  private <T> CompletableFuture<T> convertResponse(Call call, Function<Kv.Response, T> decode) {
    CompletableFuture<T> result = call.response.thenApplyAsync(decode, callbacks);
    result.whenComplete((value, failure) -> {
      if (!call.response.isDone()) {
        router.cancelCall(call);
      }
    });
    return result;
  }

  private static List<StoredRecord> decodeRecords(Kv.Response response, List<Operation> operations) {
    checkOutcome(response, operations);
    StoredRecord[] records = new StoredRecord[operations.size()];
    Arrays.setAll(records, index -> StoredRecord.create(operations.get(index).key, response.getResults(index)));
    return List.of(records);
  }

  private static Kv.Response checkOutcome(Kv.Response response, List<Operation> operations) {
    if (response.getOutcome() != Outcome.OUTCOME_APPLIED) {
      throw OneLogException.create(response.getOutcome(), response.getError(), response, operations);
    }
    return response;
  }
}
