#!/usr/bin/env python3
"""Upgrades a network that an earlier release ran until it was killed under load. See docs/testing.md.

It needs Go, and a binary built from this checkout."""

import hashlib
import json
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess

import harness
from reproduction import CaseResult, Reproduction, run_case, wait_until

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]
RATE = 2000
MIN_RETENTION = "4MiB"
LOOKUP_COUNT = 150


def build_binary(network: Reproduction, release: int | None, has_fee: bool) -> str:
    """Builds an earlier release or, for None, this checkout. has_fee adds the example of docs/rules.md."""
    directory: pathlib.Path = network.output_directory / f"source-{release}-{has_fee}"
    if release:
        shutil.unpack_archive(REPOSITORY / f"internal/verify/e2e/testdata/release{release}-source.tar.gz", directory)
    else:
        shutil.copytree(REPOSITORY, directory, ignore=lambda parent, names: [
            name for name in names if parent == str(REPOSITORY) and name not in ("client", "cmd", "internal", "go.mod", "go.sum")])
    network.exit_stack.callback(shutil.rmtree, directory)
    if has_fee:
        fee_source, table_entry = re.findall(r"```go\n(.*?)```", (REPOSITORY / "docs/rules.md").read_text(), re.DOTALL)
        rules_path = directory / "internal/payments/ledger/rules.go"
        rules_path.with_name("fee.go").write_text(fee_source)
        rules_path.write_text(rules_path.read_text().replace("return RuleTable{\n", "return RuleTable{\n" + table_entry))
    subprocess.run(["go", "build", "-trimpath", "-buildvcs=false", "-o", "snownet", "./cmd/snownet"], cwd=directory, check=True)
    return str(directory / "snownet")


