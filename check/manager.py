"""What a VM manager does: it attaches, hands over and detaches. Everything here runs on the guests' event loop."""

import asyncio
import contextlib
import json
import os
import random
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import nbd_wire
import promises as P
from vhost_wire import MOST_RINGS, Device


@dataclass(frozen=True)
class Attachment:
    disk: str
    host: str
    token: str
    connections: int  # With more than one it is --multi-conn, and no write may be repeated under it.
    vhost_socket: str | None

    @property
    def export(self) -> str:
        return f"{self.disk}@{self.token}"


class Manager:
    """A command that has no end within its limit is killed, and counts as failed."""

    def __init__(self, program: Path, config: Path, record: Callable[..., int], is_vhost: bool) -> None:
        self._program, self._environment, self._record = program, os.environ | {"BLOCKPOOL_CONFIG": str(config)}, record
        self._owed: set[asyncio.Task[None]] = set()
        self.is_vhost = is_vhost

    async def connect(
        self, attachment: Attachment, nbd_socket: str, structured: bool = False, reconnects: bool = False
    ) -> nbd_wire.Connection | Device:
        """Only a vhost-user device can reconnect by itself."""
        if attachment.vhost_socket:
            rings = random.Random(attachment.token).randint(1, MOST_RINGS)
            return await Device.open(attachment.vhost_socket, rings, reconnects, self.note_of_rings)
        connection: nbd_wire.Connection = await nbd_wire.Connection.open(nbd_socket, attachment.export, structured)
        return connection

    def note_of_rings(self, what: str, is_allowed: bool) -> None:
        self._record("observed", promises=[P.RINGS], held=is_allowed, what=what)
        if is_allowed:
            self._record("figure", name=what, value=1)

    async def attach(self, disk: str, host: str, connections: int = 1, limit: float = 70) -> Attachment | None:
        """For a VM that starts. An earlier one may linger."""
        began = self._record("attach", disk=disk, host=host)
        attachment = await self._add(disk, host, connections, limit, "--force")
        if attachment:
            self._record("attached", disk=disk, of=began)
        return attachment

    async def attach_incoming(
        self, disk: str, host: str, connections: int = 1, limit: float = 70, name: str | None = None
    ) -> Attachment | None:
        return await self._add(disk, host, connections, limit, "--incoming", *(["--as", name] if name else []))

    async def end(self, verb: str, attachment: Attachment, limit: float = 70) -> bool:
        """The verb is `detach` or `handover`."""
        return await self._run(limit, verb, attachment.disk, attachment.token) is not None

    def end_later(self, verb: str, attachment: Attachment, seconds: float) -> asyncio.Task[None]:
        """Tries for that long, whatever becomes of the VM meanwhile."""

        async def repeat() -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    while not await self.end(verb, attachment):
                        await asyncio.sleep(0.5)

        task = asyncio.create_task(repeat())
        self._owed.add(task)
        task.add_done_callback(self._owed.discard)
        return task

    async def close(self) -> None:
        for task in self._owed:
            task.cancel()
        await asyncio.gather(*self._owed, return_exceptions=True)

    async def _add(self, disk: str, host: str, connections: int, limit: float, *how: str) -> Attachment | None:
        options = ["--json", *["--multi-conn"] * (connections > 1), *["--vhost-user"] * self.is_vhost]
        if not (output := await self._run(limit, "attach", disk, "--host", host, *how, *options)):
            return None
        answer = json.loads(output.splitlines()[0])
        return Attachment(disk, host, answer["token"], connections, answer.get("vhost_user_socket"))

    async def _run(self, limit: float, *words: str) -> str | None:
        command = await asyncio.create_subprocess_exec(
            self._program, "disk", *words, env=self._environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        status, output = None, "killed"
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(limit):
                    output = b"".join(await command.communicate()).decode().strip()
                status = command.returncode
        finally:
            if command.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    command.kill()
            self._record("command", line=" ".join(["blockpool disk", *words]), status=status, output=output)
        return output if status == 0 else None
