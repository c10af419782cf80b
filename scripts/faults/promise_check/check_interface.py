"""The form of the API's responses, the documented limits, and the guarantees of the commands."""

import itertools
from collections.abc import Iterator

import harness
from harness import Document

from .evidence import PASSED, Case, Evidence
from .record import Command, Exchange

ERROR_STATUSES = {
    "malformed": 400,
    "overflow": 400,
    "not_found": 404,
    "chain_replaced": 409,
    "pruned": 410,
    "too_large": 413,
    "unknown_account": 422,
    "bad_signature": 422,
    "pool_full": 429,
    "overloaded": 429,
    "unavailable": 503,
    "height_not_reached": 503,
}
# The error codes that a valid request may get, beside those of 429 and 503.
EXPECTED_CODES = {"lookup": ["not_found"], "pinned_lookup": ["not_found"], "blocks": ["not_found"], "foreign_position": ["chain_replaced"]}
RETRYABLE_STATUSES = (429, 503)


def list_responses(evidence: Evidence) -> list[Exchange]:
    return [exchange for exchange in evidence.record.exchanges if exchange.status is not None]


def check_heights_are_stated(evidence: Evidence) -> Iterator[Case]:
    """P5: every response, errors included, has accepted_height and the Accepted-Height header."""
    for exchange in list_responses(evidence):
        has_heights = exchange.start_height is not None and all("accepted_height" in document for document in exchange.documents)
        yield PASSED if has_heights else Case(f"{exchange.describe()} states no height")


def check_errors(evidence: Evidence) -> Iterator[Case]:
    """An error has its documented status and code, a 429 or 503 has Retry-After, and no invalid request succeeds."""
    for exchange in list_responses(evidence):
        kind, _, invalid_code = exchange.purpose.partition(":")
        if exchange.status == 200 and not invalid_code:
            continue
        error = exchange.documents[0]
        if exchange.status in RETRYABLE_STATUSES:
            is_expected = (exchange.retry_after or "").isdigit()
        elif invalid_code:
            is_expected = error.get("code") == invalid_code and error.get("index") == (None if invalid_code == "too_large" else 1)
        else:
            is_expected = error.get("code") in EXPECTED_CODES.get(kind, [])
        is_documented = ERROR_STATUSES.get(error.get("code", "")) == exchange.status and bool(error.get("message"))
        yield (
            PASSED
            if is_expected and is_documented
            else Case(f"{exchange.describe()} answered {str(error)[:200]}, Retry-After {exchange.retry_after}")
        )


def may_end_early(evidence: Evidence, stream: Exchange) -> bool:
    """Reports whether the node was stopping or had to catch up, by its heartbeats since it last served or because it had been paused."""
    healths = [line["health"] for line in stream.documents if "health" in line]
    latest_healths = itertools.takewhile(lambda health: health != "serving", reversed(healths))
    return any(health in ("draining", "catching_up", "diverged") for health in latest_healths) or any(
        fault.action == "pause" and stream.node in fault.nodes and fault.repair_time < stream.answered_time < fault.end_time + 1
        for fault in evidence.record.faults
    )


def check_batch_results(evidence: Evidence) -> Iterator[Case]:
    """A batch or stream has one result for each transfer, in order. A stream has no `pending`, and a batch with status 200 no `refused`.

    Only a node that stops or has to catch up may end a stream before it has answered every transfer.
    """
    for exchange in list_responses(evidence):
        results, expected_ids = exchange.list_results(), exchange.transfer_ids
        if results or (exchange.status == 200 and expected_ids):
            is_stream = exchange.path.endswith("/stream") and exchange.status == 200
            if is_stream and len(results) < len(expected_ids) and may_end_early(evidence, exchange):
                answered_indexes = {line["index"] for line in exchange.documents if "result" in line}
                expected_ids = [transfer_id for index, transfer_id in enumerate(expected_ids, 1) if index in answered_indexes]
            excluded_status = "pending" if is_stream else "refused" if exchange.status == 200 else None
            is_right = [result["id"] for result in results] == expected_ids and all(result["status"] != excluded_status for result in results)
            yield PASSED if is_right else Case(f"{exchange.describe()} has {len(results)} results for {len(expected_ids)} transfers, or wrong ones")


def check_full_pool_refuses(evidence: Evidence) -> Iterator[Case]:
    """The node that was sent too many transfers during the stall answered 429 pool_full."""
    has_refusal = any(exchange.status == 429 and exchange.documents[0]["code"] == "pool_full" for exchange in evidence.record.exchanges)
    yield PASSED if has_refusal else Case("no response had the code pool_full")


def check_caps(evidence: Evidence) -> Iterator[Case]:
    """Memory, undecided blocks and the pools stay within their caps."""
    for exchange in evidence.list_successes("status"):
        excess = {field: exchange.documents[0][field] for field, cap in harness.CAPS.items() if exchange.documents[0][field] > cap}
        yield Case(f"{exchange.describe()} reports {excess}") if excess else PASSED


def has_reached_goal(command: Command, status: Document | None) -> bool:
    """Reports whether a node that command named is in the state in which the command must leave it."""
    if command.words[0] in ("drain", "down"):
        return status is None
    if status is None or status["health"] != "serving" or status["started_at_unix_ms"] < command.begin_time * 1000:
        return False
    return command.words[0] == "up" or status["voting"]


def check_commands(evidence: Evidence) -> Iterator[Case]:
    """Commands exit as expected. When they return, added and restarted nodes vote and serve, and drained ones have exited."""
    for command in evidence.record.commands:
        label = f"`{' '.join(command.words[:4])}` at {command.begin_time:.3f}"
        is_expected = command.exit_status == command.expected_exit_status
        yield PASSED if is_expected else Case(f"{label} exited with status {command.exit_status}, expected {command.expected_exit_status}")
        for node in command.nodes if command.exit_status == 0 and command.statuses else []:
            status = command.statuses.get(node)
            yield PASSED if has_reached_goal(command, status) else Case(f"{label} returned with {node} {status and status['health']}")
