#!/usr/bin/env python3
"""Races key replacements and openings against transfers, rivals and retries while nodes fail, and checks every answer against the chain.

It needs the packages `cryptography` and `httpx`. Only signing comes from the Python SDK; the model of keys and balances is its own.
"""

import collections
import contextlib
import http.client
import json
import pathlib
import random
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import harness
from harness import Document

sys.path.append(str(pathlib.Path(__file__).parents[2] / "sdk" / "python"))
from snownet import Signer, Transaction

GENESIS_ACCOUNT_COUNT, CLIENT_ACCOUNT_COUNT, BALANCE, DEPTH = 1_000_000, 100, 1_000_000, 32
UP_FLAGS = ("--snapshot-interval", 80, "--retention", "4MiB", "--balance", BALANCE, "--client-accounts", f"0-{CLIENT_ACCOUNT_COUNT - 1}")
ANSWER_TIMEOUT = 120


class Clients:
    """Sends transactions to random nodes, with the highest position so far, and records each exchange."""

    def __init__(self, network: harness.Network) -> None:
        self.urls = [node["api_url"] for node in network.list_nodes()]
        self.genesis_hash = harness.request_json(self.urls[0] + "/v1/network")[1]["genesis_hash"]
        self.exchanges_path: pathlib.Path = network.output_directory / "exchanges.jsonl"
        self.genesis_keys: dict[int, str] = {}
        self.position = ""
        self.exchanges: list[Document] = []
        self.signatures: dict[str, tuple[str, str]] = {}
        self.finished: list[Transaction] = []
        # The key with which each account was opened.
        self.opening_keys: dict[int, str] = {}
        self.stopped = threading.Event()
        self.lock = threading.Lock()

    def record_signature(self, signer: Signer, transaction: Transaction) -> Transaction:
        self.signatures[str(transaction.body["signature"])] = transaction.id, signer.public_key
        return transaction

    def send_once(self, transaction: Transaction) -> Document:
        url = random.choice(self.urls)
        query = "?wait=1s" + (f"&position={self.position}" if self.position else "")
        try:
            with harness.URL_OPENER.open(urllib.request.Request(url + "/v1/transfers" + query, json.dumps(transaction.body).encode()), timeout=3) as response:
                answer: Document = json.load(response)
        except urllib.error.HTTPError as error:
            answer = json.load(error)
        except (OSError, http.client.HTTPException):
            answer = {"code": "no_answer"}
        with self.lock:
            self.exchanges.append({"time": time.time(), "url": url, "id": transaction.id, "body": transaction.body, "answer": answer})
            if answer.get("confirmed") and int(answer["position"].split(":")[0]) > int(self.position.split(":")[0] or 0):
                self.position = answer["position"]
        return answer

    def send_until_final(self, transaction: Transaction) -> Document:
        deadline = time.time() + ANSWER_TIMEOUT
        while time.time() < deadline:
            answer = self.send_once(transaction)
            if answer.get("status") in ("accepted", "rejected") and answer["confirmed"] or answer.get("code") == "key_replaced":
                self.finished.append(transaction)
                return answer
            time.sleep(0.05)
        raise TimeoutError(f"no final answer within {ANSWER_TIMEOUT} s for {transaction.body}; the last was {answer}")

    def run_account(self, account: int, signer: Signer, generator: random.Random) -> None:
        """Replaces the key of account repeatedly. Across each change, it signs payments and their rivals with both keys."""
        nonce = 0

        def create_signer() -> Signer:
            return Signer(self.genesis_hash, generator.randbytes(32).hex())

        def sign_payment(key: Signer, receiver: int, amount: int) -> Transaction:
            receiver_key = None if receiver == account else self.opening_keys.get(receiver)
            transfer = key.sign_transfer(sender=account, receiver=receiver, amount=amount, nonce=nonce, reference=amount % 2, receiver_key=receiver_key)
            return self.record_signature(key, transfer)

        with ThreadPoolExecutor(64) as executor:
            while not self.stopped.is_set():
                next_signer = create_signer()
                if generator.random() < 0.3:
                    openings = [signer.sign_open_account(sender=account, public_key=key.public_key, amount=5000, nonce=nonce) for key in (next_signer, create_signer())]
                    answers = list(executor.map(self.send_until_final, [self.record_signature(signer, opening) for opening in openings]))
                    answer, nonce = answers[0], nonce + 1
                    if answer.get("status") == "accepted":
                        self.opening_keys[answer["account"]] = next_signer.public_key
                        if generator.random() < 0.3:
                            account, signer, nonce = answer["account"], next_signer, 0
                    continue
                replacement = self.record_signature(signer, signer.sign_set_key(sender=account, public_key=next_signer.public_key, nonce=nonce))
                answer, nonce = self.send_until_final(replacement), nonce + 1
                if answer.get("status") != "accepted":
                    raise RuntimeError(f"the replacement {replacement.body} got {answer}")
                futures: list[Future[Document]] = []
                while len(futures) < 48 and int(self.position.split(":")[0]) < answer["key_height"] + 3:
                    receiver = generator.choice(list(self.opening_keys)[-3:] + [generator.randrange(CLIENT_ACCOUNT_COUNT)])
                    amount = generator.randrange(1, 20)
                    for key, offset in ((signer, 0), (next_signer, generator.randrange(2))):
                        futures.append(executor.submit(self.send_until_final, sign_payment(key, receiver, amount + offset)))
                    nonce += 1
                    time.sleep(generator.uniform(0.05, 0.4))
                futures.append(executor.submit(self.send_until_final, sign_payment(next_signer, account, 1)))
                for future in futures:
                    future.result()
                signer, nonce = next_signer, nonce + 1

    def resend_transaction(self) -> None:
        if self.finished:
            self.send_once(random.choice(self.finished))

    def start_accounts(self, network: harness.Network, executor: ThreadPoolExecutor, accounts: range, generator: random.Random) -> list[Future[None]]:
        """Runs accounts in executor, and retries finished transactions, until the exit stack of network is closed."""
        signers = {key["account"]: Signer(self.genesis_hash, key["seed"]) for key in network.run_command("keys", "export", *accounts)["keys"]}
        self.genesis_keys = {account: signer.public_key for account, signer in signers.items()}
        network.exit_stack.callback(self.stopped.set)
        network.repeat_call(self.resend_transaction, 0.03)
        return [executor.submit(self.run_account, account, signer, random.Random(generator.random())) for account, signer in signers.items()]

    def check_answers(self, nodes: list[Document], transfers: list[Document], futures: list[Future[None]]) -> tuple[list[str], collections.Counter[str]]:
        """Saves the exchanges, and compares them and every node's balances with transfers. Returns the violations, and the count of each kind of answer."""
        self.exchanges_path.write_text("".join(json.dumps(exchange) + "\n" for exchange in self.exchanges))
        violations = [repr(future.exception()) for future in futures if future.exception()]
        nonce_uses, balances = check_chain(self, transfers, violations)
        violations += [json.dumps(item) for item in self.exchanges if not check_exchange(item, nonce_uses.get((item["body"]["from"], item["body"]["nonce"])))]
        for node in nodes:
            for account, balance in balances.items():
                if (answer := harness.request_json(f"{node['api_url']}/v1/accounts/{account}?position={self.position}")[1]).get("balance") != str(balance):
                    violations.append(f"{node['name']} answers {answer} for account {account}, expected balance {balance}")
        answers = (exchange["answer"] for exchange in self.exchanges)
        return violations, collections.Counter(" ".join(answer.get(field, "") for field in ("code", "status", "reason")).strip() for answer in answers)


