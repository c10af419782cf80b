#!/usr/bin/env python3
"""Offers the network of measure_dense.py a multiple of its capacity, and then a light load until the backlog has gone.

It takes the options of that script. --rates is the capacity, as `--benchmark` finds it, and --seconds the length of the overload.
The audit must fail P3, and nothing else.

    scripts/measure_overload.py bin/snownet --host-cores 0,1,0,1,0,1 --client-cores 2-7 --rates 20000 --steal
"""

import csv
import json
import math
import os
import sys
import tempfile
import time
from pathlib import Path

from measure_dense import WARM_UP_SECONDS, Network, parse_arguments, print_summary, read_peak_kib

OVERLOAD_FACTOR = 3
# The light load is 1/LIGHT_LOAD_DIVISOR of the capacity, and outlasts the overload's backlog.
LIGHT_LOAD_DIVISOR = 8
RECOVERY_SECONDS = 5


def read_times(results_path: Path, start: float) -> list[tuple[float, float]]:
    """Returns the scheduled time and the time of the answer of each answered transfer, in seconds after start."""
    with results_path.open() as results:
        answers = [(int(row["answered_unix_ms"]) / 1000 - start, float(row["latency_ms"]) / 1000) for row in csv.DictReader(results) if row["latency_ms"]]
    return [(answered_at - latency, answered_at) for answered_at, latency in answers]


def print_recovery(times: list[tuple[float, float]], overload_end: float) -> None:
    def compute_rate(end: float) -> float:
        return sum(WARM_UP_SECONDS <= answered_at < end for _, answered_at in times) / (end - WARM_UP_SECONDS)

    backlog_end = max(answered_at for scheduled_at, answered_at in times if scheduled_at < overload_end)
    latencies = sorted(answered_at - scheduled_at for scheduled_at, answered_at in times if scheduled_at >= backlog_end + RECOVERY_SECONDS)
    p99_ms = 1000 * latencies[len(latencies) * 99 // 100] if latencies else math.nan
    print(f"  answered {compute_rate(overload_end):.0f}/s in the overload, and {compute_rate(backlog_end):.0f}/s until its backlog had gone")
    print(f"  that was at {backlog_end:.1f} s, and from {RECOVERY_SECONDS} s later the p99 was {p99_ms:.0f} ms")


def main() -> int:
    arguments = parse_arguments()
    os.sched_setaffinity(0, arguments.client_cores)
    capacity, seconds = arguments.rates[0], arguments.seconds
    light_load = f"{capacity // LIGHT_LOAD_DIVISOR}:{OVERLOAD_FACTOR * seconds + 2 * RECOVERY_SECONDS}s"
    schedule = f"{capacity // 2}:{WARM_UP_SECONDS}s,{OVERLOAD_FACTOR * capacity}:{seconds}s,{light_load}"
    with tempfile.TemporaryDirectory() as directory:
        network, results_path = Network(arguments, Path(directory)), Path(directory) / "results.csv"
        with network.start_network():
            start = time.time() + 3
            flags = ["--schedule", schedule, "--start-at", str(round(1000 * start)), "--results", str(results_path), *arguments.replay_flags]
            replay = network.run_command("replay", "--json", *flags)
            if not replay.stdout:
                sys.exit(replay.stderr)
            print_summary(OVERLOAD_FACTOR * capacity, json.loads(replay.stdout))
            print_recovery(read_times(results_path, start), WARM_UP_SECONDS + seconds)
            demotion_count = max(sample.metrics["snownet_demotions_total"] for sample in network.take_samples())
            print(f"  {demotion_count:.0f} demotions, peak {max(read_peak_kib(node['pid']) for node in network.nodes) / 1024:.0f} MiB")
            if not arguments.no_audit:
                audit = network.run_command("audit", "--results", str(results_path))
                print(" ", "\n  ".join(line for line in audit.stdout.splitlines() if line.startswith("audit") or line[3:].startswith("fail")) or audit.stderr)
    return replay.returncode


if __name__ == "__main__":
    sys.exit(main())
