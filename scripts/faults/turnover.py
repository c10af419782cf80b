#!/usr/bin/env python3
"""Replaces every validator under load, a quarter at a time, and then checks what the new validators remember.

One node is killed before the turnover. It restarts afterwards with its old peer table and one live address.
"""

import json
import pathlib
import time

import harness


def send_transfer(network: harness.Network, row: dict[str, str], receiver: object) -> harness.Document:
    """Sends the transfer of a results row to receiver, and returns the answer."""
    command = network.start_command(
        "transfer", "--from", row["from"], "--to", receiver, "--amount", row["amount"], "--nonce", row["nonce"])
    return json.loads(command.communicate()[0])


def measure_catch_up(network: harness.Network, node: harness.Document, live_node: harness.Document) -> float | None:
    """Runs node without the launcher, which would give it fresh addresses. Returns the seconds until it votes and serves."""
    height = harness.get_status(live_node)["accepted_height"]
    config_path = pathlib.Path(node["data_directory"]).with_name("node.json")
    start_time = time.time()
    process = network.start_command("node", "--config", config_path, "--bootstrap-addresses", live_node["peer_address"])
    seconds = None
    while seconds is None and time.time() < start_time + 60:
        time.sleep(0.1)
        status = harness.get_status(node)
        if status and status["health"] == "serving" and status["voting"] and status["accepted_height"] >= height:
            seconds = round(time.time() - start_time, 1)
    process.terminate()
    process.communicate()
    return seconds


def main() -> None:
    arguments = harness.parse_arguments(__doc__, nodes=40, rate=1000)
    with harness.start_network(arguments) as network:
        *first_nodes, stopped_node = network.list_nodes()
        audit = network.start_audit()
        replay, start_time = network.start_load(arguments.rate, 1800)
        harness.sleep_until(start_time + 10)
        network.run_command("fault", "kill", stopped_node["name"])
        steps = []
        for quarter in range(4):
            names = [node["name"] for node in first_nodes[quarter::4]]
            steps.append({"add_seconds": network.time_command("add", "--count", arguments.nodes // 4),
                          "drain_seconds": network.time_command("drain", *names)})
        time.sleep(5)
        summary = network.stop_load(replay)
        verdicts = network.finish_audit(audit)

        live_nodes = [node for node in network.list_nodes() if node["health"] == "serving"]
        early_row = next(row for row in network.read_results() if row["kind"] == "free")
        retry = send_transfer(network, early_row, early_row["to"])
        double_spend = send_transfer(network, early_row, int(early_row["to"]) ^ 1)
        network.start_load(arguments.rate, 60)
        time.sleep(5)
        report = {
            "steps": steps,
            "original_height": int(early_row["height"]),
            "retry": retry,
            "double_spend": double_spend,
            "catch_up_seconds": measure_catch_up(network, stopped_node, live_nodes[-1]),
            "replay": harness.summarize_replay(summary),
            "audit": verdicts,
        }
        checks = {
            "no first validator remains": {node["name"] for node in first_nodes}.isdisjoint(node["name"] for node in live_nodes),
            "every conflict-free transfer is accepted within 2 s": harness.meets_latency_limit(summary),
            "a retry gets its original height": (retry["status"], retry["height"]) == ("accepted", report["original_height"]),
            "a double-spend is rejected": (double_spend["status"], double_spend["winner_id"]) == ("rejected", early_row["id"]),
            "the stopped node catches up": report["catch_up_seconds"] is not None,
        }
        network.write_report(report, checks | harness.check_answers(summary, verdicts))


if __name__ == "__main__":
    main()
