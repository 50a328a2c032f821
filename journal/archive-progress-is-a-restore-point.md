---
kind: bug
area: backup
status: current
---
# The loss of a cluster lost far more than 5 s

An independent check by a model killed all nodes and the archiver, and counted the acknowledged writes that the archive lacked. The figures after the fix are from one run of each script.

| Trigger | Before | After | Cause | Fix |
|---|---|---|---|---|
| 700 ms per request | 35 s, growing | 0.8 s | Each cut was a segment of two sequential requests, and 64 waited | A segment is sealed when the storage is free, at the newest cut |
| The writer cannot reach one copyset | All 40 s | 0.6 s | The standby counted any segment | It counts those that end at a cut |
| A partition between copysets | All 30 s | 0.0 s | Only nodes took cuts | The archiver takes them after 2.5 s without one |
| Zones 120 ms apart | 5.6 s | 2.0 s | Each success halved the hold timeout, so every second attempt failed, and both paused for 3 s | Halve only if the attempt would have fit. The pause ends 2 s after the last success |
| An earlier outage, then two hung nodes | 5.4 s | 0.4 s | The survey's timeout remembered the outage | A survey ends as soon as it has all leaders |
| A takeover after a day of segments | 16 s | 2.9 s | The listing began at the manifest | It begins at `END`, and the standby keeps its state |
| A backlog on a link of 2 MB/s | 9 aborted uploads, behind after 190 s | None, caught up in 140 s | A timeout of 2 s for a whole upload | [A timeout on progress](object-store-retries.md) |
| A renewed certificate | No point again | 1 s | The files were read once | Each handshake of a command reads them |

## What did not work as decided

The plan was that only the newest restore point counts for a standby. During a first backup or after a gap there is none for hours, and two processes would take turns and
cancel each other's snapshots. So the header now says whether a segment ends at a cut. While a shard has no leader nobody has cuts, so the standby first takes one itself.
A writer that has cuts but cannot copy a snapshot still keeps its standby waiting. The header also has a random writer ID: without encryption, two writers stored equal segments, and neither stood by.

Forgetting the publisher's failures after an idle time would have been simpler than the second survey. But a reader leaves a publisher after three failures, and on a slow link
the timeout must grow across those visits.

The archiver asks for cuts with whole transactions, so that the archive's feed and its export meet. Requiring that of its own cuts would stop all points in a partition that separates a decision from one of its parts.
Such a point restores correctly, so it accepts it.

Two series of cuts can deliver an older cut after a newer one, which would look like a step back of the clock and cost a manifest. The reader drops a cut whose attempt began before another cut arrived.

The first version stored no segment while it created a manifest, which a check of the fix measured as a loss of 7 s at 1.3 s per request. A periodic manifest is now created beside the next segments.

## Two related faults

A cut's time was read after the majority had confirmed the term, so with slow followers it was up to 242 ms later than writes that the cut lacked. It is now read while the writes are held.
Without cuts, the last entries before an idle period were not stored, because only a further batch checked a segment's age.

## Cost

A backlog of 200 MB reached a directory at 121 to 162 MB/s, against 128 to 180 before (three alternating runs each, on a busy machine).
Between regions, writes are held for one round trip every 2 s instead of every 3 to 6 s. While an archive or a backup runs, transactions across shards also wait for the hold of decisions, as they do for a feed.

## Tests

`archive_progress_test.go` and `TestArchive_HasARecentPointOnSlowStorage` in the simulation, and `TestDialer_UsesRenewedFilesForTheNextHandshake`.
