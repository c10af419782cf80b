#!/usr/bin/env python3
"""Doubles the network under load until it has --peak-nodes validators, and halves it back to three.

It then kills one of the three, and expects `drain` to refuse another.
"""

import json
import os
import time

import harness


def main() -> None:
    arguments = harness.parse_arguments(__doc__, nodes=1, peak_nodes=100, rate=200)
    with harness.start_network(arguments) as network:
        audit = network.start_audit()
        replay, start_time = network.start_load(arguments.rate, 1800)
        harness.sleep_until(start_time + 5)
        steps = []
        node_count = arguments.nodes

        def resize_network(new_count: int) -> int:
            seconds = network.time_command("add" if new_count > node_count else "drain", "--count", abs(new_count - node_count))
            steps.append({"nodes": new_count, "roster_size": network.run_command("status")["roster_size"],
                          "seconds": seconds, "load_average": round(os.getloadavg()[0])})
            return new_count

        while node_count < arguments.peak_nodes:
            node_count = resize_network(min(2 * node_count, arguments.peak_nodes))
        while node_count > 3:
            node_count = resize_network(max(node_count // 2, 3))

        killed_name, drained_name, _ = (node["name"] for node in network.list_nodes() if node["state"] == "active")
        network.run_command("fault", "kill", killed_name)
        drain = network.start_command("drain", drained_name)
        refusal = json.loads(drain.communicate()[0])
        network.run_command("fault", "start", killed_name)
        time.sleep(5)

        summary = network.stop_load(replay)
        verdicts = network.finish_audit(audit)
        checks = {
            "the roster follows every step": all(step["roster_size"] == step["nodes"] for step in steps),
            "every conflict-free transfer is accepted within 2 s": harness.meets_latency_limit(summary),
            "drain refuses to cost the quorum": drain.returncode != 0 and network.run_command("status")["roster_size"] == 3,
        }
        report = {"steps": steps, "refusal": refusal, "replay": harness.summarize_replay(summary), "audit": verdicts}
        network.write_report(report, checks | harness.check_answers(summary, verdicts))


if __name__ == "__main__":
    main()
