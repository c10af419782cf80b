"""Keeps a forked process from using its parent's connections and locks."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

_T = TypeVar("_T")


class ProcessLocal(Generic[_T]):
    """One result of `create_value` for each process. It compares process IDs, since a server that forks in C runs no hook of Python."""

    def __init__(self, create_value: Callable[[], _T]) -> None:
        self._create_value = create_value
        self._values: dict[int, _T] = {}

    def get_value(self) -> _T:
        process_id = os.getpid()
        if process_id not in self._values:
            # Of several threads, the first wins. An ancestor's value is dropped, since a descendant may get its process ID.
            self._values = {process_id: self._values.setdefault(process_id, self._create_value())}
        return self._values[process_id]
