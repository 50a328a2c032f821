---
kind: bug
area: formats
status: current
---
# Format version 1 admitted an old disk after the upgrade

An independent check by a model repeated the scenario of the [outdated marker](outdated-marker.md) with a directory from a rolling upgrade from release 1.0.0. All five nodes then ran the new release, but one was always down,
so the format version stayed 1. A balance of 11 was acknowledged, a read returned 6, and the next increment 7. Format version 4 has the bug too.

## Cause

At format version 1, a marker counted with the handshakes of a majority of the replica's own membership, because some voter might answer no comparison. The version says only that such a voter may exist.

## Fix

Handshakes count only while a connected voter announces a release without comparisons. For a replica with a marker, that includes the voters of the memberships that the answers list, because it would wait for those too.
Without a marker only its own voters count, as before. So every activation by handshakes was also possible before, and every other one follows the rule of the later format versions.

## Cost

With no running voter of release 1.0.0, format version 1 has the [waits](outdated-marker.md#cost) of the later versions. With one, the [limit](../docs/concepts/guarantees.md) is unchanged.

## Tests

`TestMarker_CountsHandshakesOnlyBesideAVoterWithoutComparison` detects the mutation `marker_counts_handshakes_in_format_version_1`, which is the old condition. The script of the find gets a refusal.
`TestMarker_CountsNoHandshakeOfAnotherStoreInFormatVersion1` has gained a third voter of release 1.0.0, without which it would no longer reach the handshakes.
