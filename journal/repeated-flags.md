---
kind: bug
area: commands
status: current
---
# A repeated flag replaced the first

**Found by** an independent check by a model, on real processes of 504bdeb.

**How it showed.** `incr balance -500 --min 0 --min -1000` took a balance of 10 to -490. An increment with two idempotency keys applied again when it was repeated with the first.

**Cause.** The flag parser keeps the last value, whereas the Go client and HTTP refuse such a request.

**Fix.** The flags that describe a request refuse a second, different value. Connection flags and timeouts can still be overridden.

**Test.** `TestCommand_RefusesARequestFlagWithTwoValues`.

## The first list was incomplete

`--if-absent --if-absent=false` dropped the condition, and a second `--cluster-name` replaced the guard against the wrong cluster.
A reading of all flags added `--if-present`, `--cluster-id`, the flags of `import` that decide which lines it writes, and those of `recover` that select a backup or accept a loss.
An independent check by a model added `--start-after` and `--limit` of `scan`. It also noted that the last `WithConsistency` of the Go client wins. That stays, because it changes no write and programs may override a default with it.
Timeouts, certificates, the shape of a new cluster, and the settings of `server`, `dev`, `bench` and `chaos` can still be overridden, as `dev` does for its nodes.
