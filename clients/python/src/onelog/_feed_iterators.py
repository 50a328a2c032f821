"""The iterators over a feed. They end only with an exception, and continue after an interrupt or a cancellation."""

import contextlib
import copy
import weakref
from collections.abc import AsyncIterator, Callable, Generator, Iterator
from typing import Any

from ._feed import ChangeBatch, FeedReader, has_position
from ._process import get_process_identity
from ._router import Router, create_closed_error
from ._thread import RouterThread
from .v1 import feed_pb2 as feed


class ChangeFeed(Iterator[ChangeBatch]):
    """The feed of a Client, for one thread at a time. In a child process, it continues on a connection of its own."""

    def __init__(self, get_thread: Callable[[], RouterThread], request: feed.ChangesRequest, timeout: float) -> None:
        """Use Client.read_changes."""
        self._get_thread, self._request, self._timeout = get_thread, request, timeout
        self._previous: ChangeBatch | None = None
        self._is_closed = False
        self._open_reader(get_thread())
        if not has_position(request):
            try:
                request.cursor = self._thread.run_coroutine(self._reader.wait_for_batch(None)).cursor
            except BaseException:
                self.close()
                raise

    def _open_reader(self, thread: RouterThread) -> None:
        if self._previous:
            self._request.cursor = self._previous.cursor
        self._thread, self._reader = thread, FeedReader(thread.router, copy.copy(self._request), self._timeout)
        self._close_reader = weakref.finalize(self, thread.schedule_callback, self._reader.close)
        # Other threads may still read the feed when the main thread returns.
        self._close_reader.atexit = False

    def __next__(self) -> ChangeBatch:
        if self._is_closed:
            raise create_closed_error()
        if (thread := self._get_thread()) is not self._thread:
            self._open_reader(thread)
        self._previous = thread.run_coroutine(self._reader.wait_for_batch(self._previous))
        return self._previous

    def close(self) -> None:
        """Closes the feed's connection. Any thread may call it."""
        self._is_closed = True
        self._close_reader()


def _schedule_close(router: Router, reader: FeedReader, process_identity: tuple[int, int]) -> None:
    # A closed loop raises RuntimeError.
    with contextlib.suppress(RuntimeError):
        if process_identity == get_process_identity():
            router.loop.call_soon_threadsafe(reader.close)


class AsyncChangeFeed(AsyncIterator[ChangeBatch]):
    """The feed of an AsyncClient, for one task at a time. Awaiting it returns it once it has its position.

    Unless it is awaited, the client delays its calls for the feed's prefix until then, which the feed could miss.
    """

    def __init__(self, get_router: Callable[[], Router], request: feed.ChangesRequest, timeout: float) -> None:
        """Use AsyncClient.read_changes."""
        router = get_router()
        self._get_router, self._reader = get_router, FeedReader(router, request, timeout)
        self._previous: ChangeBatch | None = None
        self._needs_position, self._is_reading = not has_position(request), False
        self._close_reader = weakref.finalize(self, _schedule_close, router, self._reader, get_process_identity())
        self._close_reader.atexit = False
        if self._needs_position:
            reader = self._reader
            router.starting_feeds[reader] = request.prefix
            reader.start_batch().add_done_callback(lambda _: router.starting_feeds.pop(reader, None))

    async def _wait_for_batch(self) -> ChangeBatch:
        self._get_router()
        if self._is_reading:
            raise RuntimeError("another task is waiting for this feed")
        self._is_reading = True
        try:
            batch = await self._reader.wait_for_batch(self._previous)
        finally:
            self._is_reading = False
        self._needs_position = False
        return batch

    def __await__(self) -> Generator[Any, None, "AsyncChangeFeed"]:
        if self._needs_position:
            self._get_router().starting_feeds.pop(self._reader, None)
            yield from self._wait_for_batch().__await__()
        return self

    async def __anext__(self) -> ChangeBatch:
        self._previous = await self._wait_for_batch()
        return self._previous

    async def aclose(self) -> None:
        """Closes the feed's connection."""
        self._get_router()
        self._reader.close()
