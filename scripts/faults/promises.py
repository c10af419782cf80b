#!/usr/bin/env python3
"""Records what clients send and get back while nodes fail under load, and checks the record against the documented promises.

--stage is record, check (which reads the record in output_directory again), all, or benchmark. --rate is that of the script's own clients, and
--replay-rate that of a `replay` beside them. The benchmark injects no fault, and prints the highest --replay-rate, starting from the given one.
Near that rate the backlog of a stall outlasts the following faults, so `--stalls last` puts the stalls at the end, and lets each backlog drain.
It needs three cores, the packages `cryptography`, `orjson` and `uvloop`, and Go to build a faulty and a second correct release
from this repository, of which the snownet binary must be a build.
"""

import argparse
import asyncio
import gc
import json
import os
import pathlib
import resource
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

import harness
import uvloop
from promise_check import injection, record, report, schedule

# Short histories and frequent snapshots make a short run prune, sync from snapshots and look up through peers.
UP_FLAGS = (
    *("--snapshot-interval", 256, "--retention", "8MiB", "--balance", record.OPENING_BALANCE),
    *("--client-accounts", f"0-{record.ACCOUNT_COUNT - 1}"),
)
MIN_NODE_COUNT = 20
# A stall leaves thousands of requests open.
OPEN_FILE_LIMIT = 10_000


def record_run(arguments: argparse.Namespace, record_path: pathlib.Path) -> None:
    """Runs the clients and the replay on a core each, because their delay counts as latency. Commands inherit the other cores from a thread."""
    *network_cores, replay_core, client_core = sorted(os.sched_getaffinity(0))

    async def run_schedule(record_writer: record.RecordWriter) -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(initializer=os.sched_setaffinity, initargs=(0, network_cores)))
        os.sched_setaffinity(0, [client_core])
        phases = schedule.Schedule(network, record_writer, arguments.seed, arguments.stalls == "last")
        run = phases.run_benchmark if arguments.stage == "benchmark" else phases.run_phases
        try:
            await run(arguments.rate, arguments.replay_rate, replay_core)
        finally:
            await phases.clients.stop_tasks()

    os.sched_setaffinity(0, network_cores)
    resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    with harness.start_network(arguments, "--proposers", arguments.proposers, *UP_FLAGS) as network, open(record_path, "wb") as file:
        for name, build_release in (schedule.FAULTY_RELEASE, injection.build_faulty_release), (schedule.NEXT_RELEASE, injection.build_next_release):
            with tempfile.TemporaryDirectory() as build_directory:
                network.run_command("release", "add", name, build_release(pathlib.Path(build_directory)))
        uvloop.run(run_schedule(record.RecordWriter(file)))
    os.sched_setaffinity(0, [*network_cores, replay_core, client_core])
    print(f"load average {min(network.load_averages):.0f} to {max(network.load_averages):.0f} on {os.cpu_count()} cores", file=sys.stderr)


def main() -> None:
    arguments = harness.parse_arguments(__doc__, seed=1, nodes=25, rate=2000, replay_rate=1000, proposers=3, stalls="first", stage="all")
    if arguments.stage not in ("record", "check", "all", "benchmark") or arguments.nodes < MIN_NODE_COUNT or arguments.rate < 100:
        sys.exit(f"expected --stage record, check, all or benchmark, --nodes of at least {MIN_NODE_COUNT} and --rate of at least 100")
    if arguments.stalls not in ("first", "last"):
        sys.exit(f"--stalls is {arguments.stalls!r}; expected first or last")
    record_path = arguments.output_directory / "record.jsonl"
    gc.disable()  # A full collection would delay the open-loop schedule.
    if arguments.stage != "check":
        record_run(arguments, record_path)
    if arguments.stage in ("check", "all"):
        document = report.build_report(record.read_record(record_path, arguments.output_directory / "results.csv"))
        text = json.dumps(document, indent=1)
        (arguments.output_directory / "report.json").write_text(text + "\n")
        print(text)
        sys.exit(1 if document["failed_checks"] else 0)


if __name__ == "__main__":
    main()
