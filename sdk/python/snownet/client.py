"""Calls the HTTP API with failover.

An answer counts only if it proves itself: it comes from a confirmed node, at the request's position or later, and names what was
asked for. An error counts only if it is a node's own document. Anything else is a failed attempt, which may have taken effect.
"""

import json
import os
import re
import ssl
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from typing import Self, TypeVar
from urllib.parse import urlencode, urlsplit

import httpcore

from .errors import ChainReplacedError, OutcomeUnknownError, RefusedError, SnownetError, UnavailableError
from .position import PositionTracker
from .process_local import ProcessLocal
from .responses import Account, Document, Network, Result, StatementEntry, StatementPage, parse_account, parse_network, parse_result, parse_statement_page
from .signing import Transaction
from .transport import create_pool, start_timeout

_T = TypeVar("_T")
_Query = dict[str, str | None]

# In seconds. A node holds a submission for _SUBMISSION_WAIT, a read for 2 s, and an idle statement stream for 5 s.
_SUBMISSION_WAIT = 1
_FIRST_ATTEMPT_TIMEOUT = 1.5
_STREAM_TIMEOUT = 8.0
_MAX_ATTEMPT_TIMEOUT = 40.0
_ROUND_INTERVAL = 0.25

_LONG_CURSOR = re.compile(r"([0-9]+-[0-9]+)-([0-9]+:[0-9a-f]{64}:[0-9]+)")

# A document of another shape than the API's raises one of these.
_SHAPE_ERRORS = (ValueError, KeyError, TypeError, AttributeError)


class _AttemptError(Exception):
    """An attempt without a final answer. `code` is set for an error that every correct node would repeat."""

    def __init__(self, message: str, *, code: str | None = None, may_take_effect: bool = True, is_on_chain: bool = False, is_timeout: bool = False) -> None:
        super().__init__(message)
        self.code, self.may_take_effect, self.is_on_chain, self.is_timeout = code, may_take_effect, is_on_chain, is_timeout
        self.retry_after = 0
        self.document: Document = {}


class PositionResetError(Exception):
    """A chain replacement was acknowledged after the reads on which a submission relies."""


def _parse_error(response: httpcore.Response) -> _AttemptError:
    try:
        document = json.loads(response.read())
        # A proxy's JSON may have a code too, but no accepted_height.
        code, message, _ = document["code"], document["message"], document["accepted_height"]
        may_take_effect = any(result["status"] != "refused" for result in document.get("results", []))
        error = _AttemptError(message, code=code if 400 <= response.status < 500 and response.status != 429 else None, may_take_effect=may_take_effect)
        error.document = document
    except _SHAPE_ERRORS:
        error = _AttemptError(f"HTTP {response.status} without a node's error document, perhaps from a proxy")
    error.retry_after = max((int(value) for name, value in response.headers if name.lower() == b"retry-after" and value.isdigit()), default=0)
    return error


def _read_lines(response: httpcore.Response) -> Iterator[bytes]:
    rest = b""
    for chunk in response.iter_stream():
        *lines, rest = (rest + chunk).split(b"\n")
        yield from lines


def _check_field(document: Document, name: str, expected: object) -> Document:
    if document[name] != expected:
        raise _AttemptError(f"the answer belongs to another request: its {name} is {document[name]!r}, expected {expected!r}")
    return document


def _add_position(page: StatementPage, position: str) -> StatementPage:
    def extend_cursor(cursor: str) -> str:
        return cursor if _LONG_CURSOR.fullmatch(cursor) else f"{cursor}-{position}"

    return replace(page, entries=[replace(entry, cursor=extend_cursor(entry.cursor)) for entry in page.entries], next_cursor=extend_cursor(page.next_cursor))