def has_raced(answer_counts: collections.Counter[str]) -> bool:
    return answer_counts["key_replaced"] > 0 and answer_counts["pending awaiting_key"] > 0


def list_members(network: harness.Network) -> list[Document]:
    return [node for node in network.list_nodes() if node["state"] != "drained"]


def inject_faults(network: harness.Network, clients: Clients, generator: random.Random, seconds: int) -> list[str]:
    """Runs each fault in a random order until the time is over, and returns the commands."""
    commands: list[str] = []
    faults: list[str] = []
    deadline = time.time() + seconds
    while time.time() < deadline:
        nodes = list_members(network)
        clients.urls = [node["api_url"] for node in nodes]
        node = generator.choice(nodes)["name"]
        other = generator.choice([other["name"] for other in nodes if not other.get("archive")])
        proposer = next((peer["proposer"] for peer in map(harness.get_status, nodes) if peer and peer.get("proposer")), node)
        faults = faults or generator.sample(all_faults := [
            "fault kill {proposer}; fault start {proposer}", "fault kill --all; fault start --all", "fault pause {proposer} --for 6s",
            "fault partition {node} --for 8s", "fault partition --site site1 --for 5s", "restart {other} --resync", "add; drain {other}",
            "restart --all --verify all; restart --all --verify budgeted", "fault slow {node} --delay 300ms --loss 0.1 --for 8s",
        ], len(all_faults))
        for command in faults.pop().format(node=node, other=other, proposer=proposer).split("; "):
            commands.append(f"{time.time():.1f} {command}")
            print(commands[-1], file=sys.stderr)
            network.run_command(*command.split())
        network.run_command("up", "--min-ready", 1)
        time.sleep(2)
    return commands


def read_transfers(nodes: list[Document], is_selected: Callable[[int], bool]) -> list[Document]:
    """Returns the transfers of the selected senders in an archive node's chain, each with its height."""
    url = next(node["api_url"] for node in nodes if node.get("archive"))
    last_height = max(node["detail"]["accepted_height"] for node in nodes)

    def read_block(height: int) -> list[Document]:
        block = harness.request_json(f"{url}/v1/blocks/{height}?signatures=true&min_height={height}", 30)[1]
        return [transfer | {"height": height} for transfer in block["transfers"] if is_selected(transfer["from"])]

    with ThreadPoolExecutor(4) as executor:
        return [transfer for transfers in executor.map(read_block, range(1, last_height + 1)) for transfer in transfers]


