"""Remembers the latest block of which a client had a confirmed answer."""

import re
import threading

from .process_local import ProcessLocal


def _parse_position(position: str) -> tuple[int, int]:
    """Returns the height and the epoch."""
    match = re.fullmatch(r"([0-9]+):[0-9a-f]{64}:([0-9]+)", position)
    if match is None:
        raise ValueError(f"position is {position!r}; expected HEIGHT:BLOCK_ID:EPOCH")
    return int(match[1]), int(match[2])


class PositionTracker:
    def __init__(self, position: str | None) -> None:
        if position is not None:
            _parse_position(position)
        self.position = position
        self.reset_count = 0
        self._lock = ProcessLocal(threading.Lock)

    def forget_position(self) -> None:
        with self._lock.get_value():
            self.reset_count += 1
            self.position = None

    def add_answer(self, checked: str | None, answered: str) -> bool:
        """Advances to `answered`, from a node that has `checked`. Returns False if that may be another chain than the tracker's.

        If a concurrent request has moved the tracker, the node has not checked that position. Only one epoch then implies one chain.
        Raises ValueError for an answer from before `checked`, which no node gives.
        """
        height, epoch = _parse_position(answered)
        if checked is not None and height < _parse_position(checked)[0]:
            raise ValueError(f"the answer is at position {answered}; expected {checked} or later")
        with self._lock.get_value():
            if self.position is None:
                self.position = answered if checked is None else None
                return checked is None
            current_height, current_epoch = _parse_position(self.position)
            if self.position not in (checked, answered) and (epoch != current_epoch or height == current_height):
                return False
            if height > current_height:
                self.position = answered
            return True
