"""Stores the nonce of each payout."""

import json
import os
import re
import threading
import zlib
from array import array
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from .process_local import ProcessLocal
from .responses import Document

_SECTOR_SIZE = 512
_RECORD_PREFIX = re.compile(rb'(\{("\w+": ?("[^"{}]*"|\d+), ?)*("\w*|"\w+"(: ?("[^"{}]*"?|\d*))?)?)?')
_HEADER_FIELDS = {"payer_id", "first_nonce"}
_PAYOUT_FIELDS = {"reference", "receiver", "amount", "receiver_key", "min_nonce", "checksum"}


@dataclass(frozen=True)
class Payout:
    """`reference` is the caller's number for the payout, from 1."""

    reference: int
    receiver: int
    amount: int
    receiver_key: str | None = None
    """The key with which `receiver` was opened. An opened account needs it, since a recovery can give its index to another owner."""

    def __post_init__(self) -> None:
        # A data frame has NaN or pandas.NA for a missing key. The first is not JSON, and the second has no truth value.
        if not isinstance(self.receiver_key, str):
            object.__setattr__(self, "receiver_key", None)


class NonceStore(Protocol):
    def assign_nonce(self, payer_id: str, payout: Payout, get_first_nonce: Callable[[], int]) -> tuple[Payout, int]:
        """Returns the payout and the nonce that are stored for `payout.reference`.

        For a new reference, it first stores `payout` with the next nonce, atomically and durably. `payer_id` names the network and
        the account. Its nonces are consecutive, from one result of `get_first_nonce`.
        """


def _extend_checksum(checksum: int, payout: Payout) -> int:
    return zlib.crc32(f"{payout.reference}:{payout.receiver}:{payout.amount}:{payout.receiver_key or ''}".encode(), checksum)


def _parse_line(line: bytes, offset: int) -> Document | None:
    """Returns the record that begins at the file's `offset`, or None if it is torn. Raises ValueError for what no crash leaves.

    A crash cuts a record short, or zeroes it from the end of a record or the start of a sector to the end of a sector or of the line.
    """
    text, _, rest = line.partition(b"\0")
    is_complete = text.endswith(b"}")
    if rest := rest.lstrip(b"\0"):
        starts_at_boundary = is_complete or (offset + len(text)) % _SECTOR_SIZE == 0
        if not starts_at_boundary or (offset + len(line) - len(rest)) % _SECTOR_SIZE:
            raise ValueError("its zero bytes do not fill a sector")
    return None if not is_complete and _RECORD_PREFIX.fullmatch(text) else dict(json.loads(text))


class FileNonceStore:
    """A NonceStore for one account, in an append-only file on a local disk. Threads and processes can share the file.

    Each record is a newline and a JSON object. The first has `payer_id` and `first_nonce`. The others get their nonces in the
    order in which their references first appear, so skipping one would shift all later nonces. Only a torn record is skipped,
    which was never synced and so never used. Any other damage makes every call raise an OSError.

    `min_nonce` follows the nonces that were durable when its record was written. `checksum` is the CRC-32 of the header, their
    payouts and the record's own, so it also covers earlier records that have no checksum.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = Path(path)
        self._lock = ProcessLocal(threading.Lock)
        # An exception or a fork may interrupt any statement. So _offset passes a record last, and reading one again has no effect.
        self._offset = 0
        self._header: tuple[str, int] | None = None
        self._has_payout_before_header = False
        self._payouts: dict[int, tuple[Payout, int]] = {}
        # Element N covers the header and the first N payouts.
        self._checksums = array("I")
        self._synced_count: int | None = None

    def assign_nonce(self, payer_id: str, payout: Payout, get_first_nonce: Callable[[], int]) -> tuple[Payout, int]:
        with self._lock.get_value():
            self._read_records()
            if self._header is None:
                if self._has_payout_before_header:
                    raise OSError(f"the nonce store {self._path} is damaged: it has payouts, but no record with first_nonce")
                self._append_record({"payer_id": payer_id, "first_nonce": str(get_first_nonce())})
            assert self._header is not None
            owner_id, first_nonce = self._header
            if owner_id != payer_id:
                raise ValueError(f"{self._path} belongs to the network and account {owner_id}, not to {payer_id}")
            if payout.reference not in self._payouts:
                synced_count = self._sync_records() if self._synced_count is None else self._synced_count
                key_field = {} if payout.receiver_key is None else {"receiver_key": payout.receiver_key}
                proof = {"min_nonce": str(first_nonce + synced_count), "checksum": f"{_extend_checksum(self._checksums[synced_count], payout):08x}"}
                self._append_record({"reference": str(payout.reference), "receiver": payout.receiver, "amount": str(payout.amount), **key_field, **proof})
            assignment = self._payouts[payout.reference]
        # The record may be that of another process, which has not synced it yet.
        self._sync_records()
        return assignment

    def _sync_records(self) -> int:
        """Makes the payouts that have been read durable, and returns their count."""
        payout_count = len(self._payouts)
        for path in (self._path, self._path.parent):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
        self._synced_count = max(self._synced_count or 0, payout_count)
        return payout_count

    def _append_record(self, record: Document) -> None:
        data = b"\n" + json.dumps(record).encode()
        with self._path.open("ab", buffering=0) as file:
            if file.write(data) != len(data):
                raise OSError(f"incomplete write to {self._path}")
        self._read_records()

    def _read_records(self) -> None:
        with self._path.open("ab+") as file:
            if file.seek(0, os.SEEK_END) < self._offset:
                raise OSError(f"the nonce store {self._path} was truncated or deleted; expected at least {self._offset} bytes")
            file.seek(self._offset)
            for line in file:
                try:
                    if (record := _parse_line(line.removesuffix(b"\n"), self._offset)) is not None:
                        self._add_record(record)
                except (ValueError, KeyError, TypeError) as error:
                    raise OSError(f"the nonce store {self._path} is damaged: the record at byte {self._offset} is invalid: {error}") from error
                # The last record may be incomplete, so the next call reads it again.
                if not line.endswith(b"\n"):
                    return
                self._offset += len(line)

    def _add_record(self, record: Document) -> None:
        if record.keys() == _HEADER_FIELDS:
            if self._header is None:
                self._checksums = array("I", [zlib.crc32(f"{record['payer_id']}:{record['first_nonce']}".encode())])
                self._header = record["payer_id"], int(record["first_nonce"])
            return
        if not record.keys() <= _PAYOUT_FIELDS:
            raise ValueError("it has an unknown field")
        payout, payout_count = Payout(int(record["reference"]), record["receiver"], int(record["amount"]), record.get("receiver_key")), len(self._payouts)
        if "min_nonce" in record or "checksum" in record:
            synced_count = -1 if self._header is None else int(record["min_nonce"]) - self._header[1]
            if not 0 <= synced_count <= payout_count or record["checksum"] != f"{_extend_checksum(self._checksums[synced_count], payout):08x}":
                raise ValueError("its checksum does not match, so it or an earlier record is changed or missing")
        if self._header is None:
            self._has_payout_before_header = True
        elif payout.reference not in self._payouts:
            self._checksums[payout_count + 1 :] = array("I", [_extend_checksum(self._checksums[payout_count], payout)])
            self._payouts[payout.reference] = payout, self._header[1] + payout_count
