#!/usr/bin/env python3
"""Reproduces faults with stored releases. See journal/open-finds.md."""

import filecmp
import sys

from reproduction import CaseResult, Reproduction, run_case

UP_FLAGS = ("--nodes", 3, "--accounts", 100, "--release", "candidate")


def relink_releases_after_deletion(network: Reproduction) -> CaseResult:
    current_binary, release_2_binary = network.snownet, network.arguments.release_2
    if not release_2_binary:
        sys.exit("--case relinked-releases requires --release-2 BINARY")
    link_path, target_directory = network.output_directory / "network" / "releases", network.output_directory / "releases"
    target_directory.mkdir()

    def create_network(binary_path: str) -> int:
        """Returns the exit status of `up`."""
        link_path.parent.mkdir(exist_ok=True)
        if network.has_trigger and not link_path.is_symlink():
            link_path.symlink_to(target_directory)
        network.snownet = binary_path
        return network.get_exit_status("up", *UP_FLAGS)

    if exit_status := create_network(release_2_binary):
        raise RuntimeError(f"the first `up` exited with status {exit_status}; expected 0")
    network.snownet = current_binary
    network.run_command("down", "--delete")
    if create_network(current_binary) != 0:
        refusal = (network.output_directory / "up.json").read_text()
        if "snownet release remove candidate" not in refusal:
            raise RuntimeError(f"`up` failed without advising `release remove`: {refusal}")
        network.run_command("release", "remove", "candidate")
        network.run_command("up", *UP_FLAGS)
    running_binary = f"/proc/{network.get_node('n0')['pid']}/exe"
    report = {"runs_release_2": filecmp.cmp(running_binary, release_2_binary, shallow=False)}
    return report, {"n0 runs the binary that created its network": filecmp.cmp(running_binary, current_binary, shallow=False)}


if __name__ == "__main__":
    run_case(__doc__, {"relinked-releases": relink_releases_after_deletion}, release_2="")
