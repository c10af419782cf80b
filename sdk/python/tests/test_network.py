"""Uses a real network, which the binary in SNOWNET_BINARY runs."""

import itertools
import json
import os
import secrets
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from snownet import ChainReplacedError, Client, FileNonceStore, Payer, Payout, RefusedError, Signer

BALANCE = 1_000_000


class NetworkTest(unittest.TestCase):
    @classmethod
    def run_command(cls, *arguments):
        return json.loads(subprocess.check_output([os.environ["SNOWNET_BINARY"], "--dir", f"{cls.directory}/network", "--json", *arguments]))

    @classmethod
    def setUpClass(cls):
        cls.directory = cls.enterClassContext(tempfile.TemporaryDirectory())
        cls.addClassCleanup(cls.run_command, "down", "--delete")
        cls.run_command("up", "--nodes", "5", "--accounts", "10", "--balance", str(BALANCE), "--archive", "2", "--api-tls")
        cls.nodes = cls.run_command("status")["nodes"]
        cls.run_command("credential", "issue", "--role", "client", "--name", "shop", "--output", f"{cls.directory}/shop")
        cls.options = {"token": Path(cls.directory, "shop/token").read_text(), "ca_file": f"{cls.directory}/shop/ca.pem"}

    def setUp(self):
        self.client = self.connect_client()

    def connect_client(self, **options):
        return self.enterContext(Client([node["api_url"] for node in self.nodes], **self.options | options))

    def create_signer(self, account):
        return Signer(self.client.get_network().genesis_hash, self.run_command("keys", "export", str(account))["keys"][0]["seed"])

    def test_workers_pay_once_while_their_node_is_killed(self):
        signer, payouts = self.create_signer(1), [Payout(reference, 2, reference) for reference in range(1, 61)]
        entries = self.connect_client().follow_statement(2)
        self.addCleanup(entries.close)

        def pay_all(selected):
            payer = Payer(self.connect_client(), signer, 1, FileNonceStore(f"{self.directory}/nonces"))
            return {payout.reference: payer.pay_once(payout) for payout in selected}

        with ThreadPoolExecutor() as executor:
            workers = [executor.submit(pay_all, order) for order in (payouts, payouts[::-1], payouts[::2])]
            followed = list(itertools.islice(entries, 5))
            self.run_command("fault", "kill", self.nodes[0]["name"])
            self.addCleanup(self.run_command, "fault", "start", self.nodes[0]["name"])
            results = workers[0].result()
            self.assertEqual(workers[1].result(), results)
            self.assertLessEqual(workers[2].result().items(), results.items())
        self.assertEqual({result.status for result in results.values()}, {"accepted"})
        self.assertEqual(pay_all(payouts), results)

        last = self.client.submit_transaction(signer.sign_transfer(sender=1, receiver=2, amount=0, nonce=60))
        followed += itertools.takewhile(lambda entry: entry.id != last.id, entries)
        paid = [entry for entry in followed if entry.status == "accepted"]
        self.assertEqual(sorted((entry.reference, entry.amount, entry.id) for entry in paid), [(p.reference, p.amount, results[p.reference].id) for p in payouts])
        self.assertEqual(self.client.get_account(2).balance, BALANCE + sum(payout.amount for payout in payouts))
        [resumed] = self.client.get_statement(2, after=followed[2].cursor, limit=1).entries
        self.assertEqual(replace(resumed, cursor=followed[3].cursor), followed[3])
        self.assertEqual(self.client.get_statement(2, after=resumed.cursor, limit=1).entries[0].id, followed[4].id)

    def test_opens_an_account_and_replaces_its_key(self):
        funder = self.create_signer(3)
        first, second = (Signer(funder.genesis_hash, secrets.token_hex(32)) for _ in range(2))
        opening = funder.sign_open_account(sender=3, public_key=first.public_key, amount=50, nonce=0)
        opened = self.client.submit_transaction(opening)
        self.assertEqual((opened.id, opened.status, opened.account), (opening.id, "accepted", 10))
        self.assertEqual(self.client.submit_transaction(opening), opened)
        self.assertEqual(self.client.submit_transaction(first.sign_set_key(sender=10, public_key=second.public_key, nonce=0)).status, "accepted")
        self.assertEqual(self.client.submit_transaction(second.sign_transfer(sender=10, receiver=4, amount=20, nonce=1)).status, "accepted")
        with self.assertRaises(RefusedError) as raised:
            self.client.submit_transaction(first.sign_transfer(sender=10, receiver=4, amount=20, nonce=2))
        self.assertEqual(raised.exception.code, "key_replaced")
        account = self.client.get_account(10)
        self.assertEqual((account.balance, account.public_key), (30, second.public_key))
        self.assertEqual([entry.kind for entry in itertools.islice(self.client.follow_statement(10), 3)], ["open_account", "set_key", "transfer"])

        payer = Payer(self.client, self.create_signer(7), 7, FileNonceStore(f"{self.directory}/nonces-of-7"))
        with self.assertRaisesRegex(ValueError, "as receiver_key"):
            payer.pay_once(Payout(1, 10, 5))
        with self.assertRaisesRegex(ValueError, "was not opened with"):
            payer.pay_once(Payout(1, 10, 5, funder.public_key))
        for signer in (first, second):
            self.assertEqual(payer.pay_once(Payout(1, 10, 5, signer.public_key)).status, "accepted")
        self.assertEqual(self.client.get_account(10).balance, 35)

    def test_wrong_token_is_refused(self):
        with self.assertRaisesRegex(RefusedError, "unauthorized"):
            self.connect_client(token="wrong").get_network()

    def test_missing_key_of_a_data_frame_is_not_stored(self):
        path = Path(self.directory, "untyped-nonces")
        FileNonceStore(path).assign_nonce("payer", Payout(1, 6, 1, float("nan")), lambda: 0)
        self.assertNotIn("receiver_key", path.read_text())

    def test_missing_key_without_a_truth_value_is_paid(self):
        class MissingValue:
            """Behaves like pandas.NA."""

            def __eq__(self, other):
                return self

            def __bool__(self):
                raise TypeError("boolean value of NA is ambiguous")

        payer = Payer(self.client, self.create_signer(8), 8, FileNonceStore(f"{self.directory}/nonces-of-8"))
        self.assertEqual(payer.pay_once(Payout(1, 9, 1, MissingValue())).status, "accepted")

    def test_bad_payouts_take_no_nonce(self):
        payer = Payer(self.client, self.create_signer(5), 5, FileNonceStore(f"{self.directory}/other-nonces"))
        with self.assertRaises(RefusedError):
            payer.pay_once(Payout(1, 999, 1))
        with self.assertRaisesRegex(ValueError, "amount is -1"):
            payer.pay_once(Payout(1, 6, -1))
        self.assertEqual(payer.pay_once(Payout(1, 6, BALANCE + 1)).reason, "insufficient_funds")
        with self.assertRaisesRegex(ValueError, "already belongs"):
            payer.pay_once(Payout(1, 6, 1))
        self.assertEqual(self.client.get_account(5).next_nonce, 1)


