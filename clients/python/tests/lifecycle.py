"""Tests what the driver of test/conformance cannot express. That package runs it against a cluster."""

import asyncio
import itertools
import os
import pickle
import signal
import socket
import subprocess
import sys
import time
import unittest
from datetime import timedelta
from unittest import mock

import onelog
from onelog._call import Call
from onelog._path import Path
from onelog._router import Router
from onelog.v1 import kv_pb2 as kv

ENDPOINTS, TIMEOUT = os.environ["ONELOG_ENDPOINTS"], 600


def list_keys(batch: onelog.ChangeBatch) -> list[str]:
    return [change.key for change_set in batch.change_sets for change in change_set.changes]


def read_first_key(batches: onelog.ChangeFeed) -> str:
    return next(key for batch in batches for key in list_keys(batch))


async def receive_first_key(batches: onelog.AsyncChangeFeed) -> str:
    while not (keys := list_keys(await anext(batches))):
        pass
    return keys[0]


def run_program(source: str) -> subprocess.CompletedProcess[str]:
    """source can use the variable client, and ends without closing it."""
    prologue = f"import asyncio, os, signal, sys, threading, onelog\nclient = onelog.Client.connect({ENDPOINTS!r})\n"
    return subprocess.run([sys.executable, "-c", prologue + source], capture_output=True, text=True, timeout=120)


