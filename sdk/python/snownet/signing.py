"""Builds and signs transactions."""

import hashlib
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

# An opening has this in place of a receiver.
_NEW_ACCOUNT = 0xFFFFFFFF


@dataclass(frozen=True)
class Transaction:
    """A signed transaction. `body` is its JSON document."""

    id: str
    body: dict[str, int | str]


def _encode_integer(name: str, value: int, byte_count: int) -> bytes:
    if type(value) is not int or not 0 <= value < 1 << 8 * byte_count:
        raise ValueError(f"{name} is {value!r}; expected an integer from 0 to 2^{8 * byte_count}-1")
    return value.to_bytes(byte_count)


def _decode_32_bytes(name: str, text: str) -> bytes:
    # The message omits the text, which may be a seed.
    if len(text) != 64 or text.strip("0123456789abcdefABCDEF"):
        raise ValueError(f"{name} must be 64 hexadecimal digits")
    return bytes.fromhex(text)


def _encode_payment(sender: int, receiver: int, amount: int, nonce: int) -> bytes:
    return (
        _encode_integer("sender", sender, 4) + _encode_integer("receiver", receiver, 4) + _encode_integer("amount", amount, 8) + _encode_integer("nonce", nonce, 8)
    )


class Signer:
    """Signs for one network with one Ed25519 key. `genesis_hash` and `seed` have 64 hexadecimal digits."""

    def __init__(self, genesis_hash: str, seed: str) -> None:
        self._genesis_hash = _decode_32_bytes("genesis_hash", genesis_hash)
        self._key = Ed25519PrivateKey.from_private_bytes(_decode_32_bytes("seed", seed))
        self.genesis_hash = self._genesis_hash.hex()
        self.public_key = self._key.public_key().public_bytes_raw().hex()

    def sign_transfer(self, *, sender: int, receiver: int, amount: int, nonce: int, reference: int = 0, receiver_key: str | None = None) -> Transaction:
        """Signs a payment. A `reference` of 0 means none. An opened `receiver` needs `receiver_key`, the key with which it was opened."""
        payment, encoded_reference = _encode_payment(sender, receiver, amount, nonce), _encode_integer("reference", reference, 8)
        body: dict[str, int | str] = {"from": sender, "to": receiver, "amount": str(amount), "nonce": str(nonce)}
        if receiver_key is not None:
            if receiver in (sender, _NEW_ACCOUNT):
                raise ValueError(f"receiver is {receiver}; expected an opened account other than sender, since receiver_key is given")
            return self._sign_with_public_key(b"SNT3", payment, body, receiver_key, reference)
        if reference == 0:
            return self._sign_message(b"SNT1" + self._genesis_hash[:16] + payment, payment, body, reference)
        return self._sign_message(b"SNT2" + self._genesis_hash[:8] + encoded_reference + payment, payment + encoded_reference, body, reference)

    def sign_open_account(self, *, sender: int, public_key: str, amount: int, nonce: int, reference: int = 0) -> Transaction:
        """Signs the opening of an account for `public_key`, which `sender` funds with `amount`."""
        body: dict[str, int | str] = {"kind": "open_account", "from": sender, "amount": str(amount), "nonce": str(nonce)}
        return self._sign_with_public_key(b"SNA1", _encode_payment(sender, _NEW_ACCOUNT, amount, nonce), body, public_key, reference)

    def sign_set_key(self, *, sender: int, public_key: str, nonce: int, reference: int = 0) -> Transaction:
        """Signs the replacement of this key by `public_key`."""
        body: dict[str, int | str] = {"kind": "set_key", "from": sender, "nonce": str(nonce)}
        return self._sign_with_public_key(b"SNK1", _encode_payment(sender, sender, 0, nonce), body, public_key, reference)

    def _sign_with_public_key(self, tag: bytes, payment: bytes, body: dict[str, int | str], public_key: str, reference: int) -> Transaction:
        fields = payment + _encode_integer("reference", reference, 8) + _decode_32_bytes("public_key", public_key)
        message = tag + self._genesis_hash[:8] + hashlib.sha256(fields).digest()
        return self._sign_message(message, fields, body | {"public_key": public_key.lower()}, reference)

    def _sign_message(self, message: bytes, id_fields: bytes, body: dict[str, int | str], reference: int) -> Transaction:
        if reference:
            body["reference"] = str(reference)
        return Transaction((self._genesis_hash[:8] + id_fields).hex(), body | {"signature": self._key.sign(message).hex()})
