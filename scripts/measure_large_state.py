#!/usr/bin/env python3
"""Measures a one-machine network with many accounts under uniform load. Linux only.

It prints the duration of `up`, the p99 of the seconds with and without a snapshot, the time until a restarted node and a
new node without genesis files serve, and the peak of each validator's private memory. It ends with an audit.

    TMPDIR=/dev/shm scripts/measure_large_state.py bin/snownet --accounts 30000000 --nodes 4 --rate 30000
"""

import argparse
import contextlib
import csv
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

JOINER_API_ADDRESS = "127.0.0.1:19701"
POLL_SECONDS = 0.05
SERVE_TIMEOUT_SECONDS = 120


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("snownet", type=lambda path: str(Path(path).resolve()))
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--rate", type=int, default=30_000)
    parser.add_argument("--seconds", type=int, default=120, help="of the load whose latency is measured; 0 skips it")
    parser.add_argument("--fault-seconds", type=int, default=120, help="of the load with the restart and the join; 0 skips it")
    parser.add_argument("--fault-delay", type=int, default=80, help="seconds of that load before the restart")
    parser.add_argument("--dir", type=Path, help="create or continue this network, and keep it")
    parser.add_argument("--node-cores", help="pin the running validators to this list of cores")
    parser.add_argument("--up-flags", type=str.split, default=[])
    parser.add_argument("--no-audit", action="store_true")
    return parser.parse_args()


def read_status(api_url: str) -> dict[str, Any]:
    try:
        with urllib.request.urlopen(f"{api_url}/v1/status", timeout=2) as response:
            return dict(json.load(response))
    except OSError:
        return {}


def time_until_serving(api_url: str, start: Callable[[], object]) -> str:
    """Returns the seconds from start until the node serves, and when each phase began."""
    started_at, phases = time.monotonic(), dict[str, float]()
    start()
    while (status := read_status(api_url)).get("health") != "serving":
        phases.setdefault((status.get("sync") or {}).get("phase", "launch"), round(time.monotonic() - started_at, 1))
        if time.monotonic() - started_at > SERVE_TIMEOUT_SECONDS:
            sys.exit(f"{api_url} does not serve: {status}")
        time.sleep(POLL_SECONDS)
    return f"{time.monotonic() - started_at:.1f} s {phases}"


def compute_p99(values: list[float]) -> float:
    return sorted(values)[int(0.99 * len(values))]


