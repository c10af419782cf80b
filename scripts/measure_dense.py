#!/usr/bin/env python3
"""Measures a network whose hosts are pinned cores of this machine, in three emulated sites.

Each core of --host-cores runs one agent and its validators. The load generator runs on --client-cores.
For each rate it prints the latency and each validator's CPU time, and at the end the cost of a further
transfer, which is the slope between the first and the last rate. Linux only. Options after `--` go to `up`.

    scripts/measure_dense.py bin/snownet --host-cores 0-5 --client-cores 6-7 --rates 5000,30000
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import shlex
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

WARM_UP_SECONDS = 2
STEAL_PERIOD_SECONDS = 0.02
STEAL_REDRAW_SECONDS = 5
REPORTED_COUNTERS: tuple[str, ...] = ("demotions", "resent_transfers", "refused_transfers", "route_timeouts", "relay_timeouts", "fetch_requests", "later_ballots")
REPORTED_COUNTERS += ("verified_signatures", "shared_signatures", "sharing_timeouts", "covered_signatures", "verdict_timeouts", "incomplete_verdicts")


@dataclass
class Sample:
    """One validator's counters, or their change."""

    cpu_seconds: float
    metrics: dict[str, float]


@dataclass
class Cost:
    """The share of a core that the median and the busiest validator used at a rate."""

    rate: float
    median_share: float
    max_share: float


def parse_cores(text: str) -> list[int]:
    ranges = [part.split("-") for part in text.split(",")]
    return [core for bounds in ranges for core in range(int(bounds[0]), int(bounds[-1]) + 1)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    cores = sorted(os.sched_getaffinity(0))
    parser.add_argument("snownet", type=lambda path: str(Path(path).resolve()))
    parser.add_argument("--host-cores", type=parse_cores, default=cores[:6])
    parser.add_argument("--client-cores", type=parse_cores, default=cores[6:] or cores[-1:])
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--rates", type=lambda text: [int(rate) for rate in text.split(",")], default=[5000, 20000])
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--replay-flags", type=shlex.split, default=[])
    parser.add_argument("--benchmark", action="store_true", help="run `snownet benchmark` instead of --rates")
    parser.add_argument("--no-ifma", action="store_true", help="verify signatures as a processor without AVX-512 does")
    parser.add_argument("--steal", action="store_true", help="take a changing share from each host, as a hypervisor does; needs CAP_SYS_NICE")
    parser.add_argument("--no-agents", action="store_true", help="pin the validators of a one-machine network, which then do not know that they share cores")
    parser.add_argument("--fail-proposer", choices=["pause", "kill"], help="stop the proposer's host for 3 s in each run")
    parser.add_argument("--no-audit", action="store_true")
    parser.add_argument("--profile", type=Path, help="save `perf record -g` of all cores at the last rate to this file")
    parser.add_argument("--after", help="run this shell command at the end, with the network's directory in $NETWORK")
    separator = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:separator])
    arguments.up_flags = sys.argv[separator + 1 :]
    return arguments


