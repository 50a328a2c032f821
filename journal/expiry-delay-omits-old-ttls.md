# A change of voters still shortens the TTLs of format versions 1 to 3

**Found by** an independent check by a model of 8e677c3, on real processes with shifted clocks, in 2 of 2 runs.

**How it showed.** After an upgrade from 1e4daa5, a node was drained while the clocks were 8 s apart. A TTL of 55 s from before the upgrade lasted 47 s.

**Cause, by reading.** Those formats store no `last_expiry_ms`, so `PrepareMembership` sees no running TTL and logs no delay.

**Not fixed.** No fix has been tried yet. `test/repro/voter_change_shortens_ttl_of_format_3.py` is an expected failure.
