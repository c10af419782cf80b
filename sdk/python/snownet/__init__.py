"""Signs, submits and follows payments on a snownet network."""

from .client import Client
from .errors import ChainReplacedError, OutcomeUnknownError, RefusedError, SnownetError, UnavailableError
from .nonce_store import FileNonceStore, NonceStore, Payout
from .payouts import Payer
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
