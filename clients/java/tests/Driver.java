import com.dorellpay.onelog.CallOptions;
import com.dorellpay.onelog.ChangeBatch;
import com.dorellpay.onelog.ChangeFeed;
import com.dorellpay.onelog.Client;
import com.dorellpay.onelog.ClientOptions;
import com.dorellpay.onelog.ConditionFailedException;
import com.dorellpay.onelog.Consistency;
import com.dorellpay.onelog.FeedOptions;
import com.dorellpay.onelog.NotAppliedException;
import com.dorellpay.onelog.Operation;
import com.dorellpay.onelog.RequestException;
import com.dorellpay.onelog.Resolution;
import com.dorellpay.onelog.ScanOptions;
import com.dorellpay.onelog.StoredRecord;
import com.dorellpay.onelog.Tls;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import onelog.v1.FeedOuterClass;
import onelog.v1.Kv;
import onelog.v1.Kv.ErrorCode;
import onelog.v1.Kv.Outcome;
import onelog.v1.Kv.RefusalReason;

/** The driver of test/conformance. Requests with an even ID use the methods that return a future. */
public final class Driver {
  /** A request for this key takes no thread, so a test can start more of them than a machine has threads. */
  private static final String ASYNC_KEY = "async";
  private static Client client;

  private Driver() {}

