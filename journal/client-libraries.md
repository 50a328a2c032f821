---
kind: decision
area: client
status: current
---
# Three more client libraries, and one suite for all four

## Problem

Services in Python, Node and Java had generated stubs, and wrote failover and retries themselves. With one follower paused, a hand-written Node client's
longest write took 8,038 ms. The targets: five times each language's HTTP rate, at most 1 ms more for an unloaded write, no delay from a paused follower,
and at most 500 ms from a paused leader. [Performance](../docs/reference/performance.md#client-libraries) has the results.

## Decisions

**One structure in three languages.** Each has a call, a connection, a router and discovery, with the same method names, so that a protocol change is the same
small edit three times. One timer of 10 ms handles deadlines, backoffs and silence, and runs only while something is pending. Silence is counted in its ticks, so a
pause of the client closes no connection. A timer per call would cost more than the rest of a call in Python.

**Python's logic is written once.** Each method is a function that returns a request and a decoder. `ParamSpec` binds it into both clients with its types, and the
synchronous client runs the asyncio router in a thread. Generating one client from the other would have needed a build step and a second I/O layer.

**Messages are generated by the build.** A new field needs no change in `clients/`. A new operation type fails the suite until every library has it, or it is listed as internal.

| Node's encoding, µs per request in a batch of 200 | Encode | Decode |
|---|---|---|
| `ts-proto` on `@bufbuild/protobuf`, chosen for its `bigint` and plain interfaces | 0.62 | 0.79 |
| `protobufjs`, whose 64-bit integers would need a conversion | 0.46 | 0.35 |

Java has its own XXH64 of 40 lines, because the libraries that have one are compression libraries.

**The suite talks to each library through a driver** that turns a protobuf `Request` into public calls. A proxy that understands frames rewrites the routing, so it sees every
attempt, and can script each row of the retry table. Seven bugs that were put into the Python library by hand were each detected: a new identity for a retry, an abandoned attempt
that is not unknown, a renewal after an unknown attempt, an ignored `is_past_retention`, a hash of the whole key, a feed that keeps its first cursor, and no check for a copied node.

## What failed

All on a host with a load average near its 32 vCPUs.

| Attempt | Result |
|---|---|
| Python threads, 32 to 512, with or without a lock around the queue of new calls | 4,300 to 5,200 writes/s. The guess that this lock was the limit was wrong: pinned to one core, the same program reached 16,800. Each call hands the interpreter's lock to another core. `Client.submit` avoids the handover, and reached 19,000 |
| Java completed futures under the router's lock | 12,300 writes/s with 256 threads, because each woken caller blocked on that lock. Completing them after the unlock gave 50,900 |
| A flood of 120,000 writes, to overload the suite's cluster | No refusal. The suite now also pauses the nodes most of the time, until they refuse |
| Repeating only the failed call at the next replica after `unavailable` | It could send a call whose key was locked to a paused follower. The libraries now tell the reasons apart, as the Go client does |

## Not built

The libraries do not relay through a follower when only they cannot reach a leader, and ignore the response to an abandoned attempt. The protocol allows both.

## The limit of Python's blocking threads

A program without the library shows it: 256 threads each put a lock in a queue and wait for it, and one thread releases the locks. Single runs of 1.5 s on a busy host, Python 3.11:

| Who wakes a thread | Calls/s without work | With about 11 µs of work per call |
|---|---|---|
| One thread wakes all, as the library does | 18,200 | 15,600 |
| Each wakes the next before its own work | 20,600 | 13,200 |
| Each wakes the next just before it sleeps | 21,900 | 15,300 |
| One wakes all, and the process is pinned to one core | 108,800 | 46,900 |

Each call makes two to four context switches, which cost 42 to 70 µs of system time across the cores of a virtual machine, and 6 to 8 on one core. The guess that a chain of wakeups would avoid the queue at the
interpreter's lock was wrong. Five times the HTTP rate is 15,000 calls/s, so that floor leaves no time for the library's 30 µs per call. Of those, about 18 build, encode and decode
messages with Debian's `protobuf`; serializing each request only once would save about 2. A library must not pin its callers' threads, so the manual shows `submit` in groups, and pinning per process.

That does not quite reach the target. On an idle host, groups of 1,024 made 4.0 and 5.0 times the HTTP rate, and on a busy one a sliding window of 1,024 made 4.7 to 4.9 in three runs.
Of the 57 µs of CPU per `submit`, 7 are garbage collection and 4 the `Future`. A method that takes many transactions and creates no futures was not built.
