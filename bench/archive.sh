#!/usr/bin/env bash
# Measures one node's backup, restore and log replay through a directory, and the replay on eight nodes.
# Usage: bench/archive.sh RECORD_COUNT RECORD_SIZE LOAD_DURATION [CORE_COUNT]
set -euo pipefail
cd "$(dirname "$0")/.."
readonly record_count=$1 record_size=$2 load_duration=$3 core_count=${4:-4} base_port=${BASE_PORT:-7401}
directory=$(mktemp -d)
process_ids=()
trap 'kill "${process_ids[@]}" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
CGO_ENABLED=0 go build -o "$directory/onelog" ./cmd/onelog
export PATH=$directory:$PATH GOMAXPROCS=$core_count

# start_node takes a number, and makes that node the target of later commands.
start_node() {
  local port=$((base_port + 3 * $1))
  onelog server --data-dir "$directory/node$1" --client-address "127.0.0.1:$port" --http-address "127.0.0.1:$((port + 1))" \
    --peer-address "127.0.0.1:$((port + 2))" --backup-location "$directory" --snapshot-rate 4GiB --log-level error &
  node_id=$!
  process_ids+=("$node_id")
  endpoint=(--endpoints "127.0.0.1:$port")
}

stop_node() {
  kill "$node_id"
  wait "$node_id"
  rm -rf "${directory:?}/node$1"
}

get_cpu_seconds() { awk -v rate="$(getconf CLK_TCK)" '{print ($14 + $15) / rate}' "/proc/$1/stat"; }

# measure_command takes a name, an amount with its unit, and the arguments of onelog.
measure_command() {
  local start_cpu start_time=$EPOCHREALTIME
  start_cpu=$(get_cpu_seconds "$node_id")
  onelog "${@:4}" "${endpoint[@]}" >/dev/null 2>"$directory/stderr" || cat "$directory/stderr"
  awk "BEGIN { seconds = $EPOCHREALTIME - $start_time; cpu = $(get_cpu_seconds "$node_id") - $start_cpu
    printf \"$1: %.0f $3 in %.1f s, %.0f $3/s, %.0f $3 per core-second of the node\n\", $2, seconds, $2 / seconds, $2 / cpu }"
}

start_node 0
onelog init --shards 64 --replicas 1 "${endpoint[@]}" >/dev/null
# Base64 of random bytes compresses by a quarter.
base64 -w "$record_size" /dev/urandom | awk -v count="$record_count" '{ printf "{\"key\": \"{acct:%d}/r\", \"value\": \"%s\"}\n", NR, $0 } NR == count { exit }' |
  onelog import - "${endpoint[@]}" >/dev/null 2>&1 || true
megabytes=$(($(onelog export - "${endpoint[@]}" 2>/dev/null | grep -c '"key"') * (record_size + 16) / 1000000))
measure_command backup "$megabytes" MB backup "$directory/backup"
stop_node 0
start_node 1
measure_command restore "$megabytes" MB restore "$directory/backup"
stop_node 1
rm -rf "$directory/backup"

start_node 2
onelog init --shards 64 --replicas 1 "${endpoint[@]}" >/dev/null
onelog archive "$directory/archive" "${endpoint[@]}" >/dev/null 2>&1 &
archiver_id=$!
process_ids+=("$archiver_id")
until [[ -e $directory/archive/MANIFEST ]]; do sleep 0.1; done
write_count=$(onelog bench --workload payments --keys 100000 --rate 250000 --warmup 0s --duration "$load_duration" --json "${endpoint[@]}" 2>/dev/null |
  jq '.write_count')
sleep 3
echo "archive: $write_count writes, $(get_cpu_seconds "$archiver_id") core-seconds, $(du -sm "$directory/archive" | cut -f1) MiB"
kill "$archiver_id"
stop_node 2
start_node 3
measure_command replay "$write_count" writes restore "$directory/archive"
stop_node 3

# Each of eight nodes restores an eighth of the shards.
addresses=()
for number in {4..11}; do
  start_node "$number"
  addresses+=("${endpoint[1]}")
done
endpoint=()
measure_command "replay on 8 nodes" "$write_count" writes restore "$directory/archive" "${addresses[@]}"
echo "the last node has read $(awk '/^rchar/ {print int($2 / 1048576)}' "/proc/$node_id/io") MiB"
