"""What docs/api.md says about `position`, `confirmed` and `chain_replaced` on a chain that is never replaced."""

from collections.abc import Iterator

from harness import Document

from .check_progress import STALL_DETECTION_SECONDS, list_partitions
from .evidence import PASSED, READ_PURPOSES, Case, Evidence
from .record import CHAIN_PURPOSES, FINAL_STATUSES, Exchange, Position


def get_requested_position(exchange: Exchange) -> Position:
    return Position.parse_text(exchange.path.rpartition("position=")[2])


def scan_answers(exchange: Exchange) -> Iterator[tuple[Document, int, str | None]]:
    """Yields each read, block and outcome of a response, with the height on which it depends and its position."""
    if exchange.status == 200 and exchange.purpose in READ_PURPOSES:
        yield from ((read, read["accepted_height"], read.get("position")) for read in exchange.documents)
    elif exchange.purpose in ("blocks", *CHAIN_PURPOSES):
        yield from ((block, block["height"], block.get("position")) for block in exchange.documents if "id" in block)
    elif exchange.status == 200 and exchange.path.endswith("/stream"):
        position = None
        for line in exchange.documents:
            position = line.get("position", position)
            if "result" in line and line["result"]["status"] in FINAL_STATUSES:
                yield line["result"], line["result"]["height"], position
    else:
        outcomes = (result for result in exchange.list_results() if result["status"] in FINAL_STATUSES)
        yield from ((result, result["height"], result.get("position")) for result in outcomes)


def check_stated_positions(evidence: Evidence) -> Iterator[Case]:
    """Every read, block and outcome has `confirmed`, and the position of a block of the chain that is not below the answer."""
    block_ids = [evidence.genesis_hash, *(block["id"] for block in evidence.chain)]
    heights = {Position(height, block_id, 0).format_text(): height for height, block_id in enumerate(block_ids)}
    for exchange in evidence.record.exchanges:
        for answer, height, position in scan_answers(exchange):
            is_right = "confirmed" in answer and heights.get(position or "", -1) >= height
            yield PASSED if is_right else Case(f"{exchange.describe()} has position {position} for height {height}: {str(answer)[:300]}")


def check_valid_positions(evidence: Evidence) -> Iterator[Case]:
    """A read with a position of the chain is served at that height or above, or gets 503. It never gets `chain_replaced`."""
    for exchange in evidence.record.exchanges:
        if exchange.purpose == "account" and "position=" in exchange.path and exchange.status not in (None, 503):
            is_right = exchange.status == 200 and exchange.documents[0]["accepted_height"] >= get_requested_position(exchange).height
            yield PASSED if is_right else Case(f"{exchange.describe()} answered {exchange.documents[0]}")


def check_foreign_positions(evidence: Evidence) -> Iterator[Case]:
    """A submission with another chain's position gets 409 or 503. check_only_submitted_transfers_execute shows that it has no effect."""
    for exchange in evidence.record.exchanges:
        if exchange.purpose == "foreign_position" and exchange.status not in (None, 503):
            yield PASSED if exchange.status == 409 else Case(f"{exchange.describe()}, expected HTTP 409")


def check_stalled_answers_are_unconfirmed(evidence: Evidence) -> Iterator[Case]:
    """A node without a quorum confirms no answer, and refutes no position."""
    for fault in list_partitions(evidence):
        for exchange in evidence.record.exchanges:
            is_stalled = fault.effective_time + STALL_DETECTION_SECONDS < exchange.sent_time and exchange.answered_time < fault.repair_time
            if is_stalled and exchange.node in fault.stalled_nodes:
                if exchange.status == 409:
                    yield Case(f"{fault.name}: {exchange.describe()} refuted a position")
                for answer, _, _ in scan_answers(exchange):
                    yield PASSED if answer.get("confirmed") is False else Case(f"{fault.name}: {exchange.describe()} is confirmed")
