"""The faults of a run, in order. The seed chooses their nodes, apart from the current proposer."""

import argparse
import asyncio
import contextlib
import json
import pathlib
import random
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

import harness
from harness import Document

from . import injection
from .clients import Clients
from .record import ACCOUNT_COUNT, MIN_CONNECTED_SHARE, QUORUM_SHARE, REFERENCE_CHAIN_PURPOSE, Command, Fault, RecordWriter, Replay
from .transport import NodeClient
from .workload import Workload

FAULT_SECONDS, RECOVERY_SECONDS = 5, 5
# Every wait for the network fails the run after this long. It exceeds the eviction timeout of 60 s.
WAIT_TIMEOUT_SECONDS = 100
FINAL_RETRY_COUNT = 200
# The number of the replay's busiest accounts that every node is asked for at the end.
REPLAY_ACCOUNT_SAMPLE = 10_000
FAULTY_RELEASE, NEXT_RELEASE = "faulty", "next"
# `replay` runs until it is stopped.
MAX_REPLAY_SECONDS = 3600
# The replay stays open loop through the stalls.
MAX_UNANSWERED_COUNT = 1_500_000
ARCHIVE_OUTAGE_SECONDS = 20


async def wait_until(description: str, condition: Callable[[], Awaitable[bool]]) -> None:
    deadline = time.time() + WAIT_TIMEOUT_SECONDS
    while not await condition():
        if time.time() > deadline:
            raise TimeoutError(f"expected within {WAIT_TIMEOUT_SECONDS} s: {description}")
        await asyncio.sleep(0.2)


