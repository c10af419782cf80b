#!/usr/bin/env bash
# Finds the highest of RATES at which a three-site network on this machine keeps a p99 of 1 s, and audits every answer.
# Each rate is one replay of the reference mix with a new seed. It uses only flags that every version of snownet has.
# Linux only. HOST_CORES and CLIENT_CORES are lists for taskset.
#
# Usage: scripts/measure-capacity.sh SNOWNET VALIDATORS HOST_CORES CLIENT_CORES SECONDS RATE...
set -euo pipefail

snownet=$1 node_count=$2 host_cores=$3 client_cores=$4 seconds=$5
shift 5
work_directory=$(mktemp -d)
run_snownet() { taskset -c "${cores:-$client_cores}" "$snownet" --dir "$work_directory/network" "$@"; }
trap 'run_snownet down --delete >/dev/null 2>&1; rm -rf "$work_directory"' EXIT

sum_cpu_ticks() {
  for pid in $pids; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'
}

cores=$host_cores run_snownet up --nodes "$node_count" --sites 3 --site-rtt 30ms,50ms,70ms --accounts 1000000 >/dev/null 2>&1
pids=$(run_snownet status --json | grep -oE '"pid": [0-9]+' | cut -d' ' -f2 | sort -u)
run_snownet replay --rate 1000 --duration 2s >/dev/null 2>&1

highest_rate=0
for rate; do
  ticks_before=$(sum_cpu_ticks) exit_status=0
  run_snownet replay --rate "$rate" --duration "${seconds}s" --max-p99 1s --results "$work_directory/$rate.results" >"$work_directory/summary" 2>/dev/null || exit_status=$?
  awk -v rate="$rate" -v cpu_us="$((($(sum_cpu_ticks) - ticks_before) * 1000000 / $(getconf CLK_TCK)))" -v count="$((rate * seconds * node_count))" '
    /^conflict-free/ { printf "%6d/s  %s/%s/%s ms, %.1f us a transfer and validator\n", rate, $3, $6, $9, cpu_us / count }' "$work_directory/summary"
  ((exit_status == 0)) || break
  highest_rate=$rate
done
for pid in $pids; do grep VmHWM "/proc/$pid/status"; done | awk '$2 > peak { peak = $2 } END { printf "peak memory %d MiB\n", peak / 1024 }'
echo "highest rate $highest_rate"
awk 'NR == 1 || FNR > 1' "$work_directory"/*.results >"$work_directory/results.csv"
run_snownet audit --results "$work_directory/results.csv" >"$work_directory/audit" 2>&1 || true # P3 may fail at the rate that overloads the network.
grep -E '^(P[123] |snownet)' "$work_directory/audit" | cut -c1-140
[[ $(grep -cE '^P[12] pass' "$work_directory/audit") == 2 ]]
