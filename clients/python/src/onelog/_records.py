"""Records, and the encoding of their keys."""

from datetime import datetime, timedelta, timezone
from typing import NamedTuple

from .v1 import kv_pb2 as kv

_EPOCH = datetime.fromtimestamp(0, timezone.utc)


class Record(NamedTuple):
    """The result of one operation, or one record of a scan."""

    key: str
    """After an append, the new record's key. Bytes that are not UTF-8 are surrogate escapes, as in file names."""
    value: bytes
    """Set by a get or scan."""
    counter: int
    """Set by an increment."""
    version: int
    """Grows with each change of the key. 0 means absent, unless is_erased or is_omitted is set."""
    expires_at: datetime | None
    """Set by a get or scan of a record with a TTL."""
    is_erased: bool
    """Set instead of the fields above, in the repeat of a write whose partition was erased since."""
    is_omitted: bool = False
    """Set instead of them if the operation has returned nothing of its record, as with omit_result."""


def encode_text(text: str | bytes) -> bytes:
    if isinstance(text, str):
        return text.encode("utf-8", "surrogateescape")
    if not isinstance(text, bytes):
        raise TypeError(f"got a value of the type {type(text).__name__}, expected str or bytes")
    return text


def check_flag(name: str, flag: bool) -> bool:
    if flag is not True and flag is not False:
        raise TypeError(f"{name} is {flag!r}, expected True or False")
    return flag


def decode_text(encoded: bytes) -> str:
    return encoded.decode("utf-8", "surrogateescape")


def convert_time(unix_ms: int) -> datetime:
    return _EPOCH + timedelta(milliseconds=unix_ms)


def create_record(key: str, result: kv.Result) -> Record:
    """The result's own key, if it has one, replaces key."""
    own_key, expires_at_ms = result.key, result.expires_at_ms
    expires_at = convert_time(expires_at_ms) if expires_at_ms else None
    key = decode_text(own_key) if own_key else key
    return Record(key, result.value, result.counter, result.version, expires_at, result.is_erased, result.is_omitted)