class Schedule:
    def __init__(self, network: harness.Network, record_writer: RecordWriter, seed: int, has_stalls_last: bool) -> None:
        self.network = network
        self.record_writer = record_writer
        self.seed = seed
        self.has_stalls_last = has_stalls_last
        self.random = random.Random(seed)
        nodes = network.list_nodes()
        keys = network.run_command("keys", "export", *range(ACCOUNT_COUNT))["keys"]
        self.clients = Clients(Workload(seed, nodes[0]["detail"]["genesis_hash"], keys), record_writer, seed)
        self.clients.update_nodes(nodes)
        # The node that stays down, during other faults, until it is evicted.
        self.absent_node: str | None = None
        self.total_rate = 0
        self.drained_names: set[str] = set()
        self.backup_path = str(network.output_directory / "network_backup")

    def list_present_nodes(self) -> list[str]:
        return [name for name in self.clients.nodes if name != self.absent_node]

    async def get_statuses(self) -> dict[str, Document | None]:
        requests = [node.send_request("status", "/v1/status", timeout=1) for node in self.clients.nodes.values()]
        return {exchange.node: exchange.documents[0] if exchange.status == 200 else None for exchange in await asyncio.gather(*requests)}

    async def list_archives(self) -> list[str]:
        return [name for name, status in (await self.get_statuses()).items() if status and status["archive"]]

    async def refresh_nodes(self) -> None:
        self.clients.update_nodes(await asyncio.to_thread(self.network.list_nodes))

    async def run_command(self, *words: str, expected_exit_status: int = 0) -> Command:
        begin_time = time.time()
        process = await asyncio.to_thread(self.network.start_command, *words, "--timeout", f"{WAIT_TIMEOUT_SECONDS}s")
        output = json.loads((await asyncio.to_thread(process.communicate))[0])
        end_time = time.time()
        names = output.get("nodes", [])
        if words[0] == "up":  # It prints the document of `status`, which lists drained nodes too.
            names = [node["name"] for node in names if node["name"] not in self.drained_names]
        elif words[0] == "drain" and process.returncode == 0:
            self.drained_names.update(names)
        statuses = {} if words[0] == "fault" else await self.get_statuses()
        command = Command(list(words), begin_time, end_time, process.returncode, expected_exit_status, names, statuses, output)
        self.record_writer.write_entry(command)
        return command

    async def wait_until_voting(self, names: list[str]) -> None:
        async def are_voting() -> bool:
            statuses = await self.get_statuses()
            return all(status and status["voting"] and status["health"] == "serving" for status in map(statuses.get, names))

        await wait_until(f"{names} vote and serve", are_voting)

    @contextlib.asynccontextmanager
    async def record_fault(self, name: str, action: str, nodes: list[str], sides: list[list[str]] | None = None) -> AsyncIterator[Fault]:
        """Records a fault that lasts for the body. sides are those of a partition; without them, nodes count as down."""
        count = len(self.clients.nodes)
        connected_share = max(map(len, sides or [list(set(self.list_present_nodes()) - set(nodes))])) / count
        stalled_nodes = [node for side in sides or [] if len(side) <= QUORUM_SHARE * count for node in side]
        fault = Fault(name, action, nodes, connected_share, stalled_nodes, time.time())
        yield fault
        fault.end_time = time.time()
        self.record_writer.write_entry(fault)

    async def choose_fifth(self, excluded: Sequence[str] = ()) -> list[str]:
        """Draws 20% of the nodes, none of them in excluded, with the current proposer among them if possible."""
        proposer = next(status["proposer"] for status in (await self.get_statuses()).values() if status and status["proposer"])
        chosen = [] if proposer in excluded else [proposer]
        others = [name for name in self.clients.nodes if name != proposer and name not in excluded]
        return chosen + self.random.sample(others, len(self.clients.nodes) // 5 - len(chosen))

    async def stop_nodes(self, name: str, action: str, repair_action: str, nodes: list[str], seconds: float) -> None:
        async with self.record_fault(name, action, nodes) as fault:
            fault.effective_time = (await self.run_command("fault", action, *nodes)).end_time
            await asyncio.sleep(seconds)
            fault.repair_time = (await self.run_command("fault", repair_action, *nodes)).begin_time

    async def recover_nodes(self, seconds: float = RECOVERY_SECONDS) -> None:
        await self.wait_until_voting(self.list_present_nodes())
        await asyncio.sleep(seconds)

    async def partition_nodes(self, name: str, cuts: list[list[str]], during_cut: Callable[[], Awaitable[None]] | None = None) -> None:
        cut_nodes = [node for cut in cuts for node in cut]
        rest = [node for node in self.list_present_nodes() if node not in cut_nodes]
        async with self.record_fault(name, "partition", cut_nodes, [*cuts, rest]) as fault:
            for cut in cuts:
                fault.effective_time = (await self.run_command("fault", "partition", *cut)).end_time
            await asyncio.sleep(FAULT_SECONDS)
            if during_cut:
                await during_cut()
            fault.repair_time = (await self.run_command("fault", "heal")).begin_time
        await self.recover_nodes(RECOVERY_SECONDS if fault.connected_share < MIN_CONNECTED_SHARE else 0)

    async def disturb_stalled_nodes(self) -> None:
        """Fills one node's pool, and restarts another, while no side has a quorum."""
        full_node, restarted_node = self.random.sample(list(self.clients.nodes), 2)
        await self.clients.overfill_node(self.clients.nodes[full_node], 16)
        await self.stop_nodes("restart during the stall", "kill", "start", [restarted_node], 0)
        await asyncio.sleep(1.5)

    def list_sites(self) -> list[list[str]]:
        return [[name for name, node in self.clients.nodes.items() if node.site == f"site{index}"] for index in range(3)]

    async def inject_outages(self) -> None:
        for action, repair_action in (("pause", "resume"), ("kill", "start")):
            await self.stop_nodes(f"{action} 20%", action, repair_action, await self.choose_fifth(), FAULT_SECONDS)
            await self.recover_nodes(0)
        await self.partition_nodes("cut off 20%", [await self.choose_fifth()])
        await self.partition_nodes("cut off one site", [self.random.choice(self.list_sites())])

    async def drain_backlog(self) -> None:
        if self.has_stalls_last:
            await wait_until("the backlog is decided", self.is_backlog_decided)

    async def inject_stalls(self) -> None:
        names = list(self.clients.nodes)
        await self.partition_nodes("halves", [self.random.sample(names, len(names) // 2)])
        await self.drain_backlog()
        await self.partition_nodes("three-way partition", self.list_sites()[:2], self.disturb_stalled_nodes)
        await self.drain_backlog()
        await self.stop_nodes("kill all", "kill", "start", names, 1)
        await asyncio.sleep(self.random.uniform(0, 0.6))
        await self.stop_nodes("kill all during the restart", "kill", "start", names, 0)
        await self.recover_nodes()

    async def add_nodes(self) -> None:
        async with self.record_fault("add", "add", []):
            command = asyncio.create_task(self.run_command("add", "--count", "2"))
            while not (await asyncio.wait([command], timeout=0.1))[0]:
                await self.refresh_nodes()  # The clients poll a new node before it serves.
            command.result()

    async def inject_random_fault(self, candidates: list[str]) -> None:
        """Pauses, kills or cuts off as many of candidates as leaves 80% up, and repairs that."""
        nodes = self.random.sample(candidates, len(self.clients.nodes) // 5 - 1)
        action, repair_action = self.random.choice([("pause", "resume"), ("kill", "start"), ("partition", "heal")])
        if action == "partition":
            await self.partition_nodes("random partition", [nodes])
        else:
            await self.stop_nodes(f"random {action}", action, repair_action, nodes, self.random.choice([0.2, 0.5, 1, 3]))
            await self.recover_nodes(self.random.uniform(0, 1))

    async def change_membership(self) -> None:
        """Wipes, adds and drains nodes, then injects random faults, while one node is down until it is evicted."""
        archives = await self.list_archives()
        wiped_archive, drained_archive = self.random.sample(archives, 2)
        evicted, wiped, drained = self.random.sample([name for name in self.clients.nodes if name not in archives], 3)

        async def is_evicted_after_fault() -> bool:
            await self.inject_random_fault(candidates)
            return all(status["roster_size"] == len(self.clients.nodes) - 1 for status in (await self.get_statuses()).values() if status)

        async with self.record_fault("evict", "evict", [evicted]):
            self.absent_node = evicted
            await self.run_command("fault", "kill", evicted)
            await self.stop_nodes("wipe", "wipe", "start", [wiped_archive, wiped], 1)
            await self.recover_nodes(0)
            await self.add_nodes()
            await self.run_command("drain", "--all", expected_exit_status=1)
            async with self.record_fault("drain", "drain", [drained_archive, drained]) as fault:
                await self.run_command("drain", *fault.nodes)
                await self.refresh_nodes()
            # Only a proposer that has had a quorum for 60 s evicts, so half of the nodes are spared.
            candidates = self.random.sample(self.list_present_nodes(), len(self.clients.nodes) // 2)
            await wait_until(f"{evicted} is evicted", is_evicted_after_fault)
            await self.run_command("fault", "start", evicted)
            self.absent_node = None
            await self.recover_nodes(0)

    async def run_faulty_release(self) -> None:
        """Moves 20% of the nodes to a release that accepts overdrafts, and rolls them back."""
        nodes = await self.choose_fifth(await self.list_archives())  # `restart` puts an archive node in a later batch.
        restart_words = ("restart", *nodes, "--batch", str(len(nodes)), "--to-release")
        async with self.record_fault("faulty release", "release", nodes) as fault:
            fault.effective_time = (await self.run_command(*restart_words, FAULTY_RELEASE, expected_exit_status=1)).end_time
            await asyncio.sleep(FAULT_SECONDS)
            fault.repair_time = (await self.run_command(*restart_words, NEXT_RELEASE)).begin_time
        await self.recover_nodes(0)

    async def list_data_directories(self, names: list[str]) -> list[pathlib.Path]:
        return [pathlib.Path(node["data_directory"]) for node in await asyncio.to_thread(self.network.list_nodes) if node["name"] in names]

    async def restore_old_disks(self) -> None:
        """Restarts 20% of the nodes from backups. A tenth also get their old high-water marks, so nothing on the machine reveals it."""
        nodes = await self.choose_fifth()
        whole_machine_count = len(self.clients.nodes) // 10
        directories = await self.list_data_directories(nodes)
        directories += [self.network.output_directory / "network/genesis/marks" / name for name in nodes[:whole_machine_count]]
        backup_directory = self.network.output_directory / "backup"
        async with self.record_fault("back up", "pause", nodes) as fault:
            fault.effective_time = (await self.run_command("fault", "pause", *nodes)).end_time
            await asyncio.to_thread(injection.back_up_directories, directories, backup_directory)
            fault.repair_time = (await self.run_command("fault", "resume", *nodes)).begin_time
        await self.recover_nodes()
        async with self.record_fault("old disks", "restore", nodes) as fault:
            fault.effective_time = (await self.run_command("fault", "kill", *nodes)).end_time
            await asyncio.to_thread(injection.restore_directories, directories, backup_directory)
            fault.repair_time = (await self.run_command("fault", "start", *nodes)).begin_time
            await self.wait_until_voting(nodes)
        await self.recover_nodes(2)

    async def damage_logs(self) -> None:
        """Restarts 20% of the nodes, of which every second one has a truncated log and the others a wrong byte."""
        nodes = await self.choose_fifth()
        directories = await self.list_data_directories(nodes)
        async with self.record_fault("damaged logs", "restore", nodes) as fault:
            fault.effective_time = (await self.run_command("fault", "kill", *nodes)).end_time
            for index, directory in enumerate(directories):
                await asyncio.to_thread(injection.damage_log, directory, index % 2 == 0)
            fault.repair_time = (await self.run_command("fault", "start", *nodes)).begin_time
            await self.wait_until_voting(nodes)
        await self.recover_nodes(2)

    async def degrade_links(self, name: str, degraded_nodes: list[str], *fault_words: str) -> None:
        """A degraded node must delay nobody else, so the transfers that P3 covers enter through the other nodes."""
        self.clients.router.avoided_names = degraded_nodes
        await asyncio.sleep(0.5)
        async with self.record_fault(name, "degrade", degraded_nodes) as fault:
            fault.effective_time = (await self.run_command("fault", *fault_words, *degraded_nodes)).end_time
            await asyncio.sleep(FAULT_SECONDS)
            fault.repair_time = (await self.run_command("fault", "heal")).begin_time
        await self.recover_nodes(2)
        self.clients.router.avoided_names = []

    async def inject_link_faults(self) -> None:
        await self.degrade_links("1% loss everywhere", [], "slow", "--all", "--loss", "0.01")
        await self.degrade_links("20% on slow links", await self.choose_fifth(), "slow", "--delay", "400ms", "--loss", "0.1")
        for direction in ("inbound", "outbound"):
            await self.degrade_links(f"20% cut {direction}", await self.choose_fifth(), "partition", "--one-way", direction)

    async def stop_archives(self) -> None:
        """Kills every archive node once other nodes have pruned, so that some blocks are on no running node."""

        async def have_nodes_pruned() -> bool:
            statuses = [status for status in (await self.get_statuses()).values() if status and not status["archive"]]
            return all(status["history_ranges"][0]["first"] > 1 for status in statuses)

        await wait_until("every node but the archive nodes has pruned", have_nodes_pruned)
        await self.stop_nodes("archive outage", "kill", "start", await self.list_archives(), ARCHIVE_OUTAGE_SECONDS)
        await self.recover_nodes(2)

    async def read_restored_state(self, backup_height: int) -> None:
        """Restores the backup beside the network, and asks its nodes for the chain, the balances, old outcomes and positions."""
        output_directory = self.network.output_directory / "restored"
        output_directory.mkdir()
        with contextlib.ExitStack() as exit_stack:
            network = harness.Network(argparse.Namespace(snownet=self.network.snownet, output_directory=output_directory), exit_stack)
            exit_stack.callback(harness.delete_network, network)
            await asyncio.to_thread(network.run_command, "restore", self.backup_path, "--nodes", 4, "--min-ready", 1)
            heights = sorted(self.clients.positions, key=lambda height: abs(height - backup_height))
            for node in (NodeClient(node, self.record_writer) for node in await asyncio.to_thread(network.list_nodes)):
                await node.send_request("restored_chain", f"/v1/blocks?from=1&to={backup_height}", timeout=WAIT_TIMEOUT_SECONDS)
                await node.send_request("restored_accounts", f"/v1/accounts?from=0&limit={ACCOUNT_COUNT}")
                for height in heights[:20] + self.random.sample(heights, FINAL_RETRY_COUNT):
                    await node.send_request("restored_position", f"/v1/accounts/0?position={self.clients.positions[height].format_text()}")
                for transfer in self.random.sample(self.clients.decided_transfers, FINAL_RETRY_COUNT):
                    await node.send_request("restored_lookup", f"/v1/transfers/{transfer.id}", None, [transfer.id])

    async def read_final_state(self) -> None:
        """Restarts the idle network, then asks every node for old outcomes and balances, and the archives for the chain."""
        async with self.record_fault("down and up", "kill", list(self.clients.nodes)) as fault:
            fault.effective_time = (await self.run_command("down")).end_time
            fault.repair_time = (await self.run_command("up", "--min-ready", "1")).begin_time
        await asyncio.sleep(RECOVERY_SECONDS)
        for node in self.clients.nodes.values():
            transfers = self.random.sample(self.clients.decided_transfers, FINAL_RETRY_COUNT)
            await self.clients.submit_transfers(node, transfers, "final_retry")
            await node.send_request("final_accounts", f"/v1/accounts?from=0&limit={ACCOUNT_COUNT}")
            await node.send_request("replay_accounts", f"/v1/accounts?from={ACCOUNT_COUNT}&limit={REPLAY_ACCOUNT_SAMPLE}")
        await self.clients.stop_tasks()
        height = max(status["accepted_height"] for status in (await self.get_statuses()).values() if status)
        archives = [self.clients.nodes[name] for name in await self.list_archives()]
        reads = [(archives[0], REFERENCE_CHAIN_PURPOSE), *((node, "final_chain") for node in archives[1:])]
        await asyncio.gather(*(node.send_request(purpose, f"/v1/blocks?from=1&to={height}", timeout=WAIT_TIMEOUT_SECONDS) for node, purpose in reads))

    async def is_backlog_decided(self) -> bool:
        return self.network.is_backlog_decided(self.total_rate)

    async def inject_faults(self) -> None:
        await self.inject_outages()
        if not self.has_stalls_last:
            await self.inject_stalls()
        async with self.record_fault("rolling upgrade", "restart", []):
            await self.run_command("restart", "--all", "--to-release", NEXT_RELEASE)
        await self.change_membership()
        await self.run_command("backup", self.backup_path)
        await self.run_faulty_release()
        await self.restore_old_disks()
        await self.damage_logs()
        await self.inject_link_faults()
        await self.stop_archives()
        if self.has_stalls_last:
            await self.inject_stalls()
        await wait_until("the backlog is decided", self.is_backlog_decided)

    async def wait_until_ready(self) -> None:
        async def has_position() -> bool:
            return bool(self.clients.positions)

        await self.wait_until_voting(list(self.clients.nodes))
        await wait_until("a read is confirmed", has_position)

    async def run_benchmark(self, rate: int, replay_rate: int, replay_core: int) -> None:
        """The clients' reads and look-ups cost the validators CPU time too, so they run during the benchmark."""
        await self.wait_until_ready()
        self.clients.start_load(rate)
        await asyncio.sleep(RECOVERY_SECONDS)
        process = self.network.start_command("benchmark", "--max-p99", "1s", "--start-rate", replay_rate, core=replay_core)
        print((await asyncio.to_thread(self.network.collect_output, process, "benchmark"))["max_rate"])

    async def run_phases(self, rate: int, replay_rate: int, replay_core: int) -> None:
        async def are_all_decided() -> bool:
            return self.clients.undecided_count == 0

        await self.wait_until_ready()
        self.total_rate = rate + replay_rate
        flags = ("--seed", self.seed, "--max-unanswered", MAX_UNANSWERED_COUNT)
        replay, _ = await asyncio.to_thread(self.network.start_load, replay_rate, MAX_REPLAY_SECONDS, *flags, core=replay_core)
        self.clients.start_load(rate)
        await asyncio.sleep(RECOVERY_SECONDS)
        try:
            await self.inject_faults()
        except TimeoutError as error:  # It fails check_commands. The answers so far are still checked.
            self.record_writer.write_entry(Command(["wait", str(error)], time.time(), time.time(), 1, 0, [], {}, {}))
            replay.send_signal(signal.SIGINT)
        backup = await self.run_command("backup", self.backup_path)
        await asyncio.sleep(RECOVERY_SECONDS)
        summary = await asyncio.to_thread(self.network.stop_load, replay)
        self.clients.is_loading = False
        await wait_until("every transfer has its outcome", are_all_decided)
        self.record_writer.write_entry(Replay(summary))
        await self.read_final_state()
        if backup.exit_status == 0:
            await self.read_restored_state(backup.output["height"])
