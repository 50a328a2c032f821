"""The thread of the synchronous client."""

import asyncio
import concurrent.futures
import contextlib
import sys
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from ._call import Call
from ._process import get_process_identity
from ._router import CLOSED_ERROR, Router, create_closed_error
from .v1 import kv_pb2 as kv

T = TypeVar("T")

# A thread that waits for the router's thread checks at this interval, in seconds, that it still runs.
_LIVENESS_INTERVAL = 0.5


class _DaemonExecutor(concurrent.futures.ThreadPoolExecutor):
    """Resolves host names. The base class takes no work once the main thread has returned."""

    def submit(self, function: Callable[..., T], /, *args: Any, **kwargs: Any) -> concurrent.futures.Future[T]:
        future: concurrent.futures.Future[T] = concurrent.futures.Future()

        def run_function() -> None:
            try:
                future.set_result(function(*args, **kwargs))
            except Exception as error:
                future.set_exception(error)

        future.set_running_or_notify_cancel()
        threading.Thread(target=run_function, name="onelog-resolver", daemon=True).start()
        return future


class RouterThread:
    """Runs a router on an event loop of its own. Its methods are for other threads, and for their signal handlers.

    Invariants:
    - No method holds a lock, so a signal handler can interrupt any of them and call another.
    - Every wait for the thread ends once the thread cannot run: after a close, a fork or the interpreter's end.
    - A submitted call is taken exactly once: by the loop, or by a submitter that finds the client closed.
    """

    def __init__(self, create_router: Coroutine[Any, Any, Router]) -> None:
        self._loop, self._process_identity = asyncio.new_event_loop(), get_process_identity()
        self._loop.set_default_executor(_DaemonExecutor())
        self._submitted: deque[Call] = deque()
        self._is_scheduled = self._is_closed = False
        self._thread = threading.Thread(target=self._run_loop, name="onelog", daemon=True)
        self._thread.start()
        try:
            self.router = self.run_coroutine(create_router)
        except BaseException:
            self.schedule_callback(self._loop.stop)
            raise

    def _run_loop(self) -> None:
        self._loop.run_forever()
        tasks = asyncio.all_tasks(self._loop)
        for task in tasks:
            task.cancel()
        self._loop.run_until_complete(asyncio.wait(tasks) if tasks else asyncio.sleep(0))
        self._loop.run_until_complete(self._loop.shutdown_asyncgens())
        self._loop.close()

    def _can_run(self) -> bool:
        return self._process_identity == get_process_identity() and not sys.is_finalizing()

    def check_may_block(self) -> None:
        if threading.get_ident() == self._thread.ident:
            raise RuntimeError("a callback of a future may not wait for its client")

    def wait_for_release(self, lock: threading.Lock) -> bool:
        """Reports whether the router's thread has released lock. Otherwise it never will."""
        while not lock.acquire(True, _LIVENESS_INTERVAL):
            if not self._can_run() or self._loop.is_closed():
                return lock.acquire(False)
        return True

    def schedule_callback(self, callback: Callable[[], object]) -> bool:
        """Returns False if the loop has ended. It may also end before it runs callback."""
        # A closed loop raises RuntimeError.
        with contextlib.suppress(RuntimeError):
            if self._can_run():
                self._loop.call_soon_threadsafe(callback)
                return True
        return False

    def submit_call(self, call: Call) -> None:
        """Only the first call of a burst wakes the loop."""
        try:
            self._submitted.append(call)
            if not self._is_scheduled or sys.is_finalizing():
                self._schedule_calls()
        except BaseException:
            # After an interrupt, _is_scheduled may be set although the loop was not woken. No call would then start.
            self._schedule_calls()
            raise

    def _schedule_calls(self) -> None:
        self._is_scheduled = True
        if not self.schedule_callback(self._start_calls) or self._is_closed:
            refusal = kv.Response(outcome=kv.OUTCOME_NOT_APPLIED, error=CLOSED_ERROR)
            self._take_calls(lambda refused: refused.on_done(refusal))

    def _start_calls(self) -> None:
        self._take_calls(self.router.start_call)

    def _take_calls(self, handle: Callable[[Call], None]) -> None:
        self._is_scheduled = False
        # After a close, several threads may get here.
        with contextlib.suppress(IndexError):
            for _ in range(len(self._submitted)):
                handle(self._submitted.popleft())

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Raises NotAppliedError if the thread ends first. An interrupt cancels coroutine."""
        tasks: list[asyncio.Task[T]] = []
        is_done = threading.Lock()
        is_done.acquire()

        def start_task() -> None:
            tasks.append(self._loop.create_task(coroutine))
            tasks[0].add_done_callback(lambda _: is_done.release())

        try:
            self.check_may_block()
            if self.schedule_callback(start_task) and self.wait_for_release(is_done) and not tasks[0].cancelled():
                return tasks[0].result()
            raise create_closed_error()
        except BaseException:
            if not self.schedule_callback(lambda: tasks[0].cancel() if tasks else coroutine.close()) and not tasks:
                coroutine.close()
            raise

    def _stop_loop(self) -> None:
        self.router.close()
        self._start_calls()
        self._loop.stop()

    def close(self) -> None:
        self.check_may_block()
        if not self._is_closed:
            self._is_closed = True
            self.schedule_callback(self._stop_loop)
        if self._can_run():
            # The code that a signal handler has interrupted may hold a lock that the thread needs, such as a future's.
            self._thread.join(2 * _LIVENESS_INTERVAL)
