#!/usr/bin/env python3
"""Tells the audit of a partition that was made in the real network, by appending to events.jsonl.

Run `begin` just before the network is changed. Just after, run `partition` with each site that is now cut off from
all others, or `heal`. The operator's machine must reach every host throughout.
"""

import argparse
import json
import pathlib
import subprocess
import time

import harness


def list_nodes(arguments: argparse.Namespace) -> list[harness.Document]:
    command = [arguments.snownet, "--dir", arguments.network, "--json", "status"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)["nodes"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("snownet", help="path of the snownet binary")
    parser.add_argument("network", type=pathlib.Path, help="the operator's directory")
    parser.add_argument("action", choices=["begin", "partition", "heal"])
    parser.add_argument("sites", nargs="*")
    arguments = parser.parse_args()
    begin_path = arguments.network / "partition-begin.json"
    if arguments.action == "begin":
        begin_path.write_text(json.dumps({"nodes": list_nodes(arguments), "unix_ms": round(1000 * time.time())}))
        return

    begin = json.loads(begin_path.read_text())
    known_sites = {node["site"] for node in begin["nodes"]}
    if arguments.action == "partition" and not (arguments.sites and known_sites.issuperset(arguments.sites)):
        parser.error(f"sites is {arguments.sites}, expected one or more of {sorted(known_sites)}")
    event = {"version": 1, "begin_unix_ms": begin["unix_ms"], "end_unix_ms": round(1000 * time.time()), "action": arguments.action}
    # The audit expects the heights from just after a cut, and from just before healing.
    nodes = list_nodes(arguments) if arguments.action == "partition" else begin["nodes"]
    event["heights"] = {node["name"]: node["accepted_height"] for node in nodes if "detail" in node}
    if arguments.action == "heal":
        events = [event | {"nodes": [node["name"] for node in nodes]}]
    else:
        events = [event | {"cut": begin["unix_ms"] + index, "nodes": [node["name"] for node in nodes if node["site"] == site]}
                  for index, site in enumerate(arguments.sites)]
    with open(arguments.network / "events.jsonl", "a") as file:
        file.writelines(json.dumps(event) + "\n" for event in events)
    begin_path.unlink()


if __name__ == "__main__":
    main()