class RestoreTest(unittest.TestCase):
    def run_command(self, *arguments):
        return json.loads(subprocess.check_output([os.environ["SNOWNET_BINARY"], "--dir", f"{self.directory}/network", "--json", *arguments]))

    def connect_client(self, **options):
        return self.enterContext(Client([node["api_url"] for node in self.run_command("status")["nodes"]], **options))

    def test_repeated_payout_does_not_pay_the_next_owner_of_its_index(self):
        self.directory = self.enterContext(tempfile.TemporaryDirectory())
        self.addCleanup(self.run_command, "down", "--delete")
        self.run_command("up", "--nodes", "1", "--accounts", "10", "--depth", "8", "--snapshot-interval", "20")
        self.run_command("backup", f"{self.directory}/backup")
        client, store = self.connect_client(), FileNonceStore(f"{self.directory}/nonces")
        signer = Signer(client.get_network().genesis_hash, self.run_command("keys", "export", "1")["keys"][0]["seed"])
        first_key, second_key = (Signer(signer.genesis_hash, secrets.token_hex(32)).public_key for _ in range(2))
        payout = Payout(1, self.run_command("account", "open", "--from", "2", "--public-key", first_key)["account"], 5, first_key)
        self.assertEqual(Payer(client, signer, 1, store).pay_once(payout).status, "accepted")

        self.run_command("down", "--delete")
        self.run_command("restore", f"{self.directory}/backup", "--nodes", "1")
        self.assertEqual(self.run_command("account", "open", "--from", "2", "--public-key", second_key)["account"], payout.receiver)
        client = self.connect_client(position=client.position)
        payer = Payer(client, signer, 1, store)
        with self.assertRaises(ChainReplacedError):
            payer.pay_once(payout)
        client.acknowledge_chain_replacement()
        with self.assertRaisesRegex(ValueError, "was not opened with"):
            payer.pay_once(payout)
        with self.assertRaisesRegex(RefusedError, "another owner"):
            client.submit_transaction(signer.sign_transfer(sender=1, receiver=payout.receiver, amount=5, nonce=0, receiver_key=first_key))
        self.assertEqual(client.get_account(payout.receiver).balance, 0)

        self.assertEqual(client.find_accounts(first_key), [])
        self.run_command("account", "set-key", "3", "--public-key", first_key)
        index = self.run_command("account", "open", "--from", "2", "--public-key", first_key)["account"]
        self.assertEqual(client.find_accounts(first_key), [3, index])
        for _ in range(2):
            self.assertEqual(payer.pay_once(Payout(1, index, 5, first_key)).status, "accepted")
        with self.assertRaisesRegex(ValueError, "already belongs"):
            payer.pay_once(Payout(1, payout.receiver, 5, second_key))
        self.assertEqual((client.get_account(index).balance, client.get_account(1).next_nonce), (5, 1))
