"""A guest, which records each request before it sends it and each answer after it has come. Everything here runs on one event loop.

It never has two writes to one cell open at once, so a cell's writes have an order. Other cells of that block are written meanwhile, through
up to three connections. Like QEMU it sends unanswered writes again when it reconnects. When it leaves a host it leaves its connections open.

Its manager attaches when it starts or restarts, and attaches `--incoming` and hands over when it migrates. It reconnects with no command,
unless it has several connections: nothing is promised to a client that repeats writes under such a token, so it gets a new one.

Over vhost-user it has one device with up to three rings. That reconnects by itself, and a migration takes the rings along if they stop in time.
"""

import asyncio
import bisect
import collections
import itertools
import random
import time
from dataclasses import dataclass

import nbd_wire as wire
from content import BLOCK, CELLS, IMAGE, decode, encode


@dataclass
class Habits:
    kind: str = "mixed"  # or "heavy" (large writes anywhere), "stream" (in order of address), "boot" (mixed, with reads in one order) or "reader"
    pause: float = 0.02  # the mean time between two requests of each worker
    workers: int = 4
    moves: float = 0.15  # migrations a second
    crashes: float = 0.05  # restarts a second, with writes left unanswered for good
    patience: float = 5  # how long it bears silence before it tries another host. With None it stays, even if its host is gone
    flushes: float = 0.04  # the share of flushes among its requests


HANDOVER_SECONDS, DETACH_SECONDS = 300, 5  # for how long the manager tries


class Link:
    def __init__(self, host, attachment, has_moved):
        self.host, self.attachment, self.connections, self.has_moved = host, attachment, [], has_moved
        self.in_turn = itertools.cycle(self.connections)
        self.left = asyncio.get_running_loop().create_future()

    def close(self):
        for connection in self.connections:
            connection.close()


