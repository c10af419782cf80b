"""Falsifies a record in one way for each check, to show that the check can fail."""

from collections.abc import Callable

from harness import Document

from . import check_freshness, check_history, check_interface, check_positions, check_progress, check_replay, check_safety, check_statements
from .evidence import Check, Evidence
from .record import Exchange, Fault, Position

Mutation = Callable[[Evidence], None]


def find_exchange(evidence: Evidence, purpose: str, status: int = 200, condition: Callable[[Exchange], bool] = lambda _: True) -> Exchange:
    """Returns the last exchange that matches."""
    exchanges = reversed(evidence.record.exchanges)
    return next(exchange for exchange in exchanges if (exchange.purpose, exchange.status) == (purpose, status) and condition(exchange))


def find_fault(evidence: Evidence, name: str) -> Fault:
    return next(fault for fault in evidence.record.faults if fault.name == name)


def find_block(evidence: Evidence) -> Document:
    """Returns the last block with an accepted transfer."""
    return next(block for block in reversed(evidence.chain) if any(transfer["status"] == "accepted" for transfer in block["transfers"]))


def find_stalled_exchange(evidence: Evidence) -> Exchange:
    repair_time = find_fault(evidence, "halves").repair_time
    return find_exchange(evidence, "readiness", 503, lambda exchange: exchange.answered_time < repair_time)


def delete_transfer(evidence: Evidence) -> None:
    find_block(evidence)["transfers"].pop()


def forget_old_outcome(evidence: Evidence) -> None:
    find_exchange(evidence, "final_retry").list_results()[0]["status"] = "pending"


def prune_old_outcome(evidence: Evidence) -> None:
    find_exchange(evidence, "final_retry").list_results()[0]["status"] = "pruned"


def report_false_repeat(evidence: Evidence) -> None:
    for exchange in evidence.list_successes("submit")[:100]:
        for result in exchange.list_results():
            result["already_known"] = True


def hide_divergence(evidence: Evidence) -> None:
    for exchange in evidence.list_successes("status"):
        exchange.documents[0]["health"] = "serving"


def accept_loser(evidence: Evidence) -> None:
    next(result for _, result in evidence.scan_results() if result["status"] == "rejected")["status"] = "accepted"


def repeat_transfer(evidence: Evidence) -> None:
    transfers = find_block(evidence)["transfers"]
    transfers.append(next(transfer for transfer in transfers if transfer["status"] == "accepted"))


def fork_node(evidence: Evidence) -> None:
    find_exchange(evidence, "status").documents[0]["accepted_block_id"] = "0" * 64


def delete_archived_block(evidence: Evidence) -> None:
    del find_exchange(evidence, "final_chain").documents[1]


def alter_amount(evidence: Evidence) -> None:
    find_block(evidence)["transfers"][0]["amount"] = "101"


def alter_balance(evidence: Evidence) -> None:
    read = find_exchange(evidence, "account").documents[0]
    read["balance"] = str(int(read["balance"]) + 1)


def delay_answer_during_pause(evidence: Evidence) -> None:
    fault = find_fault(evidence, "pause 20%")
    group = next(group for group in evidence.record.groups if group.kind == "free" and group.scheduled_time > fault.repair_time - 1)
    group.scheduled_time += check_progress.get_latency(evidence, group) - check_progress.LATENCY_LIMIT_SECONDS - 0.001


def forget_pending_transfer(evidence: Evidence) -> None:
    find_exchange(evidence, "pinned_lookup").status = 404


def advance_stalled_node(evidence: Evidence) -> None:
    find_stalled_exchange(evidence).documents[0]["accepted_height"] = check_progress.get_first_new_height(
        evidence, find_fault(evidence, "halves")
    )


def heal_earlier(evidence: Evidence) -> None:
    find_fault(evidence, "halves").repair_time -= check_progress.RESUME_LIMIT_SECONDS


def give_stalled_side_a_quorum(evidence: Evidence) -> None:
    find_fault(evidence, "halves").connected_share = 0.6


def make_stalled_node_ready(evidence: Evidence) -> None:
    find_stalled_exchange(evidence).status = 200


