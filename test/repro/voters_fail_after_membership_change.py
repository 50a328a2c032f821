"""Promise: a shard serves while a majority of its voters runs (docs/reference/known-issues.md; journal/missed-removal.md).

Five nodes. One follower is down while another is rebuilt on an empty disk. The two remaining followers are killed as soon as the leader
has promoted the rebuilt replica, and the first one restarts. Expected: the three running voters answer a read.
Proxies delay the peer traffic by 100 ms, which lengthens the interval between the promotion and its absence entry.

--control kills the two followers 3 s after the promotion.
"""
import asyncio
import json
import threading
import time

from cluster import format_path
from leads_fleet import Fleet, Node, poll_until, require_setup, reserve_port, run_main

DELAY_S, OBSERVATION_S = 0.1, 20


class DelayedFleet(Fleet):
    """Each node advertises the address of a proxy as its peer address."""

    delay_s = 0.0

    def __enter__(self) -> "DelayedFleet":
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        return super().__enter__()

    async def copy_stream(self, reader, writer) -> None:
        chunks = asyncio.Queue()

        async def write_chunks() -> None:
            while True:
                due_time, chunk = await chunks.get()
                await asyncio.sleep(due_time - time.monotonic())
                if not chunk or writer.is_closing():
                    return writer.close()
                writer.write(chunk)

        task, chunk = asyncio.create_task(write_chunks()), b"-"
        while chunk:
            try:
                chunk = await reader.read(65536)
            except OSError:
                chunk = b""
            chunks.put_nowait((time.monotonic() + self.delay_s, chunk))
        await task

    def create_node(self, number: int) -> Node:
        node, proxy_port = super().create_node(number), reserve_port()
        node.flags = [*node.flags, "--advertise-peer-address", f"127.0.0.1:{proxy_port}"]

        async def forward_connection(reader, writer) -> None:
            try:
                node_reader, node_writer = await asyncio.open_connection(*node.peer_address.split(":"))
            except OSError:
                return writer.close()
            await asyncio.gather(self.copy_stream(reader, node_writer), self.copy_stream(node_reader, writer))

        asyncio.run_coroutine_threadsafe(asyncio.start_server(forward_connection, "127.0.0.1", proxy_port), self.loop).result()
        return node


def main(is_control: bool) -> int:
    with DelayedFleet(5) as fleet:
        fleet.initialize_cluster(1, 5)
        require_setup(fleet.send_until_definite("PUT", format_path("kv", "key"), "1")[0] == 200, "the put failed")
        time.sleep(2)
        controller_id, leader_id = (shard["leader_node_id"] for shard in fleet.get_status()["shards"])
        follower_ids = sorted(set(range(1, 6)) - {leader_id}, key=lambda node_id: node_id != controller_id)
        *killed_ids, rebuilt_id, outdated_id = follower_ids
        leader, rebuilt, outdated = (fleet.nodes[node_id - 1] for node_id in (leader_id, rebuilt_id, outdated_id))
        outdated.stop_process()
        rebuilt.erase_disk()
        fleet.delay_s = DELAY_S
        time.sleep(2)
        fleet.start_nodes([rebuilt])

        def get_shard() -> dict:
            return json.loads(fleet.run_command("status", "--json", "--shards").stdout)["shards"][1]

        require_setup(poll_until(lambda: rebuilt_id in get_shard().get("learners", []), 30, 0), "the leader added no learner")
        require_setup(poll_until(lambda: rebuilt_id not in get_shard().get("learners", []), 30, 0), "the leader promoted no learner")
        time.sleep(3 if is_control else 0)
        for node_id in killed_ids:
            fleet.nodes[node_id - 1].stop_process()
        time.sleep(2)
        fleet.delay_s = 0
        fleet.start_nodes([outdated])

        def is_readable() -> bool:
            return leader.send_request("GET", format_path("kv", "key") + "?timeout=1s")[:2] == (200, b"1")

        is_available = poll_until(is_readable, OBSERVATION_S)
        if not is_available:
            status = fleet.get_status()
            waiting = [replica for replica in status.get("waiting_replicas", []) if replica["shard_id"] == 1]
            print(status["shards"][1], waiting)
            require_setup(len(status["shards"][1]["voters"]) == 5 and [replica["node_id"] for replica in waiting] == [outdated_id], "the outage has another cause")
            fleet.start_nodes([fleet.nodes[killed_ids[0] - 1]])
            require_setup(poll_until(is_readable, OBSERVATION_S), "a fourth voter did not end the outage")
    print(f"expected: three of five voters answer a read within {OBSERVATION_S} s; got: {'the value' if is_available else 'no answer until a fourth started'}")
    return int(not is_available)


run_main(main)
