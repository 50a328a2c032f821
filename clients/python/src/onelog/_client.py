"""The asyncio client, and the synchronous client that runs the same router in a thread."""

import asyncio
import functools
import os
import ssl
import sys
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Future
from typing import Any, Concatenate, ParamSpec, TypeVar

from . import _feed, _requests
from ._call import Call, check_timeout
from ._discovery import wait_for_routing
from ._errors import OneLogError, UnknownOutcomeError
from ._feed_iterators import AsyncChangeFeed, ChangeFeed
from ._framing import get_dial_arguments
from ._process import get_process_identity
from ._requests import Plan
from ._router import Router, create_closed_error
from ._thread import RouterThread
from .v1 import feed_pb2 as feed, kv_pb2 as kv

P = ParamSpec("P")
T = TypeVar("T")


async def _connect_router(
    endpoints: str | Sequence[str], cluster_id: int | None, tls: ssl.SSLContext | None, timeout: float
) -> Router:
    addresses = [address.strip() for address in (endpoints.split(",") if isinstance(endpoints, str) else endpoints)]
    cluster_id = int(cluster_id or os.environ.get("ONELOG_CLUSTER_ID") or 0)
    check_timeout(timeout)
    for address in addresses:
        get_dial_arguments(address, tls)
    if len(addresses) != 1 and not (addresses and cluster_id):
        raise ValueError(f"got {len(addresses)} endpoints, expected one, or several and cluster_id")
    if tls:
        tls.set_alpn_protocols(["h2"])
    return Router(await wait_for_routing(addresses, cluster_id, tls, timeout), addresses, tls)


async def _copy_router(parent: Router) -> Router:
    """Returns a router with the routing of parent, and a session and connections of its own."""
    return Router(parent.copy_routing(), parent.endpoints, parent.tls)


