"""A minimal HTTP/1.1 client that records every request. It never retries, so the record holds all that was sent."""

import asyncio
import dataclasses
import hashlib
import time
import urllib.parse
from collections.abc import Sequence

import orjson
from harness import Document

from .record import ACCOUNT_COUNT, REFERENCE_CHAIN_PURPOSE, Exchange, RecordWriter

# A node closes a connection after 60 s without a request.
MAX_IDLE_SECONDS = 30
MAX_IDLE_CONNECTIONS = 16


@dataclasses.dataclass
class Connection:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    last_use_time: float = 0


class NodeClient:
    """Calls one node's API."""

    def __init__(self, node: Document, record_writer: RecordWriter) -> None:
        self.name: str = node["name"]
        self.site: str = node["site"]
        self.address = urllib.parse.urlsplit(node["api_url"])
        self.record_writer = record_writer
        self.idle_connections: list[Connection] = []

    async def send_request(
        self,
        purpose: str,
        path: str,
        body: str | None = None,
        transfer_ids: Sequence[str] = (),
        timeout: float = 5,
    ) -> Exchange:
        """Sends a GET, or a POST if there is a body."""
        exchange = Exchange(self.name, purpose, path, list(transfer_ids), time.time())
        try:
            await asyncio.wait_for(self.receive_response(exchange, body), timeout)
        except (TimeoutError, OSError, EOFError):
            pass  # The exchange keeps the status None.
        finally:
            exchange.answered_time = time.time()
            self.record_writer.write_entry(exchange)
        return exchange

    async def receive_response(self, exchange: Exchange, body: str | None) -> None:
        connection = await self.acquire_connection()
        try:
            head = f"{'GET' if body is None else 'POST'} {exchange.path} HTTP/1.1\r\nHost: {self.address.netloc}\r\n"
            connection.writer.write(f"{head}Content-Length: {len(body or '')}\r\n\r\n{body or ''}".encode())
            status_line, *header_lines = (await connection.reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            headers = {name.lower(): value for name, _, value in (line.partition(": ") for line in header_lines)}
            exchange.documents = decode_body(exchange, await read_body(connection.reader, headers))
        except BaseException:
            connection.writer.close()
            raise
        exchange.status, exchange.retry_after = int(status_line.split()[1]), headers.get("retry-after")
        exchange.start_height = int(headers["accepted-height"]) if "accepted-height" in headers else None
        if headers.get("connection") == "close" or len(self.idle_connections) >= MAX_IDLE_CONNECTIONS:
            connection.writer.close()
        else:
            connection.last_use_time = time.time()
            self.idle_connections.append(connection)

    async def acquire_connection(self) -> Connection:
        while self.idle_connections:
            connection = self.idle_connections.pop()
            if not connection.reader.at_eof() and time.time() - connection.last_use_time < MAX_IDLE_SECONDS:
                return connection
            connection.writer.close()
        return Connection(*await asyncio.open_connection(self.address.hostname, self.address.port))


async def read_body(reader: asyncio.StreamReader, headers: dict[str, str]) -> bytes:
    if "content-length" in headers:
        return await reader.readexactly(int(headers["content-length"]))
    chunks = []
    while size := int(await reader.readuntil(b"\r\n"), 16):
        chunks.append((await reader.readexactly(size + 2))[:-2])
    await reader.readexactly(2)
    return b"".join(chunks)


def decode_block(line: bytes, keeps_transfers: bool) -> Document:
    """Replaces the transfers of a block by `transfers_hash`, since a run has millions.

    With keeps_transfers, `transfers` has those of the script's accounts, and `replay_transfers` the others as JSON text.
    """
    head, separator, rest = line.partition(b'"transfers":[')
    if not separator:
        return orjson.loads(line)  # An error.
    transfers_text, _, tail = rest.partition(b"]")
    block = orjson.loads(head + b'"transfers_hash":"%s"' % hashlib.sha256(transfers_text).hexdigest().encode() + tail)
    if keeps_transfers:
        block["transfers"], replay_transfers = [], []
        for transfer in orjson.loads(line)["transfers"]:
            if transfer["from"] < ACCOUNT_COUNT or transfer["to"] < ACCOUNT_COUNT:
                block["transfers"].append(transfer)
            else:
                fields = int(transfer["amount"]), int(transfer["nonce"]), int(transfer.get("reference", 0)), transfer["status"], transfer.get("reason")
                replay_transfers.append((transfer["from"], transfer["to"], *fields))
        block["replay_transfers"] = orjson.dumps(replay_transfers).decode()
    return block


def decode_body(exchange: Exchange, body: bytes) -> list[Document]:
    if exchange.path.startswith("/v1/blocks"):
        return [decode_block(line, exchange.purpose == REFERENCE_CHAIN_PURPOSE) for line in body.splitlines() if line]
    if body.startswith(b"["):
        return orjson.loads(body)
    return [orjson.loads(line) for line in body.splitlines() if line]
