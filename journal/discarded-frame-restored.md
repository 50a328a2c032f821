---
kind: bug
area: storage
status: current
---
# A start restored a frame that an earlier start had discarded

**Found by** an independent check by a model, on real processes, before the [parity](damaged-last-frame.md#parity) was released.

**How it showed.** One zeroed range covered 15 frames of a single replica and the header of the last. The node started without them, and acknowledged 13 increments.
When its log ended where the old last frame began, a plain restart restored that frame over them: the balance was 11 instead of 23.

**Cause.** With the parity, a frame without its header can still come back. Recovery looked for later frames by their headers only.

**Fix.** The trailer of a later frame counts like its header: the log is corrupt. That also reports the first loss, which was silent. A frame that has lost both cannot be restored.

**Rejected.** Erasing such trailers destroys the evidence of a loss. The boot ID in the tag would hide it as well.

**Cost.** Other bytes match a later tag in about one start of ten million with segments of 32 MiB, by calculation. The store is then rebuilt from its peers.

**Tests.** `TestOpen_ReportsErasedFramesThatATrailerFollows` and `TestDecodeLaterTag_FindsFrameNumbersAbove32Bits`.
