#!/usr/bin/env python3
"""Reproduces misses of P3's 2 s. See journal/open-finds.md."""

import collections
import concurrent.futures
import time

import harness
from promise_check.record import Payment
from promise_check.workload import Workload
from reproduction import CaseResult, Reproduction, post_transfers, run_case

SENDER_COUNT = 400
TRANSFER_RATE = 200


def limit_proposer_bandwidth(network: Reproduction) -> CaseResult:
    network.run_command("up", "--nodes", 6, "--accounts", 500, "--sites", 3, "--site-rtt", "30ms,50ms,70ms")
    nodes = network.list_nodes()
    workload = Workload(0, nodes[0]["detail"]["genesis_hash"], network.run_command("keys", "export", *range(SENDER_COUNT))["keys"])

    def measure_latency(index: int) -> float:
        transfer = workload.sign_payment(Payment(index % SENDER_COUNT, SENDER_COUNT, 1, index // SENDER_COUNT))
        harness.sleep_until(start_time + index / TRANSFER_RATE)
        sent_time = time.monotonic()
        http_status, response = post_transfers(nodes[index % len(nodes)], transfer.json_text, wait_seconds=30)
        statuses.append(response.get("status", str(http_status)))
        return round(time.monotonic() - sent_time, 2)

    statuses: list[str] = []
    start_time = time.time() + 2
    transfer_count = 10 * TRANSFER_RATE
    # Unlike `replay`, these clients do not fail over to another node.
    with concurrent.futures.ThreadPoolExecutor(transfer_count) as executor:
        results = executor.map(measure_latency, range(transfer_count))
        harness.sleep_until(start_time + 2)
        proposer = network.get_node(network.get_node("n0")["detail"]["proposer"])
        if network.has_trigger:
            network.run_command("fault", "slow", proposer["name"], "--rate", 0.6)
        harness.sleep_until(start_time + 10)
        network.run_command("fault", "heal")
        latencies = list(results)
    healthy_nodes = {
        node["name"]: {"site": node["site"], "max_latency_seconds": max(latencies[index::len(nodes)])}
        for index, node in enumerate(nodes) if node["name"] != proposer["name"]}
    report = {"proposer_site": proposer["site"], "healthy_nodes": healthy_nodes, "status_counts": collections.Counter(statuses)}
    return report, {"every healthy node answers within 2 s": all(node["max_latency_seconds"] <= 2 for node in healthy_nodes.values())}


if __name__ == "__main__":
    run_case(__doc__, {"narrow-proposer": limit_proposer_bandwidth})
