"""A node that its clients and peers can reach reports no fault of its client address.

Three nodes use TLS. A TCP proxy gives the client and peer ports of the last one a round trip time of ROUND_TRIP_S, and delays each new
connection by that time, as its TCP handshake would. --control uses 150 ms.
"""
import asyncio
import contextlib
import logging
import subprocess
import threading
import time

from known_fleet import IS_CONTROL, Fleet, poll_until, run_main

DISTANT_ID, PROXY_HOST, ROUND_TRIP_S = 3, "127.0.0.2", 0.15 if IS_CONTROL else 0.28
logging.disable()


class DistantFleet(Fleet):
    delay_s = 0.0

    def build_tls_flags(self, name: str) -> list[str]:
        return ["--tls-ca", self.get_path("certs/ca.crt"), "--tls-cert", self.get_path(f"certs/{name}.crt"), "--tls-key", self.get_path(f"certs/{name}.key")]

    def create_certificates(self) -> None:
        node_arguments = [["node", f"node{node_id}", "--host", "127.0.0.1", "--host", PROXY_HOST] for node_id in self.node_ids]
        for arguments in (["ca"], ["admin", "operator"], *node_arguments):
            subprocess.run([self.binary, "cert", *arguments], cwd=self.directory, check=True, capture_output=True)
        self.command_flags = self.build_tls_flags("operator")

    def build_command(self, node_id: int, name: str | None = None, binary: str | None = None) -> list[str]:
        proxy_flags = ["--advertise-host", PROXY_HOST] if node_id == DISTANT_ID else []
        return [*super().build_command(node_id, name, binary), *self.build_tls_flags(f"node{node_id}"), *proxy_flags]

    def start_proxy(self) -> None:
        loop = asyncio.new_event_loop()
        for offset in (0, 2):
            loop.run_until_complete(asyncio.start_server(self.forward_connection, PROXY_HOST, self.base_port + 3 * DISTANT_ID + offset))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def copy_bytes(self, source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await source.read(65536):
                loop.call_later(self.delay_s, target.write, data)
        loop.call_later(self.delay_s, target.close)

    async def forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(2 * self.delay_s)
        try:
            remote_reader, remote_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1])
        except OSError:
            writer.close()
            return
        await asyncio.gather(self.copy_bytes(reader, remote_writer), self.copy_bytes(remote_reader, writer))


def main() -> tuple[bool, str]:
    with DistantFleet(3) as fleet:
        fleet.create_certificates()
        fleet.start_proxy()
        fleet.create_cluster(replica_count=3)
        fleet.delay_s, start_time = ROUND_TRIP_S / 2, time.monotonic()
        has_fault = poll_until(lambda: "no peer reaches this node's client address" in fleet.read_log(DISTANT_ID), 30)
        return bool(has_fault), f"node {DISTANT_ID} reports {'a' if has_fault else 'no'} fault of its client address after {time.monotonic() - start_time:.0f} s"


run_main(main)