class Upgrade:
    """One network on its way from old_binary to new_binary."""

    def __init__(self, network: Reproduction, has_fee: bool = False) -> None:
        self.network = network
        self.plain_binary: str = network.snownet
        self.old_binary = build_binary(network, network.arguments.release, has_fee)
        self.new_binary: str = build_binary(network, None, True) if has_fee else network.snownet
        self.report: harness.Document = {}
        self.checks: dict[str, bool] = {}
        self.answers: list[dict[str, str]] = []
        self.statuses: dict[str, harness.Document] = {}

    def use_binary(self, binary: str) -> None:
        self.network.snownet = binary

    def start_old_network(self, *flags: object, host_count: int = 0) -> None:
        """Leaves six validators, and the drained node n6."""
        self.use_binary(self.old_binary)
        self.network.exit_stack.callback(self.use_binary, self.plain_binary)
        if host_count:
            flags = (*flags, "--hosts", self.network.start_hosts(host_count))
        self.network.run_command("up", "--nodes", 7, "--accounts", 10_000, "--depth", 8, "--snapshot-interval", 24, *flags)
        rate, duration = (3 * RATE, "10s") if "--retention" in flags else (RATE, "3s")
        self.network.run_command("replay", "--rate", rate, "--duration", duration, "--results", self.network.results_path)
        self.collect_answers()
        self.network.run_command("drain", "n6")

    def save_committed_snapshot(self, path: pathlib.Path) -> None:
        """Adds blocks until the chain has committed to a snapshot. Before that, `snapshot save` writes the genesis state."""
        def try_save() -> bool:
            path.unlink(missing_ok=True)
            self.report["old_snapshot_height"] = self.network.run_command("snapshot", "save", path)["height"]
            if not self.report["old_snapshot_height"]:
                self.network.run_command("replay", "--rate", RATE, "--duration", "2s", "--results", self.network.results_path)
                self.collect_answers()
            return bool(self.report["old_snapshot_height"])

        wait_until(try_save, "the chain has committed to a snapshot")

    def collect_answers(self) -> None:
        self.answers += [row for row in self.network.read_results() if row["status"] in ("accepted", "rejected")]

    def list_statuses(self) -> dict[str, harness.Document]:
        return {node["name"]: status | node for node in self.network.list_nodes() if node.get("pid") and (status := harness.get_status(node))}

    def kill_under_load(self) -> None:
        replay, start_time = self.network.start_load(RATE, 9, "--drain-timeout", "1s", delay=2)
        harness.sleep_until(start_time + 8)
        self.statuses = self.list_statuses()
        for host in self.network.hosts:
            assert host.process
            host.process.kill()
            host.process.wait()
        for status in self.statuses.values():
            os.kill(status["pid"], signal.SIGKILL)
        self.report["pending_at_kill"] = self.network.collect_output(replay, "old-replay")["pending"]
        self.report["undecided_blocks_at_kill"] = max(status["undecided_blocks"] for status in self.statuses.values())
        self.collect_answers()
        self.network.results_path.rename(self.network.output_directory / "old-results.csv")
        self.use_binary(self.new_binary)

    def add_release(self, name: str, binary: str) -> None:
        for host in self.network.hosts:
            host.add_release(name, binary)
        if not self.network.hosts:
            self.network.run_command("release", "add", name, binary)

    def start_new_release(self, *flags: object) -> None:
        self.add_release("next", self.new_binary)
        self.report["upgrade_seconds"] = self.network.time_command("up", "--to-release", "next", "--timeout", "120s", *flags)

    def hash_data_files(self) -> dict[pathlib.Path, bytes]:
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in self.network.output_directory.glob("*/nodes/*/data/**/*") if path.is_file()}

    def expect_refusal(self, name: str, expected_text: str, *words: object) -> None:
        process = self.network.start_command(*words, "--timeout", "20s")
        self.checks[name] = expected_text in process.communicate()[0].decode() and process.returncode != 0

    def check_old_binary_refuses(self) -> None:
        self.network.run_command("down")
        hashes = self.hash_data_files()
        self.use_binary(self.old_binary)
        for words in ("up",), ("recover", "--yes", "--force"), ("fault", "wipe", "--all"), ("down", "--delete"):
            self.expect_refusal(f"the old {words[0]} refuses", "format version 2", *words)
        credential_directory = self.network.output_directory / "old-credential"
        subprocess.run([self.old_binary, "init", "--dir", credential_directory], check=True, stdout=subprocess.DEVNULL)
        for config_path in self.network.output_directory.glob("*/nodes/*/node.json"):
            # An old binary stops at an unknown key and at the new credential, but it must also refuse the data itself.
            config = {key: value for key, value in json.loads(config_path.read_text()).items() if key not in ("machine", "credential_update_file")}
            old_config_path = config_path.with_name("old-node.json")
            old_config_path.write_text(json.dumps(config | {"credential_file": str(credential_directory / "credential.pem")}))
            self.expect_refusal(f"the old node refuses {config_path.parent.name}", "format version 2", "node", "--config", old_config_path)
            old_config_path.unlink()
        self.report["files_changed_by_old_binary"] = sorted({str(path) for path, _ in hashes.items() ^ self.hash_data_files().items()})
        self.checks["the old binary changes no data file"] = not self.report["files_changed_by_old_binary"]
        self.use_binary(self.new_binary)

    def count_wrong_answers(self, statuses: dict[str, harness.Document]) -> int:
        """Asks each node for a sample of the old answers, and for the last ones."""
        self.answers.sort(key=lambda row: int(row["height"]))
        wrong_count = 0
        for name, status in statuses.items():
            for row in random.Random(name).sample(self.answers, LOOKUP_COUNT) + self.answers[-LOOKUP_COUNT:]:
                _, answer = harness.request_json(f"{status['api_url']}/v1/transfers/{row['id']}", timeout=10)
                if not answer or (answer.get("status"), str(answer.get("height"))) != (row["status"], row["height"]):
                    wrong_count, self.report["wrong_answer"] = wrong_count + 1, [name, row, answer]
        return wrong_count

    def check_network(self, expected_verdict: str = "pass", keeps_keys: bool = True) -> CaseResult:
        network = self.network
        old_audit = network.summarize_audit(network.start_command("audit", "--results", network.output_directory / "old-results.csv"))
        summary = network.run_command("replay", "--rate", RATE, "--duration", "6s", "--results", network.results_path)
        network.run_command("add", "--archive", "--timeout", "120s")
        wait_until(lambda: self.list_statuses()["n7"]["history_from_height"] == 1, "the new archive node holds the whole chain")
        audit = network.summarize_audit(network.start_command("audit", "--results", network.results_path))
        statuses = self.list_statuses()
        self.report |= {"old_answers": len(self.answers), "old_audit": old_audit, "audit": audit}
        self.checks |= {
            "every old answer is on the chain": old_audit["P1"][0] == "pass",
            f"the audit's verdict is {expected_verdict}": audit["verdict"] == expected_verdict,
            "new transfers are decided": summary["pending"] == 0,
            "every node repeats the old answers": self.count_wrong_answers(statuses) == 0,
            "no file is quarantined": not list(network.output_directory.glob("*/nodes/*/data/quarantine/*")),
        }
        for name, old in self.statuses.items():
            _, block = harness.request_json(f"{statuses[name]['api_url']}/v1/blocks/{old['accepted_height']}", timeout=10)
            self.checks[f"{name} serves its old head"] = block.get("height") == old["accepted_height"]
            if keeps_keys:
                self.checks[f"{name} keeps its key"] = statuses[name]["validator_id"] == old["validator_id"]
        self.check_old_binary_refuses()
        return self.report, self.checks


def upgrade_killed_network(network: Reproduction) -> CaseResult:
    """Also uses a snapshot file of the old release."""
    upgrade, snapshot_path = Upgrade(network), network.output_directory / "old.snapshot"
    upgrade.start_old_network()
    upgrade.save_committed_snapshot(snapshot_path)
    upgrade.kill_under_load()
    upgrade.start_new_release()
    result = upgrade.check_network()
    network.run_command("up")
    network.run_command("add", "--snapshot", snapshot_path)
    upgrade.checks["a node starts from the old snapshot file"] = "stored the snapshot file" in (network.output_directory / "network/nodes/n8/node.log").read_text()
    return result


