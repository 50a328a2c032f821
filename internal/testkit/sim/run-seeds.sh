#!/usr/bin/env bash
# Runs the random fault simulation for a range of seeds, one process per seed.
#
# Usage: run-seeds.sh FIRST_SEED LAST_SEED [PROCESS_COUNT] [OUTPUT_DIRECTORY]
#
# Prints each failure as it occurs, and then the sums of the nodes' counters.
# Keeps the output of failed seeds only. Exits with status 1 if a seed failed.
# Each seed is also the REPLAY_SEED of its process, unless that variable is set.
# OVERLAY=off builds with the unpatched runtime, which preempts goroutines anywhere but replays no failure.
# TEST selects other tests, and GOFLAGS=-race enables the race detector.
# TEST_BINARY names the result of "go test -c", for a machine that cannot build it.
set -euo pipefail

if (($# < 2)); then
	echo "usage: $0 FIRST_SEED LAST_SEED [PROCESS_COUNT] [OUTPUT_DIRECTORY]" >&2
	exit 2
fi
process_count=${3:-$(getconf _NPROCESSORS_ONLN)}
output_directory=${4:-$(mktemp -d)}
mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
export output_directory TEST=${TEST:-RandomFaults}

if [[ -n ${TEST_BINARY:-} ]]; then
	cp "$TEST_BINARY" "$output_directory/sim.test"
else
	overlay=
	if [[ ${OVERLAY:-} != off ]]; then
		overlay=$(go run -C "$(dirname "$0")/../../../tools/replay" . "$output_directory/overlay")
	fi
	go test -C "$(dirname "$0")" -overlay "$overlay" -c -o "$output_directory/sim.test" .
	rm -rf "$output_directory/overlay"
fi
: >"$output_directory/counters"
: >"$output_directory/failures"

run_seed() {
	local log=$output_directory/$1.log
	if REPLAY_SEED=${REPLAY_SEED:-$1} GOMAXPROCS=1 "$output_directory/sim.test" -test.run "$TEST" -sim.seed "$1" -sim.stream -sim.counters \
		-sim.output "$output_directory" >"$log" 2>&1; then
		grep '^counter ' "$log" | grep -v _latency_ >>"$output_directory/counters" || true
		rm "$log"
	else
		echo "seed $1 failed: $(grep -m1 -E 'VIOLATION|^panic|^fatal|DATA RACE|checked, [1-9]|_test.go:[0-9]+: .' "$log" | cut -c1-240)" |
			tee -a "$output_directory/failures"
	fi
}
export -f run_seed

# shellcheck disable=SC2016 # The child shell expands $1.
seq "$1" "$2" | xargs -P "$process_count" -n 1 bash -c 'run_seed "$1"' run_seed

awk '{ sums[$2] += $3 } END { for (name in sums) printf "%-40s %.0f\n", name, sums[name] }' "$output_directory/counters" | sort
rm "$output_directory/sim.test" "$output_directory/counters"
failure_count=$(wc -l <"$output_directory/failures")
echo "$(($2 - $1 + 1)) seeds, $((failure_count)) failed, $SECONDS s; output in $output_directory"
if ((failure_count > 0)); then
	# shellcheck disable=SC2016 # The single quotes are part of the output.
	echo "reproduce with: ${REPLAY_SEED:+REPLAY_SEED=$REPLAY_SEED }${GOFLAGS:+GOFLAGS='$GOFLAGS' }${OVERLAY:+OVERLAY=$OVERLAY }TEST='$TEST' $0 SEED SEED"
	echo "SEED.log has the go test command, with the overlay and REPLAY_SEED"
	exit 1
fi
