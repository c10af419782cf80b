"""P1 to P3 for the Go SDK, from the results file of a `replay` that runs through all faults."""

import collections
from collections.abc import Iterator

import orjson

from .check_progress import LATENCY_LIMIT_SECONDS, list_unavailable_spans
from .check_safety import build_expected_result
from .evidence import PASSED, Case, Evidence
from .ledger import Ledger
from .record import ACCOUNT_COUNT, Payment, Row

SIGNATURE_BUDGET = 7000


def scan_payments(evidence: Evidence) -> Iterator[tuple[int, Payment, str, str | None]]:
    """Yields the height, the payment, the status and the reason of each transfer of the replay's accounts in the chain."""
    for block in evidence.chain:
        for transfer in orjson.loads(block["replay_transfers"]):
            yield block["height"], Payment._make(transfer[:5]), transfer[5], transfer[6]


def check_replay_answers(evidence: Evidence) -> Iterator[Case]:
    """P1 and P2: the model agrees with the outcomes in the chain, with every answered row, and with every node's final balances.

    So no row is pruned. No block holds a transfer that has no row.
    """
    ledger, genesis_hash, submitted_ids = Ledger(), evidence.genesis_hash, {row.id for row in evidence.record.rows}
    for height, payment, status, reason in scan_payments(evidence):
        expected_reason = ledger.execute_payment(payment, height)
        if (status, reason) != ("rejected" if expected_reason else "accepted", expected_reason):
            yield Case(f"block {height} has {payment} as {status} ({reason}), expected the reason {expected_reason}")
        if payment.format_id(genesis_hash) not in submitted_ids:
            yield Case(f"block {height} has {payment}, which has no row")
    for row in (row for row in evidence.record.rows if row.status != "pending"):
        outcome = ledger.get_outcome(row.id)
        expected = outcome and build_expected_result(row.id, outcome, genesis_hash)
        yield PASSED if (row.status, row.height, row.reason or None, row.winner_id or None) == expected else Case(f"{row}, expected {expected}")
    for exchange in (exchange for exchange in evidence.record.exchanges if exchange.purpose == "replay_accounts"):
        balances = exchange.documents[0]["balances"] if exchange.status == 200 else []
        is_equal = balances and all(int(balance) == ledger.balances[index] for index, balance in enumerate(balances, ACCOUNT_COUNT))
        yield PASSED if is_equal else Case(f"{exchange.describe()} differs from the model")


def check_replay_is_answered(evidence: Evidence) -> Iterator[Case]:
    for row in evidence.record.rows:
        yield Case(str(row)) if row.status == "pending" else PASSED


def check_replay_winners(evidence: Evidence) -> Iterator[Case]:
    """P2: each answered double-spend of the replay has exactly one accepted row."""
    statuses: dict[str, list[str]] = collections.defaultdict(list)
    for row in evidence.record.rows:
        if row.kind != "free":
            statuses[row.group].append(row.status)
    for group, group_statuses in statuses.items():
        if "pending" not in group_statuses:
            yield PASSED if sorted(group_statuses) == ["accepted", "rejected"] else Case(f"group {group} got {group_statuses}")


def list_covered_rows(evidence: Evidence) -> list[Row]:
    """Returns the conflict-free rows for which 80% were up and connected from their first send until the limit."""
    rows = [row for row in evidence.record.rows if row.kind == "free"]
    for begin_time, end_time in list_unavailable_spans(evidence):
        rows = [row for row in rows if not begin_time - LATENCY_LIMIT_SECONDS < row.sent_time < end_time]
    return rows


def check_replay_latency(evidence: Evidence) -> Iterator[Case]:
    """P3, through any node: the SDK must itself avoid one that is down, cut off or degraded."""
    for row in list_covered_rows(evidence):
        yield PASSED if row.status == "accepted" and row.latency_ms <= 1000 * LATENCY_LIMIT_SECONDS else Case(str(row))


def check_replay_outlasts_faults(evidence: Evidence) -> Iterator[Case]:
    """No fault ends the replay, as a false `chain_replaced` would, and it gets no two answers that contradict each other."""
    end_time = max(fault.end_time for fault in evidence.record.faults if fault.name != "down and up")
    for replay in evidence.record.replays:
        last_time, violation_count = max(row.sent_time for row in evidence.record.rows), replay.summary.get("violation_count")
        yield PASSED if last_time > end_time else Case(f"the last send was at {last_time:.3f}, expected one after {end_time:.3f}")
        yield PASSED if violation_count == 0 else Case(f"violation_count is {violation_count}: {replay.summary.get('violations')}")


def check_verdicts_were_used(evidence: Evidence) -> Iterator[Case]:
    """Above the signature budget validators rely on verdicts, and none of them finds a forgery."""
    statuses = [exchange.documents[0] for exchange in evidence.list_successes("status")]
    send_times = [row.sent_time for row in evidence.record.rows if row.sent_time]
    if (rate := len(send_times) / (max(send_times) - min(send_times))) > SIGNATURE_BUDGET and any(status.get("verify") == "budgeted" for status in statuses):
        yield PASSED if any(status.get("relies_on_verdicts") for status in statuses) else Case(f"no node relied on verdicts at {rate:.0f}/s")
    for status in statuses:
        yield Case(f"a node reports {status['forgeries']}") if status.get("forgeries") else PASSED
