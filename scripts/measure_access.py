#!/usr/bin/env python3
"""Measures credential changes under load, `release push`, and streams through nginx. docs/performance.md has the results.

All processes listen on loopback. DIRECTORY must not exist, and is deleted at the end.
"""

import argparse
import getpass
import grp
import hashlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

FIRST_AGENT_PORT = 7400
FIRST_NODE_PORT = 16000
PORTS_PER_HOST = 100
PROXY_PORT = 7399


class Fleet:
    """An operator's directory and its agents."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.agents: dict[int, subprocess.Popen[bytes]] = {}
        self.hosts_path = directory / "hosts.txt"
        directory.mkdir()
        self.run_command("init")

    def start_command(self, line: str) -> subprocess.Popen[bytes]:
        arguments = [str(self.binary), *line.split(), "--json", "--dir", "network"]
        return subprocess.Popen(arguments, cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run_command(self, line: str, expected_status: int = 0) -> Any:
        return finish_command(self.start_command(line), expected_status)

    def time_command(self, line: str, expected_status: int = 0) -> None:
        started_at = time.monotonic()
        self.run_command(line, expected_status)
        print(f"{time.monotonic() - started_at:5.1f} s  {line}", flush=True)

    def start_agent(self, index: int, *flags: str) -> None:
        credential_path = self.directory / f"host{index}.pem"
        if not credential_path.exists():
            shutil.copy(self.directory / "network/credential.pem", credential_path)
        first_port = FIRST_NODE_PORT + index * PORTS_PER_HOST
        arguments = [str(self.binary), "agent", "--dir", f"host{index}", "--credential", str(credential_path), *flags]
        arguments += ["--listen", format_address(index), "--ports", f"{first_port}-{first_port + PORTS_PER_HOST - 1}"]
        agent = self.agents[index] = subprocess.Popen(arguments, cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        if not agent.stdout or not agent.stdout.readline():
            raise RuntimeError(f"agent {index} did not start")
        self.hosts_path.write_text("\n".join(format_address(index) for index in self.agents))

    def stop_agent(self, index: int) -> None:
        self.agents[index].kill()
        self.agents[index].wait()

    def close(self) -> None:
        self.start_command("down").communicate()
        for index in self.agents:
            self.stop_agent(index)
        # A revoked host does not take the operator's `down`.
        for path in self.directory.glob("host*/nodes/*/record.json"):
            pid = json.loads(path.read_text()).get("process", {}).get("pid")
            if os.path.exists(f"/proc/{pid}") and str(self.directory) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)
        shutil.rmtree(self.directory)


def format_address(index: int) -> str:
    return f"127.0.0.1:{FIRST_AGENT_PORT + index}"


def finish_command(process: subprocess.Popen[bytes], expected_status: int = 0) -> Any:
    output, errors = process.communicate()
    if process.returncode != expected_status:
        raise RuntimeError(f"{process.args!r} exited with {process.returncode}, expected {expected_status}: {errors.decode()[-2000:]}")
    return json.loads(output)


def measure_rotation(fleet: Fleet, options: argparse.Namespace) -> None:
    """Prints the latency of one replay for each kind of change."""
    fleet.run_command("credential issue --role host --name lost --output host1.pem")
    for index in range(6):
        fleet.start_agent(index)
    report = fleet.run_command(f"up --hosts hosts.txt --nodes {options.node_count} --sites 3 --api-tls={options.api_tls}")
    if len({node["host"] for node in report["nodes"]}) < len(fleet.agents):
        raise RuntimeError("a host got no node")

    def change_nothing() -> None:
        pass

    def rotate() -> None:
        fleet.time_command("credential issue --role viewer --name dana")
        fleet.time_command("credential revoke dana")
        fleet.time_command("credential rotate")

    def interrupt_rotation() -> None:
        for delay in (0.05, 0.6, 0.9):
            process = fleet.start_command("credential rotate")
            time.sleep(delay)
            process.kill()
            process.communicate()
        fleet.time_command("credential rotate")

    def rotate_without_a_host() -> None:
        nodes = [node for node in fleet.run_command("status")["nodes"] if node["host"] == format_address(0)]
        fleet.stop_agent(0)
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        fleet.time_command("credential rotate", 1)
        fleet.start_agent(0)
        fleet.time_command("up")

    def revoke_host() -> None:
        fleet.time_command("credential revoke lost")

    changes: list[Callable[[], None]] = [change_nothing, rotate, interrupt_rotation, rotate_without_a_host, revoke_host]
    for seed, change in enumerate(changes, options.seed):
        replay = fleet.start_command(f"replay --from-sites --rate {options.rate} --duration 14s --double-spend 0.03 --seed {seed} --results {seed}.csv")
        time.sleep(2)
        change()
        summary = finish_command(replay)
        print(f"{change.__name__}: {summary['accepted']} accepted, {summary['pending']} pending, latency in ms {summary['latency_ms']}", flush=True)
        if change is rotate_without_a_host:
            fleet.run_command(f"audit --results {seed}.csv")


def measure_push(fleet: Fleet, options: argparse.Namespace) -> None:
    """Pushes --release to --host-count agents three times."""
    fleet.run_command("release keygen")
    for index in range(options.host_count):
        # Hard links to the first agent's default release save space.
        if index > 0:
            shutil.copytree(fleet.directory / "host0/releases", fleet.directory / f"host{index}/releases", copy_function=os.link)
        fleet.start_agent(index, "--release-key", "release-key.pem.pub")
    release: Path = options.release.resolve()
    expected = hashlib.sha256(release.read_bytes()).hexdigest()
    print(f"{release.stat().st_size / 1e6:.1f} MB")
    for run_index in range(3):
        fleet.time_command(f"release push v{run_index} {release} --hosts hosts.txt")
        for index in range(options.host_count):
            path = fleet.directory / f"host{index}/releases/v{run_index}"
            if hashlib.sha256(path.read_bytes()).hexdigest() != expected:
                raise RuntimeError(f"{path} differs from {release}")
            path.unlink()


def measure_proxy(fleet: Fleet, options: argparse.Namespace) -> None:
    """Prints how long after a transfer's answer its line arrives in each stream, through an nginx with only proxy_pass."""
    api_url = fleet.run_command("up --nodes 3" + " --api-tls" * options.api_tls)["nodes"][0]["api_url"]
    headers = {}
    if options.api_tls:
        fleet.run_command("credential issue --role client --name shop")
        headers["Authorization"] = "Bearer " + (fleet.directory / "shop/token").read_text().strip()
        context = ssl.create_default_context(cafile=fleet.directory / "shop/ca.pem")
        urllib.request.urlopen(urllib.request.Request(api_url + "/v1/network", headers=headers), context=context).close()
    paths = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"server {{ listen 127.0.0.1:{PROXY_PORT}; location / {{ proxy_pass {api_url}; }} }}"
    process = f"user {getpass.getuser()} {grp.getgrgid(os.getgid()).gr_name}; daemon off; master_process off; pid nginx.pid;"
    (fleet.directory / "nginx.conf").write_text(f"{process} events {{}} http {{ access_log off; {paths} {server} }}")
    proxy = subprocess.Popen([options.nginx, "-p", fleet.directory, "-c", "nginx.conf", "-e", "stderr"])
    try:
        time.sleep(0.5)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for path in ("/v1/blocks?from=1", "/v1/accounts/2/transfers?follow=true"):
            with opener.open(urllib.request.Request(f"http://127.0.0.1:{PROXY_PORT}{path}", headers=headers), timeout=60) as stream:
                delays = []
                for _ in range(3):
                    reference = fleet.run_command("transfer --from 1 --to 2 --amount 1")["reference"]
                    answered_at = time.monotonic()
                    next(line for line in stream if reference.encode() in line)
                    delays.append(round(1000 * (time.monotonic() - answered_at)))
                print(f"{path}: {delays} ms", flush=True)
    finally:
        proxy.terminate()
        proxy.wait()


def main() -> None:
    measurements = {"rotation": measure_rotation, "push": measure_push, "proxy": measure_proxy}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--api-tls", action="store_true")
    parser.add_argument("--rate", type=int, default=5000, help="transfers a second, for rotation")
    parser.add_argument("--node-count", type=int, default=24, help="for rotation")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--release", type=Path, help="the binary for push (default: BINARY)")
    parser.add_argument("--host-count", type=int, default=150, help="for push")
    parser.add_argument("--nginx", default="nginx")
    options = parser.parse_args()
    options.release = options.release or options.binary
    fleet = Fleet(options.binary.resolve(), options.directory.resolve())
    try:
        measurements[options.measurement](fleet, options)
    finally:
        fleet.close()


if __name__ == "__main__":
    main()
