---
kind: bug
area: transactions
status: current
---
# A stale read omitted acknowledged credits for as long as a partition lasted

## How it showed

An independent check by a model cut two copysets apart under transfers. 32 s after the last acknowledgement, every replica of the shop's shard answered a
`stale` read without some acknowledged credits. Their commits could not arrive, and a stale read ignored intents of any age.

## Fix

A stale read ignores only an intent whose transaction cannot have been acknowledged 10 s ago. With an older one it continues as a linearizable read, which waits and then fails with `key_locked`.

| Option | Result |
|---|---|
| Compare the intent's time with cluster time | Clocks agree only to 10 s, which is the whole bound |
| Note when the replica applied the intent | A lagging replica applies it late, so that age is too low |
| Use the read indexes that already [bound the replica's lag](stale-read-bound.md) (chosen) | An intent that follows a read index had not committed when that index was requested. No clocks are compared |

Intent IDs rise with the log, so each refresh keeps one number. With only the latest refresh, intents of a few milliseconds would count as old every 5 s. The replica therefore uses the
one before it while that is younger than 10 s.

## Cost

A stale read examines only the old intents, which are listed once per refresh, and usually there is none. A key that a stuck transaction writes stops serving stale reads after 5 to 10 s,
and at once on a replica that has just started.

## Test

`TestStaleRead_IgnoresAnIntentOnlyWithinItsBound` fails without the fix, on the leader and on followers.
