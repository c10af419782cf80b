"""Shared parts of the scripts that reproduce bugs. journal/open-finds.md lists their cases.

A case asserts the correct behavior, so it reports a failed check and exits 1 while its bug exists.
A traceback without a report means that the setup failed. `--trigger 0` runs the control, which passes.
"""

import argparse
import contextlib
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from typing import Any

import harness

# A report, and the checks for harness.Network.write_report.
CaseResult = tuple[harness.Document, dict[str, bool]]


class Reproduction(harness.Network):
    """A network that its case starts, with the options of the run."""

    def __init__(self, arguments: argparse.Namespace, exit_stack: contextlib.ExitStack) -> None:
        super().__init__(arguments, exit_stack)
        self.arguments = arguments
        self.has_trigger = bool(arguments.trigger)
        self.hosts: list[Host] = []

    def get_exit_status(self, *words: object) -> int:
        """Runs a snownet command that may fail, saves its JSON document, and returns its exit status."""
        process = self.start_command(*words)
        self.collect_output(process, str(words[0]))
        return process.returncode

    def get_node(self, name: str) -> harness.Document:
        return next(node for node in self.list_nodes() if node["name"] == name)

    def start_hosts(self, host_count: int) -> pathlib.Path:
        """Starts host_count agents, and returns the path of their hosts file."""
        self.run_command("init")
        for index in range(host_count):
            self.hosts.append(Host(self, index))
            self.hosts[-1].start_agent()
        hosts_path: pathlib.Path = self.output_directory / "hosts.txt"
        hosts_path.write_text("".join(host.address + "\n" for host in self.hosts))
        return hosts_path

    def erase_hosts(self) -> None:
        for host in self.hosts:
            host.erase_disk()


class Host:
    """An agent on the loopback interface, whose address is stable across restarts."""

    def __init__(self, network: Reproduction, index: int) -> None:
        self.network = network
        self.directory: pathlib.Path = network.output_directory / f"host{index}"
        self.agent_port: int = network.arguments.first_port + 40 * index
        self.address = f"127.0.0.1:{self.agent_port}"
        self.process: harness.Process | None = None

    def start_agent(self, *flags: str | pathlib.Path) -> None:
        """Starts the agent, and waits for the output that it prints once it listens."""
        command = [
            self.network.snownet, "agent", "--json", "--dir", self.directory, "--listen", self.address,
            "--credential", self.network.output_directory / "network" / "credential.pem", "--ports", f"{self.agent_port + 1}-{self.agent_port + 38}"]
        with open(self.network.output_directory / "agents.log", "a") as log:
            self.process = subprocess.Popen([*command, *flags], stdout=subprocess.PIPE, stderr=log)
        assert self.process.stdout is not None
        self.process.stdout.readline()

    def add_release(self, name: str, binary_path: str) -> None:
        self.network.run_command("release", "add", name, binary_path, "--dir", self.directory)

    def kill_processes(self) -> None:
        """Kills the agent and its validators."""
        if self.process:
            self.process.kill()
            self.process.wait()
        for record_path in self.directory.glob("nodes/*/record.json"):
            with contextlib.suppress(KeyError, OSError):
                pid = json.loads(record_path.read_text())["process"]["pid"]
                while bytes(record_path.parent) in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                    os.kill(pid, signal.SIGKILL)
                    time.sleep(0.05)

    def erase_disk(self) -> None:
        """Kills the host's processes, and deletes its directory."""
        self.kill_processes()
        shutil.rmtree(self.directory, ignore_errors=True)


def post_transfers(node: harness.Document, body: str, wait_seconds: int = 0) -> tuple[int, Any]:
    """Submits body, a JSON transfer or batch, to node. Returns the HTTP status and the decoded response."""
    request = urllib.request.Request(f"{node['api_url']}/v1/transfers?wait={wait_seconds}s", body.encode(), {"Content-Type": "application/json"})
    try:
        with harness.URL_OPENER.open(request, timeout=wait_seconds + 45) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def wait_until(condition: Callable[[], bool], description: str, timeout: float = 120) -> None:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return
        time.sleep(0.25)
    raise TimeoutError(f"timed out after {timeout} s waiting until {description}")


def run_case(description: str, cases: dict[str, Callable[[Reproduction], CaseResult]], **defaults: object) -> None:
    """Runs the entry of cases that --case names, and deletes its network. Each entry of defaults adds an option."""
    case_names = ", ".join(cases)
    arguments = harness.parse_arguments(f"{description} Cases: {case_names}.", case=next(iter(cases)), trigger=1, first_port=17000, **defaults)
    if arguments.case not in cases:
        sys.exit(f"--case is {arguments.case!r}; expected one of {case_names}")
    arguments.output_directory = arguments.output_directory.resolve()
    arguments.output_directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as exit_stack:
        network = Reproduction(arguments, exit_stack)
        exit_stack.callback(network.erase_hosts)
        exit_stack.callback(harness.delete_network, network)
        network.repeat_call(lambda: network.load_averages.append(os.getloadavg()[0]), 5)
        network.write_report(*cases[arguments.case](network))
