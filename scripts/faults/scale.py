#!/usr/bin/env python3
"""Runs one phase of the full-size check on a running network of many hosts, under the reference load.

--network is the operator's directory. --fault is one of:
  none   the script causes no fault; machines may be cut off or lose power meanwhile (see record_partition.py)
  pause  a fifth of the hosts, the proposer's among them, are paused for the middle third of the phase
  churn  `snownet churn` runs throughout, and `snownet add` is timed halfway
"""

import contextlib
import os
import random
import statistics
import time

import harness

FRESH_NODE_LIMIT_SECONDS = 30
FRESH_NODE_COUNT = 5
# The token bucket holds 65 queries, and a counter in /v1/status can be 100 ms (13 queries) old.
QUERY_BURST = 78
REPORTED_COUNTERS = ("rounds", "round_timeouts", "proposed_blocks", "abandoned_blocks", "later_ballots", "rival_conflicts",
                     "fetch_requests", "resent_transfers")


def read_statuses(network: harness.Network) -> dict[str, harness.Document]:
    """Returns the status of each node that answers, with its host and the times between which it was read."""
    request_time = time.time()
    nodes = network.list_nodes()
    times = {"request_time": request_time, "time": time.time()}
    return {node["name"]: node["detail"] | times | {"host": node["host"]} for node in nodes if "detail" in node}


