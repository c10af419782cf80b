"""A model of the ledger, written from docs/api.md."""

import collections
from typing import NamedTuple

from harness import Document

from .record import OPENING_BALANCE, Payment


class Outcome(NamedTuple):
    """What the chain did with a nonce. reason is None if the payment was accepted."""

    payment: Payment
    height: int
    reason: str | None


def parse_block_transfer(transfer: Document) -> Payment:
    return Payment(transfer["from"], transfer["to"], int(transfer["amount"]), int(transfer["nonce"]), int(transfer.get("reference", 0)))


class Ledger:
    def __init__(self) -> None:
        self.balances: dict[int, int] = collections.defaultdict(lambda: OPENING_BALANCE)
        self.next_nonces: dict[int, int] = collections.defaultdict(int)
        self.outcomes: dict[tuple[int, int], Outcome] = {}

    def execute_payment(self, payment: Payment, height: int) -> str | None:
        """Returns the reason for the payment's rejection, or None if it is accepted."""
        if (payment.sender, payment.nonce) in self.outcomes:
            return "nonce_conflict"
        reason = "insufficient_funds" if payment.amount > self.balances[payment.sender] else None
        self.outcomes[payment.sender, payment.nonce] = Outcome(payment, height, reason)
        self.next_nonces[payment.sender] = max(self.next_nonces[payment.sender], payment.nonce + 1)
        if reason is None:
            self.balances[payment.sender] -= payment.amount
            self.balances[payment.receiver] += payment.amount
        return reason

    def execute_block(self, block: Document) -> list[str | None]:
        return [self.execute_payment(parse_block_transfer(transfer), block["height"]) for transfer in block["transfers"]]

    def get_outcome(self, transfer_id: str) -> Outcome | None:
        """Returns the outcome of the transfer's nonce, which another payment may have used."""
        payment = Payment.parse_id(transfer_id)
        return self.outcomes.get((payment.sender, payment.nonce))
