"""The thread of the synchronous client."""

import asyncio
import concurrent.futures
import contextlib
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from ._call import Call
from ._errors import NotAppliedError
from ._router import CLOSED_ERROR, Router
from .v1 import kv_pb2 as kv

T = TypeVar("T")


class RouterThread:
    """Runs a router on an event loop of its own. Its methods are for other threads."""

    def __init__(self, connect_router: Coroutine[Any, Any, Router]) -> None:
        # The lock orders the loop's callbacks before its stop.
        self._loop, self._lock = asyncio.new_event_loop(), threading.Lock()
        self._submitted: deque[Call] = deque()
        self._is_scheduled = self._is_closed = False
        self._thread = threading.Thread(target=self._run_loop, name="onelog", daemon=True)
        self._thread.start()
        try:
            self.router = asyncio.run_coroutine_threadsafe(connect_router, self._loop).result()
        except BaseException:
            self._loop.call_soon_threadsafe(self._loop.stop)
            raise

    def _run_loop(self) -> None:
        self._loop.run_forever()
        tasks = asyncio.all_tasks(self._loop)
        for task in tasks:
            task.cancel()
        self._loop.run_until_complete(asyncio.wait(tasks) if tasks else asyncio.sleep(0))
        self._loop.run_until_complete(self._loop.shutdown_asyncgens())
        self._loop.close()

    def check_may_block(self) -> None:
        if threading.get_ident() == self._thread.ident:
            raise RuntimeError("a callback of a future may not wait for its client")

    def submit_call(self, call: Call) -> None:
        """Only the first call of a burst takes the lock, for which all threads would otherwise queue."""
        try:
            self._submitted.append(call)
            if not self._is_scheduled:
                self._schedule_calls()
        except BaseException:
            # After an interrupt, _is_scheduled may be set although the loop was not woken. No call would then start.
            self._schedule_calls()
            raise

    def _schedule_calls(self) -> None:
        self._is_scheduled = True
        with self._lock:
            if not self._is_closed:
                self._loop.call_soon_threadsafe(self._take_calls, self.router.start_call)
                return
        refusal = kv.Response(outcome=kv.OUTCOME_NOT_APPLIED, error=CLOSED_ERROR)
        self._take_calls(lambda refused: refused.on_done(refusal))

    def _take_calls(self, handle: Callable[[Call], None]) -> None:
        self._is_scheduled = False
        # After a close, several threads may get here.
        with contextlib.suppress(IndexError):
            for _ in range(len(self._submitted)):
                handle(self._submitted.popleft())

    def run_awaitable(self, create_awaitable: Callable[[], Awaitable[T]]) -> T:
        async def get_result() -> T:
            return await create_awaitable()

        self.check_may_block()
        with self._lock:
            future = None if self._is_closed else asyncio.run_coroutine_threadsafe(get_result(), self._loop)
        if future:
            try:
                with contextlib.suppress(concurrent.futures.CancelledError):
                    return future.result()
            finally:
                future.cancel()
        raise NotAppliedError("unavailable", "client_closed", CLOSED_ERROR.message)

    def close(self) -> None:
        self.check_may_block()
        with self._lock:
            if not self._is_closed:
                self._is_closed = True
                self._loop.call_soon_threadsafe(self.router.close)
                self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