def check_chain(clients: Clients, transfers: list[Document], violations: list[str]) -> tuple[dict[tuple[int, str], Document], dict[int, int]]:
    """Replays the clients' transactions among transfers. Returns each by its sender and nonce, and the balances."""
    keys = {account: [(0, key)] for account, key in clients.genesis_keys.items()}
    balances = dict.fromkeys(range(CLIENT_ACCOUNT_COUNT), BALANCE)
    nonce_uses: dict[tuple[int, str], Document] = {}
    for transfer in transfers:
        sender, receiver, kind, height = transfer["from"], transfer["to"], transfer.get("kind"), transfer["height"]
        if sender not in balances:
            continue
        if nonce_uses.setdefault((sender, transfer["nonce"]), transfer) is not transfer:
            violations.append(f"block {height} uses a nonce again: {transfer}")
        transfer["id"], signing_key = clients.signatures[transfer["signature"]]
        if signing_key != max((key for key in keys[sender] if key[0] <= height), default=(0, ""))[1]:
            violations.append(f"the key is not in force: {transfer}")
        if (transfer["status"] == "accepted") != (int(transfer["amount"]) <= balances[sender]):
            violations.append(f"the balance is {balances[sender]}: {transfer}")
        if transfer["status"] != "accepted":
            continue
        if kind == "open_account" and receiver != GENESIS_ACCOUNT_COUNT + len(balances) - CLIENT_ACCOUNT_COUNT:
            violations.append(f"the index is not the next one: {transfer}")
        if not kind and receiver != sender and receiver >= GENESIS_ACCOUNT_COUNT and transfer.get("public_key") != keys[receiver][0][1]:
            violations.append(f"the receiver was opened with another key: {transfer}")
        if kind in ("open_account", "set_key"):
            keys.setdefault(receiver, []).append((height + DEPTH, transfer["public_key"]))
        balances[sender] -= int(transfer["amount"])
        balances[receiver] = balances.get(receiver, 0) + int(transfer["amount"])
    return nonce_uses, balances


def check_exchange(exchange: Document, use: Document | None) -> bool:
    """Reports whether the answer agrees with use, the transaction that has its nonce in the final chain."""
    body, answer = exchange["body"], exchange["answer"]
    if answer.get("code") == "key_replaced":
        return use is None or use["signature"] != body["signature"] and use["height"] > answer["accepted_height"]
    if "code" in answer:
        return answer["code"] in ("no_answer", "unavailable", "height_not_reached", "overloaded", "pool_full")
    if answer["status"] == "pending":
        return use is None or use["height"] > answer["accepted_height"]
    if use is None or use["height"] != answer.get("height"):
        return False
    if use["id"] != exchange["id"]:
        return (answer.get("reason"), answer.get("winner_id")) == ("nonce_conflict", use["id"])
    is_change = "kind" in body and use["status"] == "accepted"
    expected = (use["status"], use["to"] if is_change and body["kind"] == "open_account" else None, use["height"] + DEPTH if is_change else None)
    return (answer["status"], answer.get("account"), answer.get("key_height")) == expected


def main() -> None:
    arguments = harness.parse_arguments(__doc__, seed=1, nodes=7, rate=1000, proposers=1, signature_budget=7000, senders=8, seconds=150)
    budget_flags = ("--signature-budget", arguments.signature_budget) if arguments.verify == "budgeted" else ()
    flags = ("--proposers", arguments.proposers, *budget_flags, *UP_FLAGS)
    with harness.start_network(arguments, *flags) as network:
        clients, generator = Clients(network), random.Random(arguments.seed)
        replay, _ = network.start_load(arguments.rate, 3600)
        with ThreadPoolExecutor(arguments.senders) as executor, contextlib.ExitStack() as exit_stack:
            futures = clients.start_accounts(harness.Network(arguments, exit_stack), executor, range(arguments.senders), generator)
            commands = inject_faults(network, clients, generator, arguments.seconds)
        summary, nodes = network.stop_load(replay), list_members(network)
        transfers = read_transfers(nodes, lambda sender: sender < CLIENT_ACCOUNT_COUNT or sender >= GENESIS_ACCOUNT_COUNT)
        violations, answer_counts = clients.check_answers(nodes, transfers, futures)
        verdicts = network.summarize_audit(network.start_command("audit", "--results", network.results_path))
        kind_counts = collections.Counter(transfer.get("kind", "transfer") for transfer in transfers)
        report = {"commands": commands, "answers": answer_counts, "kinds": kind_counts, "replay": harness.summarize_replay(summary), "audit": verdicts}
        network.write_report(report | {"violation_count": len(violations), "violations": violations[:20]}, {
            "every answer agrees with the chain": not violations,
            "replacements raced with transfers": has_raced(answer_counts),
            "the load got no wrong answer": summary.get("violation_count") == 0,
            "the audit passes P1 and P2": all(verdicts.get(promise, [""])[0] == "pass" for promise in ("P1", "P2")),
        })


if __name__ == "__main__":
    main()
