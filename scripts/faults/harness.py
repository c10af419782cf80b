"""Shared parts of the fault tests: a three-site network on this machine, its load, and its audit.

Each test writes its records to output_directory, prints one JSON report, and exits 1 if a check fails.
"""

import argparse
import contextlib
import csv
import functools
import http.client
import json
import math
import os
import pathlib
import re
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

# A Document is a decoded JSON object, such as a node or its status.
Document = dict[str, Any]
Process = subprocess.Popen[bytes]

# Node URLs are on the loopback interface, so no proxy applies.
URL_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# The limit of each gauge in /v1/status; see docs/architecture.md. pooled_transfers is the sum of a collector's pool and a proposer's.
CAPS = {"memory_bytes": 512 << 20, "undecided_blocks": 256, "pending_transfers": 16384, "pooled_transfers": 2 * 32768}
# The disk limit of a node that is not an archive.
DISK_LIMIT_BYTES = 1 << 30
LATENCY_LIMIT_MS = 2000
QUERY_RATE = 130


def parse_arguments(description: str, **defaults: object) -> argparse.Namespace:
    """Parses the common options, and one option for each entry of defaults."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("snownet", help="path of the snownet binary")
    parser.add_argument("output_directory", type=pathlib.Path, help="new directory for the records")
    parser.add_argument("--verify", choices=("budgeted", "shared", "all"), default="budgeted", help="mode of signature checks; default: %(default)s")
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default, help="default: %(default)s")
    return parser.parse_args()


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def build_tls_opener(client_directory: pathlib.Path) -> urllib.request.OpenerDirector:
    """Returns a replacement for URL_OPENER that uses the files of `credential issue --role client`."""
    context = ssl.create_default_context(cafile=client_directory / "ca.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    opener.addheaders = [("Authorization", "Bearer " + (client_directory / "token").read_text().strip())]
    return opener


def request_json(url: str, timeout: float = 2) -> tuple[int | None, Any]:
    """Returns the HTTP status and the decoded body, or (None, None) if the node does not answer."""
    try:
        with URL_OPENER.open(url, timeout=timeout) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)
    except (OSError, http.client.HTTPException):
        return None, None


def get_status(node: Document) -> Document | None:
    """Returns the node's /v1/status with the times of the request and the answer, or None if the node does not answer."""
    request_time = time.time()
    code, status = request_json(node["api_url"] + "/v1/status")
    return status | {"request_time": request_time, "time": time.time()} if code == 200 else None


class Network:
    """A running network. Every process that it starts is registered with exit_stack."""

    def __init__(self, arguments: argparse.Namespace, exit_stack: contextlib.ExitStack) -> None:
        self.snownet = arguments.snownet
        self.output_directory = arguments.output_directory
        self.results_path = self.output_directory / "results.csv"
        self.exit_stack = exit_stack
        self.load_averages: list[float] = []

    def start_command(self, *words: object, core: int | None = None) -> Process:
        """Starts a snownet command, on one core if core is given. Its standard error is appended to a log named after the command."""
        launcher = [] if core is None else ["taskset", "-c", core]
        command = [*launcher, self.snownet, "--dir", self.output_directory / "network", "--json", *words]
        with open(self.output_directory / f"{words[0]}.log", "a") as log:
            process = subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, stderr=log)
        self.exit_stack.callback(process.terminate)
        return process

    def run_command(self, *words: object) -> Document:
        """Runs a snownet command that must succeed, and returns its JSON document."""
        process = self.start_command(*words)
        document = json.loads(process.communicate()[0])
        if process.returncode != 0:
            raise RuntimeError(f"snownet {words} exited with status {process.returncode}: {document}")
        return document

    def collect_output(self, process: Process, name: str) -> Document:
        """Waits for process, saves its JSON document as NAME.json, and returns it."""
        output = process.communicate()[0]
        (self.output_directory / f"{name}.json").write_bytes(output)
        return json.loads(output)

    def list_nodes(self) -> list[Document]:
        return self.run_command("status")["nodes"]

    def start_load(self, rate: int, seconds: int, *flags: object, delay: int = 4, core: int | None = None) -> tuple[Process, int]:
        """Starts a replay with 3% double-spends, delay seconds from now. Returns the process and time zero of its schedule."""
        start_time = math.ceil(time.time()) + delay
        replay = self.start_command(
            "replay", "--rate", rate, "--duration", f"{seconds}s", "--double-spend", 0.03,
            "--start-at", start_time * 1000, "--results", self.results_path, *flags, core=core)
        return replay, start_time

    def is_backlog_decided(self, rate: int) -> bool:
        """Reports whether the replays' last two progress lines, which are 5 s apart, show under a second of the load in flight."""
        counts = re.findall(r"(\d+) in flight", (self.output_directory / "replay.log").read_text())
        return all(int(count) < rate for count in counts[-2:])

    def stop_load(self, replay: Process) -> Document:
        """Ends the schedule of replay early, and returns its summary."""
        replay.send_signal(signal.SIGINT)
        return self.collect_output(replay, "replay")

    def time_command(self, *words: object) -> float:
        """Runs a snownet command that must succeed, and returns its duration in seconds."""
        start_time = time.time()
        self.run_command(*words)
        return round(time.time() - start_time, 1)

    def start_audit(self) -> Process:
        """Starts `audit --follow`, which reads the results file when finish_audit stops it."""
        return self.start_command("audit", "--follow", "--results", self.results_path)

    def finish_audit(self, audit: Process) -> Document:
        audit.send_signal(signal.SIGINT)
        return self.summarize_audit(audit)

    def summarize_audit(self, audit: Process) -> Document:
        """Waits for audit, and returns the verdict of each promise with its first violations."""
        report = self.collect_output(audit, "audit")
        verdicts = {"verdict": report.get("verdict", report)}
        for promise in report.get("promises", []):
            verdicts[promise["id"]] = [promise["verdict"], promise["detail"], *promise.get("violations", [])[:3]]
        return verdicts

    def repeat_call(self, function: Callable[[], object], interval: float) -> None:
        """Calls function in a thread, with interval seconds between calls, until the network is stopped."""
        stopped = threading.Event()

        def run_loop() -> None:
            function()
            while not stopped.wait(interval):
                function()

        thread = threading.Thread(target=run_loop)
        thread.start()
        self.exit_stack.callback(thread.join)
        self.exit_stack.callback(stopped.set)

    def sample_statuses(self, nodes: list[Document], interval: float) -> dict[str, list[Document]]:
        """Returns a dictionary of node name to a growing list of statuses, also written to statuses.jsonl."""
        samples: dict[str, list[Document]] = {node["name"]: [] for node in nodes}
        log = self.exit_stack.enter_context(open(self.output_directory / "statuses.jsonl", "wb"))

        def record_status(node: Document) -> None:
            if status := get_status(node):
                samples[node["name"]].append(status)
                log.write(json.dumps(status).encode() + b"\n")

        for node in nodes:
            self.repeat_call(functools.partial(record_status, node), interval)
        return samples

    def read_results(self) -> Iterator[dict[str, str]]:
        with open(self.results_path, newline="") as file:
            yield from csv.DictReader(file)

    def write_report(self, report: Document, checks: dict[str, bool]) -> NoReturn:
        """Prints and saves the report, and exits with status 1 unless every value of checks is true."""
        failed_checks = [name for name, passed in checks.items() if not passed]
        load_average = {"min": round(min(self.load_averages)), "max": round(max(self.load_averages))}
        text = json.dumps(report | {"load_average": load_average, "failed_checks": failed_checks}, indent=1)
        (self.output_directory / "report.json").write_text(text + "\n")
        print(text)
        sys.exit(1 if failed_checks else 0)


