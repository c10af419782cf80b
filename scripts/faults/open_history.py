#!/usr/bin/env python3
"""Reproduces distant-batch-needs-retry with emulated round trips. See journal/open-finds.md."""

import collections
import time

from promise_check.record import Payment
from promise_check.workload import MAX_BATCH_SIZE, Workload, format_batch
from reproduction import CaseResult, Reproduction, post_transfers, run_case, wait_until


def resend_distant_batch(network: Reproduction) -> CaseResult:
    round_trip = "300ms" if network.has_trigger else "70ms"
    network.run_command(
        "up", "--nodes", 6, "--accounts", 10_000, "--client-accounts", "0-15", "--sites", 3, "--site-rtt", f"2ms,{round_trip},{round_trip}",
        "--archive", 1, "--retention", "4MiB", "--snapshot-interval", 80)
    nodes = network.list_nodes()
    archive_node = next(node for node in nodes if node["archive"])
    distant_node = max(nodes, key=lambda node: node["site"])
    workload = Workload(0, archive_node["detail"]["genesis_hash"], network.run_command("keys", "export", 1)["keys"])
    transfers = [workload.sign_payment(Payment(1, 2, 1, nonce)) for nonce in range(MAX_BATCH_SIZE)]
    replay, _ = network.start_load(2000, 400)
    for transfer in transfers:
        post_transfers(archive_node, transfer.json_text)
        # The interval puts nearly every transfer in a separate block.
        time.sleep(0.1)
    last_height = network.get_node(archive_node["name"])["detail"]["accepted_height"] + 5
    wait_until(
        lambda: network.get_node(distant_node["name"]).get("detail", {}).get("history_from_height", 0) > last_height,
        f"{distant_node['name']} has pruned height {last_height}")
    network.stop_load(replay)
    start_time = time.monotonic()
    http_status, response = post_transfers(distant_node, format_batch(transfers), wait_seconds=30)
    results = response if isinstance(response, list) else response.get("results", [])
    status_counts = collections.Counter(result["status"] for result in results)
    report = {"http_status": http_status, "request_seconds": round(time.monotonic() - start_time), "status_counts": status_counts}
    return report, {"the first request returns every result": http_status == 200 and status_counts["accepted"] == len(transfers)}


if __name__ == "__main__":
    run_case(__doc__, {"distant-batch": resend_distant_batch})
