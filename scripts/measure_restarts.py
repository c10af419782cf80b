#!/usr/bin/env python3
"""Times a join, a rolling restart, a power loss or a slow host under load, on the pinned hosts of measure_dense.py.

For each action it prints the command's duration and the stages of each start, in seconds from the launch of the
process. Other options are those of measure_dense.py, of which the first of --rates counts.

    scripts/measure_restarts.py bin/snownet --host-cores 0-5 --client-cores 6-7 --rates 30000 --actions add,restart
"""

import argparse
import json
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any

import measure_dense

STAGES = ("node started", "downloaded snapshot", "restored state", "joining", "serving")


def read_stage_times(node: dict[str, Any], since: float) -> dict[str, float]:
    """Returns the seconds from the launch of the node's process to the last time of each stage."""
    stat_fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
    launched_at = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + int(stat_fields[19]) / os.sysconf("SC_CLK_TCK")
    stage_times: dict[str, float] = {}
    for line in (Path(node["data_directory"]).parent / "node.log").read_text().splitlines() if launched_at >= since else []:
        record = json.loads(line)
        stage, elapsed = record.get("health", record["msg"]), datetime.fromisoformat(record["time"]).timestamp() - launched_at
        if stage in STAGES and elapsed > 0 and "serving" not in stage_times:
            stage_times[stage] = elapsed
    return stage_times


def steal_core(core: int, share: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        busy_until = time.monotonic() + share * measure_dense.STEAL_PERIOD_SECONDS
        while time.monotonic() < busy_until:
            pass
        time.sleep((1 - share) * measure_dense.STEAL_PERIOD_SECONDS)


def slow_last_host(network: measure_dense.Network, share: float) -> None:
    """Takes share of the last host's core for 15 s, and prints how many blocks its slowest validator is behind each second."""
    nodes = json.loads(network.require_command("status", "--json"))["nodes"]
    slowed = [node for node in nodes if node["host"] == max(other["host"] for other in nodes)]
    thief = multiprocessing.Process(target=steal_core, args=(network.arguments.host_cores[-1], share), daemon=True)
    thief.start()
    lags = []
    for second in range(20):
        if second == 15:
            thief.kill()
        time.sleep(1)
        heights = [measure_dense.read_metrics(node["api_url"])["snownet_accepted_height"] for node in [*slowed, nodes[0]]]
        lags.append(round(heights[-1] - min(heights)))
    print(f"slow: blocks behind {lags}")


def run_action(network: measure_dense.Network, action: str) -> None:
    began_at = time.time()
    if action == "power":
        host = network.nodes[-1]["host"]
        network.require_command("fault", "kill", "--host", host, "--for", "5s")
        while any(node["health"] != "serving" for node in json.loads(network.require_command("status", "--json", "--host", host))["nodes"]):
            time.sleep(0.2)
    else:
        network.require_command(*{"add": ["add"], "restart": ["restart", "--all"], "upgrade": ["restart", "--all", "--to-release", "candidate"]}[action])
    print(f"{action}: {time.time() - began_at:.1f} s")
    nodes = json.loads(network.require_command("status", "--json"))["nodes"]
    starts = [read_stage_times(node, began_at) for node in nodes]
    for stage in STAGES:
        if times := [start[stage] for start in starts if stage in start]:
            print(f"  {stage}: median {statistics.median(times):.2f}, max {max(times):.2f} of {len(times)}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--actions", type=lambda text: text.split(","), default=["add", "restart"], help="of add, restart, upgrade, power and slow")
    parser.add_argument("--stolen-share", type=float, default=0.6, help="the share of a core that `slow` takes, which needs CAP_SYS_NICE")
    parser.add_argument("--delay", type=float, default=25, help="the seconds of load before the first action")
    parser.add_argument("--candidate", help="the binary that `upgrade` moves to")
    options, sys.argv[1:] = parser.parse_known_args()
    arguments = measure_dense.parse_arguments()
    os.sched_setaffinity(0, arguments.client_cores)
    with tempfile.TemporaryDirectory() as directory:
        network = measure_dense.Network(arguments, Path(directory))
        with network.start_network():
            for host_directory in Path(directory).glob("host?") if options.candidate else []:
                subprocess.run([arguments.snownet, "--dir", host_directory, "release", "add", "candidate", options.candidate], capture_output=True, check=True)
            results_flags = [] if arguments.no_audit else ["--results", f"{directory}/results.csv"]
            command = [*network.command, "replay", "--json", "--rate", str(arguments.rates[0]), "--duration", "10m", *results_flags, *arguments.replay_flags]
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as replay:
                try:
                    time.sleep(options.delay)
                    for action in options.actions:
                        if action == "slow":
                            slow_last_host(network, options.stolen_share)
                        else:
                            run_action(network, action)
                finally:
                    replay.send_signal(signal.SIGINT)
                measure_dense.print_summary(arguments.rates[0], json.loads(replay.communicate()[0]))
            if arguments.after:
                subprocess.run(arguments.after, shell=True, check=False, env=os.environ | {"NETWORK": network.command[-1]})
            if arguments.no_audit:
                return 0
            audit = network.run_command("audit", *results_flags)
            print("\n".join(line for line in audit.stdout.splitlines() if line.startswith("audit") or line[3:].startswith("fail")) or audit.stderr)
            return audit.returncode


if __name__ == "__main__":
    sys.exit(main())
