"""Views of a record that several checks share. Each is computed on first use."""

import bisect
import functools
import itertools
import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from harness import Document

from .ledger import Ledger
from .record import FINAL_STATUSES, REFERENCE_CHAIN_PURPOSE, Exchange, Record, is_confirmed_outcome

READ_PURPOSES = ("account", "supply", "final_accounts")


class Case(NamedTuple):
    """One comparison of the record with a promise. violation is None if the promise held."""

    violation: str | None


PASSED = Case(None)
Check = Callable[["Evidence"], Iterator[Case]]


class Answer(NamedTuple):
    time: float
    result: Document


class Evidence:
    def __init__(self, record: Record) -> None:
        self.record = record

    def list_successes(self, *purposes: str) -> list[Exchange]:
        """Returns the exchanges with HTTP status 200 and one of purposes, in the order of their answers."""
        return [exchange for exchange in self.record.exchanges if exchange.status == 200 and exchange.purpose in purposes]

    def scan_results(self) -> Iterator[tuple[Exchange, Document]]:
        return ((exchange, result) for exchange in self.record.exchanges for result in exchange.list_results())

    @functools.cached_property
    def genesis_hash(self) -> str:
        return self.list_successes("status")[0].documents[0]["genesis_hash"]

    @functools.cached_property
    def chain(self) -> list[Document]:
        """The blocks from height 1 that the first archive node served after the last restart, with the transfers of the script's accounts."""
        return [block for block in self.list_successes(REFERENCE_CHAIN_PURPOSE)[0].documents if "id" in block]

    @functools.cached_property
    def ledger(self) -> Ledger:
        ledger = Ledger()
        for block in self.chain:
            ledger.execute_block(block)
        return ledger

    @functools.cached_property
    def first_answers(self) -> dict[str, Answer]:
        """Maps each transfer ID to the first final result that any node gave for it."""
        answers: dict[str, Answer] = {}
        for exchange, result in self.scan_results():
            if result["status"] in FINAL_STATUSES and result["id"] not in answers:
                answers[result["id"]] = Answer(exchange.answered_time, result)
        return answers

    @functools.cached_property
    def confirmation_times(self) -> dict[str, float]:
        """Maps each transfer ID to the time of its first confirmed outcome."""
        times: dict[str, float] = {}
        for exchange, result in self.scan_results():
            if is_confirmed_outcome(result):
                times.setdefault(result["id"], exchange.answered_time)
        return times

    def get_answer_time(self, transfer_id: str) -> float:
        return self.confirmation_times.get(transfer_id, math.inf)

    @functools.cached_property
    def process_start_times(self) -> dict[str, list[float]]:
        """Maps each node to times, in order, at which a process of it began or was about to begin."""
        times: dict[str, set[float]] = {}
        for exchange in self.list_successes("status"):
            times.setdefault(exchange.node, set()).add(exchange.documents[0]["started_at_unix_ms"] / 1000)
        for command in self.record.commands:
            for node in command.nodes if command.words[:2] == ["fault", "start"] else []:
                times[node].add(command.begin_time)
        return {node: sorted(node_times) for node, node_times in times.items()}

    @functools.cached_property
    def acknowledged_heights(self) -> tuple[list[float], list[int]]:
        """The time of each read and final answer, and the greatest height that any had stated by then."""
        events = [(exchange.answered_time, exchange.documents[0]["accepted_height"]) for exchange in self.list_successes(*READ_PURPOSES)]
        events += {(answer.time, answer.result["height"]) for answer in self.first_answers.values()}
        events.sort()
        return [time for time, _ in events], list(itertools.accumulate((height for _, height in events), max))

    def get_acknowledged_height(self, unix_time: float) -> int:
        times, heights = self.acknowledged_heights
        index = bisect.bisect_left(times, unix_time)
        return heights[index - 1] if index else 0