@contextlib.contextmanager
def start_network(arguments: argparse.Namespace, *up_flags: object, generated_transfers: int = 0) -> Iterator[Network]:
    """Starts arguments.nodes validators in three sites. On exit it saves their logs and deletes their data."""
    arguments.output_directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as exit_stack:
        network = Network(arguments, exit_stack)
        exit_stack.callback(delete_network, network)
        network.repeat_call(lambda: network.load_averages.append(os.getloadavg()[0]), 5)
        flags = ("--nodes", arguments.nodes, "--accounts", 1_000_000, "--sites", 3, "--site-rtt", "30ms,50ms,70ms", "--verify", arguments.verify, *up_flags)
        if generated_transfers:
            network.run_command("generate", "--transfers", generated_transfers, *flags)
        network.run_command("up", "--min-ready", 1, *flags)
        if (modes := {node["detail"]["verify"] for node in network.list_nodes()}) != {arguments.verify}:
            raise RuntimeError(f"the nodes verify in the modes {sorted(modes)}, expected {arguments.verify}")
        yield network


def delete_network(network: Network) -> None:
    network_directory = network.output_directory / "network"
    log_directory = network.output_directory / "logs"
    log_directory.mkdir()
    for path in network_directory.glob("nodes/*/node.log"):
        os.link(path, log_directory / f"{path.parent.name}.log")
    for path in network_directory.glob("events.jsonl"):
        os.link(path, log_directory / path.name)
    network.run_command("down", "--delete")


def summarize_replay(summary: Document) -> Document:
    """Returns the main fields of a replay's JSON summary."""
    fields = ("error", "seed", "submitted", "pending", "violation_count", "accepted_per_second", "latency_ms",
              "conflict_latency_ms", "send_lag_ms", "throttled", "failovers")
    return {field: summary[field] for field in fields if field in summary}


def check_answers(summary: Document, verdicts: Document) -> dict[str, bool]:
    """Returns the checks that every test shares."""
    return {
        "every transfer is answered": summary.get("pending") == 0,
        "no answer is wrong": summary.get("violation_count") == 0,
        "the audit passes": verdicts["verdict"] == "pass",
    }


def meets_latency_limit(summary: Document) -> bool:
    """Reports whether the slowest conflict-free transfer of a replay took at most LATENCY_LIMIT_MS."""
    slowest_ms = summary["latency_ms"]["max"]
    return slowest_ms is not None and slowest_ms <= LATENCY_LIMIT_MS


def check_caps(peaks: dict[str, int]) -> dict[str, bool]:
    return {f"{field} is within its cap": peaks[field] <= cap for field, cap in CAPS.items()}
