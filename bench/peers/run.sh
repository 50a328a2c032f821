#!/usr/bin/env bash
# Builds the peers and runs one benchmark. The last line of standard output is the JSON report.
#
# Usage: bench/peers/run.sh --peer dragonboat|etcd [--nodes N] [--shards N] [BENCH_FLAGS] [-- SERVER_FLAGS]
#
# The data goes under TMPDIR, which must be on a real disk.
set -euo pipefail

root=$(cd "$(dirname "$0")" && pwd)
# Pebble keeps its memtables and cache outside the Go heap only with cgo.
CGO_ENABLED=1 go build -C "$root" -o bin/ ./cmd/...
exec "$root/bin/peer-bench" "$@"
