"""Runs every check on a record and on its mutation, and summarizes the run."""

import collections
import multiprocessing
import sys
from multiprocessing.process import BaseProcess

from harness import Document

from . import check_progress, check_replay
from .evidence import Check, Evidence
from .mutations import CHECKS
from .record import FINAL_STATUSES, Group, Record, is_confirmed_outcome

MAX_REPORTED_VIOLATIONS = 3


def run_check(check: Check, evidence: Evidence) -> tuple[int, list[str]]:
    """Returns the number of cases, and the violations."""
    cases = list(check(evidence))
    return len(cases), [case.violation for case in cases if case.violation]


def start_mutated_check(check: Check, evidence: Evidence, violation_count: int) -> BaseProcess:
    """Starts a process that mutates its copy of the record, and exits with status 0 if check finds over violation_count violations."""

    def check_mutated_record() -> None:
        CHECKS[check](evidence)
        sys.exit(0 if len(run_check(check, Evidence(evidence.record))[1]) > violation_count else 1)

    process = multiprocessing.get_context("fork").Process(target=check_mutated_record)
    process.start()
    return process


def summarize_latency(evidence: Evidence, groups: list[Group], *kinds: str) -> Document:
    """Returns percentiles in milliseconds. A transfer without an answer counts as 1,000 s."""
    latencies = sorted(round(1000 * min(1000, check_progress.get_latency(evidence, group))) for group in groups if group.kind in kinds)
    return {"p50": latencies[len(latencies) // 2], "p99": latencies[len(latencies) * 99 // 100], "max": latencies[-1]} if latencies else {}


def find_slowest_by_fault(evidence: Evidence, groups: list[Group]) -> dict[str, int]:
    """Returns the slowest latency from 1 s before each kind of fault until 3 s after it."""
    slowest: dict[str, int] = {}
    for fault in evidence.record.faults:
        affected_groups = [group for group in groups if fault.begin_time - 1 < group.scheduled_time < fault.end_time + 3]
        if latency := summarize_latency(evidence, affected_groups, "free"):
            slowest[fault.name] = max(slowest.get(fault.name, 0), latency["max"])
    return slowest


def summarize_run(evidence: Evidence) -> Document:
    record, covered_groups = evidence.record, check_progress.list_covered_groups(evidence)
    first_sent_times: dict[str, float] = {}
    for exchange in sorted(
        (exchange for exchange in record.exchanges if exchange.purpose == "submit"), key=lambda exchange: exchange.sent_time
    ):
        first_sent_times.setdefault(exchange.transfer_ids[0], exchange.sent_time)
    return {
        "transfer_count": sum(len(group.transfer_ids) for group in record.groups),
        "replay_transfer_count": len(evidence.list_replay_rows()),
        "fault_count": len(record.faults),
        "unconfirmed_outcome_count": sum(
            result["status"] in FINAL_STATUSES and not is_confirmed_outcome(result) for _, result in evidence.scan_results()
        ),
        "block_count": len(evidence.chain),
        "http_statuses": collections.Counter(str(exchange.status) for exchange in record.exchanges),
        "result_statuses": collections.Counter(result["status"] for _, result in evidence.scan_results()),
        "max_send_lag_ms": round(1000 * max(first_sent_times[group.transfer_ids[0]] - group.scheduled_time for group in covered_groups)),
        "latency_ms": summarize_latency(evidence, covered_groups, "free"),
        "conflict_latency_ms": summarize_latency(evidence, covered_groups, "nonce_conflict", "overdraft"),
        "slowest_replay_ms": max(float(row["latency_ms"] or 1e6) for row in check_replay.list_covered_rows(evidence)),
        "slowest_ms_by_fault": find_slowest_by_fault(evidence, covered_groups),
    }


def build_report(record: Record) -> Document:
    """A check fails if it finds a violation, has no case, or misses its mutation."""
    evidence, processes = Evidence(record), {}
    results: dict[str, Document] = {}
    for check in CHECKS:
        case_count, violations = run_check(check, evidence)
        processes[check.__name__] = start_mutated_check(check, evidence, len(violations))
        results[check.__name__] = {
            "case_count": case_count,
            "violation_count": len(violations),
            "violations": list(dict.fromkeys(violations))[:MAX_REPORTED_VIOLATIONS],
        }
    summary = summarize_run(evidence)
    for name, process in processes.items():
        process.join()
        results[name]["detects_mutation"] = process.exitcode == 0
    failed_checks = [
        name for name, result in results.items() if result["violations"] or not result["case_count"] or not result["detects_mutation"]
    ]
    return summary | {"checks": results, "failed_checks": failed_checks}
