#!/usr/bin/env python3
"""Measures the answers a second against the offered load, from half of --capacity to five times that.

The validators share the last --validator-cores cores, and the load generator has the others.
"""

import os

import harness

LOAD_FACTORS = (0.5, 0.75, 1, 1.5, 2, 3, 5)
# The first seconds of each load fill the queues.
SKIPPED_SECONDS = 3


def measure_goodput(network: harness.Network, rate: int, seconds: int) -> harness.Document:
    samples = network.sample_statuses(network.list_nodes(), 1)
    replay, start_time = network.start_load(rate, seconds, "--drain-timeout", "1s", delay=6)
    harness.sleep_until(start_time + seconds)
    summary = network.stop_load(replay)
    answer_times = (int(row["answered_unix_ms"]) / 1000 - start_time for row in network.read_results() if row["status"] != "pending")
    answer_count = sum(SKIPPED_SECONDS <= answer_time < seconds for answer_time in answer_times)
    return {
        "offered": rate, "goodput": round(answer_count / (seconds - SKIPPED_SECONDS)),
        **{field: summary[field] for field in ("throttled", "violation_count", "generator_bottleneck")},
        **{field: max(status[field] for series in samples.values() for status in series) for field in harness.CAPS},
    }


def main() -> None:
    arguments = harness.parse_arguments(__doc__, nodes=24, validator_cores=2, capacity=9600, seconds=20)
    cores, output_directory, curve = sorted(os.sched_getaffinity(0)), arguments.output_directory, []
    for factor in LOAD_FACTORS:
        # Each load gets a new network, since a replay first resends what an earlier one left pending.
        rate = round(factor * arguments.capacity)
        arguments.output_directory = output_directory / str(rate)
        os.sched_setaffinity(0, cores[-arguments.validator_cores:])
        with harness.start_network(arguments) as network:
            os.sched_setaffinity(0, cores[:-arguments.validator_cores])
            curve.append(measure_goodput(network, rate, arguments.seconds))

    goodputs = [point["goodput"] for point in curve]
    peak = max(goodputs)
    checks = {
        "goodput stays above 90% of its peak": min(goodputs[goodputs.index(peak):]) >= 0.9 * peak,
        "the excess gets 429": all(point["throttled"] > 0 for point in curve if point["offered"] > 1.25 * peak),
        "no answer is wrong": not any(point["violation_count"] for point in curve),
    }
    network.output_directory = output_directory
    network.write_report({"curve": curve}, checks | harness.check_caps({field: max(point[field] for point in curve) for field in harness.CAPS}))


if __name__ == "__main__":
    main()
