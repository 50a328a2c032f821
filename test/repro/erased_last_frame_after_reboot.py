"""After a reboot, a last log frame that is erased beyond its parity passes as an unfinished write.

A cluster of one node crashes after an acknowledged increment and loses its marker, as in a reboot. The last frame's block becomes zeros.
Expected: the acknowledged balance or a refusal. --control keeps the marker.
"""
from known_fleet import IS_CONTROL, Fleet, SetupError, run_main
from known_log import BLOCK_SIZE, list_frames


def main():
    with Fleet(1) as fleet:
        fleet.create_cluster(replica_count=1)
        for _ in range(8):
            acknowledged = fleet.increment_key([1], "balance", 10)
            fleet.kill_nodes([1])
            _, path, offset, payload = list_frames(fleet.get_path(1))[-1]
            if b"balance" in payload:
                break
            fleet.start_node(1)
        else:
            raise SetupError("the increment was never in the last frame")
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(bytes(BLOCK_SIZE))
        if not IS_CONTROL:
            fleet.remove_markers([1])
        fleet.start_node(1)
        value = fleet.read_counter([1], "balance", 10)
        return value not in (None, acknowledged), f"expected balance {acknowledged} or a refusal, got {'a refusal' if value is None else value}"


run_main(main)
