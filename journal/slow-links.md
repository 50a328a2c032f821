---
kind: bug
area: consensus
status: current
---
# A large message never finished on a slow link

An independent check by a model read a page of 4 MB, and wrote a transaction of that size, over a link of 16 Mbit/s. Each needs 2.1 s. Both failed after 30 s and 57 MiB. A forwarding node did the same at 8 Mbit/s.

## Cause

Only a whole frame counted as a sign of life, and a ping or its answer waits behind a large frame. After 240 ms the router took the node for silent, and sent the request again on another connection, which shared the link.
Each transfer was slower than the last, and each connection was replaced before its frame had ended.

## Fix

Every part of a frame that arrives counts as an answer. In the other direction, the node sends an empty batch every 50 ms while a frame is arriving. The progress of the client's own writes would not do, because the socket
buffers of a paused node take megabytes. A follower read does not move to another replica while its node is sending a large frame.

The gRPC stream, which clients use only at format version 1, still counts whole messages. The fix costs a lock per read of a large frame.

`TestDo_TransfersLargeMessagesOnceOverASlowLink` shows it.
