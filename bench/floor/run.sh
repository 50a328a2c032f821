#!/usr/bin/env bash
# Builds the floor, runs one load against new local nodes, and deletes their logs.
#
# Usage: bench/floor/run.sh [--nodes N] [--base-port P] [LOAD_FLAGS] [-- NODE_FLAGS]
#
# Standard output is the JSON report. The logs go under TMPDIR, which must be on a real disk.
set -euo pipefail

node_count=5 base_port=7901 load_flags=()
while (($# > 0)); do
	case $1 in
	--nodes) node_count=$2 && shift ;;
	--base-port) base_port=$2 && shift ;;
	--) shift && break ;;
	*) load_flags+=("$1") ;;
	esac
	shift
done
if ((node_count < 5 || node_count % 5 != 0)); then
	echo "--nodes is $node_count, expected a positive multiple of 5" >&2
	exit 1
fi

directory=$(mktemp -d "${TMPDIR:-/tmp}/onelog-floor.XXXXXX")
node_pids=()
trap 'kill "${node_pids[@]}" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
if [[ $(stat -f -c %T "$directory") == tmpfs ]]; then
	echo "$directory is on tmpfs, where a sync does nothing: set TMPDIR" >&2
	exit 1
fi
go build -C "$(dirname "$0")" -o "$directory/floor" .

# list_addresses prints the addresses of COUNT nodes from FIRST_INDEX on.
list_addresses() { seq -s, -f '127.0.0.1:%.0f' $((base_port + $1)) $((base_port + $1 + $2 - 1)); }

for ((index = 0; index < node_count; index++)); do
	GOMAXPROCS=4 "$directory/floor" node --group "$(list_addresses $((index / 5 * 5)) 5)" --index $((index % 5)) --log "$directory/$index.log" "$@" &
	node_pids+=($!)
done
"$directory/floor" load --addresses "$(list_addresses 0 "$node_count")" "${load_flags[@]}"
