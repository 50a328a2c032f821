"""Promise (docs/configuration.md, Memory and connections): stalled connections do not hold up the others.

1,000 connections each request a value of 1 MiB eight times, and read nothing. Another client's reads of that value
must succeed within the default deadline. --control opens the connections without requests.
"""
import concurrent.futures
import resource
import socket
import sys
import time

from limits_support import MIB, ConfiguredCluster, fail_setup

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with ConfiguredCluster(1, 1, 1, ["--memory-budget", "768MiB", "--cpus", "2"]) as cluster:
    if cluster.send_request(0, "PUT", "/v1/kv/large", bytes(MIB), timeout_s=20)[0] != 200:
        fail_setup("put")
    host, port = cluster.nodes[0]["http_address"].split(":")
    connections = [socket.socket() for _ in range(1000)]
    for connection in connections:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.connect((host, int(port)))
        if "--control" not in sys.argv:
            connection.sendall(b"GET /v1/kv/large?timeout=60s HTTP/1.1\r\nHost: localhost\r\n\r\n" * 8)
    time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        statuses = list(pool.map(lambda _: cluster.send_request(0, "GET", "/v1/kv/large?timeout=5s", timeout_s=10)[0], range(20)))
failed_count = sum(status != 200 for status in statuses)
print(f"expected 0 failed reads of another client, got {failed_count} of {len(statuses)}")
sys.exit(1 if failed_count else 0)
