"""Runs every check on a record and on its mutation, and summarizes the run."""

import collections
import multiprocessing
import sys

from harness import Document

from . import check_progress
from .evidence import Check, Evidence
from .mutations import CHECKS
from .record import Group, Record

MAX_REPORTED_VIOLATIONS = 3


def run_check(check: Check, evidence: Evidence) -> tuple[int, list[str]]:
    """Returns the number of cases, and the violations."""
    cases = list(check(evidence))
    return len(cases), [case.violation for case in cases if case.violation]


def detects_mutation(check: Check, evidence: Evidence, violation_count: int) -> bool:
    """Mutates a copy of the record in a child process, and reports whether check finds more than violation_count violations."""
    def check_mutated_record() -> None:
        CHECKS[check](evidence)
        sys.exit(0 if len(run_check(check, Evidence(evidence.record))[1]) > violation_count else 1)

    process = multiprocessing.get_context("fork").Process(target=check_mutated_record)
    process.start()
    process.join()
    return process.exitcode == 0


def summarize_latency(evidence: Evidence, groups: list[Group], *kinds: str) -> Document:
    """Returns percentiles in milliseconds. A transfer without an answer counts as 1,000 s."""
    latencies = sorted(round(1000 * min(1000, check_progress.get_latency(evidence, group))) for group in groups if group.kind in kinds)
    return {"p50": latencies[len(latencies) // 2], "p99": latencies[len(latencies) * 99 // 100], "max": latencies[-1]} if latencies else {}


def summarize_run(evidence: Evidence) -> Document:
    record, covered_groups = evidence.record, check_progress.list_covered_groups(evidence)
    first_sent_times: dict[str, float] = {}
    for exchange in sorted((exchange for exchange in record.exchanges if exchange.purpose == "submit"), key=lambda exchange: exchange.sent_time):
        first_sent_times.setdefault(exchange.transfer_ids[0], exchange.sent_time)
    return {
        "transfer_count": sum(len(group.transfer_ids) for group in record.groups),
        "block_count": len(evidence.chain),
        "http_statuses": collections.Counter(str(exchange.status) for exchange in record.exchanges),
        "result_statuses": collections.Counter(result["status"] for _, result in evidence.scan_results()),
        "max_send_lag_ms": round(1000 * max(first_sent_times[group.transfer_ids[0]] - group.scheduled_time for group in covered_groups)),
        "latency_ms": summarize_latency(evidence, covered_groups, "free"),
        "latency_without_time_to_resume_ms": summarize_latency(evidence, check_progress.list_covered_groups(evidence, 0), "free"),
        "conflict_latency_ms": summarize_latency(evidence, covered_groups, "nonce_conflict", "overdraft"),
        "slowest_ms_by_fault": {
            fault.name: summarize_latency(
                evidence, [group for group in covered_groups if fault.begin_time - 1 < group.scheduled_time < fault.end_time + 2], "free").get("max")
            for fault in record.faults if fault.connected_share >= check_progress.MIN_CONNECTED_SHARE},
    }


def build_report(record: Record) -> Document:
    """A check fails if it finds a violation, has no case, or misses its mutation."""
    evidence, failed_checks = Evidence(record), []
    results: dict[str, Document] = {}
    for check in CHECKS:
        case_count, violations = run_check(check, evidence)
        is_sensitive = detects_mutation(check, evidence, len(violations))
        results[check.__name__] = {"case_count": case_count, "detects_mutation": is_sensitive}
        if violations:
            results[check.__name__] |= {"violation_count": len(violations), "violations": list(dict.fromkeys(violations))[:MAX_REPORTED_VIOLATIONS]}
        if violations or not case_count or not is_sensitive:
            failed_checks.append(check.__name__)
    return summarize_run(evidence) | {"checks": results, "failed_checks": failed_checks}
