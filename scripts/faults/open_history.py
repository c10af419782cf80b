#!/usr/bin/env python3
"""Reproduces faults with pruned or foreign history. See journal/open-finds.md."""

import collections
import concurrent.futures
import shutil
import time
import urllib.error

import harness
from promise_check.record import Payment
from promise_check.workload import MAX_BATCH_SIZE, Workload, format_batch
from reproduction import CaseResult, Reproduction, post_transfers, run_case, wait_until

FOREIGN_HISTORY_FLAGS = ("--nodes", 4, "--accounts", 10_000, "--snapshot-interval", 65, "--depth", 8)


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


def prune_first_blocks(network: Reproduction, name: str, last_height: int) -> None:
    """Runs a load until the node called name has pruned last_height."""
    replay, _ = network.start_load(3000, 400)
    wait_until(lambda: network.get_node(name).get("detail", {}).get("history_from_height", 0) > last_height, f"{name} has pruned height {last_height}")
    network.stop_load(replay)


def read_block_of_evicted_node(network: Reproduction) -> CaseResult:
    network.run_command("up", "--nodes", 5, "--accounts", 10_000, "--archive", 0, "--retention", "4MiB", "--snapshot-interval", 80, "--eviction-timeout", "5s")
    wait_until(lambda: network.get_node("n4")["detail"]["accepted_height"] > 2, "n4 has accepted height 2")
    network.run_command("fault", "kill", "n4")
    if not network.has_trigger:
        network.run_command("drain", "n4")
    prune_first_blocks(network, "n0", 200)
    block_url = network.get_node("n0")["api_url"] + "/v1/blocks/1"

    def get_expected_status() -> int:
        is_discarded = any(heights["first"] == 1 for heights in network.get_node("n0")["detail"]["archive_set"].get("discarded", []))
        return 410 if is_discarded or not network.has_trigger else 503

    # The chain may discard the height during the request.
    expected_before, (evicted_status, _), expected_after = get_expected_status(), harness.request_json(block_url, 10), get_expected_status()
    if network.has_trigger:
        network.run_command("drain", "n4")
    wait_until(lambda: harness.request_json(block_url, 10)[0] == 410, "height 1 is pruned after the drain", 20)
    return {"http_status": evicted_status}, {f"height 1 gets {expected_after}": evicted_status in (expected_before, expected_after)}


def stream_pruned_blocks(network: Reproduction) -> CaseResult:
    stream_count, height_stride, block_count = 64 if network.has_trigger else 4, 8, 300
    network.run_command("up", "--nodes", 4, "--accounts", 10_000, "--archive", 1, "--retention", "4MiB", "--snapshot-interval", 80)
    node = next(node for node in network.list_nodes() if not node["archive"])
    prune_first_blocks(network, node["name"], stream_count * height_stride + block_count)

    def read_stream(index: int) -> str:
        """Returns "complete", or the error that ended the stream."""
        first_height = 1 + index * height_stride
        try:
            with harness.URL_OPENER.open(f"{node['api_url']}/v1/blocks?from={first_height}&to={first_height + block_count - 1}", timeout=60) as response:
                lines: list[bytes] = response.readlines()
        except urllib.error.HTTPError as error:
            lines = [error.read()]
        return "complete" if len(lines) == block_count and b'"code"' not in lines[-1] else lines[-1].decode()[:400]

    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(stream_count) as executor:
        result_counts = collections.Counter(executor.map(read_stream, range(stream_count)))
    report = {"seconds": round(time.monotonic() - start_time), "result_counts": result_counts}
    return report, {"every stream is complete": result_counts["complete"] == stream_count}


def advance_to_height(network: Reproduction, min_height: int) -> int:
    """Runs a load until every node has accepted min_height. Returns the highest accepted height."""
    def get_heights() -> list[int]:
        return [node.get("accepted_height") or 0 for node in network.list_nodes()]

    replay, _ = network.start_load(300, 120, delay=1)
    wait_until(lambda: min(get_heights()) >= min_height, f"every node has accepted height {min_height}")
    network.stop_load(replay)
    return max(get_heights())


def restore_abandoned_history(network: Reproduction) -> CaseResult:
    network_directory = network.output_directory / "network"
    history_directory = network_directory / "nodes/n0/data/history"
    network.run_command("up", *FOREIGN_HISTORY_FLAGS)
    fork_height = advance_to_height(network, 80)
    network.run_command("down")
    backup_directory = shutil.copytree(network_directory, network.output_directory / "network.backup", symlinks=True)
    network.run_command("up")
    advance_to_height(network, fork_height + 30)
    network.run_command("down")
    abandoned_history = history_directory.rename(network.output_directory / "history.abandoned")
    shutil.rmtree(network_directory)
    backup_directory.rename(network_directory)
    network.run_command("up")
    advance_to_height(network, fork_height + 200)
    network.run_command("down")
    if network.has_trigger:
        shutil.rmtree(history_directory)
        abandoned_history.rename(history_directory)
    network.run_command("up", "--min-ready", 1)
    # The backfill has 30 s to replace the abandoned blocks.
    time.sleep(30)
    block_ids = {node["name"]: harness.request_json(f"{node['api_url']}/v1/blocks/{fork_height + 25}", 30)[1].get("id") for node in network.list_nodes()}
    return {"block_ids": block_ids}, {"every node serves the same block above the fork": all(block_ids.values()) and len(set(block_ids.values())) == 1}


def recover_with_foreign_history(network: Reproduction) -> CaseResult:
    nodes_directory = network.output_directory / "network" / "nodes"
    network.run_command("generate", "--transfers", 3000, "--block-transfers", 1, *FOREIGN_HISTORY_FLAGS)
    foreign_history = shutil.copytree(nodes_directory / "n0/data/history", network.output_directory / "history.foreign")
    network.run_command("down", "--delete")
    network.run_command("up", "--archive", 2, *FOREIGN_HISTORY_FLAGS)
    advance_to_height(network, 220)
    network.run_command("down")
    if network.has_trigger:
        history_directory = nodes_directory / "n3/data/history"
        shutil.rmtree(history_directory)
        foreign_history.rename(history_directory)
        # `down --delete` refuses to delete another network's directory.
        network.exit_stack.callback(shutil.rmtree, history_directory)
    network.run_command("recover", "--force", "--yes")
    verdicts = network.summarize_audit(network.start_command("audit"))
    return {"P1": verdicts["P1"]}, {"the audit passes": verdicts["verdict"] == "pass"}


if __name__ == "__main__":
    run_case(__doc__, {
        "distant-batch": resend_distant_batch, "evicted-holder": read_block_of_evicted_node, "concurrent-streams": stream_pruned_blocks,
        "abandoned-history": restore_abandoned_history, "foreign-history": recover_with_foreign_history})
