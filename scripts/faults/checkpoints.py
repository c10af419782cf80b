#!/usr/bin/env python3
"""Kills every validator whenever one begins to write a checkpoint, under a load that fills the log, and audits the answers."""

import pathlib
import sys
import time

import harness

SNAPSHOT_INTERVAL = 1024
MIN_KILL_COUNT = 3


def list_checkpoints(nodes: list[harness.Document]) -> set[tuple[str, int]]:
    """Returns the node name and the height of each checkpoint file, complete or not."""
    files = {
        (node["name"], int(path.name.partition(".")[0]))
        for node in nodes
        for path in pathlib.Path(node["data_directory"], "snapshots").iterdir()
    }
    return {(name, height) for name, height in files if height % SNAPSHOT_INTERVAL}


def main() -> None:
    arguments = harness.parse_arguments(__doc__, nodes=7, rate=20000, seconds=120)
    if arguments.nodes < 2:
        sys.exit(f"--nodes {arguments.nodes} must be at least 2: one archive, and one node whose disk is limited")
    archive_count = min(3, arguments.nodes - 1)
    with harness.start_network(arguments, "--proposers", 3, "--snapshot-interval", SNAPSHOT_INTERVAL, "--archive", archive_count) as network:
        nodes = network.list_nodes()
        samples = network.sample_statuses(nodes, 0.5)
        audit = network.start_audit()
        replay, start_time = network.start_load(arguments.rate, arguments.seconds, "--drain-timeout", "1m")
        known_checkpoints: set[tuple[str, int]] = set()
        kill_heights = []
        while time.time() < start_time + arguments.seconds:
            if new_checkpoints := list_checkpoints(nodes) - known_checkpoints:
                network.run_command("fault", "kill", "--all")
                kill_heights.append(max(height for _, height in new_checkpoints))
                known_checkpoints |= list_checkpoints(nodes)
                network.run_command("fault", "start", "--all")
            time.sleep(0.005)
        summary = network.collect_output(replay, "replay")
        verdicts = network.finish_audit(audit)

        statuses = [status for series in samples.values() for status in series]
        peak_disk_bytes = max(status["disk_bytes"] for status in statuses if not status["archive"])
        report = {
            "kill_heights": kill_heights,
            "peak_disk_bytes": peak_disk_bytes,
            "replay": harness.summarize_replay(summary),
            "audit": verdicts,
        }
        network.write_report(
            report,
            {
                f"at least {MIN_KILL_COUNT} kills met a checkpoint": len(kill_heights) >= MIN_KILL_COUNT,
                "no node takes a new key, as it would after damage": len({status["validator_id"] for status in statuses} - {""})
                == len(nodes),
                "the disk stays within 1 GiB": peak_disk_bytes <= harness.DISK_LIMIT_BYTES,
                "every transfer is answered": summary["pending"] == 0,
                "no answer is wrong": summary["violation_count"] == 0,
                # The backlog of each restart overloads the network, so P3 does not apply.
                "P1, P2 and P5 pass": all(verdicts[promise][0] == "pass" for promise in ("P1", "P2", "P5")),
            },
        )


if __name__ == "__main__":
    main()
