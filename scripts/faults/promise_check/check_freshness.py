"""P5, and what docs/api.md says about the heights of reads."""

import bisect
from collections.abc import Iterator

from .evidence import PASSED, READ_PURPOSES, Case, Evidence
from .record import Exchange

LONG_PAUSE_SECONDS = 1.5


def check_min_height(exchange: Exchange, min_height: int) -> Case:
    height = exchange.documents[0]["accepted_height"]
    return PASSED if height >= min_height else Case(f"{exchange.describe()} was served at height {height}, expected at least {min_height}")


def check_reads_after_start(evidence: Evidence) -> Iterator[Case]:
    """P5: a restarted, wiped or new node's reads miss no height that any node acknowledged before it started."""
    for exchange in evidence.list_successes(*READ_PURPOSES):
        start_times = evidence.process_start_times[exchange.node]
        if index := bisect.bisect_left(start_times, exchange.sent_time):
            yield check_min_height(exchange, evidence.get_acknowledged_height(start_times[index - 1]))


def check_reads_after_pause(evidence: Evidence) -> Iterator[Case]:
    """A node that was paused for over 1.5 s catches up before it serves a read, even one that waited in its socket."""
    for fault in (
        fault
        for fault in evidence.record.faults
        if fault.action == "pause" and fault.repair_time - fault.effective_time > LONG_PAUSE_SECONDS
    ):
        for exchange in evidence.list_successes(*READ_PURPOSES):
            if exchange.node in fault.nodes and fault.effective_time < exchange.sent_time < fault.end_time + 3:
                yield check_min_height(exchange, evidence.get_acknowledged_height(fault.repair_time))


def check_reads_are_monotonic(evidence: Evidence) -> Iterator[Case]:
    """A node's reads never go back in height, across restarts too."""
    previous_reads: dict[str, Exchange] = {}
    for exchange in evidence.list_successes(*READ_PURPOSES):
        previous = previous_reads.get(exchange.node)
        if previous and previous.answered_time < exchange.sent_time:
            yield check_min_height(exchange, previous.documents[0]["accepted_height"])
        previous_reads[exchange.node] = exchange


def check_requested_heights(evidence: Evidence) -> Iterator[Case]:
    """A read with min_height is served at that height or above, or not at all."""
    for exchange in evidence.record.exchanges:
        if exchange.status in (200, 404) and "min_height=" in exchange.path:
            yield check_min_height(exchange, int(exchange.path.rpartition("=")[2]))
