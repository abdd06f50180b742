"""A guest, which records each request before it sends it and each answer after it has come. Everything here runs on one event loop.

It never has two writes to one cell open at once, so a cell's writes have an order. Other cells of that block are written meanwhile, through
up to three connections. Like QEMU it sends unanswered writes again when it reconnects. When it leaves a host it leaves its connections open.
"""

import asyncio
import bisect
import collections
import itertools
import time
from dataclasses import dataclass

import nbd_wire as wire
from content import BLOCK, CELLS, IMAGE, decode, encode


@dataclass
class Habits:
    kind: str = "mixed"  # or "heavy" (large writes anywhere), "stream" (in order of address) or "reader"
    pause: float = 0.02  # the mean time between two requests of each worker
    workers: int = 4
    moves: float = 0.15  # migrations a second
    crashes: float = 0.05  # restarts a second, with writes left unanswered for good
    patience: float = 5  # how long it bears silence before it tries another host. With None it stays, even if its host is gone
    flushes: float = 0.04  # the share of flushes among its requests


class Link:
    def __init__(self, host, connections, has_moved):
        self.host, self.connections, self.has_moved = host, connections, has_moved
        self.in_turn = itertools.cycle(connections)  # for writes, so that each soon has its first
        self.left = asyncio.get_running_loop().create_future()

    def close(self):
        for connection in self.connections:
            connection.close()


class Guest:
    def __init__(self, disk, shape, habits, host, sockets, record, draw):
        self.disk, self.shape, self.habits, self.host = disk, shape, habits, host
        self._sockets, self._record, self._draw = sockets, record, draw
        self.avoided = set()  # hosts that it doesn't move to
        self.newest_answered = 0  # the number of its newest write that was acknowledged, or of a reader's read
        self._link, self._former_host, self._ghosts, self._tasks, self._writing = None, None, [], [], {}
        self._lately_written = collections.deque(maxlen=300)
        self._cursor, self._heard, self._waiting, self._is_held = 0, time.monotonic(), 0, False
        self._program = None

    def share_disk_with(self, other):
        """To the hosts it is another program. The two never have writes to one cell open at once either."""
        self._program, self._writing, self._lately_written = wire.Program(), other._writing, other._lately_written

    @property
    def is_running(self):
        return bool(self._tasks)

    async def start(self):
        if not self._tasks:
            self._ready = asyncio.Event()
            self._workers = self._start_workers()
            self._tasks = [asyncio.create_task(self._keep_linked()), asyncio.create_task(self._look_back())]

    async def stop(self, grace=0):
        """Waits that long for open requests, and hangs up everywhere."""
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
            if any(connection.is_closed for connection in link.connections):
                self._leave()
            elif habits.patience and time.monotonic() - self._heard > habits.patience:
                self._leave(move=True)
            elif not self._is_held and draw.random() < habits.moves * 0.05:
                self._is_held = True
                for _ in range(100):
                    await asyncio.sleep(0.01 if self._waiting else 0)
                self._is_held = False
                self._leave(move=True)
            elif not self._is_held and draw.random() < habits.crashes * 0.05:
                await _cancel(self._workers)
                self._leave(move=draw.random() < 0.7)
                self._workers = self._start_workers()

    def _leave(self, move=False):
        if self._link:
            self._link.left.set_result(None)
            self._ghosts.append(self._link)
            self._link = None
            self._ready.clear()
        if move:
            others = [host for host in self._sockets if host != self.host and host not in self.avoided]
            self._former_host, self.host = self.host, self._draw.choice(others or [self.host])

    async def _connect(self):
        # An open connection to the same host is no ghost, but one more of this guest's.
        for ghost in [ghost for ghost in self._ghosts if ghost.host == self.host] + self._ghosts[:-4]:
            ghost.close()
        self._ghosts = [ghost for ghost in self._ghosts[-4:] if ghost.host != self.host]
        link = Link(self.host, [], self._former_host is not None)
        try:
            for _ in range(self._draw.choice([1, 1, 2, 3])):
                opening = wire.Connection.open(self._sockets[link.host], self.disk, self._draw.random() < 0.7, self._program)
                link.connections.append(await asyncio.wait_for(opening, self.habits.patience or 10))
            self._link, self._heard = link, time.monotonic()
            self._record.add("connected", disk=self.disk, host=link.host, connections=len(link.connections))
            self._ready.set()
        except (OSError, asyncio.TimeoutError):
            self._leave(move=bool(self.habits.patience))
            await asyncio.sleep(0.2)
        finally:
            if self._link is not link:
                link.close()

    async def _look_back(self):
        """The disk is also read through the host that the guest has left, on a connection from before if one is still open."""
        while True:
            await asyncio.sleep(0.1)
            host = self._former_host
            if not host or not self._link or not self.habits.patience:
                continue
            old = [connection for link in self._ghosts if link.host == host for connection in link.connections if not connection.is_closed]
            try:
                connection = old[0] if old else await asyncio.wait_for(wire.Connection.open(self._sockets[host], self.disk, program=self._program), 2)
            except (OSError, asyncio.TimeoutError):
                await asyncio.sleep(0.5)
                continue
            try:
                while host == self._former_host and self.habits.patience and not connection.is_closed:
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
            if kind == "reader" or lot < (0.4 if kind == "mixed" else 0.2):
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

    async def _wait(self, link, answer):
        self._waiting += 1
        try:
            await asyncio.wait([answer, link.left], return_when=asyncio.FIRST_COMPLETED)
        finally:
            self._waiting -= 1
        if answer.done() and answer.result():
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
        answer = read(self._record, self._draw.choice(link.connections), link.host, self.disk, self.shape, cell, count, link.has_moved)
        result = await self._wait(link, answer)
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
                answer = (next(link.in_turn) if count else draw.choice(link.connections)).ask(command, *extent, data, flags)
                answer.add_done_callback(_noting_answer(record, number, link.host))
                result = await self._wait(link, answer)
            if count and not result[0]:
                self.newest_answered = max(self.newest_answered, number)
                self._lately_written.append((cell, count))
            return number
        finally:
            del self._writing[number]
            if not result:
                record.add("abandoned", of=number)


def _noting_answer(record, number, host):
    sent = record.count

    def note(answer):
        if not answer.cancelled() and answer.result():
            record.add("answer", of=number, host=host, sent=sent, error=answer.result()[0])

    return note


def change(record, connection, host, disk, shape, command, offset, length):
    """Sends one trim of whole islands and what lies between them, or one write of an island. Only what touches an island is recorded."""
    first, end = (bisect.bisect_left(shape.starts, at // BLOCK) for at in [offset, offset + length])
    if first == end:
        return connection.ask(command, offset, length)
    cell, count, is_write = first * shape.island_cells, (end - first) * shape.island_cells, command == wire.WRITE
    number = record.add("write", disk=disk, cell=cell, count=count, value=None if is_write else 0, fua=False, command=command)
    answer = connection.ask(command, offset, length, encode(disk, cell, [number] * count) if is_write else b"")
    answer.add_done_callback(_noting_answer(record, number, host))
    return answer


def read(record, connection, host, disk, shape, cell, count, moved=False):
    """Sends one read. Its answer is recorded whenever it comes, even if nobody waits for it any more."""
    number = record.add("read", disk=disk, cell=cell, count=count, host=host, moved=moved)

    def note(answer):
        if not answer.cancelled() and answer.result():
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
