"""Signs, submits and follows payments on a snownet network."""

from .client import Client
from .errors import ChainReplacedError, OutcomeUnknownError, RefusedError, SnownetError, UnavailableError
from .payouts import FileNonceStore, NonceStore, Payer, Payout
from .responses import Account, Network, Result, StatementEntry, StatementPage
from .signing import Signer, Transaction

__all__ = [
    "Account",
    "ChainReplacedError",
    "Client",
    "FileNonceStore",
    "Network",
    "NonceStore",
    "OutcomeUnknownError",
    "Payer",
    "Payout",
    "RefusedError",
    "Result",
    "Signer",
    "SnownetError",
    "StatementEntry",
    "StatementPage",
    "Transaction",
    "UnavailableError",
]
