"""The errors of a Client."""


class SnownetError(Exception):
    """The base of this package's errors."""


class RefusedError(SnownetError):
    """More than half of the endpoints refused the request with the API error `code`. The call had no effect."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class UnavailableError(SnownetError):
    """No endpoint gave a confirmed answer to a read within the timeout."""


class OutcomeUnknownError(SnownetError):
    """A transaction has no final answer, and may still take effect. Submit the same one again."""


class ChainReplacedError(SnownetError):
    """A recovery or a restore dropped a block of which the client had an answer. A submission may still take effect.

    If it has dropped the block of a statement's cursor, drop the entries above `common_height`, and continue at `resume_cursor`.
    """

    def __init__(self, message: str, resume_cursor: str | None = None, common_height: int = 0) -> None:
        super().__init__(message)
        self.resume_cursor, self.common_height = resume_cursor, common_height
