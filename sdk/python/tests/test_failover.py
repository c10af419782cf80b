"""Checks the client's decisions against scripted nodes."""

import itertools
import json
import os
import signal
import socket
import sys
import tempfile
import threading
import unittest
import warnings
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock

from snownet import ChainReplacedError, Client, FileNonceStore, OutcomeUnknownError, Payout, RefusedError, Signer

POSITION = f"5:{'a' * 64}:0"
TRANSFER = Signer("00" * 32, "11" * 32).sign_transfer(sender=1, receiver=2, amount=3, nonce=0)
ACCEPTED = (200, {"id": TRANSFER.id, "status": "accepted", "height": 7, "position": f"7:{'b' * 64}:0", "confirmed": True})
UNCONFIRMED = (200, ACCEPTED[1] | {"confirmed": False})
PENDING = (200, {"id": TRANSFER.id, "status": "pending", "position": POSITION, "confirmed": True})
BAD_SIGNATURE = (422, {"code": "bad_signature", "message": "wrong key", "accepted_height": 5})
CHAIN_REPLACED = (409, {"code": "chain_replaced", "message": "block 5 is gone", "accepted_height": 5})
PROXY_ERROR = (502, "Bad Gateway")


class FailoverTest(unittest.TestCase):
    def connect_client(self, *answers, **options):
        self.paths = paths = []

        self.client_ports = client_ports = []
        self.host_headers = host_headers = []

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                client_ports.append(self.client_address[1])
                self.rfile.read(int(self.headers["Content-Length"]))
                paths.append(self.path)
                host_headers.append(self.headers["Host"])
                status, document = answers[int(self.path.split("/")[1])]
                self.send_response(status)
                self.send_header("Content-Length", len(body := json.dumps(document).encode()))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        self.server_address = server.server_address
        return self.enterContext(Client([f"http://127.0.0.1:{server.server_port}/{index}" for index in range(len(answers))], **options))

    def test_silent_first_address_of_a_name_is_skipped(self):
        self.connect_client(ACCEPTED)
        # One connection fills the backlog, and the kernel then drops each further SYN.
        silent_address = self.enterContext(socket.create_server(("127.0.0.2", self.server_address[1]), backlog=0)).getsockname()
        self.enterContext(socket.create_connection(silent_address))
        resolve = socket.getaddrinfo

        def resolve_test_name(host, *arguments, **options):
            hosts = ["127.0.0.2", "127.0.0.1"] if host == "nodes.test" else [host]
            return [entry for numeric_host in hosts for entry in resolve(numeric_host, *arguments, **options)]

        with mock.patch("socket.getaddrinfo", resolve_test_name), Client([f"http://nodes.test:{self.server_address[1]}/0"]) as client:
            self.assertEqual(client.submit_transaction(TRANSFER).status, "accepted")

    def test_host_header_has_the_brackets_of_an_ipv6_address(self):
        self.connect_client(ACCEPTED)
        # The machine may lack IPv6.
        with mock.patch("socket.getaddrinfo", return_value=socket.getaddrinfo(*self.server_address, type=socket.SOCK_STREAM)), Client(["http://[::1]:80/0"]) as client:
            client.submit_transaction(TRANSFER)
        self.assertEqual(set(self.host_headers), {"[::1]:80"})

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

    def test_forked_process_opens_its_own_connection(self):
        client = self.connect_client(ACCEPTED)
        client.submit_transaction(TRANSFER)
        if (child_id := os.fork()) == 0:
            try:
                client.submit_transaction(TRANSFER)
            finally:
                os._exit(0)
        os.waitpid(child_id, 0)
        self.assertEqual(len(set(self.client_ports)), 2)

    def test_token_is_not_sent_in_plain_text(self):
        with self.assertRaisesRegex(ValueError, "https://"):
            Client(["http://127.0.0.1:1"], token="secret")


class NonceStoreTest(unittest.TestCase):
    def test_nonces_survive_a_torn_record_and_a_rival_header(self):
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "nonces"
        first, second = Payout(7, 2, 10), Payout(3, 2, 2**64 - 1)
        self.assertEqual(FileNonceStore(path).assign_nonce("payer", first, lambda: 40), (first, 40))
        with path.open("ab") as file:
            file.write(bytes(512 - file.tell()) + b'unt": "1"}\n{"payer_id": "payer", "first_nonce": "99"}\n{"reference": "8", "rec')
        store = FileNonceStore(path)
        self.assertEqual(store.assign_nonce("payer", second, lambda: 0), (second, 41))
        self.assertEqual(store.assign_nonce("payer", Payout(7, 5, 5), lambda: 0), (first, 40))
        with self.assertRaisesRegex(ValueError, "belongs to"):
            store.assign_nonce("other", first, lambda: 0)

    def test_exception_at_any_line_changes_no_nonce(self):
        """A signal handler, such as a job's timeout, can raise an exception between any two statements."""
        self.enterContext(warnings.catch_warnings(action="ignore", category=ResourceWarning))
        directory, payouts = Path(self.enterContext(tempfile.TemporaryDirectory())), [Payout(reference, 2, 10) for reference in range(1, 6)]
        for payout in payouts[:3]:
            FileNonceStore(directory / "first").assign_nonce("payer", payout, lambda: 40)
        for line_count in itertools.count():
            path, line_numbers = directory / str(line_count), itertools.count()
            path.write_bytes((directory / "first").read_bytes())
            store = FileNonceStore(path)

            def raise_at_line(frame, event, _, line_numbers=line_numbers, line_count=line_count):
                # The lines of assign_nonce itself include the exit of its lock, at which no signal handler runs.
                is_traced = event == "line" and frame.f_code.co_name != "assign_nonce" and frame.f_globals["__name__"].startswith("snownet")
                if is_traced and next(line_numbers) == line_count:
                    raise TimeoutError
                return raise_at_line

            sys.settrace(raise_at_line)
            try:
                store.assign_nonce("payer", payouts[3], lambda: 99)
                break
            except TimeoutError:
                pass
            finally:
                sys.settrace(None)
            for reader in (store, FileNonceStore(path)):
                self.assertEqual([reader.assign_nonce("payer", payout, lambda: 99)[1] for payout in payouts], [40, 41, 42, 43, 44], line_count)
        self.assertGreater(line_count, 30)

    def test_process_that_is_forked_during_a_call_can_use_the_store(self):
        store = FileNonceStore(Path(self.enterContext(tempfile.TemporaryDirectory())) / "nonces")

        def fork_child():
            if (child_id := os.fork()) == 0:
                signal.alarm(60)
                os._exit(store.assign_nonce("payer", Payout(1, 2, 10), lambda: 40)[1])
            self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]), 40)
            return 99

        self.assertEqual(store.assign_nonce("payer", Payout(2, 2, 10), fork_child)[1], 41)
