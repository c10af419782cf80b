#!/usr/bin/env bash
# Measures validators that share one core, as on a small machine of a large network: they vote on
# every block, but serve no clients. Four more validators and the load generator run on other cores.
# It prints each measured validator's mean cost for one block, lowest first. The higher ones have had a
# role, such as proposer. Linux only; it needs curl, jq and taskset.
#
# Usage: scripts/measure-shared-core.sh SNOWNET CORE OTHER_CORES VALIDATORS SECONDS [COMMAND...]
# COMMAND, such as `perf record -g -p`, runs during the measurement with the process IDs appended.
set -euo pipefail

snownet=$1 core=$2 other_cores=$3 measured_count=$4 seconds=$5
shift 5
work_directory=$(mktemp -d)
network=$work_directory/network
run_snownet() { taskset -c "$other_cores" "$snownet" --dir "$network" "$@"; }
pids=()
trap 'kill -KILL "${pids[@]}"; run_snownet down --delete --force >/dev/null 2>&1; rm -rf "$work_directory"' EXIT

# Writes "NAME VALUE" lines of each measured validator's counters to the file $1.INDEX.
save_counters() {
  local index
  for index in "${!pids[@]}"; do
    {
      awk '{ print "page_faults", $10 }' "/proc/${pids[index]}/stat"
      awk '{ print "cpu_ns", $1; print "context_switches", $3 }' "/proc/${pids[index]}"/task/*/schedstat
      awk '/VmHWM/ { print "peak_kib", $2 }' "/proc/${pids[index]}/status"
      curl -sS "${metrics_urls[index]}" | grep '^snownet_'
    } >"$1.$index"
  done
}

run_snownet up --nodes "$((4 + measured_count))" --sites 3 --site-rtt 30ms,50ms,70ms --accounts 1000000 >/dev/null 2>&1
mapfile -t names < <(seq -f 'n%g' 4 "$((3 + measured_count))")
run_snownet fault kill "${names[@]}" >/dev/null 2>&1
# These run with the launcher's timer slack. The load generator cannot find their API, which is not at the advertised address.
metrics_urls=()
for name in "${names[@]}"; do
  config=$network/nodes/$name/node.json
  api_address=127.0.0.2:$(jq -r '.api_address | split(":")[1]' "$config")
  (echo "${TIMER_SLACK_NS:-2000000}" >/proc/self/timerslack_ns && exec taskset -c "$core" "$snownet" node --config "$config" --api-address "$api_address") >/dev/null 2>&1 &
  pids+=($!)
  disown
  metrics_urls+=("http://$api_address/metrics")
done

run_snownet replay --rate 5000 --duration "$((seconds + 7))s" --json >"$work_directory/summary" 2>/dev/null &
sleep 6
save_counters "$work_directory/before"
started_at=$EPOCHREALTIME
if (($# > 0)); then timeout -s INT "$seconds" "$@" "$(IFS=,; echo "${pids[*]}")" || true; else sleep "$seconds"; fi
elapsed=$(awk "BEGIN { print $EPOCHREALTIME - $started_at }")
save_counters "$work_directory/after"
wait $!

jq -r '.latency_ms | "transfers: p50 \(.p50 | round) ms, p99 \(.p99 | round) ms"' "$work_directory/summary"
for index in "${!pids[@]}"; do
  awk -v elapsed="$elapsed" '
    { totals[$1] += NR == FNR ? -$2 : $2; last[$1] = $2 }
    END {
      blocks = totals["snownet_accepted_height"]
      printf "%5.0f us, %5.1f context switches, %4.1f page faults, %.2f syncs, %4.1f datagrams sent; %.1f blocks/s, peak %d MiB\n",
        totals["cpu_ns"] / 1000 / blocks, totals["context_switches"] / blocks, totals["page_faults"] / blocks,
        totals["snownet_log_commit_duration_seconds_count"] / blocks, totals["snownet_p2p_datagrams_sent_total"] / blocks,
        blocks / elapsed, last["peak_kib"] / 1024
    }' "$work_directory/before.$index" "$work_directory/after.$index"
done | sort -n
