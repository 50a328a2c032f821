---
kind: bug
area: damage
status: current
---
# The scrub missed damage in cached tables, and in those without records

**Found by** a model that looked for the [mistake of the check before an erasure](page-cache-hides-damage.md) elsewhere.

**How it showed.** In the simulation, a flipped bit in the table of a shard without records stayed through every pass of the scrub.

**Cause.** A checksum reads only the blocks with records, through both caches. Damage could so accumulate on all replicas until their restarts.

**Fix.** Each `GetChecksum` also validates the shard's own table files on the device. Damage starts the usual repair, and the comparison is repeated.

**Rejected.** The scrub does not set `verifies_files`. It asks all voters at once, so damage in [shared tables](shared-table-blocks-check.md) could stop a majority together.

**Cost.** The scrub and `verify` read each table twice, so they take about twice as long at the checksum's rate limit.

**Limit.** The scrub reads neither unflushed log entries nor shared tables from the device.

**Test.** `TestScrub_RepairsATableWithOnlyAnAppliedState`, with the mutation `scrub_reads_no_table_file`.
