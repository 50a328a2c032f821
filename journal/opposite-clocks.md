# Clocks on both sides of cluster time shorten a TTL

This bug is open.

**Found by** an independent check by a model, by reading. `test/repro/opposite_clocks_shorten_ttl.py` confirmed it.

**How it showed.** The steady clocks were at -6, -6, 0, 6 and 6 s. The first three nodes restarted together, and a TTL of 15 s ended after 9.1 s. That was one of two runs; in the other it lasted 15.1 s.

**Cause, by reading.** Each clock agrees with cluster time, but two can be up to 20 s apart. A starting node continues its previous clock only within 10 s of the running nodes, and stores no lead above 10 s.

**Not tried.** A node could start 10 s behind the running nodes if its previous clock is up to 20 s behind. A node that has missed a step of that size would then stay behind, so it needs to tell the two cases apart.
