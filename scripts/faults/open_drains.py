#!/usr/bin/env python3
"""Reproduces faults of `drain`. See journal/open-finds.md. The full-disk cases mount a tmpfs, so run them as root under `unshare --mount`."""

import errno
import pathlib
import shutil
import subprocess
import time

import harness
from promise_check.record import Payment
from promise_check.workload import Workload
from reproduction import CaseResult, Reproduction, post_transfers, run_case, wait_until

UP_FLAGS = ("--nodes", 5, "--accounts", 1000)
NODE_NAME = "n4"


def check_drain(network: Reproduction, timeout_seconds: int, *other_names: str) -> CaseResult:
    """Checks that one drain of other_names and NODE_NAME finishes within timeout_seconds."""
    node = network.get_node(NODE_NAME)
    start_time = time.monotonic()
    exit_status = network.get_exit_status("drain", *other_names, NODE_NAME, "--timeout", f"{timeout_seconds}s")
    report: harness.Document = {"drain_exit_status": exit_status, "drain_seconds": round(time.monotonic() - start_time)}
    if status := harness.get_status(node):
        report |= {field: status.get(field) for field in ("health", "reason", "pending_transfers", "live_count", "roster_size")}
    return report, {f"the drain finishes within {timeout_seconds} s": exit_status == 0}


def drain_with_narrow_link(network: Reproduction) -> CaseResult:
    network.run_command("up", *UP_FLAGS)
    replay, start_time = network.start_load(1500, 300)
    harness.sleep_until(start_time + 3)
    if network.has_trigger:
        network.run_command("fault", "slow", NODE_NAME, "--rate", 0.1)
    time.sleep(5)
    report, checks = check_drain(network, 75)
    return report | {"replay_pending": network.stop_load(replay).get("pending")}, checks


def mount_tmpfs(network: Reproduction, data_directory: pathlib.Path) -> None:
    """Stops the network, moves the contents of data_directory to a 200 MiB tmpfs at the same path, and restarts it."""
    network.run_command("down")
    backup_directory = shutil.copytree(data_directory, network.output_directory / "data.backup")
    subprocess.run(["mount", "--types", "tmpfs", "--options", "size=200m", "tmpfs", data_directory], check=True)
    network.exit_stack.callback(subprocess.check_call, ["umount", "--lazy", str(data_directory)])
    shutil.copytree(backup_directory, data_directory, dirs_exist_ok=True)
    shutil.rmtree(backup_directory)
    network.run_command("up")


def fill_file_system(mount_point: pathlib.Path) -> None:
    """Appends to a file in mount_point until the write fails with ENOSPC."""
    if not mount_point.is_mount():
        raise ValueError(f"mount_point {mount_point} is not a mount point")
    with open(mount_point / "padding", "wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def drain_with_full_disk(network: Reproduction) -> CaseResult:
    network.run_command("up", *UP_FLAGS, "--archive", 0, "--retention", "4MiB", "--snapshot-interval", 80, "--eviction-timeout", "10s")
    data_directory = network.output_directory / "network" / "nodes" / NODE_NAME / "data"
    mount_tmpfs(network, data_directory)
    node = network.get_node(NODE_NAME)
    workload = Workload(0, node["detail"]["genesis_hash"], network.run_command("keys", "export", 1)["keys"])
    network.run_command("fault", "partition", NODE_NAME)
    for nonce in range(1000, 1020):
        post_transfers(node, workload.sign_payment(Payment(1, 2, 1, nonce)).json_text)
    # The peers prune the blocks that the partitioned node misses, so it needs a snapshot.
    network.get_exit_status("replay", "--rate", 3000, "--duration", "35s")
    if network.has_trigger:
        fill_file_system(data_directory)
    network.run_command("fault", "heal")
    time.sleep(3)
    return check_drain(network, 35)


def drain_with_full_disk_and_cut_link(network: Reproduction) -> CaseResult:
    network.run_command("up", *UP_FLAGS, "--eviction-timeout", "5s")
    data_directory = network.output_directory / "network" / "nodes" / NODE_NAME / "data"
    mount_tmpfs(network, data_directory)
    node = network.get_node(NODE_NAME)
    workload = Workload(0, node["detail"]["genesis_hash"], network.run_command("keys", "export", 1)["keys"])
    replay, start_time = network.start_load(3000, 120)
    harness.sleep_until(start_time + 2)
    # The delayed packets still arrive after the cut, so the node has blocks to write.
    network.run_command("fault", "slow", NODE_NAME, "--delay", "2s")
    time.sleep(1)
    if network.has_trigger:
        network.run_command("fault", "slow", NODE_NAME, "--delay", "2s", "--loss", 1)
    transfer = workload.sign_payment(Payment(1, 2, 0, 100_000))
    submit_status, submit_response = post_transfers(node, transfer.json_text)
    fill_file_system(data_directory)
    if not network.has_trigger:
        network.run_command("fault", "heal")
    wait_until(lambda: "is full" in network.get_node(NODE_NAME)["detail"].get("reason", ""), f"{NODE_NAME} reports its full disk", 30)
    network.stop_load(replay)
    report, _ = check_drain(network, 35)
    network.run_command("fault", "heal")
    if report["drain_exit_status"]:
        report["second_drain"], _ = check_drain(network, 35)
    _, repeat_response = post_transfers(network.get_node("n0"), transfer.json_text, wait_seconds=5)
    report |= {"submit_status": submit_status, "submit_response": submit_response, "repeat_response": repeat_response}
    return report, {
        "the drain finishes": report.get("second_drain", report)["drain_exit_status"] == 0,
        "no pending transfer is dropped": submit_response.get("status") != "pending" or repeat_response.get("already_known", False)}


def drain_with_full_disk_and_stale_roster(network: Reproduction) -> CaseResult:
    network.run_command("up", "--nodes", 6, "--accounts", 1000, "--depth", 8, "--eviction-timeout", "5s")
    data_directory = network.output_directory / "network" / "nodes" / NODE_NAME / "data"
    mount_tmpfs(network, data_directory)
    node = network.get_node(NODE_NAME)
    workload = Workload(0, node["detail"]["genesis_hash"], network.run_command("keys", "export", 1)["keys"])
    replay, start_time = network.start_load(2500, 90)
    harness.sleep_until(start_time + 2)
    # The delay keeps the transfer pending until the disk is full.
    network.run_command("fault", "slow", NODE_NAME, "--delay", "2s")
    time.sleep(1)
    post_transfers(node, workload.sign_payment(Payment(1, 2, 0, 100_000)).json_text)
    fill_file_system(data_directory)
    network.run_command("fault", "heal")
    # Either reason or warnings may report the full disk.
    wait_until(lambda: "is full" in str(network.get_node(NODE_NAME)["detail"]), f"{NODE_NAME} reports its full disk", 30)
    network.stop_load(replay)
    if not network.get_node(NODE_NAME)["detail"].get("pending_transfers"):
        raise RuntimeError(f"pending_transfers of {NODE_NAME} is 0 before the drain; expected at least 1")
    return check_drain(network, 40, *(("n1", "n2", "n3", "n5") if network.has_trigger else ()))


if __name__ == "__main__":
    run_case(__doc__, {
        "narrow-link": drain_with_narrow_link, "full-disk": drain_with_full_disk, "full-disk-cut-link": drain_with_full_disk_and_cut_link,
        "full-disk-stale-roster": drain_with_full_disk_and_stale_roster})