def upgrade_pruned_network(network: Reproduction) -> CaseResult:
    upgrade = Upgrade(network)
    upgrade.start_old_network("--retention", MIN_RETENTION)
    upgrade.kill_under_load()
    upgrade.checks["the old nodes had pruned"] = any(status["history_from_height"] > 1 for status in upgrade.statuses.values())
    upgrade.start_new_release()
    return upgrade.check_network()


def upgrade_running_network(network: Reproduction) -> CaseResult:
    """The new binary meets running nodes and old agents. One host misses the upgrade, and follows later."""
    upgrade = Upgrade(network)
    upgrade.start_old_network(host_count=6)
    network.results_path.rename(network.output_directory / "old-results.csv")
    upgrade.statuses = upgrade.list_statuses()
    upgrade.use_binary(upgrade.new_binary)
    upgrade.expect_refusal("down names the old agents", "restart it with this snownet binary", "down")
    for host in network.hosts:
        assert host.process
        host.process.terminate()
        host.process.wait()
        host.start_agent()
    upgrade.add_release("next", upgrade.new_binary)
    for words in ("up",), ("up", "--to-release", "next"), ("restart", "--all", "--to-release", "next"), ("add",), ("drain", "n1"), ("balance", 0):
        upgrade.expect_refusal(f"{words} names the upgrade step", "up --to-release", *words)
    upgrade.checks["the old nodes still run"] = {name: status["pid"] for name, status in upgrade.list_statuses().items()} == {
        name: status["pid"] for name, status in upgrade.statuses.items()}
    network.run_command("down")
    late_host = next(host for host in network.hosts if (host.directory / "nodes/n5").exists())
    late_host.kill_processes()
    upgrade.start_new_release("--min-ready", 0.8)
    late_host.start_agent()
    network.run_command("up", "--to-release", "next")
    return upgrade.check_network()


def upgrade_killed_hosts(network: Reproduction) -> CaseResult:
    upgrade = Upgrade(network)
    upgrade.start_old_network("--retention", MIN_RETENTION, host_count=3)
    upgrade.kill_under_load()
    for host in network.hosts:
        host.start_agent()
    upgrade.start_new_release()
    return upgrade.check_network()


def upgrade_with_fee(network: Reproduction) -> CaseResult:
    """Release 1 has no rule versions, so this needs --release 2 or 3."""
    upgrade = Upgrade(network, has_fee=True)
    upgrade.start_old_network()
    network.run_command("rules", "activate", 3)
    upgrade.kill_under_load()
    upgrade.use_binary(upgrade.plain_binary)
    upgrade.add_release("plain", network.snownet)
    hashes = upgrade.hash_data_files()
    upgrade.expect_refusal("a release without the fee is refused", "needs version 3", "up", "--to-release", "plain")
    upgrade.checks["the refusal changes no data file"] = hashes == upgrade.hash_data_files()
    upgrade.use_binary(upgrade.old_binary)
    network.run_command("up")
    network.run_command("fault", "kill", "--all")
    upgrade.use_binary(upgrade.plain_binary)
    upgrade.start_new_release()
    upgrade.checks["the fee is in force"] = network.run_command("rules")["in_force"] == 3
    return upgrade.check_network("unchecked")  # The audit's model lacks the fee.


def interrupt_upgrade(network: Reproduction) -> CaseResult:
    """Kills the command and its child processes whenever one more key file has changed."""
    upgrade = Upgrade(network)
    upgrade.start_old_network()
    upgrade.kill_under_load()
    upgrade.add_release("next", upgrade.new_binary)
    paths = list(network.output_directory.glob("network/nodes/*/data/log/identity"))
    command = [upgrade.new_binary, "--dir", str(network.output_directory / "network"), "up", "--to-release", "next"]
    for interruption_count in range(2 * len(paths) + 1):
        contents = [path.read_bytes() for path in paths]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        while process.poll() is None and contents == [path.read_bytes() for path in paths]:
            pass
        if process.returncode is not None:
            break
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    upgrade.report["interruptions"] = interruption_count
    upgrade.checks["the upgrade was interrupted, and then finished"] = interruption_count > 1 and process.returncode == 0
    return upgrade.check_network()


def recover_old_network(network: Reproduction) -> CaseResult:
    """Half of the disks are lost before the upgrade."""
    upgrade = Upgrade(network)
    upgrade.start_old_network()
    upgrade.kill_under_load()
    upgrade.use_binary(upgrade.old_binary)
    network.run_command("fault", "wipe", "n3", "n4", "n5")
    upgrade.use_binary(upgrade.new_binary)
    upgrade.add_release("next", upgrade.new_binary)
    network.run_command("recover", "--yes", "--release", "next", "--timeout", "120s")
    network.run_command("up", "--adopt", "n3,n4,n5", "--timeout", "120s")
    return upgrade.check_network(keeps_keys=False)


if __name__ == "__main__":
    run_case(__doc__, {
        "killed": upgrade_killed_network, "pruned": upgrade_pruned_network, "running": upgrade_running_network, "hosts": upgrade_killed_hosts,
        "fee": upgrade_with_fee, "interrupted": interrupt_upgrade, "recover": recover_old_network,
    }, release=3)
