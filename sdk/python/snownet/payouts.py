"""Pays each payout exactly once, by tying it to one nonce before anything is sent."""

import json
import os
import threading
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Protocol

from .client import Client
from .responses import Result
from .signing import Signer, Transaction


@dataclass(frozen=True)
class Payout:
    """`reference` is the caller's number for the payout, from 1."""

    reference: int
    receiver: int
    amount: int
    receiver_key: str | None = None
    """The key with which `receiver` was opened, in lower case. Only an opened account has one, since a recovery can give its index to another owner."""


class NonceStore(Protocol):
    def assign_nonce(self, payer_id: str, payout: Payout, get_first_nonce: Callable[[], int]) -> tuple[Payout, int]:
        """Returns the payout and the nonce that are stored for `payout.reference`.

        For a new reference, it first stores `payout` with the next nonce, atomically and durably. `payer_id` names the network and
        the account. Its nonces are consecutive, from one result of `get_first_nonce`.
        """


class FileNonceStore:
    """A NonceStore for one account, in an append-only file on a local disk. Threads and processes can share the file.

    Each record is a newline and a JSON object. The first has `payer_id` and `first_nonce`. The others get their nonces in the
    order in which their references first appear. A power loss can zero any unsynced bytes, so a record ends at a zero
    byte. One that does not parse was never synced, and so was never used.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = Path(path)
        self._lock = threading.Lock()
        self._offset = 0
        self._header: dict[str, str] | None = None
        self._payouts: dict[int, tuple[Payout, int]] = {}

    def assign_nonce(self, payer_id: str, payout: Payout, get_first_nonce: Callable[[], int]) -> tuple[Payout, int]:
        with self._lock:
            self._read_records()
            if self._header is None:
                self._append_record({"payer_id": payer_id, "first_nonce": str(get_first_nonce())})
            assert self._header is not None
            if self._header["payer_id"] != payer_id:
                raise ValueError(f"{self._path} belongs to the network and account {self._header['payer_id']}, not to {payer_id}")
            if payout.reference not in self._payouts:
                key_field = {} if payout.receiver_key is None else {"receiver_key": payout.receiver_key}
                self._append_record({"reference": str(payout.reference), "receiver": payout.receiver, "amount": str(payout.amount), **key_field})
            assignment = self._payouts[payout.reference]
        # The record may be that of another process, which has not synced it yet.
        for path in (self._path, self._path.parent):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
        return assignment

    def _append_record(self, record: dict[str, int | str]) -> None:
        data = b"\n" + json.dumps(record).encode()
        with self._path.open("ab", buffering=0) as file:
            if file.write(data) != len(data):
                raise OSError(f"incomplete write to {self._path}")
        self._read_records()

    def _read_records(self) -> None:
        with self._path.open("ab+") as file:
            file.seek(self._offset)
            data = file.read()
        # The last record may be incomplete, so the next call reads it again.
        self._offset += max(0, data.rfind(b"\n"))
        for line in data.split(b"\n"):
            try:
                record = json.loads(line.partition(b"\0")[0])
            except ValueError:
                continue
            if "payer_id" in record:
                self._header = self._header or record
            elif self._header is not None:
                payout = Payout(int(record["reference"]), record["receiver"], int(record["amount"]), record.get("receiver_key"))
                self._payouts.setdefault(payout.reference, (payout, int(self._header["first_nonce"]) + len(self._payouts)))


class Payer:
    """Pays from `account`, whose nonces only Payers with this `store` may use."""

    def __init__(self, client: Client, signer: Signer, account: int, store: NonceStore) -> None:
        self._client, self._signer, self._account, self._store = client, signer, account, store

    def pay_once(self, payout: Payout) -> Result:
        """Returns the final outcome of `payout`. After an error or a crash, call it again. A rejected payout needs a new reference."""
        if payout.reference == 0:
            raise ValueError("reference is 0; expected the payout's number, from 1")
        # This checks the values before they take a nonce.
        self._sign_payout(payout, 0)
        self._check_receiver(payout)
        payer_id = f"{self._signer.genesis_hash}:{self._account}"
        stored, nonce = self._store.assign_nonce(payer_id, payout, lambda: self._client.get_account(self._account).next_nonce)
        # A recovery can give the account of receiver_key another index. The payout keeps its nonce, so no chain pays it twice.
        if stored != (payout if payout.receiver_key is None else replace(payout, receiver=stored.receiver)):
            raise ValueError(f"reference {payout.reference} already belongs to {stored}")
        return self._client.submit_transaction(self._sign_payout(payout, nonce))

    def _sign_payout(self, payout: Payout, nonce: int) -> Transaction:
        return self._signer.sign_transfer(
            sender=self._account, receiver=payout.receiver, amount=payout.amount, nonce=nonce, reference=payout.reference, receiver_key=payout.receiver_key
        )

    def _check_receiver(self, payout: Payout) -> None:
        """Keeps a payout that the network would refuse from taking a nonce."""
        opening_key = self._client.get_account(payout.receiver).opening_key
        if payout.receiver_key is None and opening_key is not None:
            raise ValueError(f"receiver {payout.receiver} is an opened account; expected the key with which it was opened as receiver_key")
        if payout.receiver_key != opening_key:
            raise ValueError(f"receiver {payout.receiver} was not opened with receiver_key {payout.receiver_key}; find_account returns the index of that key")
