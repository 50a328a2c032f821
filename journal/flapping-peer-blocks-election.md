---
kind: bug
area: consensus
status: current
---
# A peer whose connections kept failing prevented elections

**Found by** an independent check by a model, on real processes.

**How it showed.** The old leader's connections ended after each handshake, and were dialed again every 100 ms. The other two nodes had no leader for 9 to 19 s if the one with the longest log was unfit,
and for over 20 s if a round of votes took 150 ms or more.

**Cause.** Each change of a connection set the election timer anew, which has an extra second on an unfit node. It also made a candidate start again, because a voter may return with a disk that lacks its vote.

**Fix.** A change of a connection can only shorten a running timer. A candidate starts again only if it has counted that peer's vote, or if the live voters with unchanged connections are no majority.

**Invariant.** A candidate counts no vote of a voter whose connection has changed in its term. That held before too, by discarding all votes.

| Option | Result |
|---|---|
| Start again only for a counted vote, as the check proposed | Unsafe. A vote can be processed after the loss of its connection was |
| **Also ignore that peer's later votes in the term** | Chosen. Both scripts then wrote after 1.1 and 0.7 s, in one run each |
| Delay the next dial | It only lengthens the round that is needed, and delays every rejoin |

**Cost.** If a candidate needs an ignored vote because other voters reject it, it waits for its timer.

**Tests.** `internal/consensus/flapping_test.go`, with the mutations in `test/mutation/flapping.go`.
