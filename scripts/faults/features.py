#!/usr/bin/env python3
"""Uses the features that promises.py leaves out, all at once, while nodes fail under load, and checks every answer against the chain.

Five agents run a network with TLS and two history stores. Its clients are a generated load at --rate, a resumed trace, the Python and
TypeScript packages, and account changes. It needs three cores, Go, the packages `cryptography`, `httpx` and `orjson`,
and Node.js, after `npm ci` in this repository.
"""

import collections
import contextlib
import hashlib
import os
import pathlib
import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import account_changes
import harness
from feature_check import access, payouts, trace
from harness import Document
from promise_check import injection, record
from reproduction import CaseResult, Host, Reproduction, run_case, wait_until

HOST_COUNT = 5
TRACE_SECONDS = 60
COMMAND_TIMEOUT_SECONDS = 100
CLIENT_RESTART_SECONDS = 7


def list_objects(store: pathlib.Path) -> list[pathlib.Path]:
    return sorted(path for path in store.glob("blocks/0*") if len(path.name.rpartition("-")[2]) == 64)


def is_intact(path: pathlib.Path) -> bool:
    """An object's name ends in the hash of its contents."""
    return path.exists() and path.name.endswith(hashlib.sha256(path.read_bytes()).hexdigest())


class Rehearsal:
    def __init__(self, network: Reproduction) -> None:
        self.network = network
        self.directory: pathlib.Path = network.output_directory
        self.generator = random.Random(network.arguments.seed)
        *self.network_cores, self.replay_core, self.client_core = sorted(os.sched_getaffinity(0))
        self.stores = [self.directory / "store0", self.directory / "store1"]
        self.damaged_objects: list[pathlib.Path] = []
        # The begin time and the name of each phase.
        self.phases: list[tuple[float, str]] = []

    def start_agent(self, host: Host) -> None:
        """The agent and its validators inherit network_cores from this thread."""
        os.sched_setaffinity(0, self.network_cores)
        host.start_agent("--credential", f"{host.directory}.pem", "--release-key", self.directory / "release-key.pem.pub")
        os.sched_setaffinity(0, [self.client_core])

    def start_network(self) -> None:
        network, arguments = self.network, self.network.arguments
        injection.build_next_release(self.directory)
        network.run_command("init")
        network.run_command("release", "keygen", "--key", self.directory / "release-key.pem")
        network.hosts += (Host(network, index) for index in range(HOST_COUNT))
        for host in network.hosts:
            shutil.copy(self.directory / "network/credential.pem", f"{host.directory}.pem")
            self.start_agent(host)
        (self.directory / "hosts.txt").write_text("".join(host.address + "\n" for host in network.hosts))
        for store in self.stores:
            store.mkdir()
        network.run_command(
            "up", "--hosts", self.directory / "hosts.txt", "--nodes", arguments.nodes, "--proposers", arguments.proposers, "--min-ready", 1,
            "--accounts", account_changes.GENESIS_ACCOUNT_COUNT, "--balance", account_changes.BALANCE, "--client-accounts", f"0-{payouts.RECEIVER}",
            "--sites", 3, "--site-rtt", "30ms,50ms,70ms", "--snapshot-interval", 256, "--retention", "8MiB", "--api-tls", "--verify", arguments.verify,
            *(f"--history-store={store}" for store in self.stores))

    def begin_phase(self, name: str) -> None:
        """Waits until every node votes and serves, so that no two faults overlap."""
        wait_until(lambda: all(node["health"] == "serving" for node in account_changes.list_members(self.network)), "every node serves")
        print(f"{time.time():.1f} {name}", file=sys.stderr)
        self.phases.append((time.time(), name))

    def get_proposer(self) -> Document:
        nodes = account_changes.list_members(self.network)
        return next(node for node in nodes if node["name"] == nodes[0]["detail"]["proposer"])

    def run_beside_dead_host(self, *words: object) -> None:
        """Runs a command that must fail because the proposer's host is dead, and then restarts that host."""
        address = self.get_proposer()["host"]
        host = next(host for host in self.network.hosts if host.address == address)
        host.kill_processes()
        if self.network.get_exit_status(*words) != 1:
            raise RuntimeError(f"`{words}` did not exit with status 1 while {address} was dead")
        time.sleep(3)
        self.start_agent(host)
        self.network.run_command("up", "--min-ready", 1)

    def damage_store(self) -> None:
        """Deletes one object of the first store, and alters another."""
        wait_until(lambda: len(list_objects(self.stores[0])) >= 2, "a store has two objects")
        self.damaged_objects = deleted, altered = list_objects(self.stores[0])[:2]
        deleted.unlink()
        data = bytearray(altered.read_bytes())
        data[len(data) // 2] ^= 0xFF
        altered.write_bytes(data)

    def inject_faults(self, probes: access.AccessProbes) -> None:
        """At most a fifth of the nodes are down in each phase but the last."""

        def run_command(*words: object) -> None:
            self.network.run_command(*words, "--timeout", f"{COMMAND_TIMEOUT_SECONDS}s")

        self.begin_phase("roles and revocation")
        probes.try_roles()
        probes.revoke_token()
        self.begin_phase("push beside a dead host")
        push_words = ("release", "push", "next", self.directory / "snownet", "--key", self.directory / "release-key.pem")
        self.run_beside_dead_host(*push_words)
        run_command(*push_words)
        self.begin_phase("upgrade of one half")
        run_command("restart", "--fraction", 0.5, "--all", "--seed", self.network.arguments.seed, "--to-release", "next")
        self.begin_phase("pause between two builds")
        self.damage_store()
        run_command("fault", "pause", "--host", self.get_proposer()["host"], "--for", "5s")
        self.begin_phase("interrupted rotation")
        rotation = self.network.start_command("credential", "rotate")
        time.sleep(self.generator.uniform(0.3, 1.5))
        rotation.kill()
        run_command("credential", "rotate")
        probes.try_rotated_roles()
        self.begin_phase("rotation beside a dead host")
        self.run_beside_dead_host("credential", "rotate")
        self.begin_phase("upgrade of the rest")
        run_command("restart", "--all", "--release", "default", "--to-release", "next")
        self.begin_phase("cut and new archive")
        run_command("fault", "partition", "--host", self.get_proposer()["host"], "--for", "5s")
        run_command("add", "--archive")
        self.begin_phase("kill all")
        run_command("fault", "kill", "--all")
        run_command("up", "--min-ready", 1)
        time.sleep(5)
        wait_until(lambda: self.network.is_backlog_decided(self.network.arguments.rate), "the backlog is decided")

    def find_slowest_by_phase(self) -> dict[str, float]:
        """Returns the slowest conflict-free transfer of the generated load in milliseconds, up to 2 s before the last phase."""
        rows = [row for row in record.read_rows(self.network.results_path) if row.kind == "free"]
        end_time = self.phases[-1][0] - harness.LATENCY_LIMIT_MS / 1000
        return {
            name: max((row.latency_ms for row in rows if begin_time <= row.sent_time < min(next_time, end_time)), default=0)
            for (begin_time, name), (next_time, _) in zip(self.phases, self.phases[1:])
        }


def compare_statements(nodes: list[Document], transfers: list[Document]) -> list[str]:
    """Reads the whole statement of the payouts' receiver from every node. Its old blocks are in the history stores."""
    violations = []
    expected = [(transfer["height"], transfer["reference"]) for transfer in transfers if transfer["to"] == payouts.RECEIVER]
    for node in nodes:
        entries: list[tuple[int, str]] = []
        page: Document = {"has_more": True, "next_cursor": "1-0"}
        while page.get("has_more"):
            page = harness.request_json(f"{node['api_url']}/v1/accounts/{payouts.RECEIVER}/transfers?limit=1000&after={page['next_cursor']}", 60)[1] or {}
            entries += [(entry["height"], entry["reference"]) for entry in page.get("transfers", [])]
        if entries != expected:
            violations.append(f"{node['name']} has {len(entries)} entries, expected {len(expected)}; its last page is {str(page)[:300]}")
    return violations


def run_rehearsal(network: Reproduction) -> CaseResult:
    rehearsal, directory = Rehearsal(network), network.output_directory
    rehearsal.start_network()
    probes = access.AccessProbes(network)
    harness.URL_OPENER = probes.openers["valid"]
    workers = payouts.create_workers(network, directory / "valid")
    resumed_trace = trace.ResumedTrace(network, rehearsal.generator, TRACE_SECONDS)
    clients = account_changes.Clients(network)
    replay, start_time = network.start_load(network.arguments.rate, 3600, "--seed", network.arguments.seed, core=rehearsal.replay_core)
    with contextlib.ExitStack() as exit_stack:
        background = harness.Network(network.arguments, exit_stack)
        futures = clients.start_accounts(background, exit_stack.enter_context(ThreadPoolExecutor(4)), range(4), rehearsal.generator)
        background.repeat_call(probes.send_probe, 0.05)
        for index, worker in enumerate(workers):
            background.repeat_call(worker.restart_process, CLIENT_RESTART_SECONDS + index)
        background.repeat_call(resumed_trace.restart_replay, 4 * CLIENT_RESTART_SECONDS)
        harness.sleep_until(start_time + 2)
        fault_errors = []
        try:
            rehearsal.inject_faults(probes)
        except (RuntimeError, TimeoutError) as error:  # The answers so far are still checked.
            fault_errors.append(str(error))
            rehearsal.phases.append((time.time(), "failure"))
        summary = network.stop_load(replay)
    for worker in workers:
        worker.kill_process()
    network.run_command("up", "--min-ready", 1)
    trace_summary = network.collect_output(resumed_trace.restart_replay(), "trace")

    os.sched_setaffinity(0, [rehearsal.replay_core, rehearsal.client_core])
    audit, nodes = network.start_command("audit", "--results", network.results_path), account_changes.list_members(network)
    transfers = account_changes.read_transfers(nodes, lambda sender: sender <= payouts.RECEIVER or sender >= trace.ACCOUNTS[0])
    account_violations, answer_counts = clients.check_answers(nodes, transfers, futures)
    violations = {
        "every command succeeds in time": fault_errors,
        "account changes agree with the chain": account_violations,
        "each payout is paid once, and followed once": [violation for worker in workers for violation in worker.list_violations(transfers)],
        "each row of the trace is paid once": resumed_trace.list_violations(transfers, trace_summary),
        "every node serves the whole statement": compare_statements(nodes, transfers),
        "tokens and roles allow what they should": probes.list_violations(),
    }
    slowest_ms, verdicts = rehearsal.find_slowest_by_phase(), network.summarize_audit(audit)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: all(map(is_intact, rehearsal.damaged_objects)), "the store is repaired")
    report = {
        "violations": {name: found[:5] for name, found in violations.items() if found},
        "slowest_ms_by_phase": slowest_ms,
        "account_answers": answer_counts,
        "payout_counts": {worker.name: len(worker.read_lines(False)) for worker in workers},
        "probe_statuses": collections.Counter(f"{probe.client_name} {probe.status}" for probe in probes.probes),
        "replay": harness.summarize_replay(summary),
        "audit": verdicts,
    }
    return report, {name: not found for name, found in violations.items()} | {
        "replacements raced with transfers": account_changes.has_raced(answer_counts),
        "the damaged objects are repaired": all(map(is_intact, rehearsal.damaged_objects)),
        "the load got no wrong answer": summary.get("violation_count") == 0,
        "the load got every answer": summary.get("pending") == 0,
        "the audit passes P1 and P2": all(verdicts.get(promise, [""])[0] == "pass" for promise in ("P1", "P2")),
        "no transfer took over 2 s": max(slowest_ms.values()) <= harness.LATENCY_LIMIT_MS,
    }


if __name__ == "__main__":
    run_case(__doc__, {"rehearsal": run_rehearsal}, seed=1, nodes=20, rate=1000, proposers=1)
