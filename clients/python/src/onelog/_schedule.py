"""Calls by the time at which they are due."""

from collections.abc import Iterator

from ._call import Call

_BUCKETS_PER_SECOND = 100


class Schedule:
    """A timer wheel: no operation visits the calls that are due in a later tick.

    Invariant: no bucket is empty, and none has an index below _first_index.
    """

    def __init__(self) -> None:
        self._buckets: dict[int, dict[Call, float]] = {}
        self._indexes: dict[Call, int] = {}
        self._first_index = 0

    def __len__(self) -> int:
        return len(self._indexes)

    def __iter__(self) -> Iterator[Call]:
        return iter(self._indexes)

    def __contains__(self, call: Call) -> bool:
        return call in self._indexes

    def add_call(self, call: Call, due_time: float) -> None:
        """call must not be in the schedule."""
        self._indexes[call] = index = max(int(due_time * _BUCKETS_PER_SECOND), self._first_index)
        self._buckets.setdefault(index, {})[call] = due_time

    def remove_call(self, call: Call) -> None:
        if (index := self._indexes.pop(call, None)) is not None:
            bucket = self._buckets[index]
            del bucket[call]
            if not bucket:
                del self._buckets[index]

    def list_due_calls(self, now: float) -> list[Call]:
        """The caller must remove all of them."""
        elapsed = range(self._first_index, int(now * _BUCKETS_PER_SECOND) + 1)
        self._first_index = elapsed.stop - 1
        indexes = elapsed if len(elapsed) < len(self._buckets) else sorted(filter(elapsed.__contains__, self._buckets))
        return [call for index in indexes for call, due_time in self._buckets.get(index, {}).items() if now >= due_time]
