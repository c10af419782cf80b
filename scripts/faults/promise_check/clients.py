"""The clients of a run: they submit transfers with failover, retry and look up decided ones, and read from every node."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from harness import Document

from .record import Exchange, Group, Position, RecordWriter, is_confirmed_outcome
from .routing import SILENCE_TIMEOUT_SECONDS, Router
from .transport import NodeClient
from .workload import MAX_BATCH_SIZE, Transfer, Workload, format_batch

BATCH_INTERVAL_SECONDS = 0.01
CONFLICT_GROUPS_PER_TRANSFER = 0.03
STREAM_SHARE = 0.1
# A request that has failed over stays open this long, because a late answer is evidence too.
SUBMIT_TIMEOUT_SECONDS = 12
# A node that serves no reads is asked this often, so that the record has one of its first reads.
READ_RETRY_SECONDS = 0.02
BLOCKS_PER_STREAM = 8
MAX_RESEND_INTERVAL_SECONDS = 2


class Clients:
    def __init__(self, workload: Workload, record_writer: RecordWriter, seed: int) -> None:
        self.workload = workload
        self.record_writer = record_writer
        self.random = random.Random(seed)
        self.router = Router(self.random)
        self.nodes = self.router.nodes
        self.tasks: set[asyncio.Task[Any]] = set()
        self.errors: list[BaseException] = []
        self.decided_transfers: list[Transfer] = []
        self.highest_height = 1
        # The position of each height at which an account read was confirmed.
        self.positions: dict[int, Position] = {}
        self.undecided_count = 0
        self.is_loading = True
        self.next_block_height = 1

    def start_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        def finish_task(task: asyncio.Task[Any]) -> None:
            self.tasks.remove(task)
            if not task.cancelled() and (error := task.exception()):
                self.errors.append(error)

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(finish_task)
        return task

    async def stop_tasks(self) -> None:
        """Cancels every task, and raises the first exception that ended one."""
        while self.tasks:
            for task in self.tasks:
                task.cancel()
            await asyncio.wait(self.tasks, timeout=1)
        if self.errors:
            raise self.errors[0]

    def update_nodes(self, nodes: list[Document]) -> None:
        """Starts to poll the new nodes of `snownet status`, and forgets the drained ones."""
        for node in nodes:
            if node["state"] == "drained":
                self.nodes.pop(node["name"], None)
            elif node["name"] not in self.nodes and node["api_url"]:
                client = self.nodes[node["name"]] = NodeClient(node, self.record_writer)
                for poll in (self.router.poll_readiness, self.poll_status, self.poll_account):
                    self.start_task(self.repeat_poll(poll, client))

    async def repeat_poll(self, poll: Callable[[NodeClient], Awaitable[float]], node: NodeClient) -> None:
        """Calls poll, which returns the delay in seconds before its next call."""
        while node.name in self.nodes:
            await asyncio.sleep(await poll(node))

    async def poll_status(self, node: NodeClient) -> float:
        await node.send_request("status", "/v1/status", timeout=1)
        return 0.5

    async def poll_account(self, node: NodeClient) -> float:
        exchange = await node.send_request("account", f"/v1/accounts/{self.random.randrange(8)}", timeout=1)
        if exchange.status == 200 and exchange.documents[0]["confirmed"]:
            position = Position.parse_text(exchange.documents[0]["position"])
            self.positions[position.height] = position
        return 0.1 if exchange.status == 200 else READ_RETRY_SECONDS

    async def submit_transfers(self, node: NodeClient, transfers: list[Transfer], purpose: str) -> Exchange:
        path, body = "/v1/transfers?wait=10s", format_batch(transfers)
        if self.random.random() < STREAM_SHARE:
            path, body = "/v1/transfers/stream", "".join(transfer.json_text + "\n" for transfer in transfers)
        return await node.send_request(purpose, path, body, [transfer.id for transfer in transfers], SUBMIT_TIMEOUT_SECONDS)

    async def collect_outcomes(self, node: NodeClient, undecided: dict[str, Transfer], age_ms: int) -> None:
        """Submits the transfers of undecided once, and removes those that get a final answer."""
        if not undecided:
            return  # An earlier request was answered after this one was scheduled.
        transfers = [transfer.add_age(age_ms) if age_ms else transfer for transfer in undecided.values()]
        exchange = await self.submit_transfers(node, transfers, "submit")
        for result in exchange.list_results():
            if is_confirmed_outcome(result) and result["id"] in undecided:
                self.decided_transfers.append(undecided.pop(result["id"]))
                self.highest_height = max(self.highest_height, result["height"])
                self.undecided_count -= 1

    async def submit_until_decided(self, node: NodeClient, transfers: list[Transfer]) -> None:
        """Resends transfers, at a doubling interval, only after a response without their outcome or a failover signal."""
        self.undecided_count += len(transfers)
        undecided, interval = {transfer.id: transfer for transfer in transfers}, SILENCE_TIMEOUT_SECONDS / 2
        start_time = time.time()
        while undecided:
            next_send_time = time.time() + interval
            request = self.start_task(self.collect_outcomes(node, undecided, int(1000 * (time.time() - start_time))))
            await asyncio.wait([request, self.router.get_failover_signal(node)], return_when=asyncio.FIRST_COMPLETED)
            await asyncio.sleep(next_send_time - time.time())
            node, interval = self.router.choose_ready_node(), min(2 * interval, MAX_RESEND_INTERVAL_SECONDS)

    def schedule_group(self, kind: str, transfers: list[Transfer], scheduled_time: float) -> None:
        self.record_writer.write_entry(Group(kind, [transfer.id for transfer in transfers], scheduled_time))

    async def send_load(self, rate: int) -> None:
        """Sends rate conflict-free transfers a second, open loop, and the double-spends."""
        start_time, batch_size, group_count = time.time(), round(rate * BATCH_INTERVAL_SECONDS), 0
        conflict_kinds = itertools.cycle(
            [("nonce_conflict", self.workload.create_nonce_conflict), ("overdraft", self.workload.create_overdraft)]
        )
        for index in itertools.count():
            scheduled_time = start_time + index * BATCH_INTERVAL_SECONDS
            await asyncio.sleep(scheduled_time - time.time())
            if not self.is_loading:
                return
            transfers = self.workload.create_free_transfers(batch_size)
            self.schedule_group("free", transfers, scheduled_time)
            self.start_task(self.submit_until_decided(self.router.choose_ready_node(), transfers))
            while group_count < index * batch_size * CONFLICT_GROUPS_PER_TRANSFER:
                group_count += 1
                kind, create_rivals = next(conflict_kinds)
                rivals = create_rivals()
                self.schedule_group(kind, rivals, scheduled_time)
                for node, rival in zip(self.router.choose_rival_nodes(), rivals):
                    self.start_task(self.submit_until_decided(node, [rival]))

    async def overfill_node(self, node: NodeClient, batch_count: int) -> None:
        """Sends node more transfers than it may hold, and then gets them decided through any node."""
        for _ in range(batch_count):
            transfers: list[Transfer] = []
            while len(transfers) < MAX_BATCH_SIZE:
                transfers += self.workload.create_free_transfers(100)
                await asyncio.sleep(0)
            self.schedule_group("free", transfers, time.time())
            await node.send_request("submit", "/v1/transfers", format_batch(transfers), [transfer.id for transfer in transfers])
            self.start_task(self.submit_until_decided(self.router.choose_any_node(), transfers))

    async def send_pinned_transfer(self) -> None:
        """Submits one transfer to any node and polls it there. It resends only if the node does not hold it."""
        [transfer] = self.workload.create_free_transfers(1)
        self.schedule_group("pinned", [transfer], time.time())
        self.undecided_count += 1
        while True:
            node = self.router.choose_any_node()
            exchange = await node.send_request("submit", "/v1/transfers", transfer.json_text, [transfer.id])
            while exchange.status == 200 and exchange.documents[0]["status"] == "pending":
                await asyncio.sleep(0.25)
                exchange = await node.send_request("pinned_lookup", f"/v1/transfers/{transfer.id}", None, [transfer.id])
            if exchange.status == 200 and is_confirmed_outcome(exchange.documents[0]):
                self.undecided_count -= 1
                return
            await asyncio.sleep(0.25)

    def draw_decided_transfers(self, count: int) -> list[Transfer]:
        """Draws from the latest answers, which a crash would lose first, or from all of them."""
        candidates = self.decided_transfers[-200:] if self.random.random() < 0.5 else self.decided_transfers
        return self.random.sample(candidates, min(count, len(candidates)))

    async def retry_transfers(self) -> None:
        if transfers := self.draw_decided_transfers(5):
            await self.submit_transfers(self.router.choose_any_node(), transfers, "retry")

    async def look_up_transfer(self) -> None:
        for transfer in self.draw_decided_transfers(1):
            query = self.random.choice(["", f"?min_height={self.highest_height}"])
            await self.router.choose_any_node().send_request("lookup", f"/v1/transfers/{transfer.id}{query}", None, [transfer.id])

    async def read_own_write(self) -> None:
        await self.router.choose_any_node().send_request("account", f"/v1/accounts/0?min_height={self.highest_height}")

    def draw_position(self) -> Position:
        """Draws the highest position, which a node may not have reached, or any, whose block it may have pruned."""
        return self.positions[max(self.positions) if self.random.random() < 0.5 else self.random.choice(list(self.positions))]

    async def read_at_position(self) -> None:
        await self.router.choose_any_node().send_request("account", f"/v1/accounts/0?position={self.draw_position().format_text()}")

    async def submit_at_foreign_position(self) -> None:
        """Submits a valid transfer with the position of a block that no chain has."""
        position = self.draw_position()._replace(block_id=self.random.randbytes(32).hex())
        transfer = self.workload.create_unscheduled_transfer()
        path = f"/v1/transfers{self.random.choice(['', '/stream'])}?position={position.format_text()}"
        await self.router.choose_any_node().send_request("foreign_position", path, transfer.json_text + "\n", [transfer.id])

    async def read_block(self) -> None:
        await self.router.choose_any_node().send_request("blocks", f"/v1/blocks/{self.random.randint(1, self.highest_height)}")

    async def read_statement(self) -> None:
        """Reads a page of a busy or a quiet account, from any height."""
        account, height = self.random.randrange(10 ** self.random.randint(1, 4)), self.random.randint(1, self.highest_height)
        await self.router.choose_any_node().send_request("statement", f"/v1/accounts/{account}/transfers?limit=20&after={height}-0")

    async def read_supply(self) -> None:
        await self.router.choose_any_node().send_request("supply", "/v1/supply")

    async def send_invalid_request(self) -> None:
        request = self.workload.create_invalid_request()
        await self.router.choose_any_node().send_request(f"invalid:{request.code}", "/v1/transfers", request.body, request.transfer_ids)

    async def follow_blocks(self) -> None:
        """Follows the block stream, and resumes it on another node after every few blocks."""
        while True:
            path = f"/v1/blocks?from={self.next_block_height}&to={self.next_block_height + BLOCKS_PER_STREAM - 1}"
            exchange = await self.router.choose_any_node().send_request("blocks", path, timeout=3)
            self.next_block_height += sum("id" in document for document in exchange.documents)
            await asyncio.sleep(0.05)

    async def repeat_request(self, send: Callable[[], Coroutine[Any, Any, None]], rate: float) -> None:
        while self.is_loading:
            self.start_task(send())
            await asyncio.sleep(1 / rate)

    def start_load(self, rate: int) -> None:
        self.start_task(self.send_load(rate))
        self.start_task(self.follow_blocks())
        for send, request_rate in (
            (self.send_pinned_transfer, 20),
            (self.retry_transfers, 20),
            (self.look_up_transfer, 40),
            (self.read_own_write, 20),
            (self.read_at_position, 20),
            (self.submit_at_foreign_position, 5),
            (self.read_block, 4),
            (self.read_statement, 2),
            (self.read_supply, 2),
            (self.send_invalid_request, 2),
        ):
            self.start_task(self.repeat_request(send, request_rate))
