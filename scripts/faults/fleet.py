#!/usr/bin/env python3
"""Runs a long chain on agents of this machine, under load and churn, while hosts are killed, removed and replaced.

No operator steps in. It first times `add` three times. It plots memory, descriptors, the address book and
the operator's files in resources.png, and so needs matplotlib and Linux. With --chain-directory, the
first run saves its generated chain there, and later runs start from a copy of it.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import time

import harness
import matplotlib.pyplot as plt

SITE_COUNT = 3
FIRST_PORT, PORTS_PER_HOST, PORT_RANGE_COUNT = 12000, 40, 90
# A series is flat if its peak in the last third of the run is at most this multiple of its peak in the middle third.
MAX_GROWTH = 1.25
# The event log grows until it rotates, so it is checked against its cap.
EVENT_LOG_CAP_BYTES = 33 << 20


@dataclasses.dataclass
class Agent:
    process: harness.Process
    directory: pathlib.Path
    address: str


class Fleet:
    """The agents of a network."""

    def __init__(self, network: harness.Network) -> None:
        self.network = network
        self.agents: list[Agent] = []
        self.started_count = 0
        self.replacements: list[harness.Document] = []
        self.hosts_path = network.output_directory / "hosts.txt"

    def start_agent(self) -> None:
        index, self.started_count = self.started_count, self.started_count + 1
        directory = self.network.output_directory / f"host{index}"
        first_port = FIRST_PORT + PORTS_PER_HOST * (index % PORT_RANGE_COUNT)
        command = [
            self.network.snownet, "agent", "--json", "--dir", directory, "--listen", "127.0.0.1:0", "--site", f"site{index % SITE_COUNT}",
            "--credential", self.network.output_directory / "network" / "credential.pem", "--ports", f"{first_port}-{first_port + PORTS_PER_HOST - 1}"]
        with open(self.network.output_directory / "agents.log", "a") as log:
            process = subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, stderr=log)
        assert process.stdout is not None
        document = b""
        while not document.endswith(b"}\n") and (line := process.stdout.readline()):
            document += line
        self.agents.append(Agent(process, directory, json.loads(document)["address"]))
        self.hosts_path.write_text("".join(agent.address + "\n" for agent in self.agents))

    def destroy_host(self, agent: Agent) -> None:
        """Kills the agent and its validators, and deletes its disk."""
        agent.process.kill()
        agent.process.wait()
        for path in agent.directory.glob("nodes/*/record.json"):
            with contextlib.suppress(KeyError, OSError):
                pid = json.loads(path.read_text())["process"]["pid"]
                if str(path.parent).encode() in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                    os.kill(pid, signal.SIGKILL)
        shutil.rmtree(agent.directory, ignore_errors=True)
        self.agents.remove(agent)

    def destroy_all_hosts(self) -> None:
        for agent in list(self.agents):
            self.destroy_host(agent)

    def choose_host(self) -> tuple[Agent, bool, bool]:
        """Returns the next host to replace, whether it holds the whole history, and whether to kill it.

        Kills and removals alternate, among the archives and among the other hosts. An archive's host takes every
        second turn, but only while another holds the whole history too, and a copy of a long chain takes many turns.
        """
        all_nodes = self.network.list_nodes()
        nodes = [node for node in all_nodes if node["state"] == "active"]
        complete_hosts = {node["host"] for node in nodes if node["archive"] and node.get("detail", {}).get("history_from_height") == 1}
        other_hosts = {node["host"] for node in nodes} - {node["host"] for node in all_nodes if node["archive"] and node["state"] != "drained"}
        has_archive = len(complete_hosts) >= 2 and not any(replacement["had_archive"] for replacement in self.replacements[-1:])
        agent = random.choice([agent for agent in self.agents if agent.address in (complete_hosts if has_archive else other_hosts)])
        return agent, has_archive, sum(replacement["had_archive"] == has_archive for replacement in self.replacements) % 2 == 0

    def replace_host(self) -> None:
        """Removes one host and adds a fresh one."""
        agent, has_archive, is_killed = self.choose_host()
        if is_killed:
            self.destroy_host(agent)
        seconds = self.network.time_command("host", "remove", agent.address)
        if not is_killed:
            self.destroy_host(agent)
        self.start_agent()
        self.network.run_command("up", "--hosts", self.hosts_path)
        self.replacements.append({"is_killed": is_killed, "had_archive": has_archive, "removal_seconds": seconds})
        print(self.replacements[-1], file=sys.stderr)


def copy_chain(source: pathlib.Path, destination: pathlib.Path) -> None:
    """Copies the directories of a network that has not started. The releases stay behind, so that a run tests its own binary."""
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("releases"), dirs_exist_ok=True)
    os.sync()  # The write-back would otherwise compete with the validators.


def prepare_chain(fleet: Fleet, arguments: argparse.Namespace) -> None:
    """Starts the agents, and gives them a generated chain."""
    network, chain_directory = fleet.network, pathlib.Path(arguments.chain_directory)
    is_saved = bool(arguments.chain_directory) and chain_directory.exists()
    if is_saved:
        copy_chain(chain_directory, network.output_directory)
        for directory in network.output_directory.glob("host*/"):
            subprocess.run([network.snownet, "release", "add", "default", network.snownet, "--dir", directory], check=True, stdout=subprocess.DEVNULL)
    else:
        network.run_command("init")
    for _ in range(arguments.hosts):
        fleet.start_agent()
    if not is_saved:
        network.run_command("generate", "--transfers", arguments.transfers, "--nodes", arguments.nodes, "--accounts", 1_000_000, "--hosts", fleet.hosts_path)
        if arguments.chain_directory:
            copy_chain(network.output_directory, chain_directory)


def count_descriptors(pid: int) -> int:
    try:
        return len(os.listdir(f"/proc/{pid}/fd"))
    except FileNotFoundError:
        return 0


def sum_file_sizes(directory: pathlib.Path, pattern: str) -> int:
    total_bytes = 0
    for path in directory.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return total_bytes


def sample_resources(network: harness.Network, churn: harness.Process) -> dict[str, float]:
    """Returns the highest value of each resource among the nodes, and those of the operator."""
    nodes = [node for node in network.list_nodes() if node.get("detail")]
    directory = network.output_directory / "network"
    return {
        "time": time.time(),
        "node memory, MiB": max(node["detail"]["memory_bytes"] for node in nodes) / 2**20,
        "node descriptors": max(count_descriptors(node["pid"]) for node in nodes),
        "stored address book, bytes": max(sum_file_sizes(pathlib.Path(node["data_directory"]), "peers") for node in nodes),
        "churn memory, MiB": int(pathlib.Path(f"/proc/{churn.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 2**20,
        "churn descriptors": count_descriptors(churn.pid),
        "operator's state files, KiB": sum_file_sizes(directory, "*.json") / 2**10,
        "event log, KiB": sum_file_sizes(directory, "events*.jsonl") / 2**10,
    }


def plot_samples(samples: list[dict[str, float]], path: pathlib.Path) -> None:
    names = [name for name in samples[0] if name != "time"]
    figure, axes = plt.subplots(len(names), sharex=True, figsize=(8, 1.6 * len(names)), layout="constrained")
    for name, axis in zip(names, axes):
        axis.plot([(sample["time"] - samples[0]["time"]) / 60 for sample in samples], [sample[name] for sample in samples])
        axis.set(title=name, ylim=(0, None))
    axes[-1].set_xlabel("minutes")
    figure.savefig(path, dpi=80)


def time_join(network: harness.Network) -> dict[str, float]:
    """Adds a node, and drains it again."""
    start_time = time.time()
    [name] = network.run_command("add")["nodes"]
    voting_seconds = time.time() - start_time
    [node] = network.run_command("status", name)["nodes"]
    network.run_command("drain", name)
    return {"serving_seconds": round(node["detail"]["first_served_at_unix_ms"] / 1000 - start_time, 1), "voting_seconds": round(voting_seconds, 1)}


def main() -> None:
    arguments = harness.parse_arguments(
        __doc__, nodes=10, hosts=10, transfers=100_000_000, rate=5000, seconds=3600, churn_rate=0.5, host_interval=120, seed=1,
        chain_directory="")
    arguments.output_directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    random.seed(arguments.seed)
    with contextlib.ExitStack() as exit_stack:
        network = harness.Network(arguments, exit_stack)
        fleet = Fleet(network)
        exit_stack.callback(fleet.destroy_all_hosts)
        network.repeat_call(lambda: network.load_averages.append(os.getloadavg()[0]), 5)
        prepare_chain(fleet, arguments)
        network.run_command("up", "--hosts", fleet.hosts_path)

        audit = network.start_audit()
        replay, start_time = network.start_load(arguments.rate, 2 * arguments.seconds + 3600)
        harness.sleep_until(start_time + 10)
        joins = [time_join(network) for _ in range(3)]

        churn, churn_start_time = network.start_command("churn", "--rate", arguments.churn_rate, "--seed", arguments.seed), time.time()
        samples: list[dict[str, float]] = []
        sample_log = exit_stack.enter_context(open(arguments.output_directory / "samples.jsonl", "w"))

        def record_sample() -> None:
            if churn.poll() is None:
                samples.append(sample_resources(network, churn))
                print(json.dumps(samples[-1]), file=sample_log, flush=True)

        network.repeat_call(record_sample, 5)
        while time.time() + arguments.host_interval < churn_start_time + arguments.seconds:
            time.sleep(arguments.host_interval)
            fleet.replace_host()
        harness.sleep_until(churn_start_time + arguments.seconds)
        churn_samples, churn_seconds = list(samples), round(time.time() - churn_start_time)
        churn.send_signal(signal.SIGINT)
        churned = network.collect_output(churn, "churn")
        summary = network.stop_load(replay)
        verdicts = network.finish_audit(audit)

        plot_samples(churn_samples, arguments.output_directory / "resources.png")
        third = len(churn_samples) // 3
        peaks = {
            name: [round(max(sample[name] for sample in churn_samples[index * third:(index + 1) * third])) for index in range(3)]
            for name in churn_samples[0] if name != "time"}
        event_log_peaks = peaks.pop("event log, KiB")
        report = {
            "churn_seconds": churn_seconds, "joins": joins, "churn": churned, "host_replacements": fleet.replacements, "peaks_by_third": peaks,
            "event_log_kib": event_log_peaks[-1], "replay": harness.summarize_replay(summary), "audit": verdicts}
        checks = {
            "a fresh node serves within 5 s": max(join["serving_seconds"] for join in joins) <= 5,
            "a fresh node votes within 8 s": max(join["voting_seconds"] for join in joins) <= 8,
            "no action fails": churn.returncode == 0,
            "hosts with and without an archive are both killed and removed":
                len({(replacement["is_killed"], replacement["had_archive"]) for replacement in fleet.replacements}) == 4,
            "every height is held": not network.run_command("status").get("missing_heights"),
            "the event log is within its cap": event_log_peaks[-1] << 10 <= EVENT_LOG_CAP_BYTES,
        } | {f"{name} is flat": values[2] <= MAX_GROWTH * values[1] for name, values in peaks.items()}
        network.write_report(report, checks | harness.check_answers(summary, verdicts))


if __name__ == "__main__":
    main()
