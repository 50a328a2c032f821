"""An HTTP increment that a proxy holds beyond its retention and grace period applies again. With --control, the proxy holds it for 5 s."""
import socket
import sys
import time

from clock_cluster import run_scenario
from cluster import Cluster, require

DELAY_S = 5 if "--control" in sys.argv else 55
HEADERS = {"Idempotency-Key": "payment", "Idempotency-Retention": "1s"}


def delay_request(cluster: Cluster):
    node_address = cluster.nodes[0]["http_address"]
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        cluster.nodes[0]["http_address"] = "127.0.0.1:%d" % proxy.getsockname()[1]
        require(cluster.send_request(0, "POST", "/v1/increment/balance", '{"delta": 1}', HEADERS)[0] == 0, "the held request did not time out")
        cluster.nodes[0]["http_address"] = node_address
        with proxy.accept()[0] as connection:
            held_request = connection.makefile("rb").read()
    require(cluster.increment_key("balance", headers=HEADERS) == 1, "the repeat did not return 1")
    time.sleep(DELAY_S)
    with socket.create_connection(tuple(node_address.split(":")), timeout=20) as connection:
        connection.sendall(held_request)
        status_line = connection.makefile().readline().strip()
    balance = int(cluster.get_value("balance"))
    return balance != 1, f"the balance is {balance}, expected 1; the request that was held for {DELAY_S} s got {status_line}"


run_scenario(Cluster, delay_request)
