"""P1 and P2, and what docs/api.md says about outcomes, balances and blocks."""

import collections
from collections.abc import Iterator

from .evidence import PASSED, READ_PURPOSES, Case, Evidence
from .ledger import Ledger, Outcome, parse_block_transfer
from .record import CHAIN_PURPOSES, FINAL_STATUSES, OPENING_BALANCE, Exchange, Payment


def build_expected_result(transfer_id: str, outcome: Outcome, genesis_hash: str) -> tuple[str, int, str | None, str | None]:
    """Returns the status, height, reason and winner_id that every node must give for transfer_id."""
    winner_id = outcome.payment.format_id(genesis_hash)
    if winner_id != transfer_id:
        return "rejected", outcome.height, "nonce_conflict", winner_id
    return "rejected" if outcome.reason else "accepted", outcome.height, outcome.reason, None


def check_final_answers(evidence: Evidence) -> Iterator[Case]:
    """P1: every final answer, to retries and look-ups too, is in the chain after all crashes, at a height that the node had."""
    for exchange, result in evidence.scan_results():
        if result["status"] not in FINAL_STATUSES:
            continue
        outcome = evidence.ledger.get_outcome(result["id"])
        expected = outcome and build_expected_result(result["id"], outcome, evidence.genesis_hash)
        actual = result["status"], result["height"], result.get("reason"), result.get("winner_id")
        is_right = actual == expected and result["height"] <= result["accepted_height"]
        yield PASSED if is_right else Case(f"{exchange.describe()} answered {result}, expected {expected}")


def check_outcomes_after_restart(evidence: Evidence) -> Iterator[Case]:
    """P1: after the last restart, every node gives a final answer to each old transfer that is sent again."""
    for exchange in evidence.record.exchanges:
        if exchange.purpose == "final_retry":
            statuses = collections.Counter(result["status"] for result in exchange.list_results())
            is_complete = sum(statuses[status] for status in FINAL_STATUSES) == len(exchange.transfer_ids)
            yield (
                PASSED
                if is_complete
                else Case(f"{exchange.describe()} answered {dict(statuses)} for {len(exchange.transfer_ids)} transfers")
            )


def check_decided_transfers_are_known(evidence: Evidence) -> Iterator[Case]:
    """A node that had a transfer's height when the request began answers neither `pending` nor 404."""
    for exchange in evidence.record.exchanges:
        transfer_ids = [result["id"] for result in exchange.list_results() if result["status"] == "pending"]
        for transfer_id in exchange.transfer_ids if exchange.status == 404 else transfer_ids:
            outcome = evidence.ledger.get_outcome(transfer_id)
            is_known = outcome is not None and outcome.height <= (exchange.start_height or 0)
            yield Case(f"{exchange.describe()} at height {exchange.start_height} did not know {outcome}") if is_known else PASSED


def check_pruned_answers(evidence: Evidence) -> Iterator[Case]:
    """No answer is `pruned` or 410, because the run discards no height, even while every archive node is down."""
    for exchange in evidence.record.exchanges:
        is_pruned = any(document.get("code") == "pruned" for document in exchange.documents)
        is_pruned |= any(result["status"] == "pruned" for result in exchange.list_results())
        yield Case(f"{exchange.describe()} answered pruned") if is_pruned else PASSED


def check_repeats_are_real(evidence: Evidence) -> Iterator[Case]:
    """An answer has `already_known` only if the transfer had been submitted by another request too."""
    sent_times: dict[str, list[float]] = collections.defaultdict(list)
    submissions = [exchange for exchange in evidence.record.exchanges if exchange.purpose in ("submit", "retry", "final_retry")]
    for exchange in submissions:
        for transfer_id in exchange.transfer_ids:
            sent_times[transfer_id].append(exchange.sent_time)
    for exchange in submissions:
        for result in (result for result in exchange.list_results() if result.get("already_known")):
            is_repeat = sum(sent_time < exchange.answered_time for sent_time in sent_times[result["id"]]) > 1
            yield PASSED if is_repeat else Case(f"{exchange.describe()} called the only submission of {result['id']} a repeat")


def check_one_winner(evidence: Evidence) -> Iterator[Case]:
    """P2: clients are told `accepted` for exactly one side of a double-spend, and for every conflict-free transfer."""
    for group in evidence.record.groups:
        answers = [evidence.first_answers.get(transfer_id) for transfer_id in group.transfer_ids]
        statuses = sorted(answer.result["status"] if answer else "unanswered" for answer in answers)
        expected = ["accepted"] * len(answers) if group.kind in ("free", "pinned") else ["accepted", "rejected"]
        yield PASSED if statuses == expected else Case(f"the {group.kind} group of {group.transfer_ids[0]} got {set(statuses)}")


def check_references(evidence: Evidence) -> Iterator[Case]:
    """A transfer with a reference is `accepted` only if its block shows that reference."""
    for transfer_id, answer in evidence.first_answers.items():
        payment, outcome = Payment.parse_id(transfer_id), evidence.ledger.get_outcome(transfer_id)
        if payment.reference and answer.result["status"] == "accepted":
            yield PASSED if outcome and outcome.payment == payment else Case(f"{payment} was accepted, but the chain has {outcome}")


