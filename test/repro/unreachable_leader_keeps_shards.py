"""Promise 4: while a majority is healthy and connected, faults of the other replicas stop writes for at most 5 s.

Five nodes take 20 puts of 2,000 bytes and 20 of 1 byte per second, through the HTTP ports of the four followers. Then a firewall rule
drops all packets to the leader's client port. With --mtu it instead drops those above 1,400 bytes to all three of its ports.
With --idle the load begins only after the rule. The known issue is that case: the leader then waits for its periodic probe.
--control applies the rule to a follower. It needs nft, and runs in a network namespace of its own.
"""
import random
import subprocess
import sys
import threading
import time

from known_fleet import IS_CONTROL, Fleet, enter_namespaces, log_step, require_setup, run_main

FAULT_DURATION_S, WRITE_RATE, VALUE_SIZES = 20, 20, (2000, 1)


def main():
    with Fleet(5) as fleet:
        fleet.create_cluster(shard_count=4)
        time.sleep(3 + 5 * random.random())
        leader_id = int(fleet.run_command("status", "--shards").stdout.rsplit("\n1 ", 1)[1].split()[0])
        healthy_ids = [node_id for node_id in fleet.node_ids if node_id != leader_id]
        failed_id = healthy_ids.pop() if IS_CONTROL else leader_id
        success_times = {size: [] for size in VALUE_SIZES}

        def put_value(size: int) -> None:
            if fleet.send_request(random.choice(healthy_ids), "PUT", f"/v1/kv/k{random.randrange(100)}", b"x" * size, timeout_s=8)[0] == 200:
                success_times[size].append(time.monotonic())

        def send_load(duration_s: float) -> None:
            for _ in range(int(duration_s * WRITE_RATE)):
                time.sleep(1 / WRITE_RATE)
                for size in VALUE_SIZES:
                    threading.Thread(target=put_value, args=(size,), daemon=True).start()

        send_load(2)
        require_setup(all(success_times.values()), "no write succeeds before the fault")
        if "--idle" in sys.argv:
            time.sleep(3 + 5 * random.random())
        port = fleet.base_port + 3 * failed_id
        match = f"{port}-{port + 2} meta length > 1400" if "--mtu" in sys.argv else str(port)
        rules = f"add table inet fault\nadd chain inet fault output {{ type filter hook output priority 0; }}\nadd rule inet fault output tcp dport {match} drop\n"
        require_setup(subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode == 0, "nft failed")
        fault_time = time.monotonic()
        send_load(FAULT_DURATION_S)
        gaps_s = {}
        for size, times in success_times.items():
            times = [fault_time, *sorted(instant for instant in times if instant > fault_time), time.monotonic()]
            gaps_s[size] = max(later - earlier for earlier, later in zip(times, times[1:]))
            log_step(f"values of {size} bytes: {len(times) - 2} of {FAULT_DURATION_S * WRITE_RATE} puts succeeded, and none for {gaps_s[size]:.1f} s")
        log_step("status: " + fleet.run_command("status", node_ids=healthy_ids).stdout.splitlines()[3])
        log_step(f"log of node {failed_id}: " + " | ".join(line[16:220] for line in fleet.read_log(failed_id).splitlines() if "WARN" in line)[:500])
        return max(gaps_s.values()) > 5, f"the longest time without a success was {max(gaps_s.values()):.1f} s"


enter_namespaces("--net")
run_main(main)
