# shellcheck shell=bash
# Definitions that .ci/run and .ci/soak share. Both run in the repository's root.

readonly tool_directory="$PWD/bin/tools"
readonly simulation_package=internal/testkit/sim
readonly test_timeout=40m
# A package runs at most four clusters at once (devtest.RunMain), so there is at most about one cluster per core.
readonly package_parallelism=$((($(nproc) + 3) / 4))

failed_checks=()

# run_check runs its arguments as a command, in a subshell that ends at the first error.
run_check() {
  local start_time=$SECONDS exit_status
  echo "=== $*"
  set +e
  (set -e; "$@")
  exit_status=$?
  set -e
  echo "=== $*: exit status $exit_status after $((SECONDS - start_time)) s"
  ((exit_status == 0)) || failed_checks+=("$*")
}

report_checks() {
  if ((${#failed_checks[@]} > 0)); then
    printf 'FAILED: %s\n' "${failed_checks[@]}"
    exit 1
  fi
  echo "All checks passed in $SECONDS s."
}

# generate_overlay prints the path for "go test -overlay". Keep it out of GOFLAGS, which also reaches the servers that tests build.
generate_overlay() {
  go run -C tools/replay . "$tool_directory/overlay"
}

# run_go_test never uses cached results: they do not depend on the servers that tests build.
run_go_test() {
  go test -count=1 -p "$package_parallelism" -timeout "$test_timeout" "$@"
}

list_packages_except_simulation() {
  go list ./... | grep -v "/$simulation_package\$"
}
