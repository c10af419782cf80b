#!/usr/bin/env python3
"""Breaks the two history stores of a network on two agents while it is under load, and prints each phase's latency.

One store is an S3 server, and the other a directory on a tmpfs that the script fills. Old statements are read throughout,
and compared with their first answers. It needs minio and curl, and a mount and a network namespace of its own:

    TMPDIR=/dev/shm unshare -mn sh -c 'ip link set lo up; scripts/measure_store_faults.py bin/snownet'
"""

import argparse
import contextlib
import csv
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

S3_ADDRESS, S3_USER, S3_SECRET = "127.0.0.1:19000", "tester", "store-secret-4711"
AGENT_PORTS = {7401: "10000-10099", 7402: "10100-10199"}
READ_ACCOUNTS = range(1000, 1020)
FAULTY_OBJECT_COUNT = 12
FAULTS: dict[str, Callable[[bytes], bytes | None]] = {
    "lost": lambda _: None,
    "truncated": lambda data: data[:1000],
    "altered": lambda data: data.replace(b"\x00\x00\x00\x01", b"\x00\x00\x00\x02"),
}
PHASES = ["warm-up", "no fault", *FAULTS, "full", "no fault again", "lost from both"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("snownet", type=lambda path: str(Path(path).resolve()))
    parser.add_argument("--rate", type=int, default=30_000)
    parser.add_argument("--phase-seconds", type=int, default=20)
    return parser.parse_args()


def write_s3_object(name: str, data: bytes | None) -> None:
    """Deletes the object if data is None."""
    request = ["-X", "DELETE"] if data is None else ["-X", "PUT", "--data-binary", "@-", "-H", "Content-Type: application/octet-stream"]
    credentials = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{S3_USER}:{S3_SECRET}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    subprocess.run(["curl", "-sSf", *credentials, *request, f"http://{S3_ADDRESS}/snownet/blocks/{name}"], input=data or b"", check=True)


def write_file_object(name: str, data: bytes | None) -> None:
    if data is None:
        Path("store/blocks", name).unlink()
    else:
        Path("store/blocks", name).write_bytes(data)


class Run:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.phase = arguments, PHASES[0]
        self.read_counts: dict[str, Counter[str]] = defaultdict(Counter)
        self.outputs: list[str] = []

    def run_command(self, *arguments: str, check: bool = True) -> str:
        result = subprocess.run([self.arguments.snownet, *arguments], capture_output=True, text=True, check=False)
        self.outputs.append(result.stdout + result.stderr)
        if check and result.returncode != 0:
            sys.exit(f"{arguments} exited with status {result.returncode}: {self.outputs[-1]}")
        return result.stdout

    def start_network(self, cleanup: contextlib.ExitStack) -> list[str]:
        """Returns the nodes' API URLs. Only the agents have the store's credentials."""

        def start_process(command: list[str], environment: dict[str, str]) -> None:
            with Path("processes.log").open("a") as log:
                cleanup.callback(cleanup.enter_context(subprocess.Popen(command, env=os.environ | environment, stdout=log, stderr=log)).terminate)

        Path("minio/snownet").mkdir(parents=True)
        Path("store").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", "store"], check=True)
        cleanup.callback(subprocess.run, ["umount", "store"], check=True)
        server = {"MINIO_ROOT_USER": S3_USER, "MINIO_ROOT_PASSWORD": S3_SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(Path.cwd())}
        start_process(["minio", "server", "--quiet", "--address", S3_ADDRESS, "minio"], server)
        self.run_command("init")
        credentials = {"AWS_ACCESS_KEY_ID": S3_USER, "AWS_SECRET_ACCESS_KEY": S3_SECRET, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"}
        for port, ports in AGENT_PORTS.items():
            flags = ["--dir", f"host{port}", "--credential", ".snownet/credential.pem", "--listen", f"127.0.0.1:{port}", "--ports", ports]
            start_process([self.arguments.snownet, "agent", *flags], credentials)
        Path("hosts.txt").write_text("".join(f"127.0.0.1:{port}\n" for port in AGENT_PORTS))
        time.sleep(2)
        cleanup.callback(self.run_command, "down")
        stores = ["--history-store", f"s3://snownet?endpoint=http://{S3_ADDRESS}&use_path_style=true", "--history-store", str(Path("store").resolve())]
        self.run_command("up", "--hosts", "hosts.txt", "--nodes", "4", "--archive", "2", "--retention", "16MiB", "--snapshot-interval", "256", *stores)
        return [node["api_url"] for node in json.loads(self.run_command("status", "--json"))["nodes"]]

    def read_statements(self, api_urls: list[str]) -> None:
        """An answer is wrong if it differs from the longest earlier one, as far as both reach."""
        longest: dict[int, list[Any]] = defaultdict(list)
        for api_url, account in itertools.cycle(itertools.product(api_urls, READ_ACCOUNTS)):
            try:
                with urllib.request.urlopen(f"{api_url}/v1/accounts/{account}/transfers?limit=20", timeout=30) as response:
                    transfers = json.load(response)["transfers"]
                verdict = "right" if all(a == b for a, b in zip(transfers, longest[account], strict=False)) else "WRONG"
                longest[account] = max(longest[account], transfers, key=len)
            except urllib.error.HTTPError as error:
                verdict = f"HTTP {error.code}"
            except OSError:
                verdict = "no answer"
            self.read_counts[self.phase][verdict] += 1
            time.sleep(0.05)

    def apply_fault(self) -> dict[str, bytes]:
        """Returns the objects that it has removed from both stores."""
        Path("store/filler").unlink(missing_ok=True)
        objects = {path.name: path.read_bytes() for path in sorted(Path("store/blocks").glob("0*[0-9a-f]"))[:FAULTY_OBJECT_COUNT]}
        if self.phase in FAULTS:
            for (name, data), write_object in zip(objects.items(), itertools.cycle([write_s3_object, write_file_object])):
                write_object(name, FAULTS[self.phase](data))
        elif self.phase == "full":
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage("store").free - (8 << 20)), "store/filler"], check=True)
        elif self.phase == "lost from both":
            for name, write_object in itertools.product(objects, [write_s3_object, write_file_object]):
                write_object(name, None)
            return objects
        return {}

    def print_store_problems(self, *command: str, check: bool = False) -> None:
        """Prints what the command says about each store, without the objects' hashes, and its verdict."""
        output = re.sub(r"-[0-9a-f]{64}", "", self.run_command(*command, check=check))
        problems = dict(re.findall(r"the history store (\S+) (.*?)(?=the history store|$)", output, re.MULTILINE))
        print(
            f"{self.phase}, {command[0]}:",
            *(f"{url} {text[:200]}" for url, text in problems.items()),
            *re.findall("audit: .*", output),
            sep="\n    ",
            flush=True,
        )

    def print_latencies(self) -> None:
        latencies = defaultdict(list)
        with Path("results.csv").open() as rows:
            for row in csv.DictReader(rows):
                latencies[min(int(row["row"]) // (self.arguments.rate * self.arguments.phase_seconds), len(PHASES) - 1)].append(float(row["latency_ms"]))
        for index, phase in enumerate(PHASES):
            values = sorted(latencies[index])
            print(f"{phase}: p99 {values[len(values) * 99 // 100]:.0f} ms, worst {values[-1]:.0f} ms; statements {dict(self.read_counts[phase])}", flush=True)


def main() -> None:
    run = Run(parse_arguments())
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(contextlib.chdir(cleanup.enter_context(tempfile.TemporaryDirectory())))
        threading.Thread(target=run.read_statements, args=[run.start_network(cleanup)], daemon=True).start()
        seconds, started_at = run.arguments.phase_seconds, time.time() + 2
        flags = ["--rate", str(run.arguments.rate), "--duration", f"{seconds * len(PHASES)}s", "--start-at", str(int(1000 * started_at))]
        load = cleanup.enter_context(subprocess.Popen([run.arguments.snownet, "replay", *flags, "--results", "results.csv"], stderr=subprocess.DEVNULL))
        for index, run.phase in enumerate(PHASES):
            removed = run.apply_fault()
            time.sleep(max(0, started_at + (index + 1) * seconds - time.time()))
            run.print_store_problems("status")
        if load.wait() != 0:
            sys.exit(f"replay exited with status {load.returncode}")
        run.phase = "after the load"
        run.print_store_problems("audit")
        for name, data in removed.items():
            write_file_object(name, data)
        run.print_latencies()
        time.sleep(15)
        run.phase = "objects put back"
        run.print_store_problems("audit", "--replay-all", "--results", "results.csv", check=True)
        texts = run.outputs + [
            path.read_text(errors="replace") for pattern in ("*.log", "*.json*") for path in Path().rglob(pattern) if "minio" not in path.parts
        ]
        if any(S3_SECRET in text for text in texts) or any(counts["WRONG"] for counts in run.read_counts.values()):
            sys.exit("a statement was wrong, or an output has the store's secret")
        print(f"no statement was wrong, and none of {len(texts)} outputs, logs and state files has the store's secret")


if __name__ == "__main__":
    main()