def _bind_async(plan: Callable[P, Plan[T]]) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    @functools.wraps(plan)
    async def method(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await client._execute_plan(plan(*args, **kwargs))
    return method


def _bind_async_pages(
    plan_pages: Callable[P, Iterator[Plan[list[T]]]]
) -> Callable[Concatenate["AsyncClient", P], AsyncIterator[T]]:
    @functools.wraps(plan_pages)
    async def method(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> AsyncIterator[T]:
        for plan in plan_pages(*args, **kwargs):
            for item in await client._execute_plan(plan):
                yield item
    return method


def _bind(plan: Callable[P, Plan[T]]) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(plan)
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return client._execute_plan(plan(*args, **kwargs))
    return method


def _bind_future(plan: Callable[P, Plan[T]]) -> Callable[Concatenate["Client", P], Future[T]]:
    @functools.wraps(plan, assigned=())
    def submit(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """Starts a transaction without waiting for it. The future's callbacks must not block."""
        return client._submit_plan(plan(*args, **kwargs))
    return submit


def _bind_pages(plan_pages: Callable[P, Iterator[Plan[list[T]]]]) -> Callable[Concatenate["Client", P], Iterator[T]]:
    @functools.wraps(plan_pages)
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        for plan in plan_pages(*args, **kwargs):
            yield from client._execute_plan(plan)
    return method


def _bind_async_feed(
    create_request: Callable[P, feed.ChangesRequest]
) -> Callable[Concatenate["AsyncClient", P], AsyncChangeFeed]:
    @functools.wraps(create_request)
    def method(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> AsyncChangeFeed:
        return AsyncChangeFeed(client._get_router, create_request(*args, **kwargs), client._timeout)
    return method


def _bind_feed(create_request: Callable[P, feed.ChangesRequest]) -> Callable[Concatenate["Client", P], ChangeFeed]:
    @functools.wraps(create_request)
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> ChangeFeed:
        return ChangeFeed(client._get_thread, create_request(*args, **kwargs), client._timeout)
    return method


class AsyncClient:
    """A connection to one cluster, for one event loop in one process. A cancelled write has an unknown outcome."""

    def __init__(self, router: Router, timeout: float) -> None:
        """Use connect."""
        self._router, self._timeout, self._process_identity = router, timeout, get_process_identity()

    @classmethod
    async def connect(
        cls, endpoints: str | Sequence[str], *, cluster_id: int | None = None, tls: ssl.SSLContext | None = None,
        timeout: float = 30,
    ) -> "AsyncClient":
        """Takes the arguments of Client.connect."""
        return cls(await _connect_router(endpoints, cluster_id, tls, timeout), timeout)

    async def close(self) -> None:
        """Ends all unanswered calls, as not applied or unknown, and closes the connections."""
        # The sockets that a child process has inherited are its parent's.
        if self._process_identity == get_process_identity():
            self._router.close()
        await asyncio.sleep(0)

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _get_router(self) -> Router:
        if self._process_identity != get_process_identity():
            raise RuntimeError("the client belongs to another process: connect a new one after a fork")
        return self._router

    async def _execute_plan(self, plan: Plan[T]) -> T:
        request, timeout, decode = plan
        future: asyncio.Future[kv.Response] = self._get_router().loop.create_future()
        if asyncio.get_running_loop() is not self._router.loop:
            raise RuntimeError("the client belongs to another event loop")

        def set_response(response: kv.Response) -> None:
            if not future.done():
                future.set_result(response)

        call = Call(request, self._timeout if timeout is None else timeout, set_response)
        self._router.start_call(call)
        try:
            return decode(await future)
        except asyncio.CancelledError:
            self._router.cancel_call(call)
            raise

    get = _bind_async(_requests.get)
    put = _bind_async(_requests.put)
    delete = _bind_async(_requests.delete)
    increment = _bind_async(_requests.increment)
    append = _bind_async(_requests.append)
    erase = _bind_async(_requests.erase)
    transact = _bind_async(_requests.transact)
    resolve = _bind_async(_requests.resolve)
    scan = _bind_async_pages(_requests.scan)
    read_changes = _bind_async_feed(_feed.create_request)


class Client:
    """A connection to one cluster. Share one among all threads. After a fork, it connects again."""

    def __init__(self, thread: RouterThread, timeout: float) -> None:
        """Use connect."""
        # Each process needs its own thread, sockets and session. The last item is that of the nearest ancestor.
        self._threads, self._timeout = {get_process_identity(): thread}, timeout

    @classmethod
    def connect(
        cls, endpoints: str | Sequence[str], *, cluster_id: int | None = None, tls: ssl.SSLContext | None = None,
        timeout: float = 30,
    ) -> "Client":
        """Fetches the cluster's routing, or raises ConnectionError.

        endpoints has the client addresses of some nodes, as a sequence or separated by commas. Several require
        cluster_id, which defaults to the environment variable ONELOG_CLUSTER_ID. tls has the cluster's CA and the
        client's certificate. timeout, in seconds, bounds this call, and is the default for all others.
        """
        return cls(RouterThread(_connect_router(endpoints, cluster_id, tls, timeout)), timeout)

    def close(self) -> None:
        """Ends all unanswered calls, as not applied or unknown, and closes the connections."""
        if thread := self._threads.get(get_process_identity()):
            thread.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _get_thread(self) -> RouterThread:
        identity = get_process_identity()
        if identity not in self._threads:
            if sys.is_finalizing():
                raise create_closed_error()
            thread = RouterThread(_copy_router(list(self._threads.values())[-1].router))
            if self._threads.setdefault(identity, thread) is not thread:
                thread.close()
        return self._threads[identity]

    def _execute_plan(self, plan: Plan[T]) -> T:
        request, timeout, decode = plan
        responses, is_done = [], threading.Lock()
        is_done.acquire()

        def set_response(response: kv.Response) -> None:
            responses.append(response)
            is_done.release()

        thread = self._get_thread()
        thread.check_may_block()
        call = Call(request, self._timeout if timeout is None else timeout, set_response)
        thread.submit_call(call)
        if not thread.wait_for_release(is_done):
            raise create_closed_error() if call.is_read else UnknownOutcomeError(
                "unavailable", "client_closed", "the client's thread has ended during the call")
        return decode(responses[0])

    def _submit_plan(self, plan: Plan[T]) -> Future[T]:
        request, timeout, decode = plan
        future: Future[T] = Future()
        future.set_running_or_notify_cancel()

        def set_response(response: kv.Response) -> None:
            try:
                future.set_result(decode(response))
            except OneLogError as error:
                future.set_exception(error)

        self._get_thread().submit_call(Call(request, self._timeout if timeout is None else timeout, set_response))
        return future

    get = _bind(_requests.get)
    put = _bind(_requests.put)
    delete = _bind(_requests.delete)
    increment = _bind(_requests.increment)
    append = _bind(_requests.append)
    erase = _bind(_requests.erase)
    transact = _bind(_requests.transact)
    submit = _bind_future(_requests.transact)
    resolve = _bind(_requests.resolve)
    scan = _bind_pages(_requests.scan)
    read_changes = _bind_feed(_feed.create_request)