def serve_stale_read(evidence: Evidence, fault_name: str) -> None:
    """Puts a node's first read after the fault one block below the height that was acknowledged before its repair."""
    fault = find_fault(evidence, fault_name)
    reads = (exchange for exchange in evidence.list_successes("account") if exchange.node == fault.nodes[0])
    read = next(exchange for exchange in reads if exchange.sent_time > fault.repair_time)
    read.documents[0]["accepted_height"] = evidence.get_acknowledged_height(fault.repair_time) - 1


def ignore_min_height(evidence: Evidence) -> None:
    exchange = find_exchange(evidence, "account", 200, lambda exchange: "min_height" in exchange.path)
    exchange.documents[0]["accepted_height"] = int(exchange.path.rpartition("=")[2]) - 1


def rewind_read(evidence: Evidence) -> None:
    find_exchange(evidence, "account").documents[0]["accepted_height"] = 1


def delete_height(evidence: Evidence) -> None:
    del find_exchange(evidence, "account", 503).documents[0]["accepted_height"]


def delete_retry_after(evidence: Evidence) -> None:
    find_exchange(evidence, "submit", 429).retry_after = None


def reorder_results(evidence: Evidence) -> None:
    find_exchange(evidence, "submit", 200, lambda exchange: "wait" in exchange.path and len(exchange.documents) > 1).documents.reverse()


def delete_refusals(evidence: Evidence) -> None:
    evidence.record.exchanges = [exchange for exchange in evidence.record.exchanges if exchange.status != 429]


def exceed_pool_cap(evidence: Evidence) -> None:
    find_exchange(evidence, "status").documents[0]["pending_transfers"] = 16385


def return_before_voting(evidence: Evidence) -> None:
    command = next(command for command in evidence.record.commands if command.words[0] == "add")
    command.statuses[command.nodes[0]] = (command.statuses[command.nodes[0]] or {}) | {"voting": False}


def drop_reference(evidence: Evidence) -> None:
    del next(transfer for block in evidence.chain for transfer in block["transfers"] if "reference" in transfer)["reference"]


def lower_position(evidence: Evidence) -> None:
    """Gives an outcome the valid position of the block before its own."""
    [result] = find_exchange(evidence, "lookup", 200, lambda exchange: "height" in exchange.documents[0]).documents
    result["position"] = Position(result["height"] - 1, evidence.chain[result["height"] - 1]["parent_id"], 0).format_text()


def refute_valid_position(evidence: Evidence) -> None:
    find_exchange(evidence, "account", 200, lambda exchange: "position=" in exchange.path).status = 409


def admit_foreign_position(evidence: Evidence) -> None:
    find_exchange(evidence, "foreign_position", 409).status = 200


def confirm_stalled_read(evidence: Evidence) -> None:
    repair_time = find_fault(evidence, "halves").repair_time
    find_exchange(evidence, "account", 200, lambda exchange: exchange.answered_time < repair_time).documents[0]["confirmed"] = True


def alter_replay_height(evidence: Evidence) -> None:
    rows = evidence.record.rows
    rows[0] = rows[0]._replace(height=rows[0].height + 1)


def leave_row_pending(evidence: Evidence) -> None:
    evidence.record.rows[0] = evidence.record.rows[0]._replace(status="pending")


def accept_replay_loser(evidence: Evidence) -> None:
    evidence.record.rows.append(next(row for row in evidence.record.rows if row.status == "rejected")._replace(status="accepted"))


def delay_replay_row(evidence: Evidence) -> None:
    evidence.record.rows.append(check_replay.list_covered_rows(evidence)[-1]._replace(latency_ms=2001))


def report_forgery(evidence: Evidence) -> None:
    find_exchange(evidence, "status").documents[0]["forgeries"] = [{"height": 1}]