class Network:
    def __init__(self, arguments: argparse.Namespace, directory: Path, scratch: Path) -> None:
        self.arguments, self.directory, self.scratch = arguments, directory, scratch
        self.names_by_pid: dict[int, str] = {}
        self.peak_mib: dict[str, dict[str, int]] = defaultdict(lambda: defaultdict(int))

    def format_command(self, *arguments: object) -> list[str]:
        return [self.arguments.snownet, *map(str, arguments), "--dir", str(self.directory), "--json"]

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run(self.format_command(*arguments), capture_output=True, text=True, check=False)
        if result.returncode != 0:
            sys.exit(f"{arguments} exited with status {result.returncode}: {result.stdout[-2000:]}{result.stderr[-2000:]}")
        return result.stdout

    def list_nodes(self) -> list[dict[str, Any]]:
        nodes = [node for node in json.loads(self.run_command("status"))["nodes"] if node.get("pid")]
        self.names_by_pid |= {node["pid"]: node["name"] for node in nodes}
        return nodes

    def sample_memory(self) -> None:
        while True:
            for pid, name in list(self.names_by_pid.items()):
                with contextlib.suppress(OSError):
                    for line in Path(f"/proc/{pid}/status").read_text().splitlines():
                        if (field := line.split())[0] in ("RssAnon:", "RssShmem:"):
                            self.peak_mib[name][field[0]] = max(self.peak_mib[name][field[0]], int(field[1]) >> 10)
            time.sleep(POLL_SECONDS)

    def start_load(self, seconds: int, results: Path) -> subprocess.Popen[bytes]:
        flags = ("--senders", "uniform", "--rate", self.arguments.rate, "--duration", f"{seconds}s", "--results", results)
        return subprocess.Popen(self.format_command("replay", *flags), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def wait_for_load(self, load: subprocess.Popen[bytes]) -> None:
        output = load.communicate()[0]
        if load.returncode != 0:
            sys.exit(f"replay exited with status {load.returncode}: {output[-2000:]!r}")

    def measure_snapshots(self) -> None:
        """A second has a snapshot if any node was hashing or writing one when a block with its transfers was accepted."""
        results, api_url, heights_by_time = self.scratch / "results.csv", self.list_nodes()[0]["api_url"], []
        load = self.start_load(self.arguments.seconds, results)
        threading.Thread(target=lambda: self.wait_for_load(load), daemon=True).start()
        while load.returncode is None:
            heights_by_time.append((time.time(), read_status(api_url).get("accepted_height", 0)))
            time.sleep(4 * POLL_SECONDS)
        if load.returncode != 0:
            sys.exit(f"replay exited with status {load.returncode}")
        end_heights: dict[int, int] = {}
        for line in (line for path in self.directory.glob("nodes/*/*.log") for line in path.read_text().splitlines() if '"stored snapshot"' in line):
            entry = json.loads(line)
            stored_at = datetime.fromisoformat(entry["time"]).timestamp()
            end_height = next((height for sampled_at, height in heights_by_time if sampled_at >= stored_at), heights_by_time[-1][1])
            if stored_at >= heights_by_time[0][0]:
                end_heights[entry["height"]] = max(end_heights.get(entry["height"], 0), end_height)
        latencies, snapshot_seconds = defaultdict(list), set()
        with results.open() as rows:
            for row in csv.DictReader(rows):
                second, height = int(row["row"]) // self.arguments.rate, int(row["height"] or 0)
                latencies[second].append(float(row["latency_ms"]))
                if any(first <= height <= last for first, last in end_heights.items()):
                    snapshot_seconds.add(second)
        cpu_shares = [round(100 * read_status(node["api_url"])["cpu_seconds"] / self.arguments.seconds) for node in self.list_nodes()]
        print(f"snapshots from height to height: {end_heights}; % of a core, with the start: {cpu_shares}")
        for name, seconds in (("with", snapshot_seconds), ("without", latencies.keys() - snapshot_seconds)):
            if each := [compute_p99(latencies[second]) for second in seconds]:
                pooled = compute_p99([value for second in seconds for value in latencies[second]])
                print(f"{len(each)} seconds {name} a snapshot: p99 {pooled:.0f} ms; median second {statistics.median(each):.0f} ms, worst {max(each):.0f} ms")

    def measure_restart_and_join(self, cleanup: contextlib.ExitStack) -> None:
        nodes = self.list_nodes()
        load, first_status = self.start_load(self.arguments.fault_seconds, self.scratch / "faults.csv"), read_status(nodes[0]["api_url"])
        while load.poll() is None and read_status(nodes[0]["api_url"]).get("pending_transfers", 0) == 0:
            time.sleep(POLL_SECONDS)
        time.sleep(self.arguments.fault_delay)
        self.run_command("fault", "kill", nodes[-1]["name"])
        print("restart:", time_until_serving(nodes[-1]["api_url"], lambda: (self.run_command("fault", "start", nodes[-1]["name"]), self.list_nodes())))

        def start_joiner() -> None:
            command = [
                self.arguments.snownet,
                "node",
                "--name",
                f"joiner{os.getpid()}",
                "--site",
                nodes[0]["site"],
                "--genesis-hash",
                first_status["genesis_hash"],
            ]
            command += [
                "--data-directory",
                f"{self.scratch}/data",
                "--genesis-directory",
                f"{self.scratch}/genesis",
                "--credential-file",
                f"{self.directory}/credential.pem",
            ]
            command += ["--peer-address", "127.0.0.1:0", "--api-address", JOINER_API_ADDRESS, "--bootstrap-addresses", nodes[0]["peer_address"]]
            joiner = cleanup.enter_context(subprocess.Popen(command, stderr=cleanup.enter_context((self.directory / "joiner.log").open("w"))))
            cleanup.callback(joiner.terminate)
            self.names_by_pid[joiner.pid] = "joiner"

        print("join:", time_until_serving(f"http://{JOINER_API_ADDRESS}", start_joiner), "under load" if load.poll() is None else "AFTER the load ended")
        self.wait_for_load(load)
        self.run_command("drain", f"joiner{os.getpid()}")


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as cleanup:
        scratch = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        network = Network(arguments, arguments.dir or scratch / "network", scratch)
        cleanup.callback(network.run_command, "down")
        started_at = time.monotonic()
        network.run_command("up", "--nodes", arguments.nodes, "--accounts", arguments.accounts, "--timeout", "30m", *arguments.up_flags)
        print(f"up: {time.monotonic() - started_at:.1f} s")
        for node in network.list_nodes():
            if arguments.node_cores:
                subprocess.run(["taskset", "-apc", arguments.node_cores, str(node["pid"])], check=True, stdout=subprocess.DEVNULL)
        threading.Thread(target=network.sample_memory, daemon=True).start()
        if arguments.seconds:
            network.measure_snapshots()
        if arguments.fault_seconds:
            network.measure_restart_and_join(cleanup)
        time.sleep(4 * POLL_SECONDS)
        peaks = ", ".join(f"{name} {peak['RssAnon:']} + {peak['RssShmem:']}" for name, peak in network.peak_mib.items())
        print(f"peak private + shared MiB: {peaks}; the limit for private is {192 + (20 * arguments.accounts >> 20)}")
        if not arguments.no_audit:
            network.run_command("audit")
            print("the audit passed")


if __name__ == "__main__":
    main()
