#!/usr/bin/env python3
"""Runs the reference load with three racing proposers, and stalls the network in the middle with a three-way partition.

Checks each validator's memory, undecided blocks and pools against their caps, and plots them in soak.svg. Checks its disk too.
"""

import pathlib
import re

import harness
import plot

# The title of each gauge in harness.CAPS, and the divisor for the plot's unit.
GAUGES = {
    "memory_bytes": ("Resident memory, MiB", 1 << 20),
    "undecided_blocks": ("Undecided blocks", 1),
    "pending_transfers": ("Pending transfers", 1),
    "pooled_transfers": ("Pooled transfers", 1),
}


def read_peak_memory(node: harness.Document) -> int:
    """Returns the kernel's high-water mark of the node's resident memory in bytes, which sampling could miss."""
    status = pathlib.Path(f"/proc/{node['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * 1024


def list_maxima(statuses: list[harness.Document], field: str, start_time: float, divisor: int) -> list[tuple[float, float]]:
    """Returns (minute, highest value on any validator) for each interval of 5 s."""
    maxima = {}
    for status in statuses:
        minute = max(0, status["time"] - start_time) // 5 / 12
        maxima[minute] = max(maxima.get(minute, 0), status[field] / divisor)
    return sorted(maxima.items())


def main() -> None:
    arguments = harness.parse_arguments(__doc__, nodes=20, rate=5000, seconds=1200, stall_seconds=300)
    with harness.start_network(arguments, "--proposers", 3) as network:
        nodes = network.list_nodes()
        samples = network.sample_statuses(nodes, 1)
        audit = network.start_audit()
        replay, start_time = network.start_load(arguments.rate, arguments.seconds, "--max-unanswered", 3_000_000)
        stall_second = (arguments.seconds - arguments.stall_seconds) / 2
        heal_second = stall_second + arguments.stall_seconds
        harness.sleep_until(start_time + stall_second)
        network.run_command("fault", "partition", "--site", "site0")
        network.run_command("fault", "partition", "--site", "site1")
        harness.sleep_until(start_time + heal_second)
        network.run_command("fault", "heal")
        summary = network.collect_output(replay, "replay")

        statuses = [status for series in samples.values() for status in series]
        peaks = {field: max(status[field] for status in statuses) for field in GAUGES}
        peaks["memory_bytes"] = max(peaks["memory_bytes"], *map(read_peak_memory, nodes))
        peaks["disk_bytes"] = max(status["disk_bytes"] for status in statuses if not status["archive"])
        panels = [plot.Panel("Accepted height", list_maxima(statuses, "accepted_height", start_time, 1), None)]
        for field, (title, divisor) in GAUGES.items():
            panels.append(plot.Panel(title, list_maxima(statuses, field, start_time, divisor), harness.CAPS[field] // divisor))
        (network.output_directory / "soak.svg").write_text(plot.draw_panels(panels, stall_second / 60, heal_second / 60))

        verdicts = network.finish_audit(audit)
        report = {"peaks": peaks, "replay": harness.summarize_replay(summary), "audit": verdicts}
        checks = {"the disk is within its limit": peaks["disk_bytes"] <= harness.DISK_LIMIT_BYTES}
        network.write_report(report, checks | harness.check_caps(peaks) | harness.check_answers(summary, verdicts))


if __name__ == "__main__":
    main()
