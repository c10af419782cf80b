"""What docs/archives.md says about the archive set, and docs/backup.md about backups and restored networks."""

from collections.abc import Iterator

from .check_positions import get_requested_position
from .check_safety import build_expected_result, matches_ledger
from .evidence import PASSED, Case, Evidence
from .ledger import Ledger
from .record import Command, Exchange


def check_nothing_is_discarded(evidence: Evidence) -> Iterator[Case]:
    """In a network with archive nodes only `discard` discards heights, and the schedule never runs it."""
    for exchange in evidence.list_successes("status"):
        if archive_set := exchange.documents[0].get("archive_set"):
            yield Case(f"{exchange.describe()} reports {archive_set}") if archive_set.get("discarded") else PASSED


def check_silent_archives_stay_members(evidence: Evidence) -> Iterator[Case]:
    """While every archive node is down, each stays in the archive set."""
    for fault in (fault for fault in evidence.record.faults if fault.name == "archive outage"):
        for exchange in evidence.list_successes("status"):
            if fault.effective_time < exchange.answered_time < fault.repair_time:
                names = {member["name"] for member in exchange.documents[0]["archive_set"].get("members", [])}
                yield PASSED if names >= set(fault.nodes) else Case(f"{exchange.describe()} lists {names}, expected {fault.nodes}")


def list_backups(evidence: Evidence) -> list[Command]:
    return [command for command in evidence.record.commands if command.words[0] == "backup" and command.exit_status == 0]


def get_restored_height(evidence: Evidence) -> int:
    return max((int(backup.output["height"]) for backup in list_backups(evidence)), default=0)


def list_restored_exchanges(evidence: Evidence, purpose: str) -> list[Exchange]:
    return [exchange for exchange in evidence.record.restored_exchanges if exchange.purpose == purpose]


def check_backups_cover_answers(evidence: Evidence) -> Iterator[Case]:
    """A backup's head is a block of the chain, and covers every answer from before the command began."""
    for backup in list_backups(evidence):
        height, min_height = backup.output["height"], evidence.get_acknowledged_height(backup.begin_time)
        is_right = height >= min_height and evidence.chain[height - 1]["id"] == backup.output["block_id"]
        yield PASSED if is_right else Case(f"`backup` printed {backup.output}, expected a block of the chain at height {min_height} or above")


def check_restored_state(evidence: Evidence) -> Iterator[Case]:
    """Every restored node serves the original blocks up to the backup's height, and the balances and nonces of that height."""
    ledger, blocks = Ledger(), evidence.chain[: get_restored_height(evidence)]
    for block in blocks:
        ledger.execute_block(block)
    expected = [(block["id"], block["transfers_hash"]) for block in blocks]
    for exchange in list_restored_exchanges(evidence, "restored_chain"):
        is_equal = [(block.get("id"), block.get("transfers_hash")) for block in exchange.documents] == expected
        yield PASSED if is_equal else Case(f"{exchange.describe()} served {len(exchange.documents)} lines that differ from the chain")
    for exchange in list_restored_exchanges(evidence, "restored_accounts"):
        yield PASSED if exchange.status == 200 and matches_ledger(exchange, ledger) else Case(f"{exchange.describe()} differs from the model")


def check_restored_outcomes(evidence: Evidence) -> Iterator[Case]:
    """A restored node gives the original outcome of a transfer up to the backup's height, and 404 for a later one."""
    height = get_restored_height(evidence)
    for exchange in list_restored_exchanges(evidence, "restored_lookup"):
        [transfer_id] = exchange.transfer_ids
        outcome = evidence.ledger.get_outcome(transfer_id)
        if outcome and outcome.height <= height:
            actual = [tuple(map(result.get, ("status", "height", "reason", "winner_id"))) for result in exchange.list_results()]
            is_right = actual == [build_expected_result(transfer_id, outcome, evidence.genesis_hash)]
        else:
            is_right = exchange.status == 404
        yield PASSED if is_right else Case(f"{exchange.describe()} answered {exchange.documents} for {outcome}, restored at height {height}")


def check_restored_positions(evidence: Evidence) -> Iterator[Case]:
    """A restored node admits a position up to the backup's height, and answers `chain_replaced` to a later one."""
    height = get_restored_height(evidence)
    for exchange in list_restored_exchanges(evidence, "restored_position"):
        expected_status = 200 if get_requested_position(exchange).height <= height else 409
        yield PASSED if exchange.status == expected_status else Case(f"{exchange.describe()}, expected HTTP {expected_status}")
