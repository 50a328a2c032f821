"""A call from before a start of all nodes with earlier clocks applies again if it is held for that step where no clock measures it.

All nodes start with clocks that are 75 s ahead, and an increment begins. All nodes restart with correct clocks, and an
HTTP repeat applies the increment. The first call continues after the stored result has expired.
Expected: the counter is 1. With --control, the clocks are never ahead. The first argument selects what holds the call:

  first-batch     the first batch of a stream is held (the default)
  after-ping      the same after a ping with sent_at_ms, which lets the node measure it
  earlier-client  the command line of release 651ab25 is paused
  no-timeout      a later batch is held whose request has no timeout_ms, which the node measures too
  later-batch     a later batch of a stream is held, which the node measures
  node            a node is paused with an HTTP request and misses the restart, which it measures

The nodes are fault nodes. Run it from the project's root.
"""
import contextlib
import http.client
import json
import signal
import socket
import struct
import subprocess
import sys
import time

from clock_cluster import ALL_NODES, ClockCluster, run_scenario
from cluster import build_release, require

STEP_S = 0 if "--control" in sys.argv else 75
HOLDER = next((argument for argument in sys.argv[1:] if argument != "--control"), "first-batch")
RETENTION_S, RETRY_DURATION_S, GRACE_S = 10, 30, 50
HEADERS = {"Idempotency-Key": "payment", "Idempotency-Retention": f"{RETENTION_S}s"}


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(fields):
    """Encodes a protobuf message whose fields map numbers to integers or bytes."""
    return b"".join(encode_varint(number << 3) + encode_varint(value) if isinstance(value, int) else
                    encode_varint(number << 3 | 2) + encode_varint(len(value)) + value for number, value in fields.items())


def encode_frame(*requests):
    batch = b"".join(encode_message({1: encode_message(fields)}) for fields in requests) + encode_message({3: int(time.monotonic() * 1000)})
    return struct.pack("<I", len(batch)) + batch


def step_back(cluster, indexes):
    cluster.kill_nodes(indexes)
    cluster.set_wall_offset(indexes, 0)
    cluster.start_nodes(indexes)
    cluster.wait_ready(indexes)


def pause_all_but_a_follower(cluster):
    leader_counts = [sum(float(line.split()[-1]) for line in cluster.send_request(index, "GET", "/metrics")[1].splitlines()
                         if line.startswith(b"onelog_leaders")) for index in ALL_NODES]
    require(any(leader_counts), "no node reports a leadership")
    follower_index = leader_counts.index(0)
    for index in set(ALL_NODES) - {follower_index}:
        cluster.send_signal(index, signal.SIGSTOP)
    return follower_index


@contextlib.contextmanager
def hold_batch(cluster):
    cluster_id = int(json.loads(cluster.run_command("status", "--json").stdout)["cluster_id"])
    start_time, retry_deadline_ms = time.monotonic(), int((time.time() + STEP_S + RETRY_DURATION_S) * 1000)
    step_back(cluster, ALL_NODES)
    with socket.create_connection(tuple(cluster.nodes[0]["client_address"].split(":")), timeout=20) as connection:
        connection.sendall(b"\x89ONELOG" + struct.pack("<BQH", 1, cluster_id, 0))
        if HOLDER != "first-batch":
            connection.sendall(encode_frame() if HOLDER == "after-ping" else encode_frame({1: 1, 7: 1}))
            require(connection.recv(4096), "the first batch has no response")
        frame = encode_frame({1: 2, 2: encode_message({1: 4, 2: b"balance", 9: 2}), 5: encode_message({1: b"payment", 2: RETENTION_S * 1000}),
                              9: 0 if HOLDER == "no-timeout" else 100_000,
                              10: retry_deadline_ms, 13: int((time.monotonic() - start_time) * 1000)})
        yield
        connection.sendall(frame)
        response = connection.recv(4096)
        require(response, "the held batch has no response")
        print("response:", response)


@contextlib.contextmanager
def hold_in_earlier_client(cluster):
    binary = build_release("651ab25")
    endpoint = cluster.nodes[pause_all_but_a_follower(cluster)]["client_address"]
    with subprocess.Popen([binary, "incr", "balance", "1", "--idempotency-key", "payment", "--retention", f"{RETENTION_S}s",
                           "--timeout", "100s", "--endpoints", endpoint]) as command:
        try:
            time.sleep(0.5)
            command.send_signal(signal.SIGSTOP)
            require(command.poll() is None, "the command has ended before its pause")
            step_back(cluster, ALL_NODES)
            yield
            command.send_signal(signal.SIGCONT)
            command.wait()
        finally:
            command.kill()


@contextlib.contextmanager
def hold_in_node(cluster):
    index = pause_all_but_a_follower(cluster)
    connection = http.client.HTTPConnection(cluster.nodes[index]["http_address"], timeout=40)
    cluster.send_signal(index, signal.SIGSTOP)
    time.sleep(0.2)
    connection.request("POST", "/v1/increment/balance", '{"delta": 1}', HEADERS)
    step_back(cluster, set(ALL_NODES) - {index})
    yield
    cluster.send_signal(index, signal.SIGCONT)
    print("response:", connection.getresponse().read())


def repeat_across_step_back(cluster):
    hold_call = {"first-batch": hold_batch, "after-ping": hold_batch, "later-batch": hold_batch, "no-timeout": hold_batch,
                 "earlier-client": hold_in_earlier_client, "node": hold_in_node}[HOLDER]
    cluster.increment_key("other")
    cluster.restart_with_offset(STEP_S)
    with hold_call(cluster):
        require(cluster.get_value("balance") is None, "the first attempt has applied")
        cluster.increment_key("balance", headers=HEADERS)
        end_time = time.monotonic() + RETENTION_S + GRACE_S + 4
        while time.monotonic() < end_time:
            time.sleep(1)
            cluster.increment_key("other")
    balance = int(cluster.get_value("balance"))
    return balance != 1, f"expected the counter 1, got {balance}"


run_scenario(ClockCluster, repeat_across_step_back)
