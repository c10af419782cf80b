"""Calls the HTTP API with failover."""

import json
import ssl
import time
from collections.abc import Callable, Generator, Sequence
from contextlib import closing
from os import PathLike
from typing import Self, TypeVar

import httpx

from .errors import ChainReplacedError, OutcomeUnknownError, RefusedError, UnavailableError
from .position import PositionTracker
from .responses import Account, Document, Network, Result, StatementEntry, StatementPage, parse_account, parse_network, parse_result, parse_statement_page
from .signing import Transaction

_T = TypeVar("_T")

# In seconds. A node holds a submission for _SUBMISSION_WAIT, a read for 2 s, and an idle statement stream for 5 s.
_SUBMISSION_WAIT = 1
_FIRST_ATTEMPT_TIMEOUT = 1.5
_STREAM_TIMEOUT = 8.0
_MAX_ATTEMPT_TIMEOUT = 40.0
_ROUND_INTERVAL = 0.25


class _AttemptError(Exception):
    """An attempt without a final answer. `code` is set for an error that every correct node would repeat."""

    def __init__(self, message: str, *, code: str | None = None, may_take_effect: bool = True, is_on_chain: bool = False, retry_after: float = 0) -> None:
        super().__init__(message)
        self.code, self.may_take_effect, self.is_on_chain, self.retry_after = code, may_take_effect, is_on_chain, retry_after


def _parse_error(response: httpx.Response) -> _AttemptError:
    try:
        document = json.loads(response.read())
        code, message = document["code"], document["message"]
    except (ValueError, KeyError, TypeError):
        return _AttemptError(f"HTTP {response.status_code} without an error document, perhaps from a proxy")
    if response.is_client_error and response.status_code != 429:
        return _AttemptError(message, code=code, may_take_effect=False)
    may_take_effect = any(result["status"] != "refused" for result in document.get("results", []))
    return _AttemptError(message, may_take_effect=may_take_effect, retry_after=float(response.headers.get("Retry-After", 0)))


