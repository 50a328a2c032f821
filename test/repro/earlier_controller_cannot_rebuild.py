"""An upgraded node without its identity file is not rebuilt by a controller of 504bdeb. --control runs this release on all nodes."""
import glob
import os
import sys
import time

from cluster import BINARY, build_release
from fleet_nodes import Fleet

earlier_binary = BINARY if "--control" in sys.argv else os.environ.get("EARLIER_BINARY") or build_release("504bdeb")
with Fleet() as fleet:
    servers = [fleet.create_server(binary=binary).start_process() for binary in (earlier_binary, earlier_binary, BINARY)]
    fleet.initialize_cluster(servers, 4, 3)
    servers[2].stop_process()
    for path in glob.glob(servers[2].data_directory + "/identity*"):
        os.remove(path)
    servers[2].start_process()
    time.sleep(3)
    is_healthy = fleet.wait_healthy(20)
    print(f"expected: a healthy cluster within 23 s; actual: {is_healthy}")
    sys.exit(int(not is_healthy))
