"""Tests what the driver of test/conformance cannot express. That package runs it against a cluster."""

import asyncio
import itertools
import os
import pickle
import sys
import time
import unittest
from datetime import timedelta

import onelog

ENDPOINTS, TIMEOUT = os.environ["ONELOG_ENDPOINTS"], 600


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

    def test_closed_client_refuses_calls(self) -> None:
        self.client.close()
        with self.assertRaises(onelog.NotAppliedError) as caught:
            self.client.put(self.id(), "")
        self.assertEqual(pickle.loads(pickle.dumps(caught.exception)).reason, "client_closed")
        self.assertRaises(onelog.NotAppliedError, next, self.client.read_changes())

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

    async def test_close_ends_unanswered_calls(self) -> None:
        client = await onelog.AsyncClient.connect(ENDPOINTS, timeout=TIMEOUT)
        task = asyncio.create_task(client.increment(self.id(), 1))
        await asyncio.sleep(0)
        await client.close()
        with self.assertRaises(onelog.NotAppliedError):
            await task


unittest.main()
