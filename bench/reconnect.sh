#!/usr/bin/env bash
# Measures one copyset with TLS under thousands of clients: first without a fault, and then while the two nodes to which
# all clients are connected are killed. The clients run in four processes, because each needs up to three open files.
#
# Usage: bench/reconnect.sh [CLIENT_COUNT [WRITES_PER_SECOND [BASE_PORT]]]
#
# A node takes connections up to half of its limit of open files. The data goes under TMPDIR, which must be on a real disk.
set -euo pipefail
readonly client_count=${1:-9800} rate=${2:-27800} base_port=${3:-7401} process_count=4 key_count=277000

directory=$(mktemp -d "${TMPDIR:-/tmp}/onelog-reconnect.XXXXXX")
trap 'jobs -p | xargs -r kill 2>/dev/null; wait; rm -rf "$directory"' EXIT
go build -C "$(dirname "$0")/.." -o "$directory/onelog" ./cmd/onelog
cd "$directory"
./onelog dev --tls --shards 167 --base-port "$base_port" --data-dir data -- --memory-budget 4GiB >dev.log 2>&1 &
until grep -q ^Ready dev.log; do
	kill -0 $!
	sleep 0.1
done

start_load() {
	load_pids=()
	for ((index = 0; index < process_count; index++)); do
		./onelog bench --json --cluster-file data/cluster.json --clients $((client_count / process_count)) --rate $((rate / process_count)) \
			--keys $key_count --first-key $((index * key_count)) --seed $((index + 1)) --warmup 15s --duration 12s \
			>"report$index.json" 2>"progress$index.log" &
		load_pids+=($!)
	done
}

print_result() {
	for pid in "${load_pids[@]}"; do
		wait "$pid" || { tail -n 3 progress*.log >&2 && exit 1; }
	done
	jq -sr --arg name "$1" '"\($name), by process: write p99 \(map(.write_latency_ms.p99)) ms, longest \(map(.write_latency_ms.max)) ms, errors \(map(.error_count))"' report*.json
}

start_load
print_result "No fault"

start_load
for ((index = 0; index < process_count; index++)); do
	until grep -q ^measure "progress$index.log"; do
		kill -0 "${load_pids[index]}"
		sleep 0.1
	done
done
for pid in $(jq '.nodes[].pid' data/cluster.json); do
	echo "$(find "/proc/$pid/fd" | wc -l) $pid"
done | sort -rn | awk 'NR <= 2 { print $2 }' | xargs kill -9
print_result "Two nodes killed"
