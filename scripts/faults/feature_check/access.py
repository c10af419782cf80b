"""What docs/access.md says about tokens and roles."""

import http.client
import math
import pathlib
import random
import time
import urllib.error
import urllib.request
from typing import NamedTuple

import harness

# A revocation reaches running nodes "within about a second".
REVOCATION_SECONDS = 2
# No client replaces the key of this account.
UNCHANGED_ACCOUNT = 50


class Probe(NamedTuple):
    client_name: str
    url: str
    sent_time: float
    answered_time: float
    status: int | None


class AccessProbes:
    """Reads with a valid token, one that is revoked during the run, and none. It also tries the commands of each role."""

    def __init__(self, network: harness.Network) -> None:
        self.network = network
        self.directory: pathlib.Path = network.output_directory
        self.openers = {}
        for name in "valid", "revoked":
            network.run_command("credential", "issue", "--role", "client", "--name", name, "--output", self.directory / name)
            self.openers[name] = harness.build_tls_opener(self.directory / name)
        self.openers["anonymous"] = harness.build_tls_opener(self.directory / "valid")
        self.openers["anonymous"].addheaders = []
        self.urls = [node["api_url"] for node in network.list_nodes()]
        self.probes: list[Probe] = []
        self.revocation_times = math.inf, math.inf
        self.violations: list[str] = []

    def send_probe(self) -> None:
        name, url, sent_time = random.choice(list(self.openers)), random.choice(self.urls), time.time()
        try:
            with self.openers[name].open(url + "/v1/accounts/0", timeout=1) as response:
                status = response.status
        except urllib.error.HTTPError as error:
            status = error.code
        except (OSError, http.client.HTTPException) as error:
            status = None
            if "CERTIFICATE_VERIFY_FAILED" in str(error):
                self.violations.append(f"the client's ca.pem does not trust {url}: {error}")
        self.probes.append(Probe(name, url, sent_time, time.time(), status))

    def revoke_token(self) -> None:
        begin_time = time.time()
        self.network.run_command("credential", "revoke", "revoked")
        self.revocation_times = begin_time, time.time()

    def expect_command(self, role: str, is_allowed: bool, *words: object) -> None:
        process = self.network.start_command(*words, "--dir", self.directory / role)
        output = process.communicate()[0]
        if (process.returncode == 0) != is_allowed:
            self.violations.append(f"`{words}` as {role} exited with status {process.returncode}: {output[:300]!r}")

    def try_roles(self) -> None:
        for role in "viewer", "operator":
            self.network.run_command("credential", "issue", "--role", role, "--name", f"{role}1", "--output", self.directory / f"{role}.json")
            self.expect_command(role, True, "attach", self.directory / f"{role}.json")
            self.expect_command(role, True, "balance", 0)
            self.expect_command(role, role == "operator", "keys", "export", UNCHANGED_ACCOUNT)
            self.expect_command(role, role == "operator", "fault", "heal")
            self.expect_command(role, False, "credential", "issue", "--role", "operator", "--output", self.directory / "escalated.json")
        self.expect_command("viewer", False, "fault", "kill", "n0")

    def try_rotated_roles(self) -> None:
        for role in "viewer", "operator":
            self.expect_command(role, False, "logs", "n0", "--timeout", "3s")

    def list_violations(self) -> list[str]:
        def is_refused(probe: Probe) -> bool:
            return probe.client_name == "anonymous" or probe.client_name == "revoked" and probe.sent_time > self.revocation_times[1] + REVOCATION_SECONDS

        def is_admitted(probe: Probe) -> bool:
            return probe.client_name == "valid" or probe.client_name == "revoked" and probe.answered_time < self.revocation_times[0]

        answered = [probe for probe in self.probes if probe.status]
        violations = [str(probe) for probe in answered if (is_refused(probe) and probe.status != 401) or (is_admitted(probe) and probe.status == 401)]
        if not {("revoked", 200), ("revoked", 401)} <= {(probe.client_name, probe.status) for probe in answered}:
            violations.append("the revoked token was not both admitted and refused")
        return self.violations + violations
