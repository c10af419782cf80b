"""Pays each payout exactly once, by tying it to one nonce before anything is sent."""

from contextlib import suppress

from .client import Client, PositionResetError
from .nonce_store import NonceStore, Payout
from .responses import Account, Result
from .signing import Signer, Transaction


class Payer:
    """Pays from `account`, whose nonces only Payers with this `store` may use."""

    def __init__(self, client: Client, signer: Signer, account: int, store: NonceStore) -> None:
        self._client, self._signer, self._account, self._store = client, signer, account, store
        self._genesis_account_count = 0

    def pay_once(self, payout: Payout) -> Result:
        """Returns the final outcome of `payout`. After an error or a crash, call it again. A rejected payout needs a new reference."""
        if payout.reference == 0:
            raise ValueError("reference is 0; expected the payout's number, from 1")
        # This checks the values before they take a nonce.
        self._sign_payout(payout, 0, None)
        while True:
            with suppress(PositionResetError):
                return self._pay_on_one_chain(payout)

    def _pay_on_one_chain(self, payout: Payout) -> Result:
        """Sends only to the chain on which it has checked the receiver, since release 4 admits the bare index of a later owner."""
        reset_count = self._client._tracker.reset_count if self._is_opened(payout.receiver) else None
        receiver = self._check_receiver(payout)
        payer_id = f"{self._signer.genesis_hash}:{self._account}"
        stored, nonce = self._store.assign_nonce(payer_id, payout, lambda: self._client.get_account(self._account).next_nonce)
        if not self._is_same_payout(stored, payout):
            raise ValueError(f"reference {payout.reference} already belongs to {stored}")
        # Release 4 cannot execute a transfer with a key, so the key is signed only if the network needs it.
        opening_key = None if payout.receiver == self._account else receiver.opening_key
        signed_key, other_key = (opening_key, None) if receiver.needs_opening_key else (None, opening_key)
        result = self._client._submit_transaction(self._sign_payout(payout, nonce, signed_key), reset_count)
        if result.reason == "nonce_conflict" and opening_key is not None:
            # An earlier call may have used the nonce for the other form of this payout, which has another ID.
            return self._client._submit_transaction(self._sign_payout(payout, nonce, other_key), reset_count)
        return result

    def _sign_payout(self, payout: Payout, nonce: int, opening_key: str | None) -> Transaction:
        return self._signer.sign_transfer(
            sender=self._account, receiver=payout.receiver, amount=payout.amount, nonce=nonce, reference=payout.reference, receiver_key=opening_key
        )

    def _is_opened(self, account: int) -> bool:
        self._genesis_account_count = self._genesis_account_count or self._client.get_network().genesis_account_count
        return account >= self._genesis_account_count

    def _check_receiver(self, payout: Payout) -> Account:
        """Returns the receiver if it is the intended one."""
        receiver = self._client.get_account(payout.receiver)
        if not self._is_opened(payout.receiver):
            return receiver
        if not payout.receiver_key:
            raise ValueError(f"receiver {payout.receiver} is an opened account; expected the key with which it was opened as receiver_key")
        key = payout.receiver_key.lower()
        # A later owner of the index could name the earlier owner's key in a replacement.
        if receiver.opening_key is None and not (self._client.position or "").endswith(":0"):
            # Release 4 does not report whether the recovery or restore preceded the opening.
            is_intended = payout.receiver in self._client._find_accounts(key, "open_account")
        else:
            is_intended = key == receiver.opening_key or not receiver.needs_opening_key and (key == receiver.public_key or payout.receiver in self._client.find_accounts(key))
        if not is_intended:
            raise ValueError(f"receiver {payout.receiver} was not opened with receiver_key {key}; find_accounts returns the accounts of that key")
        return receiver

    def _is_same_payout(self, stored: Payout, payout: Payout) -> bool:
        """A recovery can give an opened account another index, and a store may lack its key. The nonce stays, so no chain pays twice."""
        if stored.amount != payout.amount:
            return False
        key, has_same_index = stored.receiver_key or payout.receiver_key, stored.receiver == payout.receiver
        if key is None or has_same_index and key == payout.receiver_key or not self._is_opened(min(stored.receiver, payout.receiver)):
            return has_same_index
        accounts = self._client.find_accounts(key)
        return payout.receiver in accounts and (has_same_index or stored.receiver not in accounts)
