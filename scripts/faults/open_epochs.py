#!/usr/bin/env python3
"""Reproduces bugs of epochs. See journal/open-finds.md. failed-recovery needs --release-2, the path of that release's binary."""

import os
import pathlib
import pty
import shutil
import subprocess

from reproduction import CaseResult, Reproduction, run_case

UP_FLAGS = ("--nodes", 5, "--accounts", 1000)
LOAD_COMMAND = ("replay", "--rate", 100, "--duration", "1s")


def check_recreated_node(network: Reproduction) -> CaseResult:
    """Reinstalls the last host with an empty disk, and checks that `up` makes its node serve."""
    host = network.hosts[-1]
    host.erase_disk()
    host.start_agent()
    host.add_release("v3", network.snownet)
    exit_status = network.get_exit_status("up", "--timeout", "20s")
    health = {node["name"]: [node["health"], node.get("detail", {}).get("reason")] for node in network.list_nodes()}
    return {"up_exit_status": exit_status, "health": health}, {"the recreated node serves": exit_status == 0}


def reinstall_after_restore(network: Reproduction) -> CaseResult:
    network.run_command("up", "--hosts", network.start_hosts(5), *UP_FLAGS)
    network.run_command(*LOAD_COMMAND)
    network.run_command("down")
    for host in network.hosts:
        shutil.copytree(host.directory, host.directory.with_suffix(".backup"), symlinks=True)
    if network.has_trigger:
        network.run_command("recover", "--yes", "--force")
        network.run_command("down")
    for host in network.hosts:
        host.erase_disk()
        host.directory.with_suffix(".backup").rename(host.directory)
        host.start_agent()
    network.run_command("up", "--timeout", "30s")
    return check_recreated_node(network)


def interrupt_recovery(network: Reproduction) -> None:
    """Kills the last host while `recover` prompts, and then confirms. The control declines."""
    terminal_fd, child_fd = pty.openpty()
    network.exit_stack.callback(os.close, terminal_fd)
    command = [network.snownet, "recover", "--dir", network.output_directory / "network", "--force", "--release", "v2"]
    recovery = subprocess.Popen(command, stdin=child_fd, stdout=child_fd, stderr=child_fd)
    network.exit_stack.callback(recovery.terminate)
    os.close(child_fd)
    transcript = bytearray()
    while b"to continue" not in transcript:
        transcript.extend(os.read(terminal_fd, 1024))
    network.hosts[-1].kill_processes()
    os.write(terminal_fd, b"y\n" if network.has_trigger else b"n\n")
    if recovery.wait(timeout=180) == 0 and network.has_trigger:
        raise RuntimeError("recover exited with status 0; expected a failure")


def reinstall_after_failed_recovery(network: Reproduction) -> CaseResult:
    current_binary, release_2_binary = network.snownet, network.arguments.release_2
    if not release_2_binary:
        raise ValueError("--case failed-recovery requires --release-2")
    network.snownet = release_2_binary
    hosts_path = network.start_hosts(5)
    for host in network.hosts:
        host.add_release("v2", release_2_binary)
    network.run_command("up", "--hosts", hosts_path, "--release", "v2", *UP_FLAGS)
    network.run_command(*LOAD_COMMAND)
    interrupt_recovery(network)
    network.hosts[-1].start_agent()
    network.run_command("up")
    network.run_command("down")
    network.snownet = current_binary
    for host in network.hosts:
        host.kill_processes()
        host.start_agent()
        host.add_release("v3", current_binary)
    network.run_command("up", "--to-release", "v3")
    network.run_command(*LOAD_COMMAND)
    return check_recreated_node(network)


def send_transfer(network: Reproduction, recipient: int, *flags: object) -> int:
    """Pays recipient with nonce 7 of account 1, and returns the exit status."""
    return network.get_exit_status("transfer", "--from", 1, "--to", recipient, "--amount", 1, "--nonce", 7, "--timeout", "10s", *flags)


def start_with_images(network: Reproduction, host_count: int) -> pathlib.Path:
    """Runs a node on each of the first three of host_count hosts, saves their images, and returns a second operator directory."""
    network.start_hosts(host_count)
    hosts_path = network.output_directory / "first-hosts.txt"
    hosts_path.write_text("".join(host.address + "\n" for host in network.hosts[:3]))
    network.run_command("up", "--hosts", hosts_path, "--nodes", 3, "--accounts", 100)
    network.run_command("transfer", "--from", 2, "--to", 3, "--amount", 1)
    network.run_command("down")
    for host in network.hosts[:3]:
        shutil.copytree(host.directory, host.directory.with_suffix(".backup"), symlinks=True)
    network.run_command("up")
    second_directory: pathlib.Path = network.output_directory / "second"
    network.run_command("attach", network.output_directory / "network" / "operator.json", "--dir", second_directory)
    return second_directory


def check_rival_transfer(network: Reproduction, first_exit_status: int) -> CaseResult:
    if first_exit_status != 0:
        raise RuntimeError(f"the first transfer exited with status {first_exit_status}; expected 0")
    exit_status = send_transfer(network, 3)
    for host in network.hosts:  # The deletion of the network needs every agent.
        if host.process and host.process.poll() is not None:
            host.start_agent()
    return {"rival_exit_status": exit_status}, {"a nonce is accepted once": exit_status != 0}


def recover_beside_silent_quorum(network: Reproduction) -> CaseResult:
    second_directory = start_with_images(network, 9)
    network.run_command("up", "--hosts", network.output_directory / "hosts.txt", "--dir", second_directory)
    network.run_command("add", "--count", 6, "--dir", second_directory)
    first_exit_status = send_transfer(network, 2, "--dir", second_directory)
    for host in network.hosts if network.has_trigger else network.hosts[:3]:
        host.kill_processes()
    for host in network.hosts[:3]:
        host.erase_disk()
        host.directory.with_suffix(".backup").rename(host.directory)
        host.start_agent()
    network.get_exit_status("recover", "--yes", "--force", "--timeout", "60s")
    return check_rival_transfer(network, first_exit_status)


def resume_beside_silent_survivor(network: Reproduction) -> CaseResult:
    second_directory = start_with_images(network, 3)
    network.run_command("down")
    for index, host in enumerate(network.hosts[:2]):
        (host.directory / f"nodes/n{index}/data").rename(host.directory.with_suffix(".data"))
        host.erase_disk()
    network.run_command("recover", "--yes", "--force", "--destroyed", "n0", "n1", "--dir", second_directory)
    first_exit_status = send_transfer(network, 2, "--dir", second_directory)
    if network.has_trigger:
        network.hosts[2].kill_processes()
    for index, host in enumerate(network.hosts[:2]):
        (host.directory / f"nodes/n{index}").mkdir(parents=True)
        host.directory.with_suffix(".data").rename(host.directory / f"nodes/n{index}/data")
        host.start_agent()
    network.get_exit_status("up", "--timeout", "20s")
    if not network.has_trigger:
        network.hosts[2].kill_processes()
    return check_rival_transfer(network, first_exit_status)


if __name__ == "__main__":
    run_case(__doc__, {
        "restore": reinstall_after_restore, "failed-recovery": reinstall_after_failed_recovery,
        "silent-quorum": recover_beside_silent_quorum, "silent-survivor": resume_beside_silent_survivor}, release_2="")
