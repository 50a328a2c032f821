---
kind: bug
area: space
status: current
---
# A full volume of the log was not reported

**Found by** an independent check by a model, on real processes.

**How it showed.** `log/` was a volume of its own, which another program filled on all nodes. `status --check` passed, and the metrics showed free space. Writes then ended as unknown instead of `disk_full`.

**Cause.** The node measured only `tables/`.

**Fix.** It measures both, each against its own reserve. Either one sets the flags and limits the appends, and the status has the one with the smaller share above its reserve.
On one file system the log's reserve is a part of the other, so nothing needs to tell the two cases apart. Requiring one file system would have broken a documented layout.

**Cost.** One more `statfs` per 100 ms.

**Test.** `TestFullVolume_OfEitherSubdirectoryIsReportedAndRefusesWrites`.
