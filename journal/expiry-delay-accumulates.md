# The expiry delay grows with each removed voter

**Found by** an independent check by a model of 8e677c3, on real processes with shifted clocks. That commit has introduced it.

**How it showed.** The clocks were 1 s apart, and three stopped nodes were drained. A TTL of 1 s then lasted 4.07 s, also after the clocks were corrected.

**Cause.** Each removal of a stopped voter can add the difference of the clocks again, up to the limit of 10 s. One long TTL keeps the delay for its whole shard.

**Not fixed.** The delay stays, because an early expiry is worse than a late one. `test/repro/expiry_delay_accumulates.py` is an expected failure.
