import com.dorellpay.onelog.CallOptions;
import com.dorellpay.onelog.ChangeBatch;
import com.dorellpay.onelog.ChangeFeed;
import com.dorellpay.onelog.Client;
import com.dorellpay.onelog.ClientOptions;
import com.dorellpay.onelog.FeedOptions;
import com.dorellpay.onelog.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** Fills the heap during the workload "feed" or "calls", and fails unless that continues afterwards. */
public final class HeapRecovery {
  private static final int THREAD_COUNT = 16;
  private static final int SPIKE_COUNT = 20;
  private static final CallOptions SETUP_OPTIONS = CallOptions.DEFAULT.withTimeout(Duration.ofMinutes(10));
  private static Object[] garbage;

  private HeapRecovery() {}

  public static void main(String[] arguments) throws Exception {
    try (Client client = Client.connect(ClientOptions.ofEndpoints(System.getenv("ONELOG_ENDPOINTS")).withTimeout(Duration.ofMinutes(10)))) {
      if (arguments[0].equals("feed")) {
        checkFeed(client);
      } else {
        checkCalls(client);
      }
    }
  }

  /** Leaves room for the frame of a large batch, but not for its changes. */
  private static void fillHeap() {
    try {
      while (true) {
        garbage = new Object[] {garbage, new byte[16 << 10]};
      }
    } catch (OutOfMemoryError e) {
      for (int index = 0; index < 48; index++) {
        garbage = (Object[]) garbage[0];
      }
    }
  }

  private static void checkFeed(Client client) throws InterruptedException {
    try (ChangeFeed feed = client.readChanges(FeedOptions.ofPrefix("{a}/"))) {
      for (int round = 0; round < 200; round++) {
        List<Operation> puts = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
          puts.add(Operation.put("{a}/" + round + "/" + index, "1"));
        }
        client.transact(puts, SETUP_OPTIONS);
      }
      int changeCount = 0;
      boolean hasFailed = false;
      while (changeCount < 20_000) {
        ChangeBatch batch;
        try {
          if (!hasFailed) {
            fillHeap();
          }
          batch = feed.readBatch();
        } catch (OutOfMemoryError e) {
          hasFailed = true;
          continue;
        } finally {
          garbage = null;
        }
        for (ChangeBatch.ChangeSet set : batch.changeSets()) {
          if (!set.changes().get(0).key().startsWith("{a}/" + changeCount / 100 + "/")) {
            throw new AssertionError("the key after " + changeCount + " changes is " + set.changes().get(0).key());
          }
          changeCount += set.changes().size();
        }
      }
    }
  }

  private static void repeatIncrement(Client client, int threadIndex, AtomicLongArray successCounts) {
    Operation increment = Operation.increment("counter" + threadIndex, 1);
    CallOptions options = CallOptions.DEFAULT.withTimeout(Duration.ofSeconds(1));
    while (true) {
      try {
        client.execute(increment, options);
        successCounts.incrementAndGet(threadIndex);
      } catch (RuntimeException | Error e) {
        // Only the successes count.
      }
    }
  }

  private static void checkCalls(Client client) throws InterruptedException {
    AtomicLongArray successCounts = new AtomicLongArray(THREAD_COUNT);
    for (int index = 0; index < THREAD_COUNT; index++) {
      int threadIndex = index;
      Thread thread = new Thread(() -> repeatIncrement(client, threadIndex, successCounts));
      thread.setDaemon(true);
      thread.start();
    }
    // A class whose initialization has run out of memory stays unusable.
    waitForSuccesses(successCounts);
    for (int spike = 0; spike < SPIKE_COUNT; spike++) {
      for (long endTime = System.nanoTime() + 700_000_000L; System.nanoTime() < endTime;) {
        try {
          garbage = new Object[] {garbage};
        } catch (OutOfMemoryError e) {
          // The heap stays full until endTime.
        }
      }
      garbage = null;
      waitForSuccesses(successCounts);
    }
  }

  /** Its limit is below the minute after which a refresh of the routing would reveal a broken connection. */
  private static void waitForSuccesses(AtomicLongArray successCounts) throws InterruptedException {
    for (int index = 0, pollCount = 0; index < THREAD_COUNT; index++) {
      for (long expectedCount = successCounts.get(index) + 2; successCounts.get(index) < expectedCount; Thread.sleep(10)) {
        if (++pollCount == 3500) {
          throw new AssertionError("thread " + index + " has no success after " + pollCount + " polls");
        }
      }
    }
  }
}
