"""What the connections of one client share: the network path of its machine."""

import math
from collections import defaultdict
from dataclasses import dataclass

_PING_DELAY, _ROUND_TRIP_FACTOR, _MAX_SLOWDOWN, _ROUND_TRIP_LIFETIME = 0.15, 4, 16, 10
_UNPROVEN_INTERVAL, _MAX_UNPROVEN_TIME, _RETRANSMISSION_MARGIN = 2.5, 10, 0.6
_LATE_DELAY, _ANSWER_DELAY_LIFETIME, _TAIL_INTERVAL = 0.12, 3, 0.2


@dataclass(slots=True)
class _Answers:
    """The recent answers of one node. delay is their highest one, and late_time that of the last late one to a ping."""

    receive_time: float = -math.inf
    late_time: float = -math.inf
    delay: float = 0
    delay_time: float = -math.inf


class Path:
    """Tells a failed node from a delay that all connections share. See "Silence" in framed-protocol.md."""

    def __init__(self) -> None:
        # _proven_time is when the latest message that has an answer was sent.
        self._proven_time = self._round_trip = self._tick_share = 0.0
        self._silent_time = self._unproven_time = -_UNPROVEN_INTERVAL
        self._answers: dict[int, _Answers] = defaultdict(_Answers)
        self._tail_delay = self._tail_time = 0.0

    def add_answer(self, node_id: int, send_time: float, ping_time: float, now: float) -> None:
        """send_time is 0 if the answered message is unknown, and ping_time without an unanswered ping."""
        answers = self._answers[node_id]
        answers.receive_time = now
        if ping_time and now - ping_time >= _LATE_DELAY:
            answers.late_time = now
        if send_time and (now - send_time > answers.delay or now - answers.delay_time >= _ANSWER_DELAY_LIFETIME / 2):
            answers.delay, answers.delay_time = now - send_time, now
        if send_time > self._proven_time:
            self._round_trip = now - send_time if ping_time else min(self._get_round_trip(now), now - send_time)
            self._proven_time = send_time

    def _get_round_trip(self, now: float) -> float:
        return self._round_trip if now - self._proven_time < self._round_trip + _ROUND_TRIP_LIFETIME else 0

    def _compute_tail_delay(self, now: float) -> float:
        """A full queue drops packets, so _round_trip measures only the connection that has lost none."""
        recent = [answers for answers in self._answers.values() if now - answers.receive_time < _ROUND_TRIP_LIFETIME]
        late = [answers for answers in recent if now - answers.late_time < _ROUND_TRIP_LIFETIME]
        delays = sorted(answers.delay for answers in late if now - answers.delay_time < _ANSWER_DELAY_LIFETIME)
        return delays[-2] if len(delays) >= 2 and 2 * len(late) > len(recent) else 0

    def take_tick(self, now: float) -> bool:
        """Reports whether this tick counts as silence."""
        if now - self._tail_time >= _TAIL_INTERVAL:
            self._tail_delay, self._tail_time = self._compute_tail_delay(now), now
        round_trip = max(self._get_round_trip(now), self._tail_delay)
        self._tick_share += 1 / min(max(_ROUND_TRIP_FACTOR * round_trip / _PING_DELAY, 1), _MAX_SLOWDOWN)
        count, self._tick_share = divmod(self._tick_share, 1)
        return count > 0

    def confirm_failure(self, ping_time: float, now: float) -> bool:
        """Reports whether a connection whose ping of ping_time is overdue may be closed."""
        if now - ping_time >= _MAX_UNPROVEN_TIME:
            return True
        if self._proven_time >= ping_time:
            outage = self._silent_time - ping_time
            return outage < 0 or now - self._silent_time > min(outage, _UNPROVEN_INTERVAL) + _RETRANSMISSION_MARGIN
        self._silent_time = now
        if now - self._unproven_time < _UNPROVEN_INTERVAL:
            return False
        self._unproven_time = now
        return True