def pause_hosts(network: harness.Network, seconds: float) -> harness.Document:
    statuses = read_statuses(network)
    hosts = sorted({status["host"] for status in statuses.values()})
    newest = max(statuses.values(), key=lambda status: status["accepted_height"])
    proposer_host = statuses[newest["proposer"]]["host"]
    other_hosts = [host for host in hosts if host != proposer_host]
    paused_hosts = [proposer_host, *random.sample(other_hosts, len(hosts) // 5 - 1)]
    network.run_command("fault", "pause", "--host", ",".join(paused_hosts), "--for", f"{seconds}s")
    return {"paused_hosts": len(paused_hosts), "paused_nodes": sum(status["host"] in paused_hosts for status in statuses.values())}


def run_churn(network: harness.Network, seconds: int) -> harness.Document:
    churn = network.start_command("churn", "--duration", f"{seconds}s")
    time.sleep(seconds / 2)
    add_seconds = network.time_command("add", "--count", FRESH_NODE_COUNT)
    return {"add_seconds": add_seconds, "churn": network.collect_output(churn, "churn"), "churn_exit_status": churn.returncode}


def summarize_values(values: list[float]) -> harness.Document:
    return {"median": round(statistics.median(values), 2), "max": round(max(values), 2), "count": len(values)} if values else {}


def compute_costs(before: dict[str, harness.Document], after: dict[str, harness.Document]) -> harness.Document:
    """Summarizes each process's rates since the reading in before, or since its start if that is later."""
    rates: dict[str, list[float]] = {"queries_per_second": [], "cpu_percent": [], "megabytes_sent_per_second": []}
    start_seconds = []
    totals = dict.fromkeys(REPORTED_COUNTERS, 0)
    for name, last in after.items():
        first = before.get(name)
        if first is None or first["started_at_unix_ms"] != last["started_at_unix_ms"]:
            first = {"time": last["started_at_unix_ms"] / 1000, "cpu_seconds": 0, "counters": {}}
            start_seconds.append(((last["first_served_at_unix_ms"] or 1000 * last["time"]) - last["started_at_unix_ms"]) / 1000)
        seconds = last["time"] - first["time"]
        counts = {key: value - first["counters"].get(key, 0) for key, value in last["counters"].items()}
        totals = {key: total + counts[key] for key, total in totals.items()}
        rates["queries_per_second"].append(counts["queries"] / seconds)
        rates["cpu_percent"].append(100 * (last["cpu_seconds"] - first["cpu_seconds"]) / seconds)
        rates["megabytes_sent_per_second"].append((counts["p2p_stream_bytes_sent"] + counts["p2p_datagram_bytes_sent"]) / seconds / 1e6)
    return {name: summarize_values(values) for name, values in rates.items()} | {
        "peak_memory_mib": summarize_values([status["peak_memory_bytes"] / 2**20 for status in after.values()]),
        "disk_mib": summarize_values([status["disk_bytes"] / 2**20 for status in after.values() if not status["archive"]]),
        "seconds_from_start_to_serving": summarize_values(start_seconds),
        "counter_totals": totals,
    }


def keeps_query_cap(first: harness.Document | None, last: harness.Document) -> bool:
    if first is None or first["started_at_unix_ms"] != last["started_at_unix_ms"]:
        first = {"request_time": last["started_at_unix_ms"] / 1000, "counters": {"queries": 0}}
    query_count = last["counters"]["queries"] - first["counters"]["queries"]
    return query_count <= harness.QUERY_RATE * (last["time"] - first["request_time"]) + QUERY_BURST


def main() -> None:
    arguments = harness.parse_arguments(__doc__, network=".snownet", fault="none", rate=5000, seconds=60, max_p99_ms=0)
    arguments.output_directory.mkdir(parents=True)
    (arguments.output_directory / "network").symlink_to(os.path.abspath(arguments.network))
    with contextlib.ExitStack() as exit_stack:
        network = harness.Network(arguments, exit_stack)
        network.repeat_call(lambda: network.load_averages.append(os.getloadavg()[0]), 5)
        audit = network.start_audit()
        limit = ("--max-p99", f"{arguments.max_p99_ms}ms") if arguments.max_p99_ms else ()
        replay, start_time = network.start_load(arguments.rate, arguments.seconds, "--from-sites", "--drain-timeout", "90s", *limit, delay=8)
        harness.sleep_until(start_time - 1)
        before = read_statuses(network)
        report: harness.Document = {}
        if arguments.fault == "pause":
            harness.sleep_until(start_time + arguments.seconds / 3)
            report = pause_hosts(network, arguments.seconds / 3)
        elif arguments.fault == "churn":
            report = run_churn(network, arguments.seconds)
        harness.sleep_until(start_time + arguments.seconds)
        after = read_statuses(network)
        summary = network.collect_output(replay, "replay")
        verdicts = network.finish_audit(audit)
        report |= compute_costs(before, after) | {
            "slowest_ms_by_second": " ".join(f"{second['latency_ms']['max'] or 0:.0f}" for second in summary["series"]),
            "replay": harness.summarize_replay(summary),
            "audit": verdicts,
        }
        checks = harness.check_answers(summary, verdicts) | {
            "the replay is within its limits": replay.returncode == 0,
            "memory is within its cap": report["peak_memory_mib"]["max"] <= harness.CAPS["memory_bytes"] / 2**20,
            "the disk is within its limit": report["disk_mib"].get("max", 0) <= harness.DISK_LIMIT_BYTES / 2**20,
            "no node exceeds its query cap": all(keeps_query_cap(before.get(name), last) for name, last in after.items()),
            "the audit checked P3": verdicts.get("P3", [None])[0] == "pass",
        }
        if arguments.fault != "none":
            # The audit exempts transfers while over a fifth of the nodes are paused or miss its requests.
            checks["every conflict-free transfer is accepted within 2 s"] = harness.meets_latency_limit(summary)
        if arguments.fault == "pause":
            checks["every process survives the pause"] = all(
                name in after and after[name]["started_at_unix_ms"] == first["started_at_unix_ms"] for name, first in before.items())
        if arguments.fault == "churn":
            checks["no action of the churn fails"] = report["churn_exit_status"] == 0
            checks["a fresh node serves within 30 s"] = max(
                report["add_seconds"], report["seconds_from_start_to_serving"]["max"]) <= FRESH_NODE_LIMIT_SECONDS
        network.write_report(report, checks)


if __name__ == "__main__":
    main()
