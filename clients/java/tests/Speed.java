import com.dorellpay.onelog.CallOptions;
import com.dorellpay.onelog.Client;
import com.dorellpay.onelog.ClientOptions;
import com.dorellpay.onelog.Operation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The program of BenchmarkIncrements in test/conformance. Each caller is a thread, or beyond MAX_THREAD_COUNT a chain of futures. */
public final class Speed {
  private static final int SECONDS = 3;
  private static final int MAX_THREAD_COUNT = 256;

  private final long startTime = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
  private final LongAdder callCount = new LongAdder();
  private final ConcurrentLinkedQueue<Long> latencies = new ConcurrentLinkedQueue<>();
  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Client client;
  private final String[] arguments;

  private Speed(Client client, String[] arguments) {
    this.client = client;
    this.arguments = arguments;
  }

  public static void main(String[] arguments) throws Exception {
    try (Client client = Client.connect(ClientOptions.ofEndpoints(System.getenv("ONELOG_ENDPOINTS")))) {
      Speed speed = new Speed(client, arguments);
      int concurrency = Integer.parseInt(arguments[2]);
      Stream.generate(() -> concurrency > MAX_THREAD_COUNT
          ? speed.chainCalls(new CompletableFuture<>())
          : CompletableFuture.runAsync(speed::makeCalls, task -> new Thread(task).start()))
          .limit(concurrency).toList().forEach(CompletableFuture::join);
      List<Long> sorted = speed.latencies.stream().sorted().toList();
      System.out.println(speed.callCount + " " + sorted.size() / SECONDS + " " + sorted.get(sorted.size() / 2) / 1e6);
    }
  }

  private void makeCalls() {
    long callTime;
    do {
      callTime = System.nanoTime();
      if (arguments.length > 3) {
        incrementOverHttp();
      } else {
        client.execute(Operation.increment(chooseKey(), 1), CallOptions.DEFAULT.withIdempotencyKey(chooseIdentity()));
      }
    } while (recordCall(callTime));
  }

  private CompletableFuture<Void> chainCalls(CompletableFuture<Void> end) {
    long callTime = System.nanoTime();
    CallOptions options = CallOptions.DEFAULT.withIdempotencyKey(chooseIdentity());
    client.executeAsync(Operation.increment(chooseKey(), 1), options).whenComplete((result, failure) -> {
      if (failure != null) {
        end.completeExceptionally(failure);
      } else if (recordCall(callTime)) {
        chainCalls(end);
      } else {
        end.complete(null);
      }
    });
    return end;
  }

  private void incrementOverHttp() {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + arguments[3] + "/v1/increment/" + chooseKey()));
    request.header("Idempotency-Key", chooseIdentity()).POST(HttpRequest.BodyPublishers.ofString("{\"delta\": 1}"));
    try {
      http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Reports whether the measurement continues. */
  private boolean recordCall(long callTime) {
    long now = System.nanoTime();
    callCount.increment();
    if (callTime >= startTime) {
      latencies.add(now - callTime);
    }
    return now < startTime + TimeUnit.SECONDS.toNanos(SECONDS);
  }

  private String chooseKey() {
    return arguments[1] + ThreadLocalRandom.current().nextInt(1000);
  }

  private static String chooseIdentity() {
    return new UUID(ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong()).toString();
  }
}
