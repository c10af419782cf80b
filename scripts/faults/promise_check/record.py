"""The record of a run, and its file format: a version line, then one JSON object for each entry. Times are Unix seconds."""

import csv
import dataclasses
import operator
import pathlib
import sys
from typing import BinaryIO, NamedTuple

import orjson
from harness import Document

FORMAT_VERSION = 3
# The script's clients use the accounts below ACCOUNT_COUNT, and `replay` the others.
ACCOUNT_COUNT = 40_000
OPENING_BALANCE = 1_000_000_000
# A side makes progress with over QUORUM_SHARE of the roster, and P3 applies from MIN_CONNECTED_SHARE.
QUORUM_SHARE, MIN_CONNECTED_SHARE = 0.55, 0.8
# Each archive node serves the final chain. Only the first one's blocks keep their transfers.
REFERENCE_CHAIN_PURPOSE = "reference_chain"
CHAIN_PURPOSES = (REFERENCE_CHAIN_PURPOSE, "final_chain")
FINAL_STATUSES = ("accepted", "rejected")


def is_confirmed_outcome(result: Document) -> bool:
    return result["status"] in FINAL_STATUSES and result.get("confirmed") is True


class Position(NamedTuple):
    height: int
    block_id: str
    epoch: int

    @classmethod
    def parse_text(cls, text: str) -> "Position":
        height, block_id, epoch = text.split(":")
        return cls(int(height), block_id, int(epoch))

    def format_text(self) -> str:
        return f"{self.height}:{self.block_id}:{self.epoch}"


class Payment(NamedTuple):
    sender: int
    receiver: int
    amount: int
    nonce: int
    reference: int = 0

    @classmethod
    def parse_id(cls, transfer_id: str) -> "Payment":
        fields = transfer_id[16:24], transfer_id[24:32], transfer_id[32:48], transfer_id[48:64], transfer_id[64:] or "0"
        return cls(*(int(field, 16) for field in fields))

    def format_id(self, genesis_hash: str) -> str:
        suffix = f"{self.reference:016x}" if self.reference else ""
        return f"{genesis_hash[:16]}{self.sender:08x}{self.receiver:08x}{self.amount:016x}{self.nonce:016x}{suffix}"


@dataclasses.dataclass
class Group:
    """Transfers that were scheduled together.

    kind is free (no conflict), pinned (no conflict, and no failover), nonce_conflict or overdraft.
    """

    kind: str
    transfer_ids: list[str]
    scheduled_time: float


@dataclasses.dataclass
class Exchange:
    """One HTTP request and its response. status is None if no complete response arrived."""

    node: str
    purpose: str
    path: str
    transfer_ids: list[str]
    sent_time: float
    answered_time: float = 0
    status: int | None = None
    # The Accepted-Height and Retry-After headers.
    start_height: int | None = None
    retry_after: str | None = None
    # The body's JSON documents: one for each line of a stream or element of an array, otherwise one. See transport.decode_block for blocks.
    documents: list[Document] = dataclasses.field(default_factory=list)

    def list_results(self) -> list[Document]:
        """Returns the transfer results in the response, in the order of the request."""
        if not self.transfer_ids or not self.documents:
            return []
        if self.status != 200:
            return self.documents[0].get("results", [])
        if self.path.endswith("/stream"):
            lines = sorted((line for line in self.documents if "result" in line), key=lambda line: line["index"])
            return [line["result"] for line in lines]
        return self.documents

    def describe(self) -> str:
        return f"{self.node} {self.path} ({self.purpose}, sent at {self.sent_time:.3f}, HTTP {self.status})"


@dataclasses.dataclass
class Command:
    """One CLI command, its JSON output, the nodes that it printed, and every node's /v1/status just after it returned."""

    words: list[str]
    begin_time: float
    end_time: float
    exit_status: int
    expected_exit_status: int
    nodes: list[str]
    statuses: dict[str, Document | None]
    output: Document


@dataclasses.dataclass
class Fault:
    """One phase of the schedule. It was in full effect from effective_time to repair_time."""

    name: str
    action: str
    nodes: list[str]
    # The share of the roster that remained up on the largest side.
    connected_share: float
    # The nodes that were on a side of a partition without a quorum.
    stalled_nodes: list[str]
    begin_time: float
    effective_time: float = 0
    repair_time: float = 0
    end_time: float = 0


@dataclasses.dataclass
class Replay:
    """The summary of a `replay`, which sends through the Go SDK."""

    summary: Document


class Row(NamedTuple):
    """A line of the replay's results file. A pending row has the height 0 and an infinite latency, and an unsent one the time 0."""

    id: str
    kind: str
    group: str
    status: str
    reason: str
    winner_id: str
    height: int
    sent_time: float
    latency_ms: float


def read_rows(results_path: pathlib.Path) -> list[Row]:
    with open(results_path, newline="") as file:
        lines = csv.reader(file)
        get_fields = operator.itemgetter(*map(next(lines).index, (*Row._fields[:7], "sent_unix_ms", "latency_ms")))
        return [
            Row(row_id, sys.intern(kind), group, sys.intern(status), reason, winner_id, int(height or 0), int(sent_ms or 0) / 1000, float(latency_ms or "inf"))
            for row_id, kind, group, status, reason, winner_id, height, sent_ms, latency_ms in map(get_fields, lines)
        ]


Entry = Group | Exchange | Command | Fault | Replay


@dataclasses.dataclass
class Record:
    groups: list[Group]
    exchanges: list[Exchange]
    commands: list[Command]
    faults: list[Fault]
    replays: list[Replay]
    rows: list[Row]
    # The exchanges with the restored network, whose chain differs above the backup.
    restored_exchanges: list[Exchange]


class RecordWriter:
    def __init__(self, file: BinaryIO) -> None:
        self.file = file
        file.write(orjson.dumps({"version": FORMAT_VERSION}) + b"\n")

    def write_entry(self, entry: Entry) -> None:
        self.file.write(orjson.dumps({"type": type(entry).__name__, **vars(entry)}) + b"\n")


def read_record(path: pathlib.Path, results_path: pathlib.Path) -> Record:
    entries: dict[str, list[Document]] = {"Group": [], "Exchange": [], "Command": [], "Fault": [], "Replay": []}
    with open(path) as file:
        if (version := orjson.loads(file.readline())["version"]) != FORMAT_VERSION:
            raise ValueError(f"{path} has format version {version}, expected {FORMAT_VERSION}")
        for fields in map(orjson.loads, file):
            entries[fields.pop("type")].append(fields)
    exchanges = [Exchange(**fields) for fields in entries["Exchange"]]
    return Record(
        [Group(**fields) for fields in entries["Group"]],
        [exchange for exchange in exchanges if not exchange.purpose.startswith("restored_")],
        [Command(**fields) for fields in entries["Command"]],
        [Fault(**fields) for fields in entries["Fault"]],
        [Replay(**fields) for fields in entries["Replay"]],
        read_rows(results_path),
        [exchange for exchange in exchanges if exchange.purpose.startswith("restored_")],
    )
