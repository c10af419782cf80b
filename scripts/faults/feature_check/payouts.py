"""A Python and a TypeScript worker that pay the same payouts through one nonce file, and are killed again and again."""

import json
import os
import pathlib
import subprocess
import sys

import harness
from harness import Document

SENDER, RECEIVER = 100, 101
# A restarted worker pays this many answered payouts again.
REPEAT_COUNT = 3
SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
REPOSITORY_ROOT = SCRIPT_DIRECTORY.parents[2]


class PayoutWorker:
    def __init__(self, name: str, command: list[str], network: harness.Network) -> None:
        self.name, self.command = name, command
        self.log_path: pathlib.Path = network.output_directory / f"{name}.jsonl"
        self.log_path.touch()
        self.process: harness.Process | None = None
        self.exit_statuses: list[int] = []
        network.exit_stack.callback(self.kill_process)

    def read_lines(self, has_cursor: bool) -> list[Document]:
        """Returns the statement's entries if has_cursor, and otherwise the payouts' results."""
        return [line for line in map(json.loads, self.log_path.read_text().splitlines()) if ("cursor" in line) == has_cursor]

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.exit_statuses.append(self.process.wait())
            self.process = None

    def restart_process(self) -> None:
        self.kill_process()
        results, entries = self.read_lines(False), self.read_lines(True)
        arguments = [str(max(1, results[-1]["reference"] - REPEAT_COUNT) if results else 1), entries[-1]["cursor"] if entries else ""]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen([*self.command, *arguments], stdout=log, env=os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT / "sdk/python")})

    def list_violations(self, transfers: list[Document]) -> list[str]:
        """transfers are all those of the chain, in order."""
        payouts = [
            {"reference": int(transfer["reference"]), "status": transfer["status"], "height": transfer["height"]}
            for transfer in transfers
            if transfer["from"] == SENDER
        ]
        by_reference = {payout["reference"]: payout for payout in payouts}
        results = self.read_lines(False)
        entries = [{field: entry[field] for field in ("reference", "status", "height")} for entry in self.read_lines(True)]
        violations = [f"{self.name} got {result}, but the chain has {by_reference.get(result['reference'])}" for result in results if result not in payouts]
        violations += [f"{self.name} exited by itself with status {status}" for status in self.exit_statuses if status != -9]
        if len(by_reference) != len(payouts):
            violations.append(f"the chain has {len(payouts)} payouts with {len(by_reference)} references")
        if not results or len(entries) < results[-1]["reference"] * 0.9 or entries != payouts[: len(entries)]:
            violations.append(f"{self.name} followed {len(entries)} entries, expected most of the {len(payouts)} payouts in order")
        return violations


def create_workers(network: harness.Network, client_directory: pathlib.Path) -> list[PayoutWorker]:
    nodes = network.list_nodes()
    settings = json.dumps({
        "endpoints": [node["api_url"] for node in nodes],
        "genesis_hash": nodes[0]["detail"]["genesis_hash"],
        "token": (client_directory / "token").read_text(),
        "ca_file": str(client_directory / "ca.pem"),
        "seed": network.run_command("keys", "export", SENDER)["keys"][0]["seed"],
        "sender": SENDER,
        "receiver": RECEIVER,
        "nonce_file": str(network.output_directory / "payouts.nonces"),
    })
    return [
        PayoutWorker("python", [sys.executable, str(SCRIPT_DIRECTORY / "pay_worker.py"), settings], network),
        PayoutWorker("typescript", ["node", str(SCRIPT_DIRECTORY / "pay_worker.mjs"), settings], network),
    ]