class Client:
    """Calls the nodes at `endpoints` in turn until one gives a confirmed answer, for at most `timeout` seconds. Threads can share it.

    `token` and `ca_file` are for a network with TLS. `position` is a value of `Client.position` that the program has stored.
    """

    def __init__(
        self, endpoints: Sequence[str], *, token: str | None = None, ca_file: str | PathLike[str] | None = None, position: str | None = None, timeout: float = 60
    ) -> None:
        if isinstance(endpoints, str) or not endpoints:
            raise ValueError("endpoints must be a list of at least one URL")
        schemes = ("https://",) if token is not None else ("https://", "http://")
        for endpoint in endpoints:
            if not endpoint.startswith(schemes):
                raise ValueError(f"endpoint {endpoint!r} must begin with {' or '.join(schemes)}" + (", since it gets a token" if token is not None else ""))
        self._endpoints = list(dict.fromkeys(endpoint.rstrip("/") for endpoint in endpoints))
        self._preferred_index = 0
        self._tracker = PositionTracker(position)
        self._timeout = timeout
        self._http = httpx.Client(
            headers={} if token is None else {"Authorization": f"Bearer {token.strip()}"},
            verify=ssl.create_default_context(cafile=ca_file),
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=256),
            trust_env=False,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._http.close()

    @property
    def position(self) -> str | None:
        """A block whose chain contains every answer so far. Store it with the answers."""
        return self._tracker.position

    def acknowledge_chain_replacement(self) -> None:
        """Lets calls continue after a ChainReplacedError. Then submit again the transactions whose answers you rely on."""
        self._tracker.forget_position()

    def get_network(self) -> Network:
        return parse_network(self._read_document("/v1/network", {}))

    def get_account(self, account: int) -> Account:
        return parse_account(self._read_document(f"/v1/accounts/{account:d}", {}))

    def find_account(self, opening_key: str) -> int | None:
        """Returns the index of the account that was opened with `opening_key`, even if it has another key now."""
        if not opening_key:
            raise ValueError("opening_key is empty; expected 64 hexadecimal digits")
        changes = self._read_document("/v1/account-changes", {"kind": "open_account", "public_key": opening_key})["changes"]
        return changes[0]["to"] if changes else None

    def get_statement(self, account: int, *, after: str | None = None, limit: int = 100) -> StatementPage:
        """Returns up to `limit` entries after the cursor `after`, oldest first. A page may be short although it `has_more`."""
        return parse_statement_page(self._read_document(f"/v1/accounts/{account:d}/transfers", {"after": after, "limit": str(limit)}))

    def follow_statement(self, account: int, *, after: str | None = None) -> Generator[StatementEntry, None, None]:
        """Yields each entry after the cursor `after` once, and waits for new ones. If a node fails, it resumes at another."""

        def open_stream(endpoint: str, timeout: float) -> tuple[Document, Generator[Document, None, None]]:
            documents = self._stream_documents(f"{endpoint}/v1/accounts/{account:d}/transfers", {"after": after, "follow": "true"}, max(timeout, _STREAM_TIMEOUT))
            return next(documents), documents

        while True:
            document, documents = self._call_endpoints(open_stream, is_submission=False)
            with closing(documents):
                try:
                    while True:
                        page = parse_statement_page(document)
                        yield from page.entries
                        after = page.next_cursor
                        document = next(documents)
                except _AttemptError:
                    self._preferred_index += 1

    def submit_transaction(self, transaction: Transaction) -> Result:
        """Sends `transaction` until it has a final outcome. Repeating the call never pays twice. A rejection is a Result too."""
        started_at = time.monotonic()

        def send_once(endpoint: str, timeout: float) -> Document:
            body = transaction.body | {"age_ms": int(1000 * (time.monotonic() - started_at))}
            document = self._request_document(f"{endpoint}/v1/transfers", {"wait": f"{_SUBMISSION_WAIT}s"}, timeout, body)
            if document["status"] == "pending":
                raise _AttemptError(f"pending: {document.get('reason', 'no decision yet')}", is_on_chain=True)
            return document

        return parse_result(self._call_endpoints(send_once, is_submission=True))

    def _read_document(self, path: str, query: dict[str, str | None]) -> Document:
        return self._call_endpoints(lambda endpoint, timeout: self._request_document(endpoint + path, query, timeout), is_submission=False)

    def _request_document(self, url: str, query: dict[str, str | None], timeout: float, body: Document | None = None) -> Document:
        with closing(self._stream_documents(url, query, timeout, body)) as documents:
            return next(documents)

    def _stream_documents(self, url: str, query: dict[str, str | None], timeout: float, body: Document | None = None) -> Generator[Document, None, None]:
        """Yields the confirmed documents of one response, and always ends with an _AttemptError."""
        checked = self.position
        parameters = {name: value for name, value in (query | {"position": checked}).items() if value}
        try:
            with self._http.stream("GET" if body is None else "POST", url, params=parameters, json=body, timeout=timeout) as response:
                if response.status_code != 200:
                    raise _parse_error(response)
                for line in response.iter_lines() if "follow" in query else [response.read()]:
                    document = json.loads(line)
                    if "code" in document:
                        raise _AttemptError(document["message"])
                    if document.get("confirmed") is False:
                        raise _AttemptError("the node is stalled")
                    if "position" in document:
                        if not self._tracker.add_answer(checked, document["position"]):
                            raise _AttemptError("the position changed during the request", is_on_chain=True)
                        checked = document["position"]
                    yield document
        except (httpx.ConnectError, httpx.ConnectTimeout) as error:
            raise _AttemptError(repr(error), may_take_effect=False) from error
        except (httpx.RequestError, ValueError) as error:
            raise _AttemptError(repr(error)) from error
        raise _AttemptError("the node ended the stream")

    def _call_endpoints(self, attempt: Callable[[str, float], _T], *, is_submission: bool) -> _T:
        """Tries the endpoints in rounds. A minority of the nodes may run a faulty release, so only a majority's refusal counts."""
        deadline, attempt_timeout = time.monotonic() + self._timeout, _FIRST_ATTEMPT_TIMEOUT
        failures: dict[str, _AttemptError] = {}
        may_take_effect = False
        while time.monotonic() < deadline:
            round_started_at, first_index = time.monotonic(), self._preferred_index
            for offset in range(len(self._endpoints)):
                index, remaining = (first_index + offset) % len(self._endpoints), deadline - time.monotonic()
                if remaining <= 0:
                    break
                try:
                    answer = attempt(self._endpoints[index], min(attempt_timeout, remaining))
                except _AttemptError as error:
                    failures[self._endpoints[index]] = error
                    may_take_effect |= is_submission and error.may_take_effect
                    if error.code not in (None, "chain_replaced") and 2 * sum(other.code == error.code for other in failures.values()) > len(self._endpoints):
                        # key_replaced covers every copy of the signature.
                        if may_take_effect and error.code != "key_replaced":
                            raise OutcomeUnknownError(f"most endpoints answer {error.code} ({error}), but another may hold the transaction") from None
                        raise RefusedError(str(error.code), str(error)) from None
                else:
                    self._preferred_index = index
                    return answer
            refutations = [str(error) for error in failures.values() if error.code == "chain_replaced"]
            if refutations and len(failures) == len(self._endpoints) and not any(error.is_on_chain for error in failures.values()):
                raise ChainReplacedError(refutations[0])
            interval = max(_ROUND_INTERVAL, min((error.retry_after for error in failures.values()), default=0))
            time.sleep(max(0, min(round_started_at + interval, deadline) - time.monotonic()))
            attempt_timeout = min(2 * attempt_timeout, _MAX_ATTEMPT_TIMEOUT)
        causes = "; ".join(f"{endpoint}: {error}" for endpoint, error in failures.items())
        raise (OutcomeUnknownError if is_submission else UnavailableError)(f"no final answer within {self._timeout} s: {causes}")