class Guest:
    def __init__(self, disk, shape, habits, host, sockets, manager, record, draw):
        self.disk, self.shape, self.habits, self.host = disk, shape, habits, host
        self._sockets, self._manager, self._record, self._draw = sockets, manager, record, draw
        self.attachment = None  # A guest that starts as a reader has none, and uses the plain name.
        self.avoided = set()  # hosts that it doesn't move to
        self.newest_answered = 0  # the number of its newest write that was acknowledged, or of a reader's read
        self._link, self._former_host, self._ghosts, self._tasks, self._writing = None, None, [], [], {}
        self._lately_written = collections.deque(maxlen=300)
        self._cursor, self._heard, self._waiting, self._is_held = 0, time.monotonic(), 0, False
        self._incoming, self._handover, self._has_rival = None, None, False

    def share_disk_with(self, other):
        """The two take the disk from each other. They never have writes to one cell open at once either."""
        self._writing, self._lately_written = other._writing, other._lately_written
        self._has_rival = other._has_rival = True

    @property
    def is_running(self):
        return bool(self._tasks)

    async def start(self):
        if not self._tasks:
            self._ready = asyncio.Event()
            self._workers = self._start_workers()
            self._tasks = [asyncio.create_task(self._keep_linked()), asyncio.create_task(self._look_back())]

    async def stop(self, grace=0):
        """Waits that long for open requests, hangs up everywhere, and detaches. With no grace it doesn't wait for that either."""
        if self._tasks:
            self._is_held, deadline = True, time.monotonic() + grace
            while self._writing and time.monotonic() < deadline:
                await asyncio.sleep(0.02)
            tasks, self._tasks = self._tasks, []
            await _cancel(tasks)
            await _cancel(self._workers)
            self._leave()
            while self._ghosts:
                self._ghosts.pop().close()
            self._is_held = False
            attachment, self.attachment = self.attachment, None
            if attachment:
                await asyncio.wait([self._manager.end_later("detach", attachment, DETACH_SECONDS)], timeout=grace and DETACH_SECONDS)

    async def write_a_last_time(self, cell, count):
        """And flushes. It then stays connected and silent until it is stopped. Returns the number of the write."""
        self._is_held = True
        await _cancel(self._workers)
        number = await self._change(wire.WRITE, cell, count, is_numbered=True)
        await self._change(wire.FLUSH)
        return number

    def _start_workers(self):
        return [asyncio.create_task(self._work()) for _ in range(self.habits.workers)]

    async def _keep_linked(self):
        draw = self._draw
        while True:
            if not self._link:
                await self._connect()
            await asyncio.sleep(0.05)
            habits, link = self.habits, self._link
            if not self._waiting:
                self._heard = time.monotonic()
            if not link:
                continue
            if any(connection.is_revoked for connection in link.connections):
                self._leave(keep_token=False)
                await asyncio.sleep(draw.uniform(0.2, 1))  # Its rival gets a turn.
            elif any(connection.is_closed for connection in link.connections):
                self._leave(keep_token=len(link.connections) == 1)
            elif not link.attachment and habits.kind != "reader":
                self._leave()
            elif habits.patience and time.monotonic() - self._heard > habits.patience:
                self._restart_elsewhere()
            elif not self._is_held and draw.random() < habits.moves * 0.05:
                await self._migrate()
            elif not self._is_held and draw.random() < habits.crashes * 0.05:
                await _cancel(self._workers)
                if draw.random() < 0.7:
                    self._restart_elsewhere()
                else:
                    self._leave(keep_token=False)
                self._workers = self._start_workers()

    async def _migrate(self):
        """It runs on the destination before the handover, as under libvirt. If it can't migrate, the disk is taken there by force."""
        source, host, incoming = self.attachment, self._other_host(), None
        if source and not self._has_rival and host != self.host:
            if self._handover and not self._handover.done():
                return
            incoming = await self._manager.attach_incoming(self.disk, host, self._connection_count(), self.habits.patience or 10)
        link = self._link
        if incoming and incoming.vhost_socket and await link.connections[0].migrate(incoming.vhost_socket, 1):
            link.host, link.attachment, link.has_moved = host, incoming, True
            self._record.add("connected", disk=self.disk, host=host, connections=1)
        else:
            await self._leave_when_idle()
        self._former_host, self.host, self.attachment = self.host, host, incoming
        if incoming:
            self._incoming, self._handover = incoming, self._manager.end_later("handover", source, HANDOVER_SECONDS)

    async def _leave_when_idle(self):
        self._is_held = True
        for _ in range(100):
            await asyncio.sleep(0.01 if self._waiting else 0)
        self._is_held = False
        self._leave()

    def _is_incoming(self, link):
        return link.attachment is self._incoming and not self._handover.done()

    def _restart_elsewhere(self):
        self._leave(keep_token=False)
        self._former_host, self.host = self.host, self._other_host()

    def _other_host(self):
        return self._draw.choice([host for host in self._sockets if host != self.host and host not in self.avoided] or [self.host])

    def _connection_count(self):
        return 1 if self._manager.is_vhost else self._draw.choice([1, 1, 2, 3])

    def _leave(self, keep_token=True):
        if self._link:
            self._link.left.set_result(None)
            for connection in self._link.connections:
                connection.may_be_revoked = True
            self._ghosts.append(self._link)
            self._link = None
            self._ready.clear()
        if not keep_token:
            self.attachment = None

    async def _connect(self):
        for ghost in self._ghosts[:-4]:
            ghost.close()
        del self._ghosts[:-4]
        link, patience = Link(self.host, None, self._former_host is not None), self.habits.patience or 10
        try:
            if not self.attachment and self.habits.kind != "reader":
                self.attachment = await self._manager.attach(self.disk, self.host, self._connection_count(), patience)
                if not self.attachment:
                    raise OSError("not attached")
            link.attachment = attachment = self.attachment
            for _ in range(attachment.connections if attachment else self._connection_count()):
                socket, structured = self._sockets[link.host], self._draw.random() < 0.7
                opening = self._manager.connect(attachment, socket, structured, reconnects=True) if attachment else wire.Connection.open(socket, self.disk, structured)
                link.connections.append(await asyncio.wait_for(opening, patience))
                link.connections[-1].may_be_revoked = self._has_rival
            self._link, self._heard = link, time.monotonic()
            self._record.add("connected", disk=self.disk, host=link.host, connections=len(link.connections))
            self._ready.set()
        except (OSError, asyncio.TimeoutError):
            if self.habits.patience:
                self._restart_elsewhere()
            await asyncio.sleep(0.2)
        finally:
            if self._link is not link:
                link.close()

    async def _look_back(self):
        """The disk is also read through the host that the guest has left, on a connection from before until that is revoked."""
        while True:
            await asyncio.sleep(0.1)
            host = self._former_host
            if not host or not self._link or not self.habits.patience:
                continue
            old = [connection for link in self._ghosts if link.host == host for connection in link.connections if _is_usable(connection)]
            try:
                connection = old[0] if old else await asyncio.wait_for(wire.Connection.open(self._sockets[host], self.disk), 2)
            except (OSError, asyncio.TimeoutError):
                await asyncio.sleep(0.5)
                continue
            try:
                while host == self._former_host and self.habits.patience and _is_usable(connection):
                    await asyncio.wait([read(self._record, connection, host, self.disk, self.shape, *self._range_to_read(), moved=True)], timeout=0.5)
                    await asyncio.sleep(0.05)
            finally:
                if not old:
                    connection.close()

    def _range_to_read(self):
        if self._lately_written and self._draw.random() < 0.4:
            cell, count = self._lately_written[-1 - int(len(self._lately_written) * self._draw.random() ** 3)]
            return cell, min(count, 16 * CELLS, self.shape.island_cells - cell % self.shape.island_cells)
        return self._range()

    def _range(self, blocks=None):
        draw, shape = self._draw, self.shape
        is_hot = blocks is None and draw.random() < 0.4
        cell = draw.randrange(min(shape.cells, 32 * CELLS) if is_hot else shape.cells)
        if blocks is None and draw.random() < 0.5:
            count = draw.choice([1, 1, 2, 3, 5, 9, 70])
        else:
            cell, count = cell - cell % CELLS, CELLS * (blocks or draw.choice([1, 1, 1, 1, 2, 2, 4, 4, 16, 16, 64, draw.choice([1, 300])]))
        return cell, min(count, shape.island_cells - cell % shape.island_cells)

    async def _work(self):
        draw = self._draw
        while True:
            await asyncio.sleep(draw.expovariate(1 / self.habits.pause))
            if self._is_held:
                continue
            kind, lot = self.habits.kind, draw.random()
            if kind == "boot" and lot < 0.8:
                self._cursor += 1
                await self._read(random.Random(self._cursor).randrange(0, self.shape.cells - 8 * CELLS, CELLS), 8 * CELLS)
            elif kind == "reader" or lot < (0.4 if kind == "mixed" else 0.2):
                await self._read(*self._range_to_read())
            elif lot > 1 - self.habits.flushes:
                await self._change(wire.FLUSH)
            elif kind == "stream":
                cell = self._cursor
                count = min(draw.choice([64, 96, 128]) * CELLS, self.shape.island_cells - cell % self.shape.island_cells)
                self._cursor = (cell + count) % self.shape.cells
                await self._change(wire.WRITE, cell, count)
            elif draw.random() < 0.05:
                cell, _ = self._range(1)
                parts = [asyncio.create_task(self._change(wire.WRITE, cell + part, 1)) for part in range(CELLS)]
                try:
                    await asyncio.wait(parts)
                finally:
                    await _cancel(parts)
                await self._read(cell, CELLS)
            elif draw.random() < 0.1:
                cell, count = self._range()
                if draw.random() < 0.1 and cell + 600 < self.shape.cells and self.shape.extent(cell, 600)[1] < 1 << 32:
                    count = 600  # across islands, if the disk has several
                await self._change(draw.choice([wire.TRIM, wire.ZERO]), cell, count)
            else:
                await self._change(wire.WRITE, *self._range(draw.choice([8, 16, 64]) if kind == "heavy" and draw.random() < 0.8 else None))

    async def _wait(self, link, connection, answer):
        """Gives None if the request has to be repeated."""
        self._waiting += 1
        try:
            await asyncio.wait([answer, link.left], return_when=asyncio.FIRST_COMPLETED)
        finally:
            self._waiting -= 1
        if answer.done() and answer.result() and not _notice_revocation(connection, answer):
            self._heard = time.monotonic()
            return answer.result()
        await asyncio.sleep(0.05)

    async def _current_link(self):
        while not self._link:
            await self._ready.wait()
        return self._link

    async def _read(self, cell, count):
        link = await self._current_link()
        since = self._record.count
        connection = self._draw.choice(link.connections)
        answer = read(self._record, connection, link.host, self.disk, self.shape, cell, count, link.has_moved)
        result = await self._wait(link, connection, answer)
        if result and not result[0] and self.habits.kind == "reader":
            self.newest_answered = max(self.newest_answered, since)

    async def _change(self, command, cell=0, count=0, is_numbered=False):
        draw, record = self._draw, self._record
        await self._current_link()
        if any(cell < end and start < cell + count for start, end in self._writing.values()):
            return
        flags = wire.FUA if count and draw.random() < self.habits.flushes else 0
        flags |= wire.NO_HOLE if command == wire.ZERO and draw.random() < 0.3 else 0
        value = 0 if command != wire.WRITE or draw.random() < 0.02 else IMAGE - draw.randrange(200) if draw.random() < 0.12 else None
        value = None if is_numbered else value
        if count:
            number = record.add("write", disk=self.disk, cell=cell, count=count, value=value, fua=bool(flags & wire.FUA), command=command)
        else:
            number = record.add("flush", disk=self.disk)
        data = encode(self.disk, cell, [number if value is None else value] * count) if command == wire.WRITE else b""
        extent = self.shape.extent(cell, count) if count else (0, 0)
        self._writing[number], result = (cell, cell + count), None
        try:
            while not result:
                link = await self._current_link()
                if not link.attachment:
                    await asyncio.wait([link.left])
                    continue
                connection = next(link.in_turn) if count else draw.choice(link.connections)
                answer = connection.ask(command, *extent, data, flags)
                answer.add_done_callback(_noting_answer(record, number, link.host, connection, self._is_incoming(link)))
                result = await self._wait(link, connection, answer)
            if count and not result[0]:
                self.newest_answered = max(self.newest_answered, number)
                self._lately_written.append((cell, count))
            return number
        finally:
            del self._writing[number]
            if not result:
                record.add("abandoned", of=number)


