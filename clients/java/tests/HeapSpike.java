import com.dorellpay.onelog.CallOptions;
import com.dorellpay.onelog.Client;
import com.dorellpay.onelog.ClientOptions;
import com.dorellpay.onelog.Operation;
import com.dorellpay.onelog.RequestException;
import java.time.Duration;

/** Fills the heap during a call, and then prints the code of a later one. test/conformance refuses all their attempts. */
public final class HeapSpike {
  private static Object[] garbage;

  private HeapSpike() {}

  public static void main(String[] arguments) throws Exception {
    try (Client client = Client.connect(ClientOptions.ofEndpoints(System.getenv("ONELOG_ENDPOINTS")).withTimeout(Duration.ofMinutes(10)))) {
      client.executeAsync(Operation.get("pending"), CallOptions.DEFAULT);
      Thread.sleep(500);
      for (long endTime = System.nanoTime() + 2_000_000_000L; System.nanoTime() < endTime;) {
        try {
          garbage = new Object[] {garbage};
        } catch (OutOfMemoryError e) {
          // The heap stays full until endTime.
        }
      }
      garbage = null;
      client.get("later", CallOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)));
    } catch (RequestException e) {
      System.out.println(e.getCode());
    }
  }
}
