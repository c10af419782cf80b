"""P3 and P4."""

import math
from collections.abc import Iterator

from .evidence import PASSED, Case, Evidence
from .record import MIN_CONNECTED_SHARE, QUORUM_SHARE, Fault, Group

LATENCY_LIMIT_SECONDS = 2
# P4: a healed node has this long to accept a new block. P3 has no such grace period.
RESUME_LIMIT_SECONDS = 3
# A started node counts as up once it serves, or after this long.
START_LIMIT_SECONDS = 30
# docs/membership.md: a silent peer is suspected after at most 2 s. The health verdict is at most 100 ms old.
STALL_DETECTION_SECONDS = 2.1


def get_available_time(evidence: Evidence, fault: Fault) -> float:
    """Returns when 80% of the nodes were up and connected again after a fault that left fewer."""
    if fault.action == "partition":
        return fault.end_time
    first_read_times = dict.fromkeys(fault.nodes, fault.end_time + START_LIMIT_SECONDS)
    for exchange in evidence.list_successes("account"):
        if exchange.sent_time > fault.repair_time and exchange.node in first_read_times:
            first_read_times[exchange.node] = min(first_read_times[exchange.node], exchange.answered_time)
    return sorted(first_read_times.values())[math.ceil(MIN_CONNECTED_SHARE * len(fault.nodes)) - 1]


def list_unavailable_spans(evidence: Evidence) -> list[tuple[float, float]]:
    return [
        (fault.begin_time, get_available_time(evidence, fault))
        for fault in evidence.record.faults
        if fault.connected_share < MIN_CONNECTED_SHARE
    ]


def list_covered_groups(evidence: Evidence) -> list[Group]:
    """Returns the groups for which 80% were up and connected from their scheduled time until the limit."""
    spans = list_unavailable_spans(evidence)
    return [
        group
        for group in evidence.record.groups
        if not any(begin - LATENCY_LIMIT_SECONDS < group.scheduled_time < end for begin, end in spans)
    ]


def get_latency(evidence: Evidence, group: Group) -> float:
    """Returns the seconds from the group's scheduled time until its last member was answered."""
    return max(map(evidence.get_answer_time, group.transfer_ids)) - group.scheduled_time


def check_latency(evidence: Evidence) -> Iterator[Case]:
    """P3: a conflict-free transfer is accepted within 2 s of its scheduled time while 80% are up and connected."""
    for group in list_covered_groups(evidence):
        if group.kind == "free":
            latency = get_latency(evidence, group)
            case = (
                PASSED
                if latency <= LATENCY_LIMIT_SECONDS
                else Case(f"the batch scheduled at {group.scheduled_time:.3f} took {latency:.3f} s")
            )
            yield from [case] * len(group.transfer_ids)


def check_pending_transfers_are_kept(evidence: Evidence) -> Iterator[Case]:
    """A node that answered `pending` holds the transfer until it is decided, or until the node's process ends."""
    last_times: dict[tuple[str, str], float] = {}
    for exchange in evidence.record.exchanges:
        if exchange.purpose == "submit" and len(exchange.transfer_ids) == 1:
            last_times[exchange.node, exchange.transfer_ids[0]] = exchange.sent_time
        elif exchange.purpose == "pinned_lookup":
            submit_time = last_times[exchange.node, exchange.transfer_ids[0]]
            has_restarted = any(submit_time < time < exchange.answered_time for time in evidence.process_start_times[exchange.node])
            yield Case(f"{exchange.describe()} forgot a pending transfer") if exchange.status == 404 and not has_restarted else PASSED


def list_partitions(evidence: Evidence) -> list[Fault]:
    return [fault for fault in evidence.record.faults if fault.action == "partition"]


def list_transfers_sent_during(evidence: Evidence, fault: Fault) -> list[str]:
    groups = (group for group in evidence.record.groups if fault.effective_time < group.scheduled_time < fault.repair_time)
    return [transfer_id for group in groups for transfer_id in group.transfer_ids]


def get_first_new_height(evidence: Evidence, fault: Fault) -> int:
    """Returns the lowest height with a transfer that was signed during fault. That block was proposed after the cut."""
    return min(outcome.height for outcome in map(evidence.ledger.get_outcome, list_transfers_sent_during(evidence, fault)) if outcome)


def scan_heights(evidence: Evidence, begin_time: float, end_time: float) -> Iterator[tuple[str, int]]:
    """Yields the node and the greatest stated height of each response that arrived between the two times."""
    for exchange in evidence.record.exchanges:
        if begin_time < exchange.answered_time < end_time and exchange.documents:
            yield exchange.node, max(document.get("accepted_height", 0) for document in exchange.documents)


def check_minorities_stall(evidence: Evidence) -> Iterator[Case]:
    """P4: a side without a quorum accepts no block that was proposed after the cut."""
    for fault in list_partitions(evidence):
        new_height = get_first_new_height(evidence, fault)
        for node, height in scan_heights(evidence, fault.effective_time, fault.repair_time):
            if node in fault.stalled_nodes:
                yield PASSED if height < new_height else Case(f"{fault.name}: {node} reached height {height}, expected under {new_height}")


def check_minorities_resume(evidence: Evidence) -> Iterator[Case]:
    """P4: within 3 s of `fault heal`, every stalled node has accepted a block that was proposed after the cut."""
    for fault in list_partitions(evidence):
        new_height = get_first_new_height(evidence, fault)
        heights = scan_heights(evidence, fault.repair_time, fault.repair_time + RESUME_LIMIT_SECONDS)
        resumed_nodes = {node for node, height in heights if height >= new_height}
        for node in fault.stalled_nodes:
            yield PASSED if node in resumed_nodes else Case(f"{fault.name}: {node} did not reach height {new_height} in time")


def check_majorities_continue(evidence: Evidence) -> Iterator[Case]:
    """A side with over 55% of the roster answers, before healing, transfers that were sent in the second half of the cut."""
    for fault in list_partitions(evidence):
        if fault.connected_share > QUORUM_SHARE:
            transfer_ids = list_transfers_sent_during(evidence, fault)
            has_progress = min(map(evidence.get_answer_time, transfer_ids[len(transfer_ids) // 2 :])) < fault.repair_time
            yield PASSED if has_progress else Case(f"{fault.name}: the side with {fault.connected_share:.0%} answered nothing")


def check_stalled_nodes_are_not_ready(evidence: Evidence) -> Iterator[Case]:
    """A node without a quorum fails /readyz."""
    exchanges = [exchange for exchange in evidence.record.exchanges if exchange.purpose == "readiness"]
    for fault in list_partitions(evidence):
        for exchange in exchanges:
            is_stalled = fault.effective_time + STALL_DETECTION_SECONDS < exchange.sent_time and exchange.answered_time < fault.repair_time
            if is_stalled and exchange.node in fault.stalled_nodes:
                yield Case(f"{fault.name}: {exchange.describe()}") if exchange.status == 200 else PASSED
