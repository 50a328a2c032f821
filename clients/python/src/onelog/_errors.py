"""The outcomes of a call other than applied."""

from ._records import Record, create_record
from .v1 import kv_pb2 as kv

_CODE_NAMES = {number: name.removeprefix("ERROR_CODE_").lower() for name, number in kv.ErrorCode.items()}
_REASON_NAMES = {number: name.removeprefix("REFUSAL_REASON_").lower() for name, number in kv.RefusalReason.items()}


class OneLogError(Exception):
    """The base class of all outcomes other than applied."""


class ConditionFailedError(OneLogError):
    """A condition or bound did not hold, and nothing changed. The operation at index saw the record current."""

    def __init__(self, index: int, current: Record) -> None:
        super().__init__(index, current)
        self.index, self.current = index, current

    def __str__(self) -> str:
        if self.current.is_erased or self.current.is_omitted:
            return f"condition failed: operation {self.index}, whose result is omitted or erased"
        return f"condition failed: operation {self.index} found version {self.current.version}"


class RequestError(OneLogError):
    """A failure with a code, such as "overloaded", and for some codes a reason, such as "no_majority"."""

    def __init__(self, code: str, reason: str | None, message: str) -> None:
        super().__init__(code, reason, message)
        self.code, self.reason, self.message = code, reason, message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class NotAppliedError(RequestError):
    """This call changed nothing and never will."""


class UnknownOutcomeError(RequestError):
    """The write may have taken effect, or may still. Repeat it with the same idempotency key."""


def create_error(outcome: int, error: kv.Error, response: kv.Response, keys: list[str]) -> OneLogError:
    """keys has the key of each operation, or is empty if they are not known."""
    if outcome == kv.OUTCOME_CONDITION_FAILED:
        index = response.failed_index
        result = response.results[0] if response.results else kv.Result()
        return ConditionFailedError(index, create_record(keys[index] if keys else "", result))
    error_class = NotAppliedError if outcome == kv.OUTCOME_NOT_APPLIED else UnknownOutcomeError
    reason = _REASON_NAMES.get(error.reason, str(error.reason)) if error.reason else None
    return error_class(_CODE_NAMES.get(error.code, str(error.code)), reason, error.message)
