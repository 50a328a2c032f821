"""The steps of a transaction.

An operation takes at most one condition: if_absent, if_present, if_version (where 0 means absent) or if_value.
"""

from collections.abc import Sequence
from datetime import timedelta

from ._records import check_flag, encode_text
from .v1 import kv_pb2 as kv


def convert_duration(name: str, duration: timedelta) -> int:
    """Returns duration in milliseconds, rounded up."""
    if duration <= timedelta(0):
        raise ValueError(f"{name} is {duration}, expected a positive duration")
    return -(-duration // timedelta(milliseconds=1))


class Operation:
    """One step of a transaction."""

    __slots__ = ("key", "_message")

    def __init__(self, kind: kv.OperationType, key: str, ttl: timedelta | None = None) -> None:
        self.key = key
        self._message = message = kv.Operation()
        message.type, message.key = kind, encode_text(key)
        if ttl is not None:
            message.ttl_ms = convert_duration("ttl", ttl)

    def _set_condition(
        self, if_absent: bool, if_present: bool, if_version: int | None, if_value: bytes | str | None
    ) -> None:
        flag_count = check_flag("if_absent", if_absent) + check_flag("if_present", if_present)
        if flag_count + (if_version is not None) + (if_value is not None) > 1:
            raise ValueError("an operation takes at most one of if_absent, if_present, if_version and if_value")
        message = self._message
        if if_absent:
            message.condition = kv.CONDITION_ABSENT
        elif if_present:
            message.condition = kv.CONDITION_PRESENT
        elif if_version is not None:
            message.condition, message.expected_version = kv.CONDITION_VERSION, if_version
        elif if_value is not None:
            message.condition, message.expected_value = kv.CONDITION_VALUE, encode_text(if_value)


class Get(Operation):
    """Reads key. An absent key has version 0."""

    def __init__(self, key: str) -> None:
        super().__init__(kv.OPERATION_TYPE_GET, key)


class Put(Operation):
    """Sets key. With ttl, the operations of on_expiry run once, together with the record's removal."""

    def __init__(
        self, key: str, value: bytes | str, *, ttl: timedelta | None = None, on_expiry: Sequence[Operation] = (),
        if_absent: bool = False, if_present: bool = False, if_version: int | None = None,
        if_value: bytes | str | None = None,
    ) -> None:
        super().__init__(kv.OPERATION_TYPE_PUT_WITH_ON_EXPIRY if on_expiry else kv.OPERATION_TYPE_PUT, key, ttl)
        self._message.value = encode_text(value)
        self._set_condition(if_absent, if_present, if_version, if_value)
        if on_expiry:
            nested = kv.OperationList(operations=[operation._message for operation in on_expiry])
            self._message.on_expiry = nested.SerializeToString()


class Delete(Operation):
    """Removes key. Without a condition, an absent key is no error."""

    def __init__(
        self, key: str, *, if_absent: bool = False, if_present: bool = False, if_version: int | None = None,
        if_value: bytes | str | None = None,
    ) -> None:
        super().__init__(kv.OPERATION_TYPE_DELETE, key)
        self._set_condition(if_absent, if_present, if_version, if_value)


class Increment(Operation):
    """Adds delta to a counter, if the result is within min and max. An absent key counts as 0, and then gets ttl.

    With omit_result, or outside the first operation's partition key, the result has no counter and no version. The
    increment then need not wait for other transactions on its counter.
    """

    def __init__(
        self, key: str, delta: int, *, min: int | None = None, max: int | None = None, if_present: bool = False,
        ttl: timedelta | None = None, omit_result: bool = False,
    ) -> None:
        super().__init__(kv.OPERATION_TYPE_INCREMENT, key, ttl)
        message = self._message
        message.delta = delta
        if check_flag("omit_result", omit_result):
            message.omits_results = True
        if min is not None:
            message.min = min
        if max is not None:
            message.max = max
        if check_flag("if_present", if_present):
            message.condition = kv.CONDITION_PRESENT


class Check(Operation):
    """Changes nothing, and fails the transaction unless key meets the condition."""

    def __init__(
        self, key: str, *, if_absent: bool = False, if_present: bool = False, if_version: int | None = None,
        if_value: bytes | str | None = None,
    ) -> None:
        super().__init__(kv.OPERATION_TYPE_CHECK, key)
        self._set_condition(if_absent, if_present, if_version, if_value)


class Append(Operation):
    """Creates a record under prefix plus 20 digits that only grow. prefix must contain a complete partition key."""

    def __init__(
        self, prefix: str, value: bytes | str, *, ttl: timedelta | None = None, omit_result: bool = False
    ) -> None:
        super().__init__(kv.OPERATION_TYPE_APPEND, prefix, ttl)
        self._message.value, self._message.omits_results = encode_text(value), check_flag("omit_result", omit_result)
