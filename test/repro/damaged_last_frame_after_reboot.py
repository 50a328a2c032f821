"""After a reboot, a last log frame with several flipped bits passes as a torn write.

A cluster of one node crashes after an acknowledged increment and loses its marker, as in a reboot. Two bits of the last frame flip.
Expected: the acknowledged balance or a refusal. --control keeps the marker.
"""
from known_fleet import IS_CONTROL, Fleet, SetupError, run_main
from known_log import HEADER_SIZE, flip_bit, list_frames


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
        for index in range(2):
            flip_bit(path, offset + HEADER_SIZE + len(payload) // 2 + index)
        if not IS_CONTROL:
            fleet.remove_markers([1])
        fleet.start_node(1)
        value = fleet.read_counter([1], "balance", 10)
        return value not in (None, acknowledged), f"expected balance {acknowledged} or a refusal, got {'a refusal' if value is None else value}"


run_main(main)
