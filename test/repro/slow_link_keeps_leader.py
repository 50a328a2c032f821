"""While a majority is healthy and connected, faults of the other replicas stop writes for at most 5 s.

Three nodes take WRITE_RATE puts of VALUE_SIZE bytes per second, with the default timeout of 5 s. The leader's outgoing peer traffic is then limited
to LINK_RATE bytes per second, which is 4% of what it needs. --control limits a follower instead.
"""
import asyncio
import logging
import os
import random
import struct
import threading
import time

from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main

HELLO_SIZE, PROXY_PORT_OFFSET = 104, 25
NODE_COUNT, LINK_RATE, WRITE_RATE, VALUE_SIZE, FAULT_DURATION_S = (int(os.environ.get(name, default)) for name, default in (
    ("NODE_COUNT", 3), ("LINK_RATE", 16_000), ("WRITE_RATE", 50), ("VALUE_SIZE", 4000), ("FAULT_DURATION_S", 16)))
logging.disable()


class ProxiedFleet(Fleet):
    limited_id, link_free_time = 0, 0.0

    def start_proxies(self) -> None:
        loop = asyncio.new_event_loop()
        for node_id in self.node_ids:
            loop.run_until_complete(asyncio.start_server(
                lambda reader, writer, node_id=node_id: self.forward_connection(node_id, reader, writer),
                "127.0.0.1", self.base_port + PROXY_PORT_OFFSET + node_id))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    def build_command(self, node_id, name=None, binary=None):
        return [*super().build_command(node_id, name, binary), "--advertise-peer-address", f"127.0.0.1:{self.base_port + PROXY_PORT_OFFSET + node_id}"]

    async def copy_bytes(self, sender_id, source, target) -> None:
        while data := await source.read(max(LINK_RATE // 200, 100) if sender_id == self.limited_id else 65536):
            if sender_id == self.limited_id:
                self.link_free_time = max(self.link_free_time, time.monotonic() - 0.01) + len(data) / LINK_RATE
                await asyncio.sleep(self.link_free_time - time.monotonic())
            target.write(data)

    async def forward_connection(self, node_id, reader, writer) -> None:
        writers = [writer]
        try:
            hello = await reader.readexactly(HELLO_SIZE)
            remote_reader, remote_writer = await asyncio.open_connection("127.0.0.1", self.base_port + 3 * node_id + 2)
            writers.append(remote_writer)
            remote_writer.write(hello)
            tasks = [asyncio.create_task(self.copy_bytes(struct.unpack_from("<Q", hello, 24)[0], reader, remote_writer)),
                     asyncio.create_task(self.copy_bytes(node_id, remote_reader, writer))]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
        except (OSError, EOFError):
            pass
        finally:
            for opened in writers:
                opened.close()

    def find_leader(self) -> int:
        return int(self.run_command("status", "--shards").stdout.rsplit("\n1 ", 1)[1].split()[0])


def main():
    with ProxiedFleet(NODE_COUNT) as fleet:
        fleet.start_proxies()
        fleet.create_cluster(shard_count=4, replica_count=NODE_COUNT)
        time.sleep(3)
        leader_id = fleet.find_leader()
        healthy_ids = [node_id for node_id in fleet.node_ids if node_id != leader_id]
        limited_id = healthy_ids.pop() if IS_CONTROL else leader_id
        success_times, value = [], os.urandom(VALUE_SIZE)

        def put_value() -> None:
            if fleet.send_request(random.choice(healthy_ids), "PUT", f"/v1/kv/k{random.randrange(100)}", value, timeout_s=8)[0] == 200:
                success_times.append(time.monotonic())

        def send_load(duration_s: float) -> None:
            start_time = time.monotonic()
            for index in range(int(duration_s * WRITE_RATE)):
                time.sleep(max(start_time + index / WRITE_RATE - time.monotonic(), 0))
                threading.Thread(target=put_value, daemon=True).start()

        send_load(3)
        require_setup(len(success_times) > 2 * WRITE_RATE and fleet.find_leader() == leader_id, "the load is not served by the first leader")
        fleet.limited_id, fault_time = limited_id, time.monotonic()
        send_load(FAULT_DURATION_S)
        times = [fault_time, *(instant for instant in sorted(success_times) if instant > fault_time), time.monotonic()]
        log_step("successes per 2 s: " + " ".join(str(sum(second <= instant - fault_time < second + 2 for instant in times[1:-1]))
                                                  for second in range(0, FAULT_DURATION_S, 2)))
        log_step("status: " + " | ".join(fleet.run_command("status").stdout.split("\n\nNODE")[0].splitlines()[3:8]))
        log_step(f"log of node {limited_id}: " + " | ".join(line[16:200] for line in fleet.read_log(limited_id).splitlines() if "WARN" in line)[:900])
        gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
        return gap_s > 5, f"no write succeeded for {gap_s:.1f} s; node {limited_id} was limited, and node {leader_id} was the leader"


run_main(main)