def end_replay_early(evidence: Evidence) -> None:
    rows = evidence.record.rows
    del rows[len(rows) // 2 :]


def skip_statement_entry(evidence: Evidence) -> None:
    del find_exchange(evidence, "statement", 200, lambda exchange: len(exchange.documents[0]["transfers"]) > 1).documents[0]["transfers"][0]


def discard_height(evidence: Evidence) -> None:
    find_exchange(evidence, "status").documents[0]["archive_set"]["discarded"] = [{"first": 1, "last": 1}]


def remove_silent_archive(evidence: Evidence) -> None:
    repair_time = find_fault(evidence, "archive outage").repair_time
    find_exchange(evidence, "status", 200, lambda exchange: exchange.answered_time < repair_time).documents[0]["archive_set"]["members"].pop()


def lower_backup_height(evidence: Evidence) -> None:
    backup = check_history.list_backups(evidence)[0]
    height = evidence.get_acknowledged_height(backup.begin_time) - 1
    backup.output |= {"height": height, "block_id": evidence.chain[height - 1]["id"]}


def alter_restored_balance(evidence: Evidence) -> None:
    check_history.list_restored_exchanges(evidence, "restored_accounts")[0].documents[0]["balances"][0] += "0"


def forget_restored_outcome(evidence: Evidence) -> None:
    next(exchange for exchange in check_history.list_restored_exchanges(evidence, "restored_lookup") if exchange.status == 200).status = 404


def admit_lost_position(evidence: Evidence) -> None:
    next(exchange for exchange in evidence.record.restored_exchanges if exchange.status == 409).status = 200


# Every check, with the mutation that it must detect.
CHECKS: dict[Check, Mutation] = {
    check_safety.check_final_answers: delete_transfer,
    check_safety.check_outcomes_after_restart: forget_old_outcome,
    check_safety.check_decided_transfers_are_known: forget_old_outcome,
    check_safety.check_pruned_answers: prune_old_outcome,
    check_safety.check_repeats_are_real: report_false_repeat,
    check_safety.check_faulty_nodes_diverge: hide_divergence,
    check_safety.check_one_winner: accept_loser,
    check_safety.check_chain_execution: repeat_transfer,
    check_safety.check_chains_agree: fork_node,
    check_safety.check_archives_are_complete: delete_archived_block,
    check_safety.check_only_submitted_transfers_execute: alter_amount,
    check_safety.check_reads_match_their_height: alter_balance,
    check_progress.check_latency: delay_answer_during_pause,
    check_progress.check_pending_transfers_are_kept: forget_pending_transfer,
    check_progress.check_minorities_stall: advance_stalled_node,
    check_progress.check_minorities_resume: heal_earlier,
    check_progress.check_majorities_continue: give_stalled_side_a_quorum,
    check_progress.check_stalled_nodes_are_not_ready: make_stalled_node_ready,
    check_freshness.check_reads_after_start: lambda evidence: serve_stale_read(evidence, "kill 20%"),
    check_freshness.check_reads_after_pause: lambda evidence: serve_stale_read(evidence, "pause 20%"),
    check_freshness.check_reads_are_monotonic: rewind_read,
    check_freshness.check_requested_heights: ignore_min_height,
    check_interface.check_heights_are_stated: delete_height,
    check_interface.check_errors: delete_retry_after,
    check_interface.check_batch_results: reorder_results,
    check_interface.check_full_pool_refuses: delete_refusals,
    check_interface.check_caps: exceed_pool_cap,
    check_interface.check_commands: return_before_voting,
    check_safety.check_references: drop_reference,
    check_positions.check_stated_positions: lower_position,
    check_positions.check_valid_positions: refute_valid_position,
    check_positions.check_foreign_positions: admit_foreign_position,
    check_positions.check_stalled_answers_are_unconfirmed: confirm_stalled_read,
    check_replay.check_replay_answers: alter_replay_height,
    check_replay.check_replay_is_answered: leave_row_pending,
    check_replay.check_replay_winners: accept_replay_loser,
    check_replay.check_verdicts_were_used: report_forgery,
    check_replay.check_replay_latency: delay_replay_row,
    check_replay.check_replay_outlasts_faults: end_replay_early,
    check_statements.check_statement_pages: skip_statement_entry,
    check_history.check_nothing_is_discarded: discard_height,
    check_history.check_silent_archives_stay_members: remove_silent_archive,
    check_history.check_backups_cover_answers: lower_backup_height,
    check_history.check_restored_state: alter_restored_balance,
    check_history.check_restored_outcomes: forget_restored_outcome,
    check_history.check_restored_positions: admit_lost_position,
}
