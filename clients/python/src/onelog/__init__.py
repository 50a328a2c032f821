"""The client of OneLog.

A client sends each request to its shard's leader, batches concurrent calls, and gives every write an identity, so
that it can retry through timeouts, elections and restarts without applying a write twice.

A write returns its result, or raises ConditionFailedError, NotAppliedError or UnknownOutcomeError.
"""

from ._client import AsyncClient, Client
from ._errors import ConditionFailedError, NotAppliedError, OneLogError, RequestError, UnknownOutcomeError
from ._feed import Change, ChangeBatch, ChangeSet
from ._feed_iterators import AsyncChangeFeed, ChangeFeed
from ._operations import Append, Check, Delete, Get, Increment, Operation, Put
from ._records import Record
from ._requests import Consistency, Resolution

__all__ = [
    "Append", "AsyncChangeFeed", "AsyncClient", "Change", "ChangeBatch", "ChangeFeed", "ChangeSet", "Check", "Client",
    "ConditionFailedError", "Consistency", "Delete", "Get", "Increment", "NotAppliedError", "OneLogError", "Operation",
    "Put", "Record", "RequestError", "Resolution", "UnknownOutcomeError",
]
