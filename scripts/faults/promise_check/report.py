"""Runs every check on a record and on its mutation, and summarizes the run."""

import bisect
import collections
import multiprocessing
from collections.abc import Callable
from multiprocessing.connection import Connection

from harness import Document

from . import check_progress, check_replay
from .evidence import Check, Evidence
from .mutations import CHECKS
from .record import FINAL_STATUSES, Record, is_confirmed_outcome

MAX_REPORTED_VIOLATIONS = 3


def run_check(check: Check, evidence: Evidence) -> Document:
    cases = list(check(evidence))
    violations = [case.violation for case in cases if case.violation]
    return {"case_count": len(cases), "violation_count": len(violations), "violations": list(dict.fromkeys(violations))[:MAX_REPORTED_VIOLATIONS]}


def run_mutated_check(check: Check, evidence: Evidence) -> Document:
    CHECKS[check](evidence)
    return run_check(check, Evidence(evidence.record))


def start_process(function: Callable[..., Document], *arguments: object) -> Connection:
    """Calls function in a forked process, which has its own copy of the record. The result arrives on the connection."""
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    context.Process(target=lambda: sender.send(function(*arguments))).start()
    sender.close()
    return receiver


def summarize_latencies(latencies_ms: list[float]) -> Document:
    """Returns percentiles in milliseconds. A transfer without an answer counts as 1,000 s."""
    ordered = sorted(latencies_ms)
    indexes = {"p50": len(ordered) // 2, "p99": len(ordered) * 99 // 100, "max": -1}
    return {name: round(min(1e6, ordered[index])) for name, index in indexes.items()} if ordered else {}


def find_slowest_by_fault(evidence: Evidence, samples: list[tuple[float, float]]) -> dict[str, int]:
    """Returns the slowest latency from 1 s before each kind of fault until 3 s after it. A sample is a send time and a latency in milliseconds."""
    slowest: dict[str, int] = {}
    ordered = sorted(samples)
    for fault in evidence.record.faults:
        begin, end = (bisect.bisect(ordered, (time, 0)) for time in (fault.begin_time - 1, fault.end_time + 3))
        if latency := summarize_latencies([latency_ms for _, latency_ms in ordered[begin:end]]):
            slowest[fault.name] = max(slowest.get(fault.name, 0), latency["max"])
    return slowest


def summarize_run(evidence: Evidence) -> Document:
    record, covered_groups = evidence.record, check_progress.list_covered_groups(evidence)
    covered_rows = check_replay.list_covered_rows(evidence)
    free_samples, conflict_samples = (
        [(group.scheduled_time, 1000 * check_progress.get_latency(evidence, group)) for group in covered_groups if group.kind in kinds]
        for kinds in (["free"], ["nonce_conflict", "overdraft"])
    )
    first_sent_times: dict[str, float] = {}
    for exchange in sorted(
        (exchange for exchange in record.exchanges if exchange.purpose == "submit"), key=lambda exchange: exchange.sent_time
    ):
        first_sent_times.setdefault(exchange.transfer_ids[0], exchange.sent_time)
    return {
        "transfer_count": sum(len(group.transfer_ids) for group in record.groups),
        "replay_transfer_count": len(record.rows),
        "fault_count": len(record.faults),
        "unconfirmed_outcome_count": sum(
            result["status"] in FINAL_STATUSES and not is_confirmed_outcome(result) for _, result in evidence.scan_results()
        ),
        "block_count": len(evidence.chain),
        "http_statuses": collections.Counter(str(exchange.status) for exchange in record.exchanges),
        "result_statuses": collections.Counter(result["status"] for _, result in evidence.scan_results()),
        "max_send_lag_ms": round(1000 * max(first_sent_times[group.transfer_ids[0]] - group.scheduled_time for group in covered_groups)),
        "latency_ms": summarize_latencies([latency_ms for _, latency_ms in free_samples]),
        "conflict_latency_ms": summarize_latencies([latency_ms for _, latency_ms in conflict_samples]),
        "slowest_ms_by_fault": find_slowest_by_fault(evidence, free_samples),
        "replay_send_lag_ms": record.replays[0].summary.get("send_lag_ms"),
        "replay_latency_ms": summarize_latencies([row.latency_ms for row in covered_rows]),
        "slowest_replay_ms_by_fault": find_slowest_by_fault(evidence, [(row.sent_time, row.latency_ms) for row in covered_rows]),
    }


def build_report(record: Record) -> Document:
    """A check fails if it finds a violation, has no case, or misses its mutation."""
    evidence, results = Evidence(record), {}
    # The checks of the replay take longest, so they begin first and are collected last.
    processes = {
        check: (start_process(run_check, check, evidence), start_process(run_mutated_check, check, evidence))
        for check in CHECKS
        if check.__module__ == check_replay.__name__
    }
    summary = start_process(summarize_run, evidence)
    unmutated_results = {check: run_check(check, evidence) for check in CHECKS if check not in processes}
    mutations = {check: start_process(run_mutated_check, check, evidence) for check in unmutated_results}
    for check, (unmutated, mutated) in processes.items():
        unmutated_results[check], mutations[check] = unmutated.recv(), mutated
    for check, result in unmutated_results.items():
        try:
            result["detects_mutation"] = mutations[check].recv()["violation_count"] > result["violation_count"]
        except EOFError:  # The record has nothing to mutate, and the process has printed a traceback.
            result["detects_mutation"] = False
        results[check.__name__] = result
    failed_checks = [name for name, result in results.items() if result["violations"] or not result["case_count"] or not result["detects_mutation"]]
    document: Document = summary.recv() | {"checks": results, "failed_checks": failed_checks}
    return document
