"""Chooses the node for a submission, by the failover rule of docs/api.md."""

import asyncio
import random
import time

from .transport import NodeClient

POLL_INTERVAL_SECONDS, SILENCE_TIMEOUT_SECONDS = 0.1, 0.25
# After a stall of every node, the others get this long to follow the first that is ready. Otherwise the whole backlog
# would be sent to that one node, refused, and sent again.
RESUME_SECONDS = 1


class Router:
    def __init__(self, generator: random.Random) -> None:
        self.random = generator
        self.nodes: dict[str, NodeClient] = {}
        # The time and the HTTP status of each node's last answer to /readyz.
        self.last_answers: dict[str, tuple[float, int]] = {}
        self.answering_nodes: list[NodeClient] = []
        self.ready_nodes: list[NodeClient] = []
        self.last_stall_time = 0.0
        # These nodes count as not ready, whatever they answer.
        self.avoided_names: list[str] = []
        self.failover_signals: dict[NodeClient, asyncio.Future[None]] = {}

    async def poll_readiness(self, node: NodeClient) -> float:
        """Returns the delay in seconds before the next poll."""
        exchange = await node.send_request("readiness", "/readyz", timeout=1)
        if exchange.status:
            self.last_answers[node.name] = exchange.answered_time, exchange.status
        else:
            self.last_answers.pop(node.name, None)
        # Silence is measured against the latest answer of any node, so a delay in this process causes no failover.
        cutoff_time = max((answered_time for answered_time, _ in self.last_answers.values()), default=0) - SILENCE_TIMEOUT_SECONDS
        self.answering_nodes = [
            node for name, node in self.nodes.items() if name in self.last_answers and self.last_answers[name][0] > cutoff_time
        ]
        self.ready_nodes = [node for node in self.answering_nodes if self.last_answers[node.name][1] == 200 and node.name not in self.avoided_names]
        if not self.ready_nodes:
            self.last_stall_time = exchange.answered_time
        elif exchange.answered_time > self.last_stall_time + RESUME_SECONDS:
            for failed_node in self.failover_signals.keys() - self.ready_nodes:
                self.failover_signals.pop(failed_node).set_result(None)
        return POLL_INTERVAL_SECONDS

    def get_failover_signal(self, node: NodeClient) -> asyncio.Future[None]:
        """Returns a future that completes when node is not ready and another node is."""
        if node not in self.failover_signals:
            self.failover_signals[node] = asyncio.get_running_loop().create_future()
        return self.failover_signals[node]

    def choose_any_node(self) -> NodeClient:
        return self.random.choice(list(self.nodes.values()))

    def choose_ready_node(self) -> NodeClient:
        is_resuming = time.time() < self.last_stall_time + RESUME_SECONDS
        return self.random.choice((self.answering_nodes if is_resuming else self.ready_nodes) or list(self.nodes.values()))

    def choose_rival_nodes(self) -> list[NodeClient]:
        """Draws two nodes that need not be ready, so that rivals land on different sides of a partition."""
        return self.random.sample(self.answering_nodes if len(self.answering_nodes) > 1 else list(self.nodes.values()), 2)
