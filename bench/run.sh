#!/usr/bin/env bash
# Builds OneLog, runs one benchmark against a new local cluster, and deletes the cluster.
#
# Usage: bench/run.sh [--nodes N] [--shards N] [--replicas N] [--base-port P] [BENCH_FLAGS] [-- SERVER_FLAGS]
#
# The last line of standard output is the JSON report. The data goes under TMPDIR,
# which must be on a real disk. BENCH_BINARY names a binary to use instead of a build.
set -euo pipefail

dev_flags=() bench_flags=()
while (($# > 0)); do
	case $1 in
	--nodes | --shards | --replicas | --base-port | --scatter) dev_flags+=("$1" "$2") && shift ;;
	--nodes=* | --shards=* | --replicas=* | --base-port=* | --scatter=* | --random-placement | --tls) dev_flags+=("$1") ;;
	--) break ;;
	*) bench_flags+=("$1") ;;
	esac
	shift
done

directory=$(mktemp -d "${TMPDIR:-/tmp}/onelog-bench.XXXXXX")
dev_pid=
remove_cluster() {
	local exit_status=$?
	if [[ -n $dev_pid ]]; then
		kill "$dev_pid" 2>/dev/null || true
		wait "$dev_pid" || true
		if ((exit_status != 0)); then
			tail -n 5 "$directory"/dev.log "$directory"/data/*.log >&2 || true
		fi
	fi
	rm -rf "$directory"
}
trap remove_cluster EXIT

if [[ $(stat -f -c %T "$directory") == tmpfs ]]; then
	echo "$directory is on tmpfs, where fsync does nothing: set TMPDIR" >&2
	exit 1
fi

binary=${BENCH_BINARY:-$directory/onelog}
if [[ -z ${BENCH_BINARY:-} ]]; then
	go build -C "$(dirname "$0")/.." -o "$binary" ./cmd/onelog
fi

"$binary" dev --data-dir "$directory/data" "${dev_flags[@]}" "$@" >"$directory/dev.log" 2>&1 &
dev_pid=$!
until [[ -e $directory/data/cluster.json ]]; do
	kill -0 "$dev_pid" 2>/dev/null || exit 1
	sleep 0.1
done

# JSON strings contain no raw newline, so this only removes the indentation.
"$binary" bench --json --cluster-file "$directory/data/cluster.json" "${bench_flags[@]}" | sed 's/^ *//' | tr -d '\n'
echo
