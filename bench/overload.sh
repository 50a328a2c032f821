#!/usr/bin/env bash
# Runs the scenario "overload" once for each kind of caller, and prints one line per run. It needs the idle cores from FIRST_CORE to LAST_CORE:
# one per node, and the rest for the callers, of which 2,000 clients need about 15. Further arguments go to the scenario.
# Usage, from the repository's root: [FIRST_CORE=0] [LAST_CORE=31] [CALLERS="1 60 2000 http 60r 2000r httpr"] bench/overload.sh [FLAG...]
set -euo pipefail
ulimit -n "$(ulimit -Hn)"
first=${FIRST_CORE:-0}
last=${LAST_CORE:-$(($(nproc) - 1))}
binaries=$(mktemp -d)
trap 'rm -rf "$binaries"' EXIT
CGO_ENABLED=0 go build -o "$binaries" ./bench/scenarios ./internal/testkit/faultnode/faultnode

for callers in ${CALLERS:-1 60 2000 http 60r 2000r httpr}; do
	flags=(--clients "${callers%r}")
	[[ $callers != http* ]] || flags=(--interface http --pool-size 3000)
	[[ $callers != *r ]] || flags+=(--caller-retries 2)
	echo -n "$callers: "
	taskset -c "$((first + 5))-$last" "$binaries/scenarios" overload --binary "$binaries/faultnode" \
		--node-cores "$(seq -s, "$first" $((first + 4)))" --workload uniform --keys 100000 --warmup 4s --baseline 3s --duration 10s "${flags[@]}" "$@" \
		-- --log-segment-size 16MiB --log-replay-budget 128MiB --log-retention-budget 256MiB --memory-budget 2GiB 2>/dev/null |
		python3 -c 'import json, sys
result = json.load(sys.stdin)
print(json.dumps({**result["figures"], **{target["name"]: target["value"] for target in result["targets"]}, "verified": result["verified"]}))'
done
