---
kind: bug
area: security
status: current
---
# A step of the wall clocks refused every TLS connection

**Found by** an independent check by a model, which set the wall clocks of five real processes back by two days.

**How it showed.** `get`, `incr` and `status` failed with "expired certificate", although cluster time was right.

**Cause.** Certificates were checked by the wall clock only.

**Fix.** Cluster time alone would lock the operator out whenever that is the wrong one, because `accept-clock` needs a connection. A node therefore checks by the later of
the two, which accepts no expired certificate. Only if its own certificate has expired by that time does it use the earlier one.
The metric of the expiry now covers the CA too, which the same check found missing.

**What remains.** A node that starts with a wall clock outside its certificate's validity exits, because it needs a connection to learn cluster time.
While a clock is ahead, a client whose certificate expires within that difference is refused.

**Cost.** None.

**Tests.** `TestNodeCredentials_AcceptAClientWhileOneOfTheTwoClocksIsRight` and `TestGetExpiryTime_IsThatOfTheCAIfItExpiresFirst`.
