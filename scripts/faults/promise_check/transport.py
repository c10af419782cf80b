"""A minimal HTTP/1.1 client that records every request. It never retries, so the record holds all that was sent."""

import asyncio
import dataclasses
import time
import urllib.parse
from collections.abc import Sequence

import orjson
from harness import Document

from .record import Exchange, RecordWriter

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
            exchange.documents = decode_body(await read_body(connection.reader, headers))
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


def decode_body(body: bytes) -> list[Document]:
    if body.startswith(b"["):
        return orjson.loads(body)
    return [orjson.loads(line) for line in body.splitlines() if line]
