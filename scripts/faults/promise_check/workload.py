"""Generates and signs transfers, as docs/api.md describes."""

import collections
import itertools
import json
import random
import struct
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import Document

from .record import ACCOUNT_COUNT, OPENING_BALANCE, Payment

# The first accounts are ordinary ones. Each of the next pays one overdraft pair, and receives nothing.
ORDINARY_ACCOUNT_COUNT = 10_000
MAX_BATCH_SIZE = 1000


class Transfer(NamedTuple):
    id: str
    json_text: str

    def add_age(self, age_ms: int) -> "Transfer":
        return self._replace(json_text=f'{self.json_text[:-1]},"age_ms":{age_ms}}}')


class InvalidRequest(NamedTuple):
    """A submission that must fail with the error code, and submit none of transfer_ids."""

    code: str
    body: str
    transfer_ids: list[str]


def format_batch(transfers: list[Transfer]) -> str:
    return "[" + ",".join(transfer.json_text for transfer in transfers) + "]"


class Workload:
    def __init__(self, seed: int, genesis_hash: str, keys: list[Document]) -> None:
        self.random = random.Random(seed)
        self.genesis_hash = genesis_hash
        self.keys = {key["account"]: Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key["seed"])) for key in keys}
        self.cumulative_weights = list(itertools.accumulate(rank**-1.1 for rank in range(1, ORDINARY_ACCOUNT_COUNT + 1)))
        self.next_nonces: collections.Counter[int] = collections.Counter()
        self.next_overdraft_account = ORDINARY_ACCOUNT_COUNT

    def sign_payment(self, payment: Payment) -> Transfer:
        prefix, reference_field = b"SNT1" + bytes.fromhex(self.genesis_hash[:32]), ""
        if payment.reference:
            prefix = b"SNT2" + bytes.fromhex(self.genesis_hash[:16]) + struct.pack(">Q", payment.reference)
            reference_field = f'"reference":"{payment.reference}",'
        signature = self.keys[payment.sender].sign(prefix + struct.pack(">IIQQ", *payment[:4])).hex()
        return Transfer(
            payment.format_id(self.genesis_hash),
            f'{{"from":{payment.sender},"to":{payment.receiver},"amount":"{payment.amount}","nonce":"{payment.nonce}",'
            f'{reference_field}"signature":"{signature}"}}',
        )

    def draw_payment(self) -> Payment:
        """Returns a payment between Zipf(1.1) accounts, with an unused nonce and an amount that no order rejects.

        Every second nonce has a reference.
        """
        sender, receiver = self.random.choices(range(ORDINARY_ACCOUNT_COUNT), cum_weights=self.cumulative_weights, k=2)
        nonce = self.next_nonces[sender]
        self.next_nonces[sender] += 1
        return Payment(sender, receiver, self.random.randint(0, 100), nonce, 2**64 - nonce if nonce % 2 else 0)

    def create_free_transfers(self, count: int) -> list[Transfer]:
        return [self.sign_payment(self.draw_payment()) for _ in range(count)]

    def create_unscheduled_transfer(self) -> Transfer:
        """Returns a valid transfer whose nonce is far above those of the load, so that leaving it unused opens no gap."""
        return self.sign_payment(Payment(0, 1, 1, 2**40))

    def create_nonce_conflict(self) -> list[Transfer]:
        payment = self.draw_payment()
        rival = payment._replace(receiver=(payment.receiver + 1) % ORDINARY_ACCOUNT_COUNT)
        if payment.nonce % 4 < 2:  # These rivals differ only in the reference.
            rival = payment._replace(reference=1)
        return [self.sign_payment(payment), self.sign_payment(rival)]

    def create_overdraft(self) -> list[Transfer]:
        sender = self.next_overdraft_account
        if sender == ACCOUNT_COUNT:
            raise RuntimeError(f"all {ACCOUNT_COUNT - ORDINARY_ACCOUNT_COUNT} overdraft accounts are used; lower --rate")
        self.next_overdraft_account += 1
        receivers = self.random.sample(range(ORDINARY_ACCOUNT_COUNT), 2)
        return [self.sign_payment(Payment(sender, receiver, OPENING_BALANCE * 3 // 4, nonce)) for nonce, receiver in enumerate(receivers)]

    def create_invalid_request(self) -> InvalidRequest:
        """Returns a batch of one valid transfer and one invalid one, or a batch that is too long."""
        valid, other = self.create_free_transfers(2)
        fields = json.loads(other.json_text)
        invalid_members = {
            "bad_signature": [fields | {"amount": "101"}],
            "unknown_account": [fields | {"to": 2**32 - 1}],
            "overflow": [fields | {"nonce": str(2**64)}],
            "malformed": [fields | {"memo": ""}],
            "too_large": [fields] * MAX_BATCH_SIZE,
        }
        code = self.random.choice(list(invalid_members))
        return InvalidRequest(code, json.dumps([json.loads(valid.json_text), *invalid_members[code]]), [valid.id, other.id])
