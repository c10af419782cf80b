"""Pays each payout exactly once, by tying it to one nonce before anything is sent."""

from .client import Client
from .nonce_store import NonceStore, Payout
from .responses import Result
from .signing import Signer, Transaction


class Payer:
    """Pays from `account`, whose nonces only Payers with this `store` may use."""

    def __init__(self, client: Client, signer: Signer, account: int, store: NonceStore) -> None:
        self._client, self._signer, self._account, self._store = client, signer, account, store

    def pay_once(self, payout: Payout) -> Result:
        """Returns the final outcome of `payout`. After an error or a crash, call it again. A rejected payout needs a new reference."""
        if payout.reference == 0:
            raise ValueError("reference is 0; expected the payout's number, from 1")
        # This checks the values before they take a nonce.
        self._sign_payout(payout, 0)
        self._check_receiver(payout)
        payer_id = f"{self._signer.genesis_hash}:{self._account}"
        stored, nonce = self._store.assign_nonce(payer_id, payout, lambda: self._client.get_account(self._account).next_nonce)
        if not self._is_same_payout(stored, payout):
            raise ValueError(f"reference {payout.reference} already belongs to {stored}")
        result = self._client.submit_transaction(self._sign_payout(payout, nonce))
        if result.reason == "nonce_conflict" and stored != payout:
            # The nonce's user may be this payout as it was stored, which has another ID.
            return self._client.submit_transaction(self._sign_payout(stored, nonce))
        return result

    def _is_same_payout(self, stored: Payout, payout: Payout) -> bool:
        """A recovery can give an opened account another index, and a store may lack its key. The nonce stays, so no chain pays twice."""
        if payout.receiver_key is None or stored.amount != payout.amount:
            return stored == payout
        if stored.receiver_key is not None:
            return stored.receiver_key == payout.receiver_key
        return stored.receiver == payout.receiver or stored.receiver >= self._client.get_network().genesis_account_count

    def _sign_payout(self, payout: Payout, nonce: int) -> Transaction:
        return self._signer.sign_transfer(
            sender=self._account, receiver=payout.receiver, amount=payout.amount, nonce=nonce, reference=payout.reference, receiver_key=payout.receiver_key
        )

    def _check_receiver(self, payout: Payout) -> None:
        """Keeps a payout that the network would refuse from taking a nonce."""
        opening_key = self._client.get_account(payout.receiver).opening_key
        if payout.receiver_key is None and opening_key is not None:
            raise ValueError(f"receiver {payout.receiver} is an opened account; expected the key with which it was opened as receiver_key")
        if payout.receiver_key != opening_key:
            raise ValueError(f"receiver {payout.receiver} was not opened with receiver_key {payout.receiver_key}; find_account returns the index of that key")
