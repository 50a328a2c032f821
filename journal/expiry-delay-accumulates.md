---
kind: bug
area: time
status: current
---
# The expiry delay grew with each removed voter

**Found by** an independent check by a model of 8e677c3, on real processes with shifted clocks. That commit has introduced it.

**How it showed.** The clocks were 1 s apart, and three stopped nodes were drained. A TTL of 1 s then lasted 4.07 s, also after the clocks were corrected.

**Cause.** A voter without a reading counts as the earliest before a change and as the latest after it. That is right for one change, but each change added the difference to the earlier delays again.

**Fix.** The delays count from a base time. The membership now stores how far each voter's clock was ahead of that base, so the next leader finds it again without the stopped voter.
It takes the earliest result of the voters that both leaders have measured, and never less than the former estimate. Only the TTLs since the last change still use that estimate alone.

This is safe by induction. The base minus a delay is never later than a clock that has run at the TTL's own pace since its start. Between two changes the base advances only as far as all of those steady clocks have,
and the TTL's margin covers their slew. The leads are inside a delay, because release 504bdeb builds new delays at a change and so drops them, but would keep an outdated field of the membership.

| Rejected option | Reason |
|---|---|
| Limit the delay to the present difference of the clocks | It is 0 once all late voters are replaced, when the whole delay is needed |
| Require a majority of such voters | With three voters, the delay still grew if different ones were stopped |
| Store only the lead of the latest clock | A step of that one clock would cancel the delay |

**Cost.** About 7 bytes per voter in a membership with delays. One delay of the clocks' difference stays until the earlier TTLs have ended, as before.

**Tests.** `TestExpiryDelay_CoversEveryTTLAndStaysWithinTheDifferenceOfTheClocks` checks both bounds over 4,000 random changes. `TestExpiryDelay_IsNotLoweredByTheStepOfAMinority` and
`TestPrepareMembership_WithoutClusterTimeAllowsOnlyChangesThatAdvanceNoTime` are new too.
