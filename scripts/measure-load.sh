#!/usr/bin/env bash
# Starts a three-site network on this machine, replays the reference mix with a new seed, audits it,
# and prints the latency, its stages, and each validator's cost. RATE 0 measures an idle network,
# and then the first transfers after the idle time.
# Linux only, since it reads /proc. It needs curl, and go for the crypto/ed25519 reference timing.
# The IP packets are those of the whole network namespace, the clients' included. To count no others, run
#   unshare --map-root-user --net sh -c 'ip link set lo up && scripts/measure-load.sh ...'
#
# Usage: scripts/measure-load.sh SNOWNET VALIDATORS RATE SECONDS [UP_FLAG...]
set -euo pipefail

snownet=$1 node_count=$2 rate=$3 seconds=$4
shift 4
work_directory=$(mktemp -d)
results=$work_directory/results.csv
run_snownet() { "$snownet" --dir "$work_directory/network" "$@"; }
trap 'run_snownet down --delete >/dev/null 2>&1; rm -rf "$work_directory"' EXIT

# Prints the median of five timings of one crypto/ed25519 verification, in nanoseconds.
time_verification() {
  go test crypto/ed25519 -run '^$' -bench '^BenchmarkVerification$' -cpu 1 -count 5 -benchtime 200ms |
    awk '/^BenchmarkVerification/ { print $3 }' | sort -n | sed -n 3p
}

