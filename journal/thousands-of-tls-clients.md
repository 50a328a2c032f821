---
kind: decision
area: client
status: current
---
# Thousands of TLS clients reconnect: the generator was the limit

## Problem

After both nodes of 9,000 TLS clients were killed, the longest write took 31 s, against a target of 5 s. The suspects were session resumption, the handshake rate limit,
the key exchange and the backoff.

## Cause

None of them. In a repeat, all but 13 writes had ended within about 3 s. The errors that the report kept said `too many open files`: the scenario ran all clients in one process with a limit
of 20,000, and each client can keep a connection to all three remaining nodes. `bench/reconnect.sh` replaces the scenario, and runs the clients in four processes.

With 9,800 clients at 27,800 writes/s on an idle host, its longest write took 560 ms, in one run. That is less than one node's limit of handshakes allows, so some clients
had another connection already, or the leaders were on several nodes. The script does not check that. On a host with three times as many runnable threads as cores, it took 25 s, with errors.

A paused leader of 2,000 clients cost 910, 412 and 494 ms, with 4,167, 727 and 1,084 new connections. The first fault was the worst in another run too (722 ms), when
clients had only two connections. Which of those dials a write waited for was not traced.

## Not changed

CPU µs per handshake with client certificates, both sides together, over loopback, in one run of 500 each on a busy host:

| Key exchange | Full | Resumed |
|---|---|---|
| X25519 with ML-KEM, Go's default | 1,745 | 630 |
| X25519 | 818 | 716 |
| P-256 | 1,356 | 671 |

The noise is as large as the differences. Even the highest figure makes 10,000 handshakes 17 s of CPU, of which the clients' machines pay about half. Dropping ML-KEM would weaken
every connection to save a second or less in a double fault. A ticket key that all nodes share would allow resumption at another node, but needs distribution and rotation.

## A new replica behind a cut link

The learner on a restarted node still needs answers from a majority of the voters. Without them, a store that was rolled back to before it had the replica would create it
anew, and forget its votes. A third node could relay those answers, but that changes the detection of old disks, for a case that needs a restart, a stopped voter and a cut link.
It stays a [known issue](../docs/reference/known-issues.md).
