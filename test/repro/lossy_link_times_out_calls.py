#!/usr/bin/env python3
"""Calls time out on a client's link that lacks capacity and drops packets, although larger batches would fit.

40 Go clients send 1,000 writes/s to five nodes, through a queue of 15 packets that passes PACKET_RATE per second.
Run it as root in a network namespace of its own, to which it adds a veth pair. With --control, the queue passes all packets.
"""
import json
import subprocess
import sys

from cluster import BINARY, SMALL_BUDGETS
from fleet_nodes import Fleet, require_setup

NODE_HOST, PACKET_RATE, PACKET_SIZE = "10.9.0.1", 100_000 if "--control" in sys.argv else 450, 1000


class LinkedFleet(Fleet):
    def allocate_address(self) -> str:
        return super().allocate_address().replace("127.0.0.1", NODE_HOST)


def main() -> int:
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        enter = f"nsenter --target {holder.pid} --net"
        for command in (f"ip link add name nodes type veth peer name clients netns {holder.pid}",
                        f"ip address add {NODE_HOST}/24 dev nodes", "ip link set nodes up",
                        f"{enter} ip address add 10.9.0.2/24 dev clients", f"{enter} ip link set clients up",
                        f"{enter} tc qdisc add dev clients root handle 1: tbf rate {PACKET_RATE * PACKET_SIZE}bps mpu {PACKET_SIZE} burst 10000 limit 100000",
                        f"{enter} tc qdisc add dev clients parent 1:1 pfifo limit 15"):
            require_setup(subprocess.run(command.split()).returncode == 0, command)
        with LinkedFleet([*SMALL_BUDGETS, "--insecure"]) as fleet:
            fleet.initialize_cluster([fleet.create_server().start_process() for _ in range(5)], 10, replica_count=1)
            flags = f"--endpoints {fleet.get_endpoints()} --workload keyed --keys 1000 --clients 40 --rate 1000 --timeout 5s --duration 25s --json"
            result = subprocess.run([*enter.split(), BINARY, "bench", *flags.split()], capture_output=True, text=True, env=fleet.environment)
    require_setup(result.stdout, result.stderr[-300:])
    errors = json.loads(result.stdout).get("error_examples", {})
    print(f"expected: no call times out; actual: {errors or 'no errors'}")
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
