"""The write counts of the shards, from which the status page computes writes/s, include the internal steps of a transfer.

One caller sends 200 transfers between accounts of 16 shards.
Expected: the counts grow by at most 220, which allows for retries. --control sends transfers within one partition key.
"""
import json

from known_fleet import IS_CONTROL, Fleet, require_setup, run_main

TRANSFER_COUNT, MAX_WRITE_COUNT = 200, 220


def count_writes(fleet):
    return sum(shard["write_count"] for shard in fleet.get_status()["shards"][1:])


def main():
    with Fleet(3) as fleet:
        fleet.create_cluster(shard_count=16, replica_count=3)
        initial_count = count_writes(fleet)
        for index in range(TRANSFER_COUNT):
            keys = [f"{{a{index}}}/debit", f"{{{'a' if IS_CONTROL else 'b'}{index}}}/credit"]
            operations = [{"increment": {"key": key, "delta": delta}} for key, delta in zip(keys, (-1, 1))]
            require_setup(fleet.send_until_definite([1], "POST", "/v1/txn", json.dumps({"operations": operations}))[0] == 200, "a transfer failed")
        write_count = count_writes(fleet) - initial_count
        return write_count > MAX_WRITE_COUNT, f"expected at most {MAX_WRITE_COUNT} writes for {TRANSFER_COUNT} transfers, got {write_count}"


run_main(main)
