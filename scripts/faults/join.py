#!/usr/bin/env python3
"""Times `add` on a generated chain under load: one node, --batch nodes at once, then an archive node with its backfill.

The roster grows by at most a quarter in 32 blocks, so a batch of over a quarter of --nodes joins in several steps.
"""

import os
import time

import harness


def has_chain_digest(node: harness.Document, reference: harness.Document) -> bool:
    """Reports whether node's state digest is the one that reference's chain carries at the same height."""
    status = harness.get_status(node)
    height = status["accepted_height"]
    deadline = time.time() + 30
    while time.time() < deadline:
        code, block = harness.request_json(f"{reference['api_url']}/v1/blocks/{height}?min_height={height}", timeout=5)
        if code == 200:
            return block["digest"] == status["digest"]
    raise TimeoutError(f"{reference['name']} has no block {height} after 30 s")


def add_nodes(network: harness.Network, *flags: object) -> tuple[list[harness.Document], harness.Document]:
    """Runs `add`, and returns the new nodes and a measurement."""
    old_nodes = network.list_nodes()
    seconds = network.time_command("add", *flags)
    old_names = {node["name"] for node in old_nodes}
    new_nodes = [node for node in network.list_nodes() if node["name"] not in old_names]
    return new_nodes, {
        "seconds": seconds,
        "load_average": round(os.getloadavg()[0]),
        "is_voting": all(node["health"] == "serving" and node["detail"]["voting"] for node in new_nodes),
        "has_chain_digest": has_chain_digest(new_nodes[-1], old_nodes[0]),
    }


def wait_for_backfill(node: harness.Document) -> harness.Document:
    deadline = time.time() + 1200
    while (status := harness.get_status(node))["history_from_height"] > 1:
        if time.time() > deadline:
            raise TimeoutError(f"{node['name']} has history from height {status['history_from_height']} after 1200 s")
        time.sleep(1)
    return status


def main() -> None:
    arguments = harness.parse_arguments(__doc__, nodes=40, rate=5000, transfers=50_000_000, batch=20)
    with harness.start_network(arguments, generated_transfers=arguments.transfers) as network:
        replay, start_time = network.start_load(arguments.rate, 1800)
        harness.sleep_until(start_time + 20)
        additions = {f"single {number}": add_nodes(network)[1] for number in (1, 2, 3)}
        [archive_node], additions["archive"] = add_nodes(network, "--archive")
        status = wait_for_backfill(archive_node)
        backfill_seconds = round(status["time"] - status["started_at_unix_ms"] / 1000)
        additions["batch"] = add_nodes(network, "--count", arguments.batch)[1]

        summary = network.stop_load(replay)
        verdicts = network.summarize_audit(network.start_command("audit", "--results", network.results_path))
        single_seconds = sorted(additions[f"single {number}"]["seconds"] for number in (1, 2, 3))
        report = {
            "additions": additions,
            "backfill": {"seconds": backfill_seconds, "transfers_per_second": arguments.transfers // backfill_seconds},
            "replay": harness.summarize_replay(summary),
            "audit": verdicts,
        }
        checks = {
            "one node joins within 30 s": single_seconds[-1] <= 30,
            "the batch takes at most twice the median of one node": additions["batch"]["seconds"] <= 2 * single_seconds[1],
            "new nodes vote and serve": all(addition["is_voting"] for addition in additions.values()),
            "new nodes have the chain's digest": all(addition["has_chain_digest"] for addition in additions.values()),
        }
        network.write_report(report, checks | harness.check_answers(summary, verdicts))


if __name__ == "__main__":
    main()
