"""Makes the calls of the Go tests in sdk/: one JSON request on each line of the input, and one reply on each line of the output."""

import json
import sys
from collections.abc import Callable, Iterator
from functools import cache
from typing import Any

import release4_nonce_store
from snownet import Client, FileNonceStore, NonceStore, Payer, Payout, Signer, StatementEntry, Transaction

Document = dict[str, Any]


@cache
def open_store(path: str, is_release4: bool) -> NonceStore:
    return (release4_nonce_store.FileNonceStore if is_release4 else FileNonceStore)(path)


def describe_entry(entry: StatementEntry) -> Document:
    return {"id": entry.id, "height": entry.height, "cursor": entry.cursor}


class AcknowledgingStore:
    """Acknowledges a chain replacement after its first assignment, as another thread could."""

    def __init__(self, store: NonceStore, client: Client) -> None:
        self.store, self.clients = store, [client]

    def assign_nonce(self, payer_id: str, payout: Payout, get_first_nonce: Callable[[], int]) -> tuple[Payout, int]:
        assignment = self.store.assign_nonce(payer_id, payout, get_first_nonce)
        if self.clients:
            self.clients.pop().acknowledge_chain_replacement()
        return assignment


class Driver:
    client: Client
    entries: Iterator[StatementEntry]

    def handle_request(self, request: Document) -> Document:
        after, payout = request.get("after"), Payout(request["reference"], request["account"], request["amount"], request.get("key"))
        match request["call"]:
            case "connect":
                self.client = Client(request["endpoints"], position=request.get("position"), timeout=request["timeout_ms"] / 1000)
            case "acknowledge":
                self.client.acknowledge_chain_replacement()
            case "submit":
                result = self.client.submit_transaction(Transaction(request["id"], request["transfer"]))
                return {"id": result.id, "status": result.status}
            case "account":
                return {"balance": self.client.get_account(request["account"]).balance}
            case "statement":
                page = self.client.get_statement(request["account"], after=after, limit=request["limit"])
                return {"entries": [describe_entry(entry) for entry in page.entries], "next_cursor": page.next_cursor}
            case "follow":
                self.entries = self.client.follow_statement(request["account"], after=after)
            case "next":
                entry = next(self.entries)
                return {"entries": [describe_entry(entry)], "next_cursor": entry.cursor}
            case "assign":
                stored, nonce = open_store(request["path"], request["is_release4"]).assign_nonce("payer", payout, lambda: 40)
                return {"nonce": nonce, "amount": stored.amount}
            case "pay" | "pay_and_acknowledge":
                store = open_store(request["path"], False)
                if request["call"] == "pay_and_acknowledge":
                    store = AcknowledgingStore(store, self.client)
                signer = Signer(self.client.get_network().genesis_hash, request["seed"])
                result = Payer(self.client, signer, 1, store).pay_once(payout)
                return {"id": result.id, "status": result.status}
        return {}


if __name__ == "__main__":
    driver = Driver()
    for line in sys.stdin:
        try:
            reply = driver.handle_request(json.loads(line))
        except Exception as error:  # noqa: BLE001 - The test judges every error.
            reply = {"error": type(error).__name__, "message": str(error)} | {name: getattr(error, name, None) for name in ("resume_cursor", "common_height")}
        print(json.dumps(reply), flush=True)
