---
kind: bug
area: consensus
status: current
---
# A slow follower overflows its connection's queue, and its waiting snapshots count as failures

Both showed in the logs of a bulk load on 45 machines. Neither fix has been measured there.

## Dropped frames

One leader dropped over 6,000 frames, of 300 to 500 KB in the logged cases, at the 48 MiB limit of one connection. All windows are per shard or per stream. Even one entry per shard, the least that a congested
link got, is 80 MB for 167 shards of such entries. A dropped frame also loses heartbeats, and costs a probe and a retransmission.

A leader now sends no entries, in appends or in streams, while half of the queue is in use. An acknowledgement or the heartbeat of a stalled follower resumes the shard.
`TestLeader_SendsNoEntryWhileTheQueueOfALinkIsFull` shows it, and the simulator's links report a full queue at random.

## Snapshots

The follower needed 129 snapshots, and receives four at a time. Each offer that had waited for 60 s was logged as a failed transfer. After a failure the leader, which is the busiest
node, offers only itself as the source. An offer that was not admitted is now repeated with the followers as sources, and without a warning (`TestLeader_KeepsTheSourcesOfAPostponedSnapshot`).
The timeout stays, because it also ends the offers of a deposed leader.

The timeouts did not stop the transfers: their count fell from 143 and 160 in the first two minutes to 81, 48 and 12. What limited the rate of the transfers is not known.
