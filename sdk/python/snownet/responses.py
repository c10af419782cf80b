"""The API's answers, with amounts and nonces as integers."""

from dataclasses import dataclass
from typing import Any, Literal

Document = dict[str, Any]


@dataclass(frozen=True)
class Network:
    genesis_hash: str
    account_count: int
    genesis_account_count: int
    endpoints: list[str]


@dataclass(frozen=True)
class Account:
    balance: int
    next_nonce: int
    public_key: str
    accepted_height: int
    opening_key: str | None = None
    """The key with which the account was opened, unless it is in the genesis."""
    needs_opening_key: bool = False
    """Whether a transfer to the account must name `opening_key`, because a recovery or a restore preceded its opening."""


@dataclass(frozen=True)
class Result:
    """A final outcome. `pruned` means that the network has discarded the block that says which transaction used the nonce."""

    id: str
    status: Literal["accepted", "rejected", "pruned"]
    height: int | None
    reason: str | None
    account: int | None
    """The index of the account that an accepted opening created."""
    key_height: int | None
    """The first height at which a new key counts."""


@dataclass(frozen=True)
class StatementEntry:
    """A transaction from or to an account. It has moved `amount` only if `status` is `accepted`."""

    id: str
    kind: Literal["transfer", "open_account", "set_key"]
    sender: int
    receiver: int
    amount: int
    nonce: int
    reference: int
    status: Literal["accepted", "rejected"]
    reason: str | None
    height: int
    cursor: str
    """Pass it as `after` to resume after this entry."""


@dataclass(frozen=True)
class StatementPage:
    entries: list[StatementEntry]
    next_cursor: str
    has_more: bool


def parse_network(document: Document) -> Network:
    endpoints = [endpoint["api_url"] for endpoint in document["endpoints"]]
    return Network(document["genesis_hash"], document["account_count"], document["genesis_account_count"], endpoints)


def parse_account(document: Document) -> Account:
    opening = document.get("opening_key"), document.get("needs_opening_key", False)
    return Account(int(document["balance"]), int(document["next_nonce"]), document["public_key"], document["accepted_height"], *opening)


def parse_result(document: Document) -> Result:
    return Result(document["id"], document["status"], document.get("height"), document.get("reason"), document.get("account"), document.get("key_height"))


def parse_statement_page(document: Document) -> StatementPage:
    entries = [
        StatementEntry(
            id=entry["id"],
            kind=entry.get("kind", "transfer"),
            sender=entry["from"],
            receiver=entry["to"],
            amount=int(entry["amount"]),
            nonce=int(entry["nonce"]),
            reference=int(entry.get("reference", 0)),
            status=entry["status"],
            reason=entry.get("reason"),
            height=entry["height"],
            cursor=entry["cursor"],
        )
        for entry in document["transfers"]
    ]
    return StatementPage(entries, document["next_cursor"], document["has_more"])
