"""P1 to P3 for the Go SDK, from the results file of a `replay` that runs through all faults."""

from collections.abc import Iterator

from .check_progress import LATENCY_LIMIT_SECONDS, list_unavailable_spans
from .check_safety import build_expected_result
from .evidence import PASSED, Case, Evidence


def get_send_time(row: dict[str, str]) -> float:
    return int(row["sent_unix_ms"]) / 1000


def check_replay_answers(evidence: Evidence) -> Iterator[Case]:
    """P1 and P2: every row has the outcome that the final chain gives it, so none is pending or pruned."""
    for row in evidence.list_replay_rows():
        outcome = evidence.ledger.get_outcome(row["id"])
        expected = outcome and build_expected_result(row["id"], outcome, evidence.genesis_hash)
        actual = row["status"], int(row["height"] or 0), row["reason"] or None, row["winner_id"] or None
        yield PASSED if actual == expected else Case(f"row {row['row']} has {actual}, expected {expected}")


def list_covered_rows(evidence: Evidence) -> list[dict[str, str]]:
    """Returns the conflict-free rows for which 80% were up and connected from their first send until the limit."""
    spans = list_unavailable_spans(evidence)
    return [
        row
        for row in evidence.list_replay_rows()
        if row["kind"] == "free" and not any(begin - LATENCY_LIMIT_SECONDS < get_send_time(row) < end for begin, end in spans)
    ]


def check_replay_latency(evidence: Evidence) -> Iterator[Case]:
    """P3, through any node: the SDK must itself avoid one that is down, cut off or degraded."""
    for row in list_covered_rows(evidence):
        is_in_time = row["status"] == "accepted" and float(row["latency_ms"]) <= 1000 * LATENCY_LIMIT_SECONDS
        yield PASSED if is_in_time else Case(f"row {row['row']}, sent at {get_send_time(row):.3f}, was {row['status']} after {row['latency_ms']} ms")


def check_replay_outlasts_faults(evidence: Evidence) -> Iterator[Case]:
    """No fault ends the replay, as a false `chain_replaced` would, and it gets no two answers that contradict each other."""
    end_time = max(fault.end_time for fault in evidence.record.faults if fault.name != "down and up")
    for replay in evidence.record.replays:
        last_time, violation_count = max(map(get_send_time, replay.rows)), replay.summary.get("violation_count")
        yield PASSED if last_time > end_time else Case(f"the last send was at {last_time:.3f}, expected one after {end_time:.3f}")
        yield PASSED if violation_count == 0 else Case(f"violation_count is {violation_count}: {replay.summary.get('violations')}")
