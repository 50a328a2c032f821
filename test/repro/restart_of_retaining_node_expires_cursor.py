"""A downtime of 8 s of the node with a moving shard's last old replica expires a feed cursor that is seconds old.

A consumer runs `onelog feed --until-cut`, keys are written, and five nodes are added, so that each moved shard keeps one old
replica for five minutes. By default the old nodes are also drained. With --controller they are not, and the leader of the metadata
group restarts during the downtime. With --reader they are not, and the consumer runs during the downtime.
With --control, the node of the old replica keeps running.
"""
import concurrent.futures
import json
import os
import signal
import sys
import time

from fleet_nodes import Fleet, require_setup

KEY_COUNT, NODE_COUNT, DOWNTIME_S = 200, 5, 8


def main() -> int:
    restarts_controller, reads_during_downtime = "--controller" in sys.argv, "--reader" in sys.argv
    with Fleet(server_flags=["--log-segment-size", "4MiB"]) as fleet, concurrent.futures.ThreadPoolExecutor() as executor:
        servers = [fleet.create_server(f"zone{index}").start_process() for index in range(NODE_COUNT)]
        fleet.initialize_cluster(servers, shard_count=8, replica_count=5)
        feed_arguments = ("feed", "--cursor-file", os.path.join(fleet.directory, "feed.cursor"), "--until-cut")
        result = fleet.run_command(*feed_arguments)
        require_setup(result.returncode == 0, "first feed: " + result.stderr)
        stop_time = time.monotonic()
        for index in range(KEY_COUNT):
            require_setup(servers[0].send_request("PUT", f"/v1/kv/key{index}", b"value")[0] == 200, f"put of key{index}")
        added = [fleet.create_server(f"zone{index}").start_process() for index in range(NODE_COUNT)]
        result = fleet.run_command("node", "add", *(server.client_address for server in added), endpoints=servers[0].client_address)
        require_setup(result.returncode == 0, "node add: " + result.stderr)
        if not restarts_controller and not reads_during_downtime:
            result = fleet.run_command("node", "drain", *range(1, NODE_COUNT + 1), "--no-wait")
            require_setup(result.returncode == 0, "node drain: " + result.stderr)
        time.sleep(10)
        shards = fleet.get_status()["shards"]
        voter_ids = max((shard["voters"] for shard in shards[1:]), key=sum)
        require_setup(min(voter_ids) <= NODE_COUNT < max(voter_ids), f"the voters are {voter_ids}, expected old and added nodes")
        retaining, controller = fleet.servers[min(voter_ids) - 1], fleet.servers[shards[0]["leader_node_id"] - 1]
        if "--control" not in sys.argv:
            retaining.stop_process(signal.SIGTERM)
        if restarts_controller and controller is not retaining:
            controller.stop_process(signal.SIGTERM)
            controller.start_process()
        early_feed = executor.submit(fleet.run_command, *feed_arguments) if reads_during_downtime else None
        time.sleep(DOWNTIME_S)
        if not retaining.process:
            retaining.start_process()
        time.sleep(8)
        cursor_age_s = time.monotonic() - stop_time
        require_setup(cursor_age_s < 200, f"the cursor is {cursor_age_s:.0f} s old, expected less than 200 s")
        result = early_feed.result() if early_feed else fleet.run_command(*feed_arguments)
        change_count = sum(len(json.loads(line).get("changes", [])) for line in result.stdout.splitlines())
        print(f"expected: exit status 0 and {KEY_COUNT} changes from a cursor of {cursor_age_s:.0f} s; "
              f"actual: exit status {result.returncode}, {change_count} changes, error {result.stderr.strip()[-200:]!r}")
        return int(result.returncode != 0 or change_count != KEY_COUNT)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        require_setup(False, repr(error))