def _is_usable(connection):
    return not connection.is_closed and not connection.is_revoked


def _notice_revocation(connection, answer):
    """EPERM is no error on a connection that the guest has left, or whose disk a rival may take. Anywhere else it is one."""
    is_revoked = connection.may_be_revoked and answer.result()[0] == wire.EPERM
    connection.is_revoked |= is_revoked
    return is_revoked


def _noting_answer(record, number, host, connection, incoming=False):
    sent = record.count

    def note(answer):
        if not answer.cancelled() and answer.result() and not _notice_revocation(connection, answer):
            record.add("answer", of=number, host=host, sent=sent, incoming=incoming, error=answer.result()[0])

    return note


def change(record, connection, host, disk, shape, command, offset, length):
    """Sends one trim of whole islands and what lies between them, or one write of an island. Only what touches an island is recorded."""
    first, end = (bisect.bisect_left(shape.starts, at // BLOCK) for at in [offset, offset + length])
    if first == end:
        return connection.ask(command, offset, length)
    cell, count = first * shape.island_cells, (end - first) * shape.island_cells
    if command == wire.WRITE:
        return write(record, connection, host, disk, shape, cell, count)
    number = record.add("write", disk=disk, cell=cell, count=count, value=0, fua=False, command=command)
    answer = connection.ask(command, offset, length)
    answer.add_done_callback(_noting_answer(record, number, host, connection))
    return answer


def write(record, connection, host, disk, shape, cell, count, is_given_up=False):
    number = record.add("write", disk=disk, cell=cell, count=count, value=None, fua=False, command=wire.WRITE)
    if is_given_up:
        record.add("abandoned", of=number)
    answer = connection.ask(wire.WRITE, *shape.extent(cell, count), encode(disk, cell, [number] * count))
    answer.add_done_callback(_noting_answer(record, number, host, connection))
    return answer


def stray_write(record, connection, host, disk, shape, cell, count):
    """From a copy of the VM that has no right to the disk. It must never be acknowledged, and never be seen."""
    number = record.add("stray", disk=disk, cell=cell, count=count, host=host)

    def note(answer):
        if not answer.cancelled() and answer.result() and not answer.result()[0]:
            record.add("stray-acknowledged", of=number, host=host)

    answer = connection.ask(wire.WRITE, *shape.extent(cell, count), encode(disk, cell, [number] * count))
    answer.add_done_callback(note)
    return answer


def read(record, connection, host, disk, shape, cell, count, moved=False):
    """Sends one read. Its answer is recorded whenever it comes, even if nobody waits for it any more."""
    number = record.add("read", disk=disk, cell=cell, count=count, host=host, moved=moved)

    def note(answer):
        if not answer.cancelled() and answer.result() and not _notice_revocation(connection, answer):
            error, data = answer.result()
            record.add("answer", of=number, error=error, got=None if error else decode(disk, cell, count, data))

    answer = connection.ask(wire.READ, *shape.extent(cell, count))
    answer.add_done_callback(note)
    return answer


async def _cancel(tasks):
    pending = set(tasks)
    while pending:  # `wait_for` can swallow a cancellation
        for task in pending:
            task.cancel()
        done, pending = await asyncio.wait(pending, timeout=0.2)
        for task in done:
            if not task.cancelled():
                task.result()
