import com.dorellpay.onelog.CallOptions;
import com.dorellpay.onelog.ChangeBatch;
import com.dorellpay.onelog.ChangeFeed;
import com.dorellpay.onelog.Client;
import com.dorellpay.onelog.ClientOptions;
import com.dorellpay.onelog.FeedOptions;
import com.dorellpay.onelog.NotAppliedException;
import com.dorellpay.onelog.Operation;
import com.dorellpay.onelog.RequestException;
import com.dorellpay.onelog.ScanOptions;
import com.dorellpay.onelog.StoredRecord;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tests what the driver of test/conformance cannot express. That package runs it against a cluster. */
public final class Lifecycle {
  private Lifecycle() {}

  public static void main(String[] arguments) throws Exception {
    Client client = Client.connect(ClientOptions.ofEndpoints(System.getenv("ONELOG_ENDPOINTS")).withTimeout(Duration.ofMinutes(10)));
    testCallbackMayBlock(client);
    testInterruptEndsCall(client);
    testInvalidArgumentsAreRefused(client);
    testFeedHasWriteBeforeFirstRead(client);
    expectEqual(List.of(32, 2), List.of(countSilentTicks(2), countSilentTicks(3)));
    client.close();
    NotAppliedException refusal = expectException(NotAppliedException.class, () -> client.get("java/closed"));
    expectEqual("client_closed", refusal.getReason());
    // The process ends only once the client's threads have.
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("onelog-")) {
        thread.join();
      }
    }
  }

  /** Returns how many of 32 ticks count as silence, after lateCount of five nodes have answered a ping late. */
  private static int countSilentTicks(int lateCount) throws ReflectiveOperationException {
    Class<?> type = Class.forName("com.dorellpay.onelog.NetworkPath");
    Constructor<?> constructor = type.getDeclaredConstructor();
    Method addAnswer = type.getDeclaredMethod("addAnswer", int.class, long.class, long.class, long.class);
    Method takeTick = type.getDeclaredMethod("takeTick", long.class);
    AccessibleObject.setAccessible(new AccessibleObject[] {constructor, addAnswer, takeTick}, true);
    Object path = constructor.newInstance();
    for (int nodeId = 0; nodeId < 5; nodeId++) {
      long sendTime = nodeId < lateCount ? 1000 : 2000;
      addAnswer.invoke(path, nodeId, sendTime, sendTime, 2000);
    }
    int tickCount = 0;
    for (int index = 0; index < 32; index++) {
      tickCount += (boolean) takeTick.invoke(path, 2000) ? 1 : 0;
    }
    return tickCount;
  }

  private static void testCallbackMayBlock(Client client) {
    CompletableFuture<Optional<StoredRecord>> read =
        client.executeAsync(Operation.put("java/callback", "é"), CallOptions.DEFAULT).thenApply(written -> client.get(written.key()));
    expectEqual("é", read.join().orElseThrow().value().toStringUtf8());
    expectEqual(Optional.empty(), client.get("java/absent"));
  }

  private static void testInterruptEndsCall(Client client) {
    Thread.currentThread().interrupt();
    RequestException failure = expectException(RequestException.class, () -> {
      while (true) {
        client.execute(Operation.increment("java/interrupted", 1));
      }
    });
    expectEqual("timeout", failure.getCode());
    expectEqual(true, Thread.interrupted());
  }

  private static void testFeedHasWriteBeforeFirstRead(Client client) throws InterruptedException {
    try (ChangeFeed feed = client.readChanges(FeedOptions.ofPrefix("{java feed}"))) {
      client.execute(Operation.put("{java feed}first", ""));
      ChangeBatch batch = feed.readBatch();
      client.execute(Operation.put("{java feed}second", ""));
      while (batch.changeSets().isEmpty()) {
        batch = feed.readBatch();
      }
      expectEqual("{java feed}first", batch.changeSets().get(0).changes().get(0).key());
    }
  }

  private static void testInvalidArgumentsAreRefused(Client client) {
    List.<Runnable>of(
        () -> Operation.get("\ud800"),
        () -> Operation.get("\udc00\ud800"),
        () -> Operation.put("a", "").withTtl(Duration.ZERO),
        () -> Operation.put("a", "").ifAbsent().ifVersion(0),
        () -> Operation.delete("a").onExpiry(List.of(Operation.delete("b"))),
        () -> CallOptions.DEFAULT.withTimeout(Duration.ofHours(1)),
        () -> client.get("a", CallOptions.DEFAULT.withIdempotencyKey("a")),
        () -> client.scan(ScanOptions.ofPrefix("{a}"), CallOptions.DEFAULT.withIdempotencyKey("a")),
        () -> ClientOptions.ofEndpoints("http://127.0.0.1:7401")
    ).forEach(action -> expectException(IllegalArgumentException.class, action));
  }

  private static void expectEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("got " + actual + ", expected " + expected);
    }
  }

  private static <T> T expectException(Class<T> type, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      return type.cast(e);
    }
    throw new AssertionError("expected " + type);
  }
}
