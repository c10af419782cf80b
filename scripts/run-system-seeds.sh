#!/usr/bin/env bash
# Usage: scripts/run-system-seeds.sh FIRST_SEED SEED_COUNT [TEST_FLAG...]
# Runs seeds of internal/verify/system, one on each core. It prints the output of those that fail, a count, and the slowest transfer under P3.
# SYSTEM_TEST names a test binary to use instead of building one, and SEED_DIRECTORY a directory in memory for the records.
set -euo pipefail
cd "$(dirname "$0")/../internal/verify/system"
first_seed=$1 seed_count=$2
shift 2

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
if [[ ! ${SYSTEM_TEST-} ]]; then
  export SYSTEM_TEST=$build_directory/system.test
  go test -c -o "$SYSTEM_TEST"
fi
# The simulated disks are a third faster in memory, and a seed's take under 100 MiB.
if [[ -w /dev/shm ]] && (($(df -Pk /dev/shm | awk 'NR == 2 { print $4 }') > $(nproc) * 102400)); then
  export TMPDIR=${SEED_DIRECTORY:-/dev/shm}
fi

# Each seed has a process of its own, because the goroutines of its killed processes keep its memory.
run_seed() {
  local output result=passed
  if ! output=$(GOGC=400 GOMAXPROCS=${GOMAXPROCS:-1} "$SYSTEM_TEST" -test.run '^TestSeeds$' -test.v -test.timeout 30m -seeds 1 -first-seed "$@" 2>&1); then
    result=failed
    echo "$output" >&2
  fi
  [[ $output =~ the\ slowest\ ([0-9.]+) ]] || true
  echo "$result $1 ${BASH_REMATCH[1]:-0}"
}
export -f run_seed
seq "$first_seed" $((first_seed + seed_count - 1)) | xargs -P "$(nproc)" -I SEED bash -c 'run_seed "$@"' _ SEED "$@" >"$build_directory/results"
sort -g -k 3 "$build_directory/results" | awk '{ counts[$1]++; seed = $2; latency = $3 } END {
  print counts["passed"] + 0, "seeds passed, and", counts["failed"] + 0, "failed. The slowest transfer took", latency, "s, in seed", seed
  exit counts["failed"] > 0
}'
