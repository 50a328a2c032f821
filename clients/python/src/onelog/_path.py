"""What the connections of one client share: the network path of its machine."""

_PING_DELAY, _ROUND_TRIP_FACTOR, _MAX_SLOWDOWN, _ROUND_TRIP_LIFETIME = 0.15, 4, 16, 10
_UNPROVEN_INTERVAL, _MAX_UNPROVEN_TIME, _RETRANSMISSION_MARGIN = 2.5, 10, 0.6


class Path:
    """Tells a failed node from a delay that all connections share. See "Silence" in framed-protocol.md."""

    def __init__(self) -> None:
        # _proven_time is when the latest message that has an answer was sent.
        self._proven_time = self._round_trip = self._tick_share = 0.0
        self._silent_time = self._unproven_time = -_UNPROVEN_INTERVAL

    def add_answer(self, send_time: float, now: float, was_pinged: bool) -> None:
        if send_time > self._proven_time:
            self._round_trip = now - send_time if was_pinged else min(self._get_round_trip(now), now - send_time)
            self._proven_time = send_time

    def _get_round_trip(self, now: float) -> float:
        return self._round_trip if now - self._proven_time < self._round_trip + _ROUND_TRIP_LIFETIME else 0

    def take_tick(self, now: float) -> bool:
        """Reports whether this tick counts as silence."""
        self._tick_share += 1 / min(max(_ROUND_TRIP_FACTOR * self._get_round_trip(now) / _PING_DELAY, 1), _MAX_SLOWDOWN)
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
