"""HTTP connections whose timeout bounds a whole exchange, instead of each read."""

import socket
import ssl
import time
from contextvars import ContextVar
from typing import Any

import httpcore

_deadline: ContextVar[float] = ContextVar("deadline")


def start_timeout(timeout: float) -> None:
    """Makes this thread's I/O on a pool of `create_pool` raise httpcore.TimeoutException from `timeout` seconds on."""
    _deadline.set(time.monotonic() + timeout)


def _get_remaining_time() -> float:
    remaining = _deadline.get() - time.monotonic()
    if remaining <= 0:
        raise httpcore.TimeoutException("timed out")
    return remaining


class _DeadlineStream(httpcore.NetworkStream):
    def __init__(self, stream: httpcore.NetworkStream) -> None:
        self._stream = stream

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        return self._stream.read(max_bytes, _get_remaining_time())

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        self._stream.write(buffer, _get_remaining_time())

    def close(self) -> None:
        self._stream.close()

    def start_tls(self, ssl_context: ssl.SSLContext, server_hostname: str | None = None, timeout: float | None = None) -> httpcore.NetworkStream:
        return _DeadlineStream(self._stream.start_tls(ssl_context, server_hostname, _get_remaining_time()))

    def get_extra_info(self, info: str) -> Any:
        return self._stream.get_extra_info(info)


class _DeadlineBackend(httpcore.SyncBackend):
    def connect_tcp(self, host: str, port: int, timeout: float | None = None, local_address: str | None = None, socket_options: Any = None) -> httpcore.NetworkStream:
        """Gives each address of `host` a share of the remaining time, at least a quarter, so that a silent one leaves time for the next."""
        try:
            addresses = [socket.getnameinfo(entry[4], socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0] for entry in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)]
        except OSError as error:
            raise httpcore.ConnectError(error) from error
        failures: list[Exception] = []
        for index, address in enumerate(addresses):
            try:
                return _DeadlineStream(super().connect_tcp(address, port, _get_remaining_time() / min(len(addresses) - index, 4), local_address, socket_options))
            except (httpcore.ConnectError, httpcore.ConnectTimeout) as error:
                failures.append(error)
        # Only a timeout gives the next attempt more time.
        raise max(failures, key=lambda failure: isinstance(failure, httpcore.ConnectTimeout))


def create_pool(ssl_context: ssl.SSLContext) -> httpcore.ConnectionPool:
    return httpcore.ConnectionPool(ssl_context, max_connections=None, max_keepalive_connections=256, keepalive_expiry=5, network_backend=_DeadlineBackend())