class ProcessTest(unittest.TestCase):
    def expect_output(self, expected: str, source: str) -> None:
        result = run_program(source)
        self.assertEqual((result.stdout, result.returncode), (expected, 0), result.stderr)

    def test_program_with_an_open_feed_exits(self) -> None:
        self.expect_output("", "batches = client.read_changes()\nnext(batches)")

    def test_call_during_finalization_is_refused(self) -> None:
        self.expect_output("client_closed\n", """
class Finalizer:
    def __del__(self, client=client, error_class=onelog.NotAppliedError, write=os.write):
        try:
            client.get("a")
        except error_class as error:
            write(1, error.reason.encode() + b"\\n")
        client.close()
sys.modules["finalizer"] = Finalizer()
""")

    def test_host_name_is_resolved_after_the_main_thread(self) -> None:
        self.expect_output("None\n", f"""
def read_key():
    threading.main_thread().join()
    print(onelog.Client.connect("localhost:{ENDPOINTS.split(":")[1]}").get("absent"))
threading.Thread(target=read_key).start()
""")

    def test_async_client_refuses_a_child_process(self) -> None:
        self.expect_output("RuntimeError\n", f"""
loop = asyncio.new_event_loop()
client = loop.run_until_complete(onelog.AsyncClient.connect({ENDPOINTS!r}))
if os.fork() == 0:
    try:
        loop.run_until_complete(client.put("a", ""))
    except Exception as error:
        print(type(error).__name__, flush=True)
    os._exit(0)
os.wait()
""")


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(onelog.Client.connect(ENDPOINTS, timeout=TIMEOUT))

    def test_child_process_has_its_own_session(self) -> None:
        self.client.increment(self.id(), 1)
        child_id = os.fork()
        if child_id == 0:
            try:
                os._exit(self.client.increment(self.id(), 10).counter)
            finally:
                os._exit(0)
        self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]), 11)
        self.assertEqual(self.client.increment(self.id(), 100).counter, 111)

    def test_feed_has_a_write_that_precedes_its_first_iteration(self) -> None:
        batches = self.client.read_changes(self.id())
        self.client.put(self.id() + "{a}first", "")
        next(batches)
        self.client.put(self.id() + "{a}second", "")
        self.assertEqual(read_first_key(batches), self.id() + "{a}first")
        batches.close()
        self.assertRaises(onelog.NotAppliedError, next, batches)

    def test_feed_continues_after_an_interrupt(self) -> None:
        batches = self.client.read_changes(self.id())
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            read_first_key(batches)
        self.client.put(self.id(), "")
        self.assertEqual(read_first_key(batches), self.id())

    def test_feed_continues_in_a_child_process_and_its_parent(self) -> None:
        batches = self.client.read_changes(self.id())
        self.client.put(self.id(), "")
        if (child_id := os.fork()) == 0:
            try:
                signal.signal(signal.SIGALRM, signal.SIG_DFL)
                signal.alarm(120)
                os._exit(read_first_key(batches) != self.id())
            finally:
                os._exit(2)
        self.assertEqual(os.waitpid(child_id, 0)[1], 0)
        self.assertEqual(read_first_key(batches), self.id())

    def test_close_in_any_function_of_a_call_ends_it(self) -> None:
        def close_client(*_: object) -> None:
            if next(function_indexes) == closing_index:
                client.close()

        for closing_index in itertools.count():
            client, function_indexes = onelog.Client.connect(ENDPOINTS, timeout=TIMEOUT), itertools.count()
            try:
                sys.settrace(close_client)
                client.get(self.id())
            except onelog.NotAppliedError as error:
                self.assertEqual(error.reason, "client_closed")
            finally:
                sys.settrace(None)
                client.close()
            if next(function_indexes) <= closing_index:
                break

    def test_closed_client_refuses_calls(self) -> None:
        self.client.close()
        with self.assertRaises(onelog.NotAppliedError) as caught:
            self.client.put(self.id(), "")
        self.assertEqual(pickle.loads(pickle.dumps(caught.exception)).reason, "client_closed")
        self.assertRaises(onelog.NotAppliedError, self.client.read_changes)

    def test_submitted_calls_have_their_own_outcomes(self) -> None:
        futures = [self.client.submit([onelog.Increment(self.id(), 1, max=60)]) for _ in range(100)]
        counters = [future.result()[0].counter for future in futures if not future.exception()]
        self.assertEqual(sorted(counters), list(range(1, 61)))
        self.assertEqual(sum(isinstance(future.exception(), onelog.ConditionFailedError) for future in futures), 40)

    def test_interrupt_in_any_function_leaves_the_client_usable(self) -> None:
        def interrupt_function(*_: object) -> None:
            if next(function_indexes) == interrupted_index:
                raise KeyboardInterrupt

        for interrupted_index in itertools.count():
            # An idle event loop has no timer, so it runs only if a call wakes it.
            time.sleep(0.03)
            function_indexes = itertools.count()
            try:
                sys.settrace(interrupt_function)
                self.client.get(self.id())
                break
            except KeyboardInterrupt:
                pass
            finally:
                sys.settrace(None)
            self.client.submit([onelog.Get(self.id())]).result(60)
        self.assertGreater(interrupted_index, 0)

    def test_invalid_arguments_are_refused(self) -> None:
        self.assertRaises(ValueError, self.client.increment, "a", 2**63)
        self.assertRaises(TypeError, self.client.increment, "a", 1.5)
        self.assertRaises(ValueError, self.client.put, "a", "", ttl=timedelta(0))
        self.assertRaises(ValueError, self.client.put, "a", "", if_absent=True, if_version=0)
        self.assertRaises(ValueError, self.client.get, "a", timeout=0)
        self.assertRaises(TypeError, self.client.put, "a", "", if_present=7)
        self.assertRaises(TypeError, self.client.increment, "a", 1, omit_result="false")
        self.assertRaises(TypeError, self.client.read_changes, None)
        self.assertRaises(ValueError, onelog.Client.connect, "http://127.0.0.1:7401")

    def test_binary_key_survives_a_scan(self) -> None:
        self.client.put("{binary}\udcff", "v")
        self.assertEqual([record.key for record in self.client.scan("{binary}")], ["{binary}\udcff"])


