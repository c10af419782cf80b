#!/usr/bin/env python3
"""Checks that resumed and repeated replays and transfers pay each row once. See docs/testing.md."""

import collections
import csv
import pathlib
import random
import signal
import time

from reproduction import CaseResult, Reproduction, run_case, wait_until

UP_FLAGS = ("--nodes", 3, "--accounts", 100, "--balance", 100_000)
ODD_NONCES, EVEN_NONCES = [1, 3, 5, 7, 9], [0, 2, 4, 6, 8]
# A row's amount is BASE_AMOUNT plus its nonce in the trace, which identifies the row after a renumbering.
BASE_AMOUNT = 10


def write_trace(path: pathlib.Path, early_nonces: list[int], late_nonces: list[int]) -> pathlib.Path:
    """Writes rows from account 1 to 2, and returns path. `replay --duration 1s` sends only the rows of early_nonces."""
    with open(path, "w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["time_ms", "from", "to", "amount", "nonce"])
        for time_ms, nonces in (0, early_nonces), (1500, late_nonces):
            writer.writerows([time_ms, 1, 2, BASE_AMOUNT + nonce, nonce] for nonce in nonces)
    return path


def read_amounts(path: pathlib.Path, status: str) -> list[int]:
    """Returns the sorted amounts of the CSV rows with the given status."""
    with open(path, newline="") as file:
        return sorted(int(row["amount"]) for row in csv.DictReader(file) if row["status"] == status)


def check_ledger(network: Reproduction, row_count: int) -> CaseResult:
    """Checks that the ledger holds exactly the trace's rows with nonces below row_count."""
    ledger_path = network.output_directory / "ledger.csv"
    network.run_command("ledger", "export", ledger_path, "--transfers")
    paid_amounts = read_amounts(ledger_path, "accepted")
    expected_amounts = [BASE_AMOUNT + nonce for nonce in range(row_count)]
    return {"paid_amounts": paid_amounts, "expected_amounts": expected_amounts}, {"each payable row is paid once": paid_amounts == expected_amounts}


def finish_trace(network: Reproduction, trace_path: pathlib.Path, row_count: int, *advised_arguments: object, may_refuse: bool = True) -> CaseResult:
    """Replays trace_path with --keep-nonces, or after a refusal with advised_arguments, and checks the ledger."""
    exit_status = network.get_exit_status("replay", trace_path, "--keep-nonces", "--results", network.results_path)
    if exit_status != 0 and may_refuse:
        network.run_command("replay", *advised_arguments, "--results", network.results_path)
    report, checks = check_ledger(network, row_count)
    return report | {"replay_exit_status": exit_status}, checks | {"a safe repeat is not refused": may_refuse or exit_status == 0}


def replay_after_prefix(network: Reproduction) -> CaseResult:
    network.run_command("up", *UP_FLAGS)
    trace_path = write_trace(network.output_directory / "trace.csv", [0, 1, 3], [2, 4])
    if network.has_trigger:
        network.run_command("replay", write_trace(network.output_directory / "prefix.csv", [0, 1, 3], []))
    else:
        network.run_command("replay", trace_path, "--duration", "1s")
    return finish_trace(network, trace_path, 5, write_trace(network.output_directory / "remainder.csv", [2, 4], []))


def replay_sparse_trace(network: Reproduction) -> CaseResult:
    network.run_command("up", *UP_FLAGS)
    trace_path = write_trace(network.output_directory / "trace.csv", ODD_NONCES, EVEN_NONCES)
    first = network.run_command("replay", trace_path, "--duration", "1s", f"--keep-nonces={not network.has_trigger}")
    return finish_trace(network, trace_path, 10, "--resume", first["manifest"], "--duration", "1h", may_refuse=network.has_trigger)


def replay_after_stale_record(network: Reproduction) -> CaseResult:
    network.run_command("up", "--hosts", network.start_hosts(3), *UP_FLAGS)
    attached_directory = network.output_directory / "attached"
    network.run_command("attach", network.output_directory / "network" / "operator.json", "--dir", attached_directory)
    trace_path = write_trace(network.output_directory / "trace.csv", ODD_NONCES, EVEN_NONCES)
    unwritable_path = network.output_directory / "nonexistent" / "results.csv"
    if network.has_trigger and network.get_exit_status("replay", trace_path, "--keep-nonces", "--results", unwritable_path) == 0:
        raise RuntimeError(f"replay --results {unwritable_path} exited with status 0; expected a failure")
    first = network.run_command("replay", trace_path, "--duration", "1s", "--dir", attached_directory)
    return finish_trace(network, trace_path, 10, "--resume", first["manifest"], "--duration", "1h")


def replay_finished_trace(network: Reproduction) -> CaseResult:
    network.run_command("up", *UP_FLAGS)
    trace_path = write_trace(network.output_directory / "trace.csv", ODD_NONCES, EVEN_NONCES)
    first = network.run_command("replay", trace_path, f"--keep-nonces={not network.has_trigger}")
    report, checks = finish_trace(network, trace_path, 10, "--resume", first["manifest"], "--duration", "1h", may_refuse=network.has_trigger)
    rejected_amounts = read_amounts(network.results_path, "rejected")
    return report | {"rejected_amounts": rejected_amounts}, checks | {"no paid row is reported as rejected": not rejected_amounts}


def resume_killed_replay(network: Reproduction) -> CaseResult:
    """Kills a replay and its resumes at random moments, every second time with all validators. Two resumes then run at once."""
    arguments, generator, directory = network.arguments, random.Random(network.arguments.seed), network.output_directory
    network.run_command("up", "--hosts", network.start_hosts(3), "--nodes", 4, "--accounts", 1000)
    network.run_command("attach", directory / "network" / "operator.json", "--dir", directory / "attached")
    # Many rows are equal, so that a merge shows as well as a second payment.
    rows = [(str(generator.randrange(200)), str(generator.randrange(20)), str(generator.randint(1, 3))) for _ in range(arguments.rows)]
    trace_path, manifest_path, ledger_path = directory / "trace.csv", directory / "manifest.json", directory / "ledger.csv"
    trace_path.write_text("from,to,amount\n" + "".join(",".join(row) + "\n" for row in rows))
    flags = ("--rate", arguments.rate, f"--ordered={arguments.seed % 2 == 1}", f"--from-sites={arguments.seed % 4 >= 2}")
    for kill_index in range(arguments.kills * network.has_trigger):
        replay = network.start_command("replay", trace_path, "--resume" if manifest_path.exists() else "--manifest", manifest_path, *flags)
        time.sleep(generator.uniform(0, 10))
        replay.kill()
        replay.wait()
        if kill_index % 2 == 1:
            network.run_command("fault", "kill", "--all")
            network.run_command("up")
    # The first resume is paused until its lease has expired, so the second one runs beside it.
    first = network.start_command("replay", trace_path, "--resume" if manifest_path.exists() else "--manifest", manifest_path, *flags, "--results", network.results_path)
    time.sleep(generator.uniform(5, 7))
    first.send_signal(signal.SIGSTOP)
    second = network.start_command("replay", "--resume", manifest_path, "--dir", directory / "attached")
    time.sleep(17)
    first.send_signal(signal.SIGCONT)
    summaries = [network.collect_output(first, "first"), network.collect_output(second, "second")]
    network.run_command("ledger", "export", ledger_path, "--transfers")
    with open(ledger_path, newline="") as file:
        paid_rows = [(row["from"], row["to"], row["amount"]) for row in csv.DictReader(file) if row["status"] == "accepted"]
    report = {"paid_rows": len(paid_rows), "resumes": [{key: summary.get(key) for key in ("accepted", "already_decided", "retries", "duration_ms", "error")} for summary in summaries]}
    return report, {
        "each row is paid once": collections.Counter(paid_rows) == collections.Counter(rows),
        "both resumes succeed": first.returncode == second.returncode == 0,
        "the results reconcile": network.get_exit_status("reconcile", "--results", network.results_path) == 0,
    }


def repeat_transfer_in_stall(network: Reproduction) -> CaseResult:
    network.run_command("up", *UP_FLAGS)
    command = ("transfer", "--from", 5, "--to", 6, "--amount", BASE_AMOUNT, "--nonce", 0, "--timeout", "10s")
    first_answer = network.run_command(*command)
    # Lets n2 finalize the transfer, which another node may have answered.
    time.sleep(1)
    network.run_command("fault", "pause" if network.has_trigger else "kill", "n0", "n1")
    wait_until(lambda: network.get_node("n2")["health"] == "stalled", "n2 is stalled")
    start_time = time.monotonic()
    stalled_repeat = network.start_command(*command)
    stalled_answer = network.collect_output(stalled_repeat, "stalled")
    stalled_seconds = round(time.monotonic() - start_time, 1)
    repeat = network.start_command(*command)
    time.sleep(3)
    network.run_command("fault", "resume" if network.has_trigger else "start", "n0", "n1")
    resume_time = time.monotonic()
    answer = network.collect_output(repeat, "repeat")
    answer_seconds = round(time.monotonic() - resume_time, 1)
    report, checks = check_ledger(network, 1)
    return report | {"stalled_answer": stalled_answer, "stalled_seconds": stalled_seconds, "answer": answer, "answer_seconds": answer_seconds}, checks | {
        "a repeat is pending during the stall": stalled_repeat.returncode == 1 and stalled_answer.get("status") == "pending",
        "that repeat ends at most 3.5 s after its timeout": stalled_seconds <= 10 + 3.5,
        "a waiting repeat gets the first answer": all(answer.get(field) == first_answer[field] for field in ("id", "status", "height")),
        "that answer takes at most 3.5 s after the stall": answer_seconds <= 3.5,
    }


if __name__ == "__main__":
    run_case(__doc__, {
        "killed-replay": resume_killed_replay,
        "prefix": replay_after_prefix,
        "sparse-trace": replay_sparse_trace,
        "stale-record": replay_after_stale_record,
        "finished-trace": replay_finished_trace,
        "repeat-in-stall": repeat_transfer_in_stall,
    }, seed=1, rows=60_000, rate=2000, kills=6)
