"""Checks the vectors in SNOWNET_VECTORS, which the Go SDK shares."""

import json
import os
import unittest
from pathlib import Path

from snownet import Signer, Transaction


class SigningTest(unittest.TestCase):
    def test_shared_vectors(self):
        vectors = json.loads(Path(os.environ["SNOWNET_VECTORS"]).read_text())
        signer = Signer(vectors["genesis_hash"], vectors["seed"])
        self.assertEqual(signer.public_key, vectors["public_key"])
        self.assertTrue(vectors["transactions"])
        for expected in vectors["transactions"]:
            body = expected["body"]
            fields = {"sender": body["from"], "nonce": int(body["nonce"]), "reference": int(body.get("reference", 0))}
            match body.get("kind"):
                case "open_account":
                    signed = signer.sign_open_account(public_key=body["public_key"], amount=int(body["amount"]), **fields)
                case "set_key":
                    signed = signer.sign_set_key(public_key=body["public_key"], **fields)
                case _:
                    signed = signer.sign_transfer(receiver=body["to"], amount=int(body["amount"]), receiver_key=body.get("public_key"), **fields)
            self.assertEqual(signed, Transaction(**expected))

    def test_values_out_of_range_are_refused(self):
        for amount in (-1, 2**64, 1.5, "1", True):
            with self.assertRaisesRegex(ValueError, "amount is"):
                Signer("00" * 32, "11" * 32).sign_transfer(sender=1, receiver=2, amount=amount, nonce=0)

    def test_transfer_with_a_receiver_key_is_never_an_account_change(self):
        for receiver in (1, 2**32 - 1):
            with self.assertRaisesRegex(ValueError, "other than sender"):
                Signer("00" * 32, "11" * 32).sign_transfer(sender=1, receiver=receiver, amount=0, nonce=0, receiver_key="22" * 32)
