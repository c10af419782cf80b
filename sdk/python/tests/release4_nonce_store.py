"""The FileNonceStore of release 4, unchanged, whose processes may share a file with those of later releases."""

import json
import os
import threading
from collections.abc import Callable
from pathlib import Path

from snownet import Payout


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
                self._append_record({"reference": str(payout.reference), "receiver": payout.receiver, "amount": str(payout.amount)})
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
                payout = Payout(int(record["reference"]), record["receiver"], int(record["amount"]))
                self._payouts.setdefault(payout.reference, (payout, int(self._header["first_nonce"]) + len(self._payouts)))
