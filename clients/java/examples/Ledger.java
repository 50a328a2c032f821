import com.dorellpay.onelog.CallOptions;
import com.dorellpay.onelog.Client;
import com.dorellpay.onelog.ClientOptions;
import com.dorellpay.onelog.ConditionFailedException;
import com.dorellpay.onelog.NotAppliedException;
import com.dorellpay.onelog.Operation;
import com.dorellpay.onelog.ScanOptions;
import com.dorellpay.onelog.StoredRecord;
import com.dorellpay.onelog.UnknownOutcomeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A small ledger: a transfer, a hold with a capture, a statement, and an unknown outcome.
 *
 * <p>Usage: Ledger [CUSTOMER SHOP]. Each write has an idempotency key, so a second run moves no money.
 */
public record Ledger(Client client) {
  /** Repeats a transaction until it is applied or declined. An unknown outcome is no failure. */
  List<StoredRecord> commitStep(String idempotencyKey, List<Operation> operations) throws InterruptedException {
    CallOptions options = CallOptions.DEFAULT.withIdempotencyKey(idempotencyKey).withTimeout(Duration.ofSeconds(10));
    for (int attempt = 0; attempt < 10; attempt++) {
      try {
        return client.transact(operations, options);
      } catch (UnknownOutcomeException e) {
        System.out.println(idempotencyKey + ": outcome unknown, repeating");
      } catch (NotAppliedException e) {
        if (!Set.of("overloaded", "unavailable", "timeout").contains(e.getCode())) {
          throw e;
        }
      }
      Thread.sleep(50L << attempt);
    }
    throw new IllegalStateException(idempotencyKey + " is still pending: repeat or resolve it later");
  }

  /** Changes a balance, which a debit may not make negative, and adds a line to the statement. */
  static List<Operation> postEntry(String account, long amount, String text) {
    Operation increment = Operation.increment(account + "/balance", amount);
    return new ArrayList<>(List.of(
        amount < 0 ? increment.withMin(0) : increment, Operation.append(account + "/entries/", amount + " " + text)));
  }

  void transferMoney(String id, String source, String destination, long amount) throws InterruptedException {
    List<Operation> operations = postEntry(source, -amount, id);
    operations.addAll(postEntry(destination, amount, id));
    try {
      System.out.println(id + ": balance " + commitStep(id, operations).get(0).counter());
    } catch (ConditionFailedException e) {
      System.out.println(id + ": declined");
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String[] names = arguments.length > 0 ? arguments : new String[] {"alice", "shop"};
    String customer = "{acct:" + names[0] + "}";
    String shop = "{acct:" + names[1] + "}";
    String endpoints = System.getenv().getOrDefault("ONELOG_ENDPOINTS", "127.0.0.1:7401");
    try (Client client = Client.connect(ClientOptions.ofEndpoints(endpoints))) {
      Ledger ledger = new Ledger(client);
      ledger.commitStep("deposit-1", postEntry(customer, 100, "deposit-1"));
      ledger.transferMoney("transfer-1", customer, shop, 30);
      ledger.transferMoney("transfer-2", customer, shop, 500);

      // The hold of 25 refunds itself after 7 days, unless the capture of 20 replaces it first.
      String holdKey = customer + "/hold/1";
      List<Operation> hold = postEntry(customer, -25, "hold-1");
      hold.add(Operation.put(holdKey, "held").ifAbsent().withTtl(Duration.ofDays(7)).onExpiry(postEntry(customer, 25, "refund-1")));
      ledger.commitStep("hold-1", hold);
      List<Operation> capture = postEntry(customer, 5, "capture-1");
      capture.addAll(postEntry(shop, 20, "capture-1"));
      capture.add(Operation.put(holdKey, "captured").ifValue("held"));
      System.out.println("capture-1: balance " + ledger.commitStep("capture-1", capture).get(0).counter());

      client.scan(ScanOptions.ofPrefix(customer + "/entries/").reverse().withLimit(3), CallOptions.DEFAULT)
          .forEach(entry -> System.out.println(entry.value().toStringUtf8()));
    }
  }
}
