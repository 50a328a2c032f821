"""Promise: a shard with a live majority of its voters serves, and a restarted replica rejoins within 30 s.

A shard has six voters. While two are down, the replica count becomes 5, and one of them is removed. Then two others stop,
and the voter that missed the removal restarts with its marker. Three of the five voters run.
Expected: a read within 35 s. --control lets that voter see the removal.
"""
import time

from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main, wait_for_setup


def run_attempt(removed_id):
    with Fleet(6) as fleet:
        fleet.create_cluster(shard_count=1, replica_count=6)
        acknowledged = fleet.increment_key(fleet.node_ids, "balance", 5)
        outdated_id, *other_ids = [node_id for node_id in fleet.node_ids if node_id != removed_id]
        fleet.kill_nodes([removed_id] if IS_CONTROL else [removed_id, outdated_id])
        require_setup(fleet.run_command("set-replicas", "5", node_ids=other_ids).returncode == 0, "set-replicas failed")

        def get_shard():
            return fleet.get_status(other_ids).get("shards", [{}, {}])[1]

        wait_for_setup(lambda: len(get_shard().get("placement", [])) == 5, 20, "the placement is unchanged")
        if removed_id in (placement := get_shard()["placement"]):
            return (set(fleet.node_ids) - set(placement)).pop(), None
        wait_for_setup(lambda: len(get_shard().get("voters", [])) == 5, 20, "the voter was not removed")
        acknowledged = fleet.increment_key(other_ids, "balance", 5)
        time.sleep(1)
        fleet.kill_nodes(other_ids[:2] + ([outdated_id] if IS_CONTROL else []))
        fleet.start_node(outdated_id)
        live_ids = [outdated_id, *other_ids[2:]]
        value = fleet.read_counter(live_ids, "balance", 35)
        status = fleet.get_status(live_ids)
        log_step(f"voters {get_shard().get('voters')}, running {live_ids}; waiting_replicas {status.get('waiting_replicas')}; "
                 f"recover: {fleet.run_command('recover', '--timeout', '3s', '--lost-nodes', ','.join(map(str, other_ids[:2])), node_ids=live_ids).stdout.strip()[:300]!r}")
        return None, (value != acknowledged, f"expected balance {acknowledged} from 3 of 5 voters, got {'no answer for 35 s' if value is None else value}")


def main():
    removed_id = 6
    for _ in range(3):
        removed_id, result = run_attempt(removed_id)
        if result:
            return result
    require_setup(False, "the new placement always keeps the stopped node")


run_main(main)
