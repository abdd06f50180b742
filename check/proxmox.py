"""A Proxmox cluster with one VM. It makes the plug-in's calls, and its guest checks each block that it has written."""

import asyncio
import contextlib
import fcntl
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd_wire as wire
import promises as P

VOLUME, BLOCK, BLOCKS = "vm-100-disk-0", 4096, 64
ANSWER_SECONDS = 120
Faults = Callable[[], contextlib.AbstractContextManager[object]]


class Node:
    def __init__(self, rig: Any, host: str) -> None:
        self.rig, self.host = rig, host
        self.root: Path = rig.lab.folder / f"pve-{host}"
        self.configuration = self.root / "etc/pve/qemu-server/100.conf"
        self.pid_file = self.root / "run/qemu-server/100.pid"
        for file in self.configuration, self.pid_file:
            file.parent.mkdir(parents=True)

    def words(self, *call: str) -> list[str]:
        config = self.rig.lab.folder / f"config/{self.host}.toml"
        return [f"--config={config}", "proxmox", "call", f"--root={self.root}", "--storage=pool", *call]

    def call(self, *call: str) -> None:
        self.rig.must_run([P.PROXMOX], *self.words(*call))


class Qemu:
    def __init__(self, node: Node, connection: Any) -> None:
        self.node, self.connection, self.lock = node, connection, node.pid_file.open("w")
        fcntl.lockf(self.lock, fcntl.LOCK_EX)

    @classmethod
    async def start(cls, node: Node, *source: str) -> "Qemu":
        node.call("start", VOLUME, *source)
        connect: Any = wire.Connection.open
        return cls(node, await connect(node.rig.lab.sockets[node.host], f"pool.{VOLUME}@pve"))

    async def stop(self) -> None:
        self.connection.close()
        await self.connection.wait_closed()
        self.lock.close()
        self.node.call("deactivate", VOLUME)

    async def expect(self, answer: Any, data: bytes, what: str) -> None:
        await asyncio.wait([answer], timeout=ANSWER_SECONDS)
        self.node.rig.observe([P.PROXMOX], answer.done() and answer.result() == (0, data), f"{self.node.host}: {what}")

    async def check(self, content: bytearray) -> None:
        await self.expect(self.connection.ask(wire.READ, 0, len(content)), bytes(content), "the volume is wrong")

    def write(self, block: int, data: bytes) -> Any:
        return self.connection.ask(wire.WRITE, block * BLOCK, BLOCK, data)


async def migrate_around(rig: Any, faults: Faults, rounds: int) -> None:
    """Every third migration fails. Each one ends while the faults last."""
    draw: random.Random = rig.draw
    nodes, content = [Node(rig, host) for host in rig.lab.hosts], bytearray(BLOCK * BLOCKS)
    nodes[0].call("allocate", "100", "raw", str(len(content)))
    nodes[0].configuration.write_text(f"lock: migrate\nscsi0: pool:{VOLUME}\n")
    vm = await Qemu.start(nodes[0])
    for turn in range(rounds):
        target = await Qemu.start(draw.choice([node for node in nodes if node is not vm.node]), vm.node.host)
        block, of_source, of_target = draw.randrange(BLOCKS), draw.randbytes(BLOCK), draw.randbytes(BLOCK)
        place, early = slice(block * BLOCK, (block + 1) * BLOCK), target.write(block, of_target)
        await vm.expect(vm.write(block, of_source), b"", "the source can't write")
        content[place] = of_source
        await vm.check(content)
        with faults():
            for stray in "activate", "deactivate":
                rig.lab.attempt(*vm.node.words(stray, VOLUME), limit=3)
            if turn % 3 == 1:
                await target.stop()
            else:
                vm.node.configuration.rename(target.node.configuration)
                await vm.stop()
                vm, content[place] = target, of_target
        rig.settle()
        if vm is target:
            await vm.expect(early, b"", "the target's write is not answered")
        await vm.check(content)
    await vm.stop()
    vm.node.call("free", VOLUME)