def steal_core(core: int) -> None:
    """Preempts a core for a log-normal share of its time: 5% at the median, and 25% at the 95th percentile."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    generator = random.Random()
    while True:
        share = min(0.5, 0.05 * generator.lognormvariate(0, 0.98))
        for _ in range(round(STEAL_REDRAW_SECONDS / STEAL_PERIOD_SECONDS)):
            busy_until = time.monotonic() + share * STEAL_PERIOD_SECONDS
            while time.monotonic() < busy_until:
                pass
            time.sleep((1 - share) * STEAL_PERIOD_SECONDS)


class Network:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments, self.directory = arguments, directory
        self.command = [arguments.snownet, "--dir", str(directory / "network")]
        self.nodes: list[dict[str, Any]] = []

    def run_command(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.command, *words], capture_output=True, text=True, check=False)

    def require_command(self, *words: str) -> str:
        finished = self.run_command(*words)
        if finished.returncode != 0:
            sys.exit(f"snownet {words[0]} exited with status {finished.returncode}:\n{finished.stderr}")
        return finished.stdout

    @contextlib.contextmanager
    def start_network(self) -> Iterator[None]:
        cores = self.arguments.host_cores
        os.environ.update({"GODEBUG": "cpu.avx512f=off"} if self.arguments.no_ifma else {})
        flags = ["--nodes", str(self.arguments.nodes), "--accounts", str(self.arguments.accounts), *self.arguments.up_flags]
        flags += ["--sites", "3", "--site-rtt", "30ms,50ms,70ms"] if len(cores) >= 3 else []
        with contextlib.ExitStack() as cleanup:
            if self.arguments.no_agents:
                os.environ["GOMAXPROCS"] = "1"
            else:
                flags += ["--hosts", str(self.start_agents(cleanup))]
            cleanup.callback(self.run_command, "down", "--delete", "--force")
            self.require_command("up", *flags)
            os.environ.pop("GOMAXPROCS", None)
            self.nodes = json.loads(self.require_command("status", "--json"))["nodes"]
            for index, node in enumerate(self.nodes if self.arguments.no_agents else []):
                subprocess.run(["taskset", "-acp", str(cores[index % len(cores)]), str(node["pid"])], stdout=subprocess.DEVNULL, check=True)
            for core in set(cores) if self.arguments.steal else []:
                thief = multiprocessing.Process(target=steal_core, args=(core,))
                thief.start()
                cleanup.callback(thief.kill)
            yield

    def start_agents(self, cleanup: contextlib.ExitStack) -> Path:
        """Starts an agent on each host core, and returns the hosts file."""
        self.require_command("init")
        ports = [7400 + index for index in range(len(self.arguments.host_cores))]
        for index, core in enumerate(self.arguments.host_cores):
            command = ["taskset", "-c", str(core), self.arguments.snownet, "agent", "--dir", f"{self.directory}/host{index}"]
            command += ["--credential", f"{self.directory}/network/credential.pem", "--listen", f"127.0.0.1:{ports[index]}"]
            command += ["--ports", f"{10000 + 200 * index}-{10199 + 200 * index}"]
            agent = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            cleanup.callback(agent.terminate)
            while f":{ports[index]:04X} 00000000:0000 0A" not in Path("/proc/net/tcp").read_text():
                if agent.poll() is not None:
                    sys.exit(f"{shlex.join(command)} exited with status {agent.returncode}")
                time.sleep(0.02)
        hosts_path = self.directory / "hosts.txt"
        hosts_path.write_text("".join(f"127.0.0.1:{port}\n" for port in ports))
        return hosts_path

    def take_samples(self) -> list[Sample]:
        cpu_seconds = [time.clock_gettime(~node["pid"] << 3 | 2) for node in self.nodes]  # The clock ID of clock_getcpuclockid(3).
        return [Sample(seconds, read_metrics(node["api_url"])) for seconds, node in zip(cpu_seconds, self.nodes, strict=True)]

    def measure_rate(self, rate: int, profile_path: Path | None) -> tuple[Cost, bool]:
        seconds, results_path = self.arguments.seconds, self.directory / "results.csv"
        start = time.time() + 2 + self.arguments.accounts / 3e6
        flags = ["--rate", str(rate), "--duration", f"{WARM_UP_SECONDS + seconds}s", "--start-at", str(round(1000 * start)), *self.arguments.replay_flags]
        flags += [] if self.arguments.no_audit else ["--results", str(results_path)]
        with subprocess.Popen([*self.command, "replay", "--json", *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as replay:
            time.sleep(start + WARM_UP_SECONDS - time.time())
            began_at, before = time.time(), self.take_samples()
            duration = max(0.0, start + WARM_UP_SECONDS + seconds - time.time())
            cores = ",".join(map(str, self.arguments.host_cores + self.arguments.client_cores))
            profiler = ["perf", "record", "-q", "-g", "-F", "499", "-C", cores, "-o", str(profile_path)] if profile_path else []
            fault = threading.Timer(duration / 4, self.fail_proposer_host)
            fault.start()
            subprocess.run([*profiler, "sleep", str(duration)], check=True)
            fault.join()
            elapsed, after = time.time() - began_at, self.take_samples()
            output, errors = replay.communicate()
        if not output:
            sys.exit(errors)
        summary = json.loads(output)
        print_summary(rate, summary)
        changes = [subtract_samples(late, early) for late, early in zip(after, before, strict=True)]
        shares = sorted(change.cpu_seconds / elapsed for change in changes)
        self.print_costs(changes, elapsed)
        is_passed = replay.returncode == 0
        if not self.arguments.no_audit:
            audit = self.run_command("audit", "--results", str(results_path))
            failures = [line for line in audit.stdout.splitlines() if line.startswith("audit") or line[3:].startswith("fail")]
            print(" ", "\n  ".join(failures) or audit.stderr)
            is_passed = is_passed and audit.returncode == 0
        return Cost(summary["accepted_per_second"] * (1 + summary["rejected"] / max(1, summary["accepted"])), statistics.median(shares), shares[-1]), is_passed

    def fail_proposer_host(self) -> None:
        if not self.arguments.fail_proposer:
            return
        with urllib.request.urlopen(f"{self.nodes[0]['api_url']}/v1/status", timeout=30) as response:
            proposer_name = json.load(response)["proposer"]
        host = next(node["host"] for node in self.nodes if node["name"] == proposer_name)
        self.require_command("fault", self.arguments.fail_proposer, *(node["name"] for node in self.nodes if node["host"] == host), "--for", "3s")
        self.nodes = json.loads(self.require_command("status", "--json"))["nodes"]

    def print_costs(self, changes: list[Sample], elapsed: float) -> None:
        def sum_counter(name: str) -> float:
            return sum(change.metrics.get(f"snownet_{name}_total", 0) for change in changes)

        ranked = sorted(zip(changes, self.nodes, strict=True), key=lambda pair: pair[0].cpu_seconds)
        shares = [100 * change.cpu_seconds / elapsed for change, _ in ranked]
        busiest = ", ".join(f"{node['name']} (pid {node['pid']}) {100 * change.cpu_seconds / elapsed:.1f}" for change, node in ranked[:-4:-1])
        print(f"  % of a core: least {shares[0]:.1f}, median {statistics.median(shares):.1f} (pid {ranked[len(ranked) // 2][1]['pid']}), busiest {busiest}")
        peak_mib = max(read_peak_kib(node["pid"]) for node in self.nodes) / 1024
        block_rate = changes[0].metrics["snownet_accepted_height"] / elapsed
        counters = ", ".join(f"{name} {sum_counter(name):.0f}" for name in REPORTED_COUNTERS)
        print(f"  hosts {sum(shares) / len(self.arguments.host_cores):.0f}% busy, {block_rate:.1f} blocks/s, peak {peak_mib:.0f} MiB, {counters}")


def read_metrics(api_url: str) -> dict[str, float]:
    with urllib.request.urlopen(f"{api_url}/metrics", timeout=30) as response:
        lines = response.read().decode().splitlines()
    return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line.startswith("snownet_"))}


def read_peak_kib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def subtract_samples(late: Sample, early: Sample) -> Sample:
    return Sample(late.cpu_seconds - early.cpu_seconds, {name: value - early.metrics.get(name, 0) for name, value in late.metrics.items()})


def print_summary(rate: int, summary: dict[str, Any]) -> None:
    def format_latency(key: str) -> str:
        return "/".join("pending" if summary[key][name] is None else f"{summary[key][name]:.0f}" for name in ("p50", "p99", "max"))

    print(
        f"offered {rate}/s: accepted {summary['accepted_per_second']:.0f}/s, p50/p99/max {format_latency('latency_ms')} ms, "
        f"conflicts {format_latency('conflict_latency_ms')}, send lag {format_latency('send_lag_ms')}, 429s {summary['throttled']}, resent {summary['resent']}"
    )


def main() -> int:
    arguments = parse_arguments()
    os.sched_setaffinity(0, arguments.client_cores)
    with tempfile.TemporaryDirectory() as directory:
        network = Network(arguments, Path(directory))
        with network.start_network():
            measurements = []
            if arguments.benchmark:
                print(network.require_command("benchmark", *arguments.replay_flags))
            for rate in [] if arguments.benchmark else arguments.rates:
                measurements.append(network.measure_rate(rate, arguments.profile if rate == arguments.rates[-1] else None))
            if arguments.after:
                subprocess.run(arguments.after, shell=True, check=False, env=os.environ | {"NETWORK": network.command[-1]})
    if len(measurements) > 1:
        first, last = measurements[0][0], measurements[-1][0]
        median_us, max_us = (1e6 * change / (last.rate - first.rate) for change in (last.median_share - first.median_share, last.max_share - first.max_share))
        print(f"a further transfer: {median_us:.2f} us on the median validator, {max_us:.2f} us on the busiest")
    return int(not all(is_passed for _, is_passed in measurements))


if __name__ == "__main__":
    sys.exit(main())