# Writes "NAME VALUE" lines of every validator's counters to the file $1.
save_counters() {
  for pid in $pids; do
    awk '{ print "cpu_ticks", $14 + $15 }' "/proc/$pid/stat"
    cat "/proc/$pid"/task/*/status | awk '/^voluntary_ctxt_switches/ { print "context_switches", $2 }'
  done >"$1"
  awk '$1 == "Ip:" && !column { for (i = 2; i <= NF; i++) if ($i == "OutRequests") column = i; next } $1 == "Ip:" { print "ip_packets", $column }' /proc/net/snmp >>"$1"
  # shellcheck disable=SC2046 # Each URL is one argument.
  curl -sS $(sed 's|$|/metrics|' <<<"$urls") | grep '^snownet_' >>"$1"
}

# Prints the mean, p50 and p99 of each stage. Percentiles are interpolated within histogram buckets.
print_stages() {
  awk -F'"' '
    function get_percentile(stage, share,   i, lower, below) {
      for (i = 1; counts[stage, bounds[i]] < share * totals[stage]; i++) { lower = bounds[i]; below = counts[stage, lower] }
      return 1000 * (lower + (bounds[i] - lower) * (share * totals[stage] - below) / (counts[stage, bounds[i]] - below))
    }
    { split($NF, fields, " "); value = NR == FNR ? -fields[2] : fields[2] }
    /^snownet_stage_duration_seconds_bucket/ { counts[$2, $4] += value; if (!seen[$4]++) bounds[++bound_count] = $4 }
    /^snownet_stage_duration_seconds_sum/ { sums[$2] += value }
    /^snownet_stage_duration_seconds_count/ { totals[$2] += value }
    END {
      for (stage in totals) if (totals[stage] > 0)
        printf "stage            %-18s mean %.0f ms, p50 %.0f ms, p99 %.0f ms\n", stage, 1000 * sums[stage] / totals[stage], get_percentile(stage, 0.5), get_percentile(stage, 0.99)
    }' "$work_directory/before" "$work_directory/after" | sort
}

# Prints the p99 of the transfers decided while validators write a snapshot, and of the others. It
# assumes the default --snapshot-interval 1024, and the 64 blocks until the chain commits a snapshot.
print_snapshot_latency() {
  awk -F, 'NR > 1 { print ($3 >= 1024 && $3 % 1024 < 64 ? "during" : "outside"), $4 }' "$results" | sort -k2,2n | awk '
    { latencies[$1, ++counts[$1]] = $2 }
    END {
      if (counts["during"] > 0)
        printf "snapshot         p99 %.0f ms during, %.0f ms outside\n", latencies["during", int(0.99 * counts["during"]) + 1], latencies["outside", int(0.99 * counts["outside"]) + 1]
    }'
}

# Prints the mean cost of a validator between the two saved counters, which are $1 seconds apart.
print_costs() {
  local peak_kib
  peak_kib=$(for pid in $pids; do grep VmHWM "/proc/$pid/status"; done | awk '$2 > peak { peak = $2 } END { print peak }')
  awk -v hertz="$(getconf CLK_TCK)" -v nodes="$node_count" -v transfers="$((rate * seconds))" -v elapsed="$1" -v peak="$peak_kib" -v reference="$verification_ns" '
    { totals[$1] += (NR == FNR ? -$2 : $2) / nodes }
    END {
      cpu_seconds = totals["cpu_ticks"] / hertz
      printf "each second      %.0f datagrams sent, %.0f KB received, %.1f log syncs, %.0f context switches\n",
        totals["snownet_p2p_datagrams_sent_total"] / elapsed,
        (totals["snownet_p2p_datagram_bytes_received_total"] + totals["snownet_p2p_stream_bytes_received_total"]) / elapsed / 1000,
        totals["snownet_log_commit_duration_seconds_count"] / elapsed, totals["context_switches"] / elapsed
      printf "network          %.0f IP packets sent each second for each validator\n", totals["ip_packets"] / elapsed
      printf "each validator   %.1f%% of a core, peak %d MiB, %.0f rival conflicts\n", 100 * cpu_seconds / elapsed, peak / 1024, totals["snownet_rival_conflicts_total"]
      if (transfers > 0)
        printf "each transfer    %.2f us, %.3f of one crypto/ed25519 verification (%.1f us)\n", 1e6 * cpu_seconds / transfers, 1e9 * cpu_seconds / transfers / reference, reference / 1000
    }' "$work_directory/before" "$work_directory/after"
}

# Prints the time that 'snownet transfer' takes for the first transfer, and for 20 more that follow it.
print_first_transfers() {
  local index started_at
  run_snownet balance 0 >/dev/null # A read starts no round, but loads the command's own files.
  for index in {0..20}; do
    started_at=$EPOCHREALTIME
    run_snownet transfer --from "$index" --to 100 --amount 1 >/dev/null
    awk "BEGIN { printf \"%.0f\\n\", 1000 * ($EPOCHREALTIME - $started_at) }"
  done >"$work_directory/transfers"
  echo "after idling     first transfer $(head -n 1 "$work_directory/transfers") ms, next 20: $(tail -n +2 "$work_directory/transfers" | sort -n | xargs)"
}

# The reference is timed before the validators start, since competing for cores would slow it.
verification_ns=$(time_verification)
run_snownet up --nodes "$node_count" --sites 3 --site-rtt 30ms,50ms,70ms --accounts 1000000 "$@" >/dev/null 2>&1
status=$(run_snownet status --json)
pids=$(grep -oE '"pid": [0-9]+' <<<"$status" | cut -d' ' -f2 | sort -u) # Each node's detail repeats its pid.
urls=$(grep -oE '"api_url": "[^"]+' <<<"$status" | cut -d'"' -f4)
run_snownet replay --rate "$((rate > 0 ? rate : 100))" --duration 3s >/dev/null 2>&1

save_counters "$work_directory/before"
started_at=$EPOCHREALTIME
exit_status=0
if ((rate > 0)); then
  run_snownet replay --rate "$rate" --duration "${seconds}s" --results "$results" 2>/dev/null || exit_status=$?
else
  sleep "$seconds"
fi
elapsed=$(awk "BEGIN { print $EPOCHREALTIME - $started_at }")
save_counters "$work_directory/after"

if ((rate > 0)); then
  print_stages
  print_snapshot_latency
  run_snownet audit --results "$results" 2>/dev/null | tail -n 1 || exit_status=$?
else
  print_first_transfers
fi
print_costs "$elapsed"
grep -qw avx512ifma /proc/cpuinfo || echo "processor        lacks AVX-512 IFMA, so signatures take the AVX2 or the portable path"
exit "$exit_status"