class Client:
    """Calls the nodes at `endpoints` in turn until one gives a confirmed answer, for at most `timeout` seconds.

    Threads can share it, and a forked process can go on using it. `token` and `ca_file` are for a network with TLS.
    `position` is a value of `Client.position` that the program has stored.
    """

    def __init__(
        self, endpoints: Sequence[str], *, token: str | None = None, ca_file: str | os.PathLike[str] | None = None, position: str | None = None, timeout: float = 60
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
        self._headers = [("Content-Type", "application/json"), *([] if token is None else [("Authorization", f"Bearer {token.strip()}")])]
        ssl_context = ssl.create_default_context(cafile=ca_file)
        self._pool = ProcessLocal(lambda: create_pool(ssl_context))
        self._is_closed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        self._pool.get_value().close()

    @property
    def position(self) -> str | None:
        """A block whose chain contains every answer so far. Store it with the answers."""
        return self._tracker.position

    def acknowledge_chain_replacement(self) -> None:
        """Lets calls continue after a ChainReplacedError. Then submit again the transactions whose answers you rely on."""
        self._tracker.forget_position()

    def get_network(self) -> Network:
        return self._read_answer("/v1/network", {}, parse_network)

    def get_account(self, account: int) -> Account:
        return self._read_answer(f"/v1/accounts/{account:d}", {}, lambda document: parse_account(_check_field(document, "index", account)))

    def find_accounts(self, public_key: str) -> list[int]:
        """Returns the accounts that an opening or a replacement has given `public_key`, even if they have another key now."""
        return self._find_accounts(public_key, None)

    def _find_accounts(self, public_key: str, kind: str | None) -> list[int]:
        if not public_key:
            raise ValueError("public_key is empty; expected 64 hexadecimal digits")

        def parse_changes(document: Document) -> tuple[list[int], int | None]:
            page = [_check_field(change, "public_key", public_key.lower())["to"] for change in document["changes"]]
            return page, document["next"] if document["has_more"] else None

        accounts: list[int] = []
        next_index: int | None = 0
        while next_index is not None:
            page, next_index = self._read_answer("/v1/account-changes", {"public_key": public_key, "kind": kind, "from": str(next_index)}, parse_changes)
            accounts += page
        return accounts

    def get_statement(self, account: int, *, after: str | None = None, limit: int = 100) -> StatementPage:
        """Returns up to `limit` entries after the cursor `after`, oldest first. A page may be short although it `has_more`."""

        def read_page(endpoint: str, timeout: float) -> StatementPage:
            with closing(self._stream_pages(endpoint, account, after, {"limit": str(limit)}, timeout)) as pages:
                return next(pages)

        return self._call_endpoints(read_page, is_submission=False)

    def follow_statement(self, account: int, *, after: str | None = None) -> Generator[StatementEntry, None, None]:
        """Yields each entry after the cursor `after` once, and waits for new ones. If a node fails, it resumes at another."""

        def open_stream(endpoint: str, timeout: float) -> tuple[StatementPage, Generator[StatementPage, None, None]]:
            pages = self._stream_pages(endpoint, account, after, {"follow": "true"}, timeout)
            return next(pages), pages

        while True:
            opened_at = time.monotonic()
            page, pages = self._call_endpoints(open_stream, is_submission=False)
            with closing(pages):
                try:
                    while True:
                        yield from page.entries
                        after = page.next_cursor
                        page = next(pages)
                except _AttemptError:
                    self._preferred_index = (self._preferred_index + 1) % len(self._endpoints)
            time.sleep(max(0, opened_at + _ROUND_INTERVAL - time.monotonic()))

    def submit_transaction(self, transaction: Transaction) -> Result:
        """Sends `transaction` until it has a final outcome. Repeating the call never pays twice. A rejection is a Result too."""
        return self._submit_transaction(transaction, None)

    def _submit_transaction(self, transaction: Transaction, reset_count: int | None) -> Result:
        """Sends nothing once the tracker has another `reset_count`, if one is given. Until then, every position is on one chain."""
        started_at = time.monotonic()

        def send_once(endpoint: str, timeout: float) -> Result:
            body = transaction.body | {"age_ms": int(1000 * (time.monotonic() - started_at))}
            answers = self._stream_answers(f"{endpoint}/v1/transfers", {"wait": f"{_SUBMISSION_WAIT}s"}, timeout, parse_outcome, body, reset_count=reset_count)
            with closing(answers):
                return next(answers)

        def parse_outcome(document: Document) -> Result:
            if _check_field(document, "id", transaction.id)["status"] == "pending":
                raise _AttemptError(f"pending: {document.get('reason', 'no decision yet')}", is_on_chain=True)
            return parse_result(document)

        return self._call_endpoints(send_once, is_submission=True)

    def _stream_pages(self, endpoint: str, account: int, after: str | None, query: _Query, timeout: float) -> Generator[StatementPage, None, None]:
        """Yields the pages of one node. Release 4 refuses a cursor with a position, so there a request of its own proves that position."""
        url, deadline = f"{endpoint}/v1/accounts/{account:d}/transfers", time.monotonic() + timeout
        is_first_page, proven_epoch = True, None

        def parse_page(document: Document) -> StatementPage:
            nonlocal is_first_page
            if is_first_page:
                _check_field(document, "from_height", int((after or "1").partition("-")[0]))
            is_first_page, page = False, parse_statement_page(_check_field(document, "account", account))
            if proven_epoch not in (None, document["position"].rpartition(":")[2]):
                raise _AttemptError("the epoch changed after the cursor was proven")
            return page if proven_epoch is None else _add_position(page, document["position"])

        cursor = _LONG_CURSOR.fullmatch(after or "")
        try:
            yield from self._stream_answers(url, query | {"after": after}, timeout, parse_page)
        except _AttemptError as error:
            if error.code != "malformed" or cursor is None:
                raise
        assert cursor is not None
        try:
            proof = self._stream_answers(f"{endpoint}/v1/network", {}, deadline - time.monotonic(), dict, tracker=PositionTracker(cursor[2]))
            with closing(proof):
                proven_epoch = next(proof)["position"].rpartition(":")[2]
        except _AttemptError as error:
            error.document["resume_cursor"] = "1-0"  # That release does not say where the chains part.
            raise
        yield from self._stream_answers(url, query | {"after": cursor[1]}, deadline - time.monotonic(), parse_page)

    def _read_answer(self, path: str, query: _Query, parse: Callable[[Document], _T]) -> _T:
        return self._call_endpoints(lambda endpoint, timeout: self._request_answer(endpoint + path, query, timeout, parse), is_submission=False)

    def _request_answer(self, url: str, query: _Query, timeout: float, parse: Callable[[Document], _T]) -> _T:
        with closing(self._stream_answers(url, query, timeout, parse)) as answers:
            return next(answers)

    def _stream_answers(
        self, url: str, query: _Query, timeout: float, parse: Callable[[Document], _T], body: Document | None = None, tracker: PositionTracker | None = None,
        reset_count: int | None = None,
    ) -> Generator[_T, None, None]:
        """Yields the proven answers of one response, the first within `timeout`, and always ends with an error."""
        if self._is_closed:
            raise SnownetError("the client is closed")
        tracker = tracker or self._tracker
        checked, pool = tracker.position, self._pool.get_value()
        if reset_count not in (None, tracker.reset_count):
            raise PositionResetError
        url += "?" + urlencode({name: value for name, value in (query | {"position": checked}).items() if value})
        method, content = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        # httpcore's own Host header lacks the brackets of an IPv6 address.
        headers = [("Host", urlsplit(url).netloc.rpartition("@")[2]), *self._headers]
        start_timeout(timeout)
        try:
            with pool.stream(method, url, headers=headers, content=content) as response:
                if response.status != 200:
                    raise _parse_error(response)
                for line in _read_lines(response) if "follow" in query else [response.read()]:
                    document = json.loads(line)
                    if "code" in document:
                        raise _AttemptError(document["message"])
                    if document["confirmed"] is not True:
                        raise _AttemptError("the node is stalled")
                    answer = parse(document)
                    if not tracker.add_answer(checked, document["position"]):
                        raise _AttemptError("the position changed during the request", is_on_chain=True)
                    checked = document["position"]
                    yield answer
                    if pool is not self._pool.get_value():
                        raise _AttemptError("the connection belongs to the parent process")
                    start_timeout(max(timeout, _STREAM_TIMEOUT))
        except (httpcore.TimeoutException, httpcore.NetworkError, httpcore.ProtocolError, *_SHAPE_ERRORS) as error:
            was_sent = not isinstance(error, (httpcore.ConnectError, httpcore.ConnectTimeout))
            raise _AttemptError(repr(error), may_take_effect=was_sent, is_timeout=isinstance(error, httpcore.TimeoutException)) from error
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
                    # The next call begins after this endpoint, unless earlier attempts had used up its time.
                    if not failures or remaining >= attempt_timeout:
                        self._preferred_index = (index + 1) % len(self._endpoints)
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
            refutations = [error.document for error in failures.values() if error.code == "chain_replaced"]
            if refutations and len(failures) == len(self._endpoints) and not any(error.is_on_chain for error in failures.values()):
                # Of several cursors, the lowest skips nothing.
                refutation = min(refutations, key=lambda document: ("resume_cursor" not in document, document.get("common_height", 0)))
                raise ChainReplacedError(refutation["message"], refutation.get("resume_cursor"), refutation.get("common_height", 0))
            interval = max(_ROUND_INTERVAL, min((error.retry_after for error in failures.values()), default=0))
            time.sleep(max(0, min(round_started_at + interval, deadline) - time.monotonic()))
            if any(error.is_timeout for error in failures.values()) and not any(error.is_on_chain for error in failures.values()):
                attempt_timeout = min(2 * attempt_timeout, _MAX_ATTEMPT_TIMEOUT)
        causes = "; ".join(f"{endpoint}: {error}" for endpoint, error in failures.items())
        raise (OutcomeUnknownError if is_submission else UnavailableError)(f"no final answer within {self._timeout} s: {causes}")