  public static void main(String[] arguments) throws Exception {
    Map<String, String> environment = System.getenv();
    ClientOptions options = ClientOptions.ofEndpoints(environment.get("ONELOG_ENDPOINTS"))
        .withTimeout(Duration.ofMillis(Long.parseLong(environment.get("ONELOG_TIMEOUT_MS"))));
    if (!environment.get("ONELOG_TLS_CA").isEmpty()) {
      options = options.withTls(Tls.loadContext(Path.of(environment.get("ONELOG_TLS_CA")),
          Path.of(environment.get("ONELOG_TLS_CERT")), Path.of(environment.get("ONELOG_TLS_KEY"))));
    }
    client = Client.connect(options);
    System.out.println("ready");
    ExecutorService threads = Executors.newCachedThreadPool();
    if (arguments.length > 1) {
      FeedOuterClass.ChangesRequest request = FeedOuterClass.ChangesRequest.parseFrom(Base64.getDecoder().decode(arguments[1]));
      threads.execute(() -> printChanges(request));
    }
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Kv.Request request = Kv.Request.parseFrom(Base64.getDecoder().decode(line));
      if (request.getOperationsCount() == 1 && request.getOperations(0).getKey().toStringUtf8().equals(ASYNC_KEY)) {
        startAsyncRequest(request);
      } else {
        threads.execute(() -> printMessage(answerRequest(request).setId(request.getId()).build().toByteArray()));
      }
    }
    client.close();
    threads.shutdown();
  }

  private static void printMessage(byte[] message) {
    System.out.println(Base64.getEncoder().encodeToString(message));
  }

  private static void startAsyncRequest(Kv.Request request) {
    CallOptions options = CallOptions.DEFAULT.withTimeout(Duration.ofMillis(request.getTimeoutMs()));
    client.executeAsync(createOperation(request.getOperations(0)), options)
        .thenApply(found -> Kv.Response.newBuilder().setOutcome(Outcome.OUTCOME_APPLIED).addResults(convertRecord(found)))
        .exceptionally(failure -> convertFailure(failure.getCause()))
        .thenAccept(response -> printMessage(response.setId(request.getId()).build().toByteArray()));
  }

  private static Kv.Response.Builder answerRequest(Kv.Request request) {
    try {
      Kv.Response.Builder response = Kv.Response.newBuilder().setOutcome(Outcome.OUTCOME_APPLIED);
      executeRequest(request, response).forEach(found -> response.addResults(convertRecord(found)));
      return response;
    } catch (RuntimeException e) {
      return convertFailure(e instanceof CompletionException ? e.getCause() : e);
    }
  }

  private static List<StoredRecord> executeRequest(Kv.Request request, Kv.Response.Builder response) {
    Kv.ScanRequest scan = request.getScan();
    CallOptions options = CallOptions.DEFAULT.withTimeout(Duration.ofMillis(request.getTimeoutMs()))
        .withConsistency(Consistency.values()[request.getConsistencyValue() + scan.getConsistencyValue()]);
    if (request.hasIdempotency()) {
      options = options.withIdempotencyKey(request.getIdempotency().getKey().toStringUtf8());
    }
    if (request.getIdempotency().getRetentionMs() != 0) {
      options = options.withRetention(Duration.ofMillis(request.getIdempotency().getRetentionMs()));
    }
    if (request.hasScan()) {
      ScanOptions range = ScanOptions.ofPrefix(scan.getPrefix().toStringUtf8())
          .startAfter(scan.getStartAfter().toStringUtf8()).endBefore(scan.getEndBefore().toStringUtf8());
      range = scan.getLimit() == 0 ? range : range.withLimit(scan.getLimit());
      return client.scan(scan.getReverse() ? range.reverse() : range, options).toList();
    } else if (request.getOperationsCount() == 1 && request.getOperations(0).getType() == Kv.OperationType.OPERATION_TYPE_RESOLVE) {
      Resolution resolution = client.resolve(request.getOperations(0).getKey().toStringUtf8(), options);
      Kv.Response.Builder status = resolution.failure().map(Driver::convertFailure).orElse(response);
      response.getResolutionBuilder().setOutcome(status.getOutcome()).setError(status.getError());
      response.setFailedIndex(status.getFailedIndex()).addAllResults(status.getResultsList());
      return resolution.records();
    }
    List<Operation> operations = request.getOperationsList().stream().map(Driver::createOperation).toList();
    boolean isAsync = request.getId() % 2 == 0;
    if (operations.size() != 1) {
      return isAsync ? client.transactAsync(operations, options).join() : client.transact(operations, options);
    }
    return List.of(isAsync ? client.executeAsync(operations.get(0), options).join() : client.execute(operations.get(0), options));
  }

  private static Operation createOperation(Kv.Operation source) {
    String key = source.getKey().toStringUtf8();
    Operation operation = switch (source.getType()) {
      case OPERATION_TYPE_GET -> Operation.get(key);
      case OPERATION_TYPE_PUT -> Operation.put(key, source.getValue());
      case OPERATION_TYPE_PUT_WITH_ON_EXPIRY -> Operation.put(key, source.getValue()).onExpiry(decodeOperations(source.getOnExpiry()));
      case OPERATION_TYPE_DELETE -> Operation.delete(key);
      case OPERATION_TYPE_INCREMENT -> Operation.increment(key, source.getDelta());
      case OPERATION_TYPE_CHECK -> Operation.check(key);
      case OPERATION_TYPE_APPEND -> Operation.append(key, source.getValue());
      case OPERATION_TYPE_ERASE -> Operation.erase(key);
      default -> throw new IllegalArgumentException("the driver lacks " + source.getType());
    };
    operation = source.hasMin() ? operation.withMin(source.getMin()) : operation;
    operation = source.hasMax() ? operation.withMax(source.getMax()) : operation;
    operation = source.getOmitsResults() ? operation.omitResult() : operation;
    operation = source.getTtlMs() != 0 ? operation.withTtl(Duration.ofMillis(source.getTtlMs())) : operation;
    return switch (source.getCondition()) {
      case CONDITION_ABSENT -> operation.ifAbsent();
      case CONDITION_PRESENT -> operation.ifPresent();
      case CONDITION_VERSION -> operation.ifVersion(source.getExpectedVersion());
      case CONDITION_VALUE -> operation.ifValue(source.getExpectedValue());
      default -> operation;
    };
  }

  private static List<Operation> decodeOperations(ByteString encoded) {
    try {
      return Kv.OperationList.parseFrom(encoded).getOperationsList().stream().map(Driver::createOperation).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long convertTime(Optional<Instant> time) {
    return time.map(Instant::toEpochMilli).orElse(0L);
  }

  private static Kv.Result.Builder convertRecord(StoredRecord found) {
    return Kv.Result.newBuilder().setKey(ByteString.copyFromUtf8(found.key())).setValue(found.value()).setCounter(found.counter())
        .setVersion(found.version()).setExpiresAtMs(convertTime(found.expiresAt()))
        .setIsErased(found.isErased()).setIsOmitted(found.isOmitted());
  }

  private static Kv.Response.Builder convertFailure(Throwable failure) {
    Kv.Response.Builder response = Kv.Response.newBuilder();
    Kv.Error.Builder error = response.getErrorBuilder().setMessage(failure.toString());
    if (failure instanceof ConditionFailedException decline) {
      response.setOutcome(Outcome.OUTCOME_CONDITION_FAILED).setFailedIndex(decline.getIndex());
      response.addResults(convertRecord(decline.getCurrent()));
    } else if (failure instanceof RequestException refusal) {
      String reason = refusal.getReason().isEmpty() ? "unspecified" : refusal.getReason();
      response.setOutcome(refusal instanceof NotAppliedException ? Outcome.OUTCOME_NOT_APPLIED : Outcome.OUTCOME_UNKNOWN);
      error.setCode(ErrorCode.valueOf("ERROR_CODE_" + refusal.getCode().toUpperCase(Locale.ROOT)));
      error.setReason(RefusalReason.valueOf("REFUSAL_REASON_" + reason.toUpperCase(Locale.ROOT)));
    }
    return response;
  }

  private static void printChanges(FeedOuterClass.ChangesRequest request) {
    FeedOptions options = FeedOptions.ofPrefix(request.getPrefix().toStringUtf8()).withCursor(request.getCursor())
        .withConsumer(request.getConsumerIndex(), request.getConsumerCount());
    try (ChangeFeed feed = client.readChanges(request.getFromSnapshot() ? options.fromSnapshot() : options)) {
      for (long delayMs = Long.parseLong(System.getenv("ONELOG_FIRST_BATCH_DELAY_MS")); ; delayMs = 0) {
        printMessage(convertBatch(feed.readBatch()).toByteArray());
        Thread.sleep(delayMs);
      }
    } catch (NotAppliedException e) {
      FeedOuterClass.ChangeBatch.Builder last = FeedOuterClass.ChangeBatch.newBuilder();
      last.getFailureBuilder().setCode(e.getCode()).setMessage(e.getMessage());
      printMessage(last.build().toByteArray());
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static FeedOuterClass.ChangeBatch convertBatch(ChangeBatch batch) {
    FeedOuterClass.ChangeBatch.Builder message = FeedOuterClass.ChangeBatch.newBuilder().setCursor(batch.cursor());
    batch.cutTime().ifPresent(time -> message.getCutBuilder().setTimeMs(time.toEpochMilli()));
    for (ChangeBatch.ChangeSet source : batch.changeSets()) {
      FeedOuterClass.ChangeSet.Builder set = message.addChangeSetsBuilder().setShard(source.shard()).setIndex(source.logIndex())
          .setTimeMs(source.time().toEpochMilli()).setIdempotencyKey(ByteString.copyFromUtf8(source.idempotencyKey()))
          .setTransactionId(source.transactionId()).setIsSnapshot(source.isSnapshot())
          .setErasedPartitionKey(ByteString.copyFromUtf8(source.erasedPartitionKey()));
      source.changes().forEach(change -> set.addChangesBuilder().setType(FeedOuterClass.Change.Type.valueOf("TYPE_" + change.type()))
          .setKey(ByteString.copyFromUtf8(change.key())).setValue(change.value()).setDelta(change.delta())
          .setVersion(change.version()).setExpiresAtMs(convertTime(change.expiresAt())).setHasOnExpiry(change.hasOnExpiry()));
    }
    return message.build();
  }
}