class AsyncClientTest(unittest.IsolatedAsyncioTestCase):
    async def test_cancelled_write_is_not_sent(self) -> None:
        async with await onelog.AsyncClient.connect(ENDPOINTS, timeout=TIMEOUT) as client:
            # The first call of a client waits for its connection.
            task = asyncio.create_task(client.increment(self.id(), 1))
            await asyncio.sleep(0)
            task.cancel()
            self.assertEqual((await client.increment(self.id(), 10)).counter, 10)

    async def test_feed_has_a_write_that_precedes_its_first_batch(self) -> None:
        async with await onelog.AsyncClient.connect(ENDPOINTS, timeout=TIMEOUT) as client:
            await client.get("connected")
            for is_awaited in (False, True):
                batches = await client.read_changes(self.id()) if is_awaited else client.read_changes(self.id())
                first_batch = asyncio.ensure_future(anext(batches))
                await client.put(self.id() + "{a}first", "")
                await first_batch
                await client.put(self.id() + "{a}second", "")
                self.assertEqual(await receive_first_key(batches), self.id() + "{a}first")
                await batches.aclose()

    async def test_feed_loses_no_batch_at_any_cancellation(self) -> None:
        async def collect_keys() -> None:
            async for batch in batches:
                keys.extend(list_keys(batch))

        async with await onelog.AsyncClient.connect(ENDPOINTS, timeout=TIMEOUT) as client:
            batches, keys = await client.read_changes(self.id()), list[str]()
            expected = [f"{self.id()}/{{a}}/{index}" for index in range(20)]
            for key in expected:
                await client.put(key, "")
            for step_count in itertools.cycle(range(1, 10)):
                task = asyncio.create_task(collect_keys())
                for _ in range(step_count):
                    await asyncio.sleep(0)
                task.cancel()
                with self.assertRaises(asyncio.CancelledError):
                    await task
                if expected[-1] in keys:
                    break
            self.assertEqual(keys, expected)

    async def test_close_ends_unanswered_calls(self) -> None:
        client = await onelog.AsyncClient.connect(ENDPOINTS, timeout=TIMEOUT)
        task = asyncio.create_task(client.increment(self.id(), 1))
        await asyncio.sleep(0)
        await client.close()
        with self.assertRaises(onelog.NotAppliedError):
            await task


class RouterTest(unittest.IsolatedAsyncioTestCase):
    async def test_ticks_visit_few_calls_of_a_leaderless_shard(self) -> None:
        call_count, routing, responses = 5000, kv.Routing(), list[kv.Response]()
        with socket.socket() as refusing_socket:
            refusing_socket.bind(("127.0.0.1", 0))
            routing.nodes.add(id=1, client_address=f"127.0.0.1:{refusing_socket.getsockname()[1]}")
            routing.shards.add(node_ids=[1])
            router = Router(routing, [], None)
            self.addCleanup(router.close)
            request = kv.Request(operations=[kv.Operation(type=kv.OPERATION_TYPE_GET, key=b"a")])
            router.start_call(Call(request, TIMEOUT, responses.append))
            while not router._shards[0].is_leaderless:
                await asyncio.sleep(0.01)
            for timeout in [TIMEOUT] * call_count + [0.1]:
                router.start_call(Call(request, timeout, responses.append))
            with mock.patch.object(router, "_send_attempt", wraps=router._send_attempt) as send_attempt:
                while not responses:
                    await asyncio.sleep(0.01)
        self.assertEqual([response.error.code for response in responses], [kv.ERROR_CODE_TIMEOUT])
        self.assertLess(send_attempt.call_count, call_count)


class PathTest(unittest.TestCase):
    def test_only_a_late_majority_slows_the_count_of_silence(self) -> None:
        for late_count, expected_tick_count in ((2, 32), (3, 2)):
            path = Path()
            for node_id in range(5):
                send_time = 100 if node_id < late_count else 101
                path.add_answer(node_id, send_time, send_time, 101)
            self.assertEqual(sum(path.take_tick(101) for _ in range(32)), expected_tick_count)


unittest.main()
