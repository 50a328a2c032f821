import com.dorellpay.onelog.CallOptions;
import com.dorellpay.onelog.Client;
import com.dorellpay.onelog.ClientOptions;
import com.dorellpay.onelog.Operation;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The program of BenchmarkIncrements in test/conformance. Each caller is a thread. */
public final class Speed {
  private static final int SECONDS = 3;

  private Speed() {}

  public static void main(String[] arguments) throws Exception {
    Client client = Client.connect(ClientOptions.ofEndpoints(System.getenv("ONELOG_ENDPOINTS")));
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    long startTime = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
    LongAdder callCount = new LongAdder();
    ConcurrentLinkedQueue<Long> latencies = new ConcurrentLinkedQueue<>();
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<?>> callers = IntStream.range(0, Integer.parseInt(arguments[2])).<Future<?>>mapToObj(index -> threads.submit(() -> {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      for (long callTime = System.nanoTime(); callTime < startTime + TimeUnit.SECONDS.toNanos(SECONDS); callTime = System.nanoTime()) {
        String key = arguments[1] + random.nextInt(1000);
        String identity = new UUID(random.nextLong(), random.nextLong()).toString();
        if (arguments.length > 3) {
          http.send(HttpRequest.newBuilder(URI.create("http://" + arguments[3] + "/v1/increment/" + key))
              .header("Idempotency-Key", identity).POST(HttpRequest.BodyPublishers.ofString("{\"delta\": 1}")).build(),
              HttpResponse.BodyHandlers.ofString());
        } else {
          client.execute(Operation.increment(key, 1), CallOptions.DEFAULT.withIdempotencyKey(identity));
        }
        callCount.increment();
        if (callTime >= startTime) {
          latencies.add(System.nanoTime() - callTime);
        }
      }
      return null;
    })).toList();
    threads.shutdown();
    for (Future<?> caller : callers) {
      caller.get();
    }
    List<Long> sorted = latencies.stream().sorted().toList();
    System.out.println(callCount + " " + sorted.size() / SECONDS + " " + sorted.get(sorted.size() / 2) / 1e6);
    client.close();
  }
}
