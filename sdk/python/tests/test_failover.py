"""Checks the client's decisions against scripted nodes."""

import json
import tempfile
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from snownet import ChainReplacedError, Client, FileNonceStore, OutcomeUnknownError, Payout, RefusedError, Signer

POSITION = f"5:{'a' * 64}:0"
TRANSFER = Signer("00" * 32, "11" * 32).sign_transfer(sender=1, receiver=2, amount=3, nonce=0)
ACCEPTED = (200, {"id": TRANSFER.id, "status": "accepted", "height": 7, "position": f"7:{'b' * 64}:0", "confirmed": True})
UNCONFIRMED = (200, ACCEPTED[1] | {"confirmed": False})
PENDING = (200, {"id": TRANSFER.id, "status": "pending", "position": POSITION, "confirmed": True})
BAD_SIGNATURE = (422, {"code": "bad_signature", "message": "wrong key"})
CHAIN_REPLACED = (409, {"code": "chain_replaced", "message": "block 5 is gone"})
PROXY_ERROR = (502, "Bad Gateway")


class FailoverTest(unittest.TestCase):
    def connect_client(self, *answers, **options):
        self.paths = paths = []

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                self.rfile.read(int(self.headers["Content-Length"]))
                paths.append(self.path)
                status, document = answers[int(self.path.split("/")[1])]
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(document).encode())

            def log_message(self, *_):
                pass

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return self.enterContext(Client([f"http://127.0.0.1:{server.server_port}/{index}" for index in range(len(answers))], **options))

    def test_minority_cannot_refuse_or_refute(self):
        for faulty in (BAD_SIGNATURE, CHAIN_REPLACED, UNCONFIRMED, PROXY_ERROR, PENDING):
            client = self.connect_client(faulty, ACCEPTED, position=POSITION)
            self.assertEqual(client.submit_transaction(TRANSFER).height, 7)
            self.assertEqual(client.position, ACCEPTED[1]["position"])
            self.assertEqual(["position=5" in path for path in self.paths], [True, True])

    def test_majority_refuses(self):
        with self.assertRaises(RefusedError) as raised:
            self.connect_client(BAD_SIGNATURE, BAD_SIGNATURE, ACCEPTED).submit_transaction(TRANSFER)
        self.assertEqual(raised.exception.code, "bad_signature")

    def test_refusal_is_not_final_if_a_node_may_hold_the_transfer(self):
        for holder in (PENDING, PROXY_ERROR, UNCONFIRMED):
            with self.assertRaises(OutcomeUnknownError):
                self.connect_client(holder, BAD_SIGNATURE, BAD_SIGNATURE).submit_transaction(TRANSFER)

    def test_unconfirmed_outcome_is_not_final(self):
        client = self.connect_client(UNCONFIRMED, timeout=0.3)
        with self.assertRaises(OutcomeUnknownError):
            client.submit_transaction(TRANSFER)
        self.assertIsNone(client.position)

    def test_replaced_chain_is_reported_until_acknowledged(self):
        client = self.connect_client(CHAIN_REPLACED, PROXY_ERROR, UNCONFIRMED, position=POSITION)
        with self.assertRaises(ChainReplacedError):
            client.submit_transaction(TRANSFER)
        self.assertEqual(client.position, POSITION)
        client.acknowledge_chain_replacement()
        self.assertIsNone(client.position)

    def test_token_is_not_sent_in_plain_text(self):
        with self.assertRaisesRegex(ValueError, "https://"):
            Client(["http://127.0.0.1:1"], token="secret")


class NonceStoreTest(unittest.TestCase):
    def test_nonces_survive_a_torn_record_and_a_rival_header(self):
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "nonces"
        first, second = Payout(7, 2, 10), Payout(3, 2, 2**64 - 1)
        self.assertEqual(FileNonceStore(path).assign_nonce("payer", first, lambda: 40), (first, 40))
        with path.open("ab") as file:
            file.write(b'\0\0unt": "1"}\n{"payer_id": "payer", "first_nonce": "99"}\n{"reference": "8", "rec')
        store = FileNonceStore(path)
        self.assertEqual(store.assign_nonce("payer", second, lambda: 0), (second, 41))
        self.assertEqual(store.assign_nonce("payer", Payout(7, 5, 5), lambda: 0), (first, 40))
        with self.assertRaisesRegex(ValueError, "belongs to"):
            store.assign_nonce("other", first, lambda: 0)
