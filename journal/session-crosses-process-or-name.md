---
kind: bug
area: clients
status: current
---
# A session crossed a fork or a certificate name

An independent check by a model forked workers from a Python `AsyncClient`: 8 to 21 of about 50 acknowledged puts were absent, because all workers counted the
same sequences of one session. Another reloaded an `SSLContext` with a new common name, and one debit applied twice, because nodes keep sessions per name.

An `AsyncClient` now refuses a child process. It cannot reconnect there, because the inherited loop shares its `epoll` descriptor with the parent. A process is its ID and
a count of forks: a descendant can get an ancestor's ID, and a fork in C runs no handler.

Python cannot read its own certificate, so the first batch of a connection has a `session_namespace`, which is the node's own binding of the ID 1. The name itself would
have missed that administrators share one namespace. Python and Java end an unknown session write when it changes. Go already compares names, and Node copies its
certificate at the connect. A node of format version 5 sends none, so Python and Java are protected only after the upgrade. The cost is 9 bytes per connection.

Tests: `TestSession_IsNotRepeatedInAnotherNamespace`, and `test_async_client_refuses_a_child_process` in Python's `lifecycle`.
