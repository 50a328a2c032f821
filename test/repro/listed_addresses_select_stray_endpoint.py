"""A command never uses another cluster.

An old cluster is down, and still lists the addresses of two machines that now form a new cluster. The endpoints are those two and one old node.
The old cluster starts while the new one is paused. Expected: the repeat of a payment is not applied in the old cluster. --control names the cluster.
"""
import shutil
import signal

from known_fleet import DEFAULT_FLAGS, IS_CONTROL, Fleet, require_setup, run_main


def main():
    with Fleet() as fleet:
        def send_payment():
            return fleet.run_command("incr", "balance", "25", "--idempotency-key", "payment", "--timeout", "10s",
                                     *(["--cluster-name", "new"] if IS_CONTROL else []), node_ids=[1, *new_ids])

        old_ids, new_ids = [1, 2, 3], [4, 5]
        fleet.create_cluster()
        fleet.kill_nodes(fleet.node_ids)
        for node_id in new_ids:
            shutil.rmtree(fleet.get_path(node_id))
        fleet.node_ids, fleet.flags = new_ids, DEFAULT_FLAGS + ["--cluster-name", "new"]
        fleet.create_cluster(replica_count=2)
        require_setup(send_payment().returncode == 0, "the first payment failed")
        fleet.send_signal(new_ids, signal.SIGSTOP)
        fleet.flags = DEFAULT_FLAGS
        fleet.start_nodes(old_ids)
        require_setup(fleet.read_counter(old_ids, "balance") == 0, "the old cluster does not serve")
        send_payment()
        balance = fleet.read_counter(old_ids, "balance")
        return bool(balance), f"expected balance 0 in the old cluster, got {balance}"


run_main(main)
