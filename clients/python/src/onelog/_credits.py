"""The limits that an overloaded node sets for one connection."""

from dataclasses import dataclass


@dataclass(slots=True)
class Credits:
    """Bounds the unfinished calls that were started for a connection. A count of 0 is no bound."""

    count: int = 0
    resume_time: float = 0.0
    call_count: int = 0

    def adopt_limit(self, count: int, pause_ms: int, now: float) -> None:
        self.count, self.resume_time = count, now + pause_ms / 1000

    def is_exhausted(self, now: float) -> bool:
        return self.count > 0 and (self.call_count >= self.count or now < self.resume_time)
