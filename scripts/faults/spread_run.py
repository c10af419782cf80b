#!/usr/bin/env python3
"""Times consecutive nonces that alternate between two validators, while other accounts' waiting transfers fill the proposer's pool.

Every account is at its gap limit. Each of --other-accounts extends a run of nonces twice a second, and keeps 2,000 transfers
waiting ahead of that run. At the end those runs are completed, and the waiting transfers must be accepted without a resubmission.
"""

import concurrent.futures
import json
import threading
import time
import urllib.error

import harness
from promise_check.record import Payment
from promise_check.workload import MAX_BATCH_SIZE, Workload, format_batch

MAX_ACCOUNT_GAPS = 16384
# NEXT_NONCE follows the odd nonces that open an account's gaps.
NEXT_NONCE = 2 * MAX_ACCOUNT_GAPS
WAITING_NONCES = range(NEXT_NONCE + 500, NEXT_NONCE + 2500)


class Submitter:
    def __init__(self, network: harness.Network, account_count: int) -> None:
        self.nodes = network.list_nodes()
        genesis_hash = harness.request_json(self.nodes[0]["api_url"] + "/v1/status")[1]["genesis_hash"]
        self.workload = Workload(0, genesis_hash, network.run_command("keys", "export", *range(account_count))["keys"])

    def get_url(self, node_index: int) -> str:
        return str(self.nodes[node_index % len(self.nodes)]["api_url"])

    def extend_run(self, account: int, is_timed: threading.Event) -> None:
        """Uses one nonce of account twice a second until is_timed is set, and then the rest of those below WAITING_NONCES."""
        nonce = NEXT_NONCE
        while nonce < WAITING_NONCES.start - 1 and not is_timed.wait(0.5):
            self.submit_nonces(account, account, range(nonce, nonce + 1), 5)
            nonce += 1
        self.submit_nonces(account, account, range(nonce, WAITING_NONCES.start), 30)

    def count_pending(self) -> int:
        return sum(harness.request_json(node["api_url"] + "/v1/status")[1]["pending_transfers"] for node in self.nodes)

    def submit_nonces(self, node_index: int, account: int, nonces: range, wait_seconds: int) -> None:
        """Submits nonces in batches, and repeats each until it is accepted, or pending if wait_seconds is 0."""
        url = f"{self.get_url(node_index)}/v1/transfers?wait={wait_seconds}s"
        deadline = time.time() + 120
        for start in range(0, len(nonces), MAX_BATCH_SIZE):
            batch = [self.workload.sign_payment(Payment(account, 999, 1, nonce)) for nonce in nonces[start:start + MAX_BATCH_SIZE]]
            while not post_batch(url, format_batch(batch), "accepted" if wait_seconds else "pending"):
                if time.time() > deadline:
                    raise TimeoutError(f"{url} did not take nonce {nonces[start]} of account {account} within 120 s")
                time.sleep(0.2)


def post_batch(url: str, body: str, expected_status: str) -> bool:
    """Reports whether every result has expected_status."""
    try:
        with harness.URL_OPENER.open(url, body.encode(), 40) as response:
            return all(result["status"] == expected_status for result in json.load(response))
    except urllib.error.HTTPError:
        return False


def main() -> None:
    arguments = harness.parse_arguments(__doc__, nodes=6, other_accounts=9, run_length=200, runs=3)
    other_accounts = range(1, arguments.other_accounts + 1)
    with harness.start_network(arguments, "--accounts", 1000) as network, concurrent.futures.ThreadPoolExecutor(arguments.other_accounts + 2) as executor:
        submitter = Submitter(network, arguments.other_accounts + 1)
        list(executor.map(lambda account: submitter.submit_nonces(account, account, range(1, NEXT_NONCE, 2), 5), [0, *other_accounts]))
        is_timed = threading.Event()
        extensions = [executor.submit(submitter.extend_run, account, is_timed) for account in other_accounts]
        for account in other_accounts:
            submitter.submit_nonces(account, account, WAITING_NONCES, 0)
        time.sleep(4)
        pooled_counts = [(harness.get_status(node) or {}).get("pooled_transfers") for node in submitter.nodes]
        run_times_ms = []
        for run_index in range(arguments.runs):
            nonces, start_time = range(NEXT_NONCE, 2 * NEXT_NONCE)[run_index * arguments.run_length:][:arguments.run_length], time.time()
            for future in [executor.submit(submitter.submit_nonces, run_index + side, 0, nonces[side::2], 30) for side in range(2)]:
                future.result()
            run_times_ms.append(round(1000 * (time.time() - start_time)))
        is_timed.set()
        start_time = time.time()
        for future in extensions:
            future.result()
        while submitter.count_pending() and time.time() < start_time + 30:
            time.sleep(0.1)
        completion_time_ms = round(1000 * (time.time() - start_time))
        next_nonces = [harness.request_json(f"{submitter.get_url(account)}/v1/accounts/{account}")[1]["next_nonce"] for account in other_accounts]
        demotions = [demotion for node in submitter.nodes for demotion in (harness.get_status(node) or {}).get("demotions", [])]
        report = {"pooled_transfers": pooled_counts, "run_times_ms": run_times_ms, "completion_time_ms": completion_time_ms, "demotions": demotions}
        network.write_report(report, {
            "every run is accepted within 2 s": max(run_times_ms) <= harness.LATENCY_LIMIT_MS,
            "every waiting transfer is decided": submitter.count_pending() == 0 and set(next_nonces) == {str(WAITING_NONCES.stop)},
        })


if __name__ == "__main__":
    main()
