"""What docs/api.md says about statements."""

import bisect
import collections
from collections.abc import Iterator

from .evidence import PASSED, Case, Evidence
from .ledger import parse_block_transfer


def check_statement_pages(evidence: Evidence) -> Iterator[Case]:
    """A page that begins at a block is a prefix of the account's transfers in the chain from there, and complete up to `through_height`."""
    statements: dict[int, list[tuple[int, str, str]]] = collections.defaultdict(list)
    for block in evidence.chain:
        for transfer in block["transfers"]:
            entry = block["height"], parse_block_transfer(transfer).format_id(evidence.genesis_hash), transfer["status"]
            for account in {transfer["from"], transfer["to"]}:
                statements[account].append(entry)
    for exchange in evidence.list_successes("statement"):
        [page], statement = exchange.documents, statements[int(exchange.path.split("/")[3])]
        first_height = int(exchange.path.rpartition("after=")[2].removesuffix("-0"))
        begin, end = (bisect.bisect_left(statement, height, key=lambda entry: entry[0]) for height in (first_height, page["through_height"] + 1))
        entries = [(transfer["height"], transfer["id"], transfer["status"]) for transfer in page["transfers"]]
        is_complete = len(entries) >= end - begin and (page["has_more"] or page["through_height"] >= page["accepted_height"])
        is_right = is_complete and entries == statement[begin : begin + len(entries)]
        yield PASSED if is_right else Case(f"{exchange.describe()} has {len(entries)} entries through height {page['through_height']}, expected {end - begin} of the chain")
