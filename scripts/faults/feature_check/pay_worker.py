"""Pays references from FIRST_REFERENCE on and follows the receiver's statement, until it is killed. It prints each answer as a JSON line.

Usage: pay_worker.py SETTINGS_JSON FIRST_REFERENCE CURSOR. pay_worker.mjs is the same in JavaScript.
"""

import itertools
import json
import os
import sys
import threading

from snownet import Client, FileNonceStore, Payer, Payout, Signer

settings = json.loads(sys.argv[1])
client = Client(settings["endpoints"], token=settings["token"], ca_file=settings["ca_file"])


def print_line(**fields: object) -> None:
    os.write(1, json.dumps(fields).encode() + b"\n")


def follow_statement() -> None:
    for entry in client.follow_statement(settings["receiver"], after=sys.argv[3] or None):
        print_line(reference=entry.reference, status=entry.status, height=entry.height, cursor=entry.cursor)


threading.Thread(target=follow_statement, daemon=True).start()
payer = Payer(client, Signer(settings["genesis_hash"], settings["seed"]), settings["sender"], FileNonceStore(settings["nonce_file"]))
for reference in itertools.count(int(sys.argv[2])):
    result = payer.pay_once(Payout(reference=reference, receiver=settings["receiver"], amount=1))
    print_line(reference=reference, status=result.status, height=result.height)
