#!/usr/bin/env python3
"""Stops 20% of the validators at once under load, and checks the latency of every conflict-free transfer.

--action is pause (SIGSTOP) or kill (SIGKILL). --roles lists, separated by commas, which of proposer, backup and
collectors (those of every site) are among the stopped; the others are drawn at random.
"""

import os
import random
from collections.abc import Iterator

import harness

# The token bucket holds 65 queries, and a counter in /v1/status can be 100 ms (13 queries) old.
QUERY_BURST = 78


def list_role_holders(nodes: list[harness.Document], roles: list[str]) -> set[str]:
    """Returns the names of the nodes that hold roles, according to the first node of each site. A small site has no collectors."""
    names = set()
    for node in {node["site"]: node for node in reversed(nodes)}.values():
        status = harness.get_status(node)
        for role in roles:
            names.update(status.get(role, []) if role == "collectors" else [status[role]])
    return names


def list_query_windows(samples: dict[str, list[harness.Document]]) -> Iterator[tuple[int, float]]:
    """Yields (query count, seconds) for every pair of statuses of one node."""
    for series in samples.values():
        for index, first in enumerate(series):
            for last in series[index + 1:]:
                yield last["counters"]["queries"] - first["counters"]["queries"], last["time"] - first["request_time"]


def main() -> None:
    arguments = harness.parse_arguments(
        __doc__, nodes=100, rate=2000, seconds=20, action="pause", roles="proposer,backup,collectors")
    with harness.start_network(arguments) as network:
        nodes = network.list_nodes()
        samples = network.sample_statuses(nodes, 1)
        audit = network.start_audit()
        replay, start_time = network.start_load(arguments.rate, arguments.seconds)
        stop_time = start_time + arguments.seconds * random.uniform(0.4, 0.5)
        harness.sleep_until(stop_time)
        role_holders = list_role_holders(nodes, [role for role in arguments.roles.split(",") if role])
        other_names = [node["name"] for node in nodes if node["name"] not in role_holders]
        stopped_names = [*role_holders, *random.sample(other_names, len(nodes) // 5 - len(role_holders))]
        network.run_command("fault", arguments.action, *stopped_names)
        load_average_at_stop = os.getloadavg()[0]
        summary = network.collect_output(replay, "replay")

        windows = list(list_query_windows(samples))
        free_rows = [row for row in network.read_results() if row["kind"] == "free"]
        late_count = sum(row["status"] != "accepted" or float(row["latency_ms"]) > harness.LATENCY_LIMIT_MS for row in free_rows)
        verdicts = network.finish_audit(audit)
        report = {
            "role_holders": sorted(role_holders),
            "stopped": sorted(stopped_names),
            "stop_second": round(stop_time - start_time, 1),
            "load_average_at_stop": round(load_average_at_stop),
            "slowest_ms_by_second": [second["latency_ms"]["max"] for second in summary["series"]],
            "late_count": late_count,
            "highest_query_rate": {
                f"over {length} s": round(max(count / seconds for count, seconds in windows if seconds >= length))
                for length in (1, 10)},
            "replay": harness.summarize_replay(summary),
            "audit": verdicts,
        }
        checks = {
            "every conflict-free transfer is accepted within 2 s": late_count == 0,
            "no node exceeds its query cap": all(count <= harness.QUERY_RATE * seconds + QUERY_BURST for count, seconds in windows),
        }
        network.write_report(report, checks | harness.check_answers(summary, verdicts))


if __name__ == "__main__":
    main()