def check_chain_execution(evidence: Evidence) -> Iterator[Case]:
    """P2: the chain is linked from the genesis, and the model gives each of its transfers the same outcome."""
    ledger, parent_id = Ledger(), evidence.genesis_hash
    for height, block in enumerate(evidence.chain, 1):
        if (block["height"], block["parent_id"]) != (height, parent_id):
            yield Case(f"block {block['height']} has parent {block['parent_id']}, expected height {height} and parent {parent_id}")
        parent_id = block["id"]
        for transfer, reason in zip(block["transfers"], ledger.execute_block(block)):
            is_equal = (transfer["status"], transfer.get("reason")) == ("rejected" if reason else "accepted", reason)
            yield PASSED if is_equal else Case(f"block {height} has {transfer}, expected the reason {reason}")


def runs_faulty_release(evidence: Evidence, status_exchange: Exchange) -> bool:
    start_time = status_exchange.documents[0]["started_at_unix_ms"] / 1000
    return any(
        fault.action == "release" and status_exchange.node in fault.nodes and fault.begin_time < start_time < fault.repair_time
        for fault in evidence.record.faults
    )


def check_faulty_nodes_diverge(evidence: Evidence) -> Iterator[Case]:
    """The last status of each node on the faulty release is `diverged`."""
    statuses = {poll.node: poll.documents[0] for poll in evidence.list_successes("status") if runs_faulty_release(evidence, poll)}
    for node in (node for fault in evidence.record.faults if fault.action == "release" for node in fault.nodes):
        health = statuses.get(node, {}).get("health")
        yield PASSED if health == "diverged" else Case(f"{node} was {health} on the faulty release, expected diverged")


def check_chains_agree(evidence: Evidence) -> Iterator[Case]:
    """P2: every block that a node served, and every head and digest that it reported, is the same as in the final chain."""
    block_ids = [evidence.genesis_hash, *(block["id"] for block in evidence.chain)]
    digests: dict[int, str] = {}
    for exchange in evidence.list_successes("blocks", *CHAIN_PURPOSES):
        for block in (document for document in exchange.documents if "id" in document):
            [expected] = evidence.chain[block["height"] - 1 : block["height"]] or [{}]
            is_equal = all(block[field] == expected.get(field) for field in ("id", "parent_id", "digest", "transfers_hash"))
            yield PASSED if is_equal else Case(f"{exchange.describe()} served another block {block['height']}")
    for exchange in evidence.list_successes("status"):
        status = exchange.documents[0]
        height = status["accepted_height"]
        if status["accepted_block_id"]:
            is_equal = (
                block_ids[height : height + 1] == [status["accepted_block_id"]]
                and digests.setdefault(height, status["digest"]) == status["digest"]
            )
            yield (
                PASSED
                if is_equal and (status["health"] != "diverged" or runs_faulty_release(evidence, exchange))
                else Case(f"{exchange.describe()} is {status['health']} on another chain at {height}")
            )


def check_archives_are_complete(evidence: Evidence) -> Iterator[Case]:
    """Three archive nodes hold every block at the end, although one was wiped and one was drained."""
    exchanges = [exchange for exchange in evidence.record.exchanges if exchange.purpose in CHAIN_PURPOSES]
    yield PASSED if len(exchanges) == 3 else Case(f"there are {len(exchanges)} archive nodes, expected one for each of 3 sites")
    for exchange in exchanges:
        heights, last_height = [block.get("height") for block in exchange.documents], int(exchange.path.rpartition("to=")[2])
        yield PASSED if heights == list(range(1, last_height + 1)) else Case(f"{exchange.describe()} served {len(heights)} lines")


def check_only_submitted_transfers_execute(evidence: Evidence) -> Iterator[Case]:
    """No block holds a transfer that was never scheduled, such as the valid member of an invalid batch."""
    scheduled_ids = {transfer_id for group in evidence.record.groups for transfer_id in group.transfer_ids}
    for block in evidence.chain:
        for transfer in block["transfers"]:
            is_scheduled = parse_block_transfer(transfer).format_id(evidence.genesis_hash) in scheduled_ids
            yield PASSED if is_scheduled else Case(f"block {block['height']} has {transfer}, which no valid request held")


def matches_ledger(exchange: Exchange, ledger: Ledger) -> bool:
    read = exchange.documents[0]
    if exchange.purpose == "supply":
        return int(read["total"]) == int(read["genesis_total"]) == read["account_count"] * OPENING_BALANCE
    if exchange.purpose == "account":
        index = int(exchange.path.partition("?")[0].rpartition("/")[2])
        return (int(read["balance"]), int(read["next_nonce"])) == (ledger.balances[index], ledger.next_nonces[index])
    return all(
        (int(balance), int(next_nonce)) == (ledger.balances[index], ledger.next_nonces[index])
        for index, (balance, next_nonce) in enumerate(zip(read["balances"], read["next_nonces"], strict=True))
    )


def check_reads_match_their_height(evidence: Evidence) -> Iterator[Case]:
    """P5: every balance, next nonce and supply is the model's at exactly the height that the read states."""
    ledger, height = Ledger(), 0
    for exchange in sorted(evidence.list_successes(*READ_PURPOSES), key=lambda exchange: exchange.documents[0]["accepted_height"]):
        read_height = exchange.documents[0]["accepted_height"]
        for block in evidence.chain[height:read_height]:
            ledger.execute_block(block)
        height = read_height
        is_right = height <= len(evidence.chain) and matches_ledger(exchange, ledger)
        yield PASSED if is_right else Case(f"{exchange.describe()} differs from the model at height {height}")
