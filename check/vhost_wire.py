"""A VM with a vhost-user-blk disk: QEMU's messages and a Linux guest's rings, written from the two specifications.

It is asked as an NBD connection is. But like QEMU it keeps its rings when the daemon hangs up, calls again, and repeats
nothing itself. So the next daemon has to find the open requests in the rings.
"""

import asyncio
import collections
import contextlib
import errno
import itertools
import mmap
import os
import socket
import struct
import threading
from collections.abc import Callable
from dataclasses import dataclass, field

import nbd_wire as nbd

GET_FEATURES, SET_FEATURES, SET_OWNER, SET_MEM_TABLE = 1, 2, 3, 5
SET_NUM, SET_ADDRESSES, SET_BASE, GET_BASE, SET_KICK, SET_CALL = range(8, 14)
GET_PROTOCOL_FEATURES, SET_PROTOCOL_FEATURES, SET_ENABLED = 15, 16, 18
# FLUSH, MQ, DISCARD, WRITE_ZEROES, INDIRECT_DESC, EVENT_IDX, PROTOCOL_FEATURES and VERSION_1
FEATURES = sum(1 << bit for bit in [9, 12, 13, 14, 28, 29, 30, 32])
KINDS = {nbd.READ: 0, nbd.WRITE: 1, nbd.FLUSH: 4, nbd.TRIM: 11, nbd.ZERO: 13}
NEXT, WRITABLE, INDIRECT = 1, 2, 4

SECTOR, PAGE, CHUNK, MOST_ZEROED = 512, 4096, 64 << 10, 1 << 30
RING_SIZE, MOST_RINGS, CHUNKS = 64, 3, 1024
RING_BYTES = (3 + RING_SIZE) * PAGE  # Its three parts, and a page for each request's table, header and status.
MEMORY_BYTES = MOST_RINGS * RING_BYTES + CHUNKS * CHUNK
HEADER_AT, STATUS_AT = PAGE - 64, PAGE - 1
QEMUS_ADDRESS = 0x7F00_0000_0000
POISON = b"\xee" * CHUNK

Result = tuple[int, bytes] | None


@dataclass
class Request:
    answer: asyncio.Future[Result]
    header: bytes
    data: bytes = b""
    read_bytes: int = 0
    chunks: list[tuple[int, int]] = field(default_factory=list)  # (address, length)


class Ring:
    def __init__(self, memory: mmap.mmap, index: int) -> None:
        self.index, self.descriptors = index, index * RING_BYTES
        self.available, self.used = self.descriptors + PAGE, self.descriptors + 2 * PAGE
        # Through this view each index is one store.
        self._words = memoryview(memory).cast("H")
        self.kick, self.call = (os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC) for _ in range(2))
        self.open: dict[int, Request] = {}
        self.free = list(range(RING_SIZE))  # The last to end is used first, so a request that is done twice does harm.
        self._offered = self._seen = 0

    def page_of(self, head: int) -> int:
        return self.descriptors + (3 + head) * PAGE

    def used_index(self) -> int:
        return self._words[self.used // 2 + 1]

    def offer(self, head: int) -> None:
        before, self._offered = self._offered, (self._offered + 1) & 0xFFFF
        self._words[self.available // 2 + 2 + before % RING_SIZE] = head
        self._words[self.available // 2 + 1] = self._offered
        _fence()
        if self._words[self.used // 2 + 2 + 4 * RING_SIZE] == before:
            os.eventfd_write(self.kick, 1)

    def next_ended(self) -> int | None:
        if self.used_index() == self._seen:
            self._words[self.available // 2 + 2 + RING_SIZE] = self._seen
            _fence()
            if self.used_index() == self._seen:
                return None
        head = self._words[self.used // 2 + 2 + 4 * (self._seen % RING_SIZE)]
        self._seen = (self._seen + 1) & 0xFFFF
        return head

    def close(self) -> None:
        self._words.release()
        os.close(self.kick)
        os.close(self.call)


def _fence() -> None:
    with threading.Lock():
        pass


class Device:
    """`ask` gives a future of (error, data), or of None if the device is closed first."""

    @classmethod
    async def open(cls, path: str, rings: int, reconnects: bool, note: Callable[[str, bool], object]) -> "Device":
        """`note` is told of events, and whether each is allowed. Raises OSError."""
        device = cls(path, rings, note)
        try:
            await device._connect()
        except BaseException:
            device.close()
            raise
        device._keeper = asyncio.create_task(device._keep_connected(reconnects))
        return device

    def __init__(self, path: str, rings: int, note: Callable[[str, bool], object]) -> None:
        self._path, self._note, self._loop = path, note, asyncio.get_running_loop()
        self._file = os.memfd_create("guest")
        os.ftruncate(self._file, MEMORY_BYTES)
        self._memory = mmap.mmap(self._file, MEMORY_BYTES)
        self._rings = [Ring(self._memory, index) for index in range(rings)]
        self._in_turn = itertools.cycle(self._rings)
        self._free_chunks = list(range(MOST_RINGS * RING_BYTES, MEMORY_BYTES, CHUNK))
        self._backlog: collections.deque[Request] = collections.deque()
        self._socket: socket.socket | None = None
        self._keeper: asyncio.Task[None] | None = None
        self._steps: set[asyncio.Task[Result]] = set()
        self._is_running = self.is_closed = False
        self.may_be_revoked = self.is_revoked = False  # Its user sets these.
        for ring in self._rings:
            self._loop.add_reader(ring.call, self._interrupt, ring)

    def ask(
        self, command: int, offset: int = 0, length: int = 0, data: bytes = b"", flags: int = 0
    ) -> asyncio.Future[Result]:
        """As under Linux, a long trim goes in parts, and FUA is a flush after the write."""
        if command in (nbd.TRIM, nbd.ZERO):
            may_unmap = command == nbd.ZERO and not flags & nbd.NO_HOLE
            starts = range(offset, offset + length, MOST_ZEROED)
            parts = [(at // SECTOR, min(MOST_ZEROED, offset + length - at) // SECTOR) for at in starts]
            steps = [(command, 0, struct.pack("<QII", *part, may_unmap), 0) for part in parts]
        else:
            steps = [(command, offset, data, length * (command == nbd.READ))]
        steps += [(nbd.FLUSH, 0, b"", 0)] * bool(flags & nbd.FUA)
        first = self._submit(*steps[0])

        async def in_order() -> Result:
            result = await first
            for step in steps[1:]:
                if result and not result[0]:
                    result = await self._submit(*step)
            return result

        if len(steps) == 1:
            return first
        task = asyncio.create_task(in_order())
        self._steps.add(task)
        task.add_done_callback(self._steps.discard)
        return task

    async def migrate(self, path: str, limit: float) -> bool:
        """Takes its memory to another socket. That fails unless the rings stop in time, or have no daemon."""
        if not self._keeper or self._socket and not self._is_running:
            return False
        self._keeper.cancel()
        await asyncio.wait([self._keeper])
        self._keeper = None
        try:
            with contextlib.suppress(ConnectionError):
                async with asyncio.timeout(limit):
                    await self._stop_rings()
        except TimeoutError:
            return False
        if self.is_closed:
            return False
        self._hang_up()
        self._note("migrations of rings with open requests" if self._open() else "migrations of rings", True)
        self._path, self._keeper = path, asyncio.create_task(self._keep_connected(True))
        return True

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            if self._keeper:
                self._keeper.cancel()
            self._hang_up()
            for request in [*self._backlog, *self._open()]:
                _settle(request, None)
            for ring in self._rings:
                self._loop.remove_reader(ring.call)
                ring.close()
            self._memory.close()
            os.close(self._file)

    # The guest

    def _open(self) -> list[Request]:
        return [request for ring in self._rings for request in ring.open.values()]

    def _submit(self, command: int, offset: int, data: bytes, read_bytes: int) -> asyncio.Future[Result]:
        header = struct.pack("<IIQ", KINDS[command], 0, offset // SECTOR)
        request = Request(self._loop.create_future(), header, data, read_bytes)
        if self.is_closed:
            _settle(request, None)
        else:
            self._backlog.append(request)
            self._offer_backlog()
        return request.answer

    def _offer_backlog(self) -> None:
        while self._backlog and any(ring.free for ring in self._rings):
            request = self._backlog[0]
            length = request.read_bytes or len(request.data)
            if length > len(self._free_chunks) * CHUNK:
                return
            request.chunks = [(self._free_chunks.pop(), min(CHUNK, length - at)) for at in range(0, length, CHUNK)]
            self._offer(next(ring for ring in self._in_turn if ring.free), self._backlog.popleft())

    def _offer(self, ring: Ring, request: Request) -> None:
        head, memory = ring.free.pop(), self._memory
        page, ring.open[head] = ring.page_of(head), request
        memory[page + HEADER_AT : page + HEADER_AT + 16] = request.header
        memory[page + STATUS_AT] = POISON[0]
        for number, (address, length) in enumerate(request.chunks):
            memory[address : address + length] = request.data[number * CHUNK :][:length] or POISON[:length]
        buffers = [(*chunk, NEXT | WRITABLE * bool(request.read_bytes)) for chunk in request.chunks]
        buffers = [(page + HEADER_AT, 16, NEXT), *buffers, (page + STATUS_AT, 1, WRITABLE)]
        for number, buffer in enumerate(buffers):
            struct.pack_into("<QIHH", memory, page + 16 * number, *buffer, number + 1)
        struct.pack_into("<QIHH", memory, ring.descriptors + 16 * head, page, 16 * len(buffers), INDIRECT, 0)
        ring.offer(head)

    def _interrupt(self, ring: Ring) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(ring.call)
        self._collect(ring)
        self._offer_backlog()

    def _collect(self, ring: Ring) -> None:
        while (head := ring.next_ended()) is not None:
            request, status = ring.open.pop(head, None), self._memory[ring.page_of(head % RING_SIZE) + STATUS_AT]
            if not request or status > 2:
                self._note(f"{self._path} has ended request {head}, which is not open or has no status", False)
            if request:
                data = b"".join(self._memory[at : at + length] for at, length in request.chunks if request.read_bytes)
                # virtio has one error for all. Where the token may have ended, it is taken to mean that.
                _settle(request, (status and (nbd.EPERM if self.may_be_revoked else errno.EIO), data))
                for address, length in request.chunks:
                    self._memory[address : address + length] = POISON[:length]
                    self._free_chunks.append(address)
                ring.free.append(head)

    # QEMU

    async def _keep_connected(self, reconnects: bool) -> None:
        while True:
            with contextlib.suppress(OSError):
                if not self._socket:
                    had_requests = bool(self._open())
                    await self._connect()
                    self._note("rings resumed with open requests" if had_requests else "rings resumed", True)
                await self._receive(1)
                self._note(f"{self._path} has spoken unasked", False)
            self._hang_up()
            if not reconnects:
                return self.close()
            await asyncio.sleep(0.2)

    async def _connect(self) -> None:
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.setblocking(False)
        self._socket.connect(self._path)
        (offered,) = struct.unpack("<Q", await self._request(GET_FEATURES))
        await self._request(GET_PROTOCOL_FEATURES)
        self._send(SET_PROTOCOL_FEATURES, struct.pack("<Q", 1))  # several rings
        self._send(SET_OWNER)
        self._send(SET_FEATURES, struct.pack("<Q", offered & FEATURES))
        self._send(SET_MEM_TABLE, struct.pack("<5Q", 1, 0, MEMORY_BYTES, QEMUS_ADDRESS, 0), self._file)
        for ring in self._rings:
            addresses = (QEMUS_ADDRESS + address for address in [ring.descriptors, ring.used, ring.available])
            self._send(SET_NUM, struct.pack("<II", ring.index, RING_SIZE))
            self._send(SET_BASE, struct.pack("<II", ring.index, ring.used_index()))
            self._send(SET_ADDRESSES, struct.pack("<II4Q", ring.index, 0, *addresses, 0))
            self._send(SET_KICK, struct.pack("<Q", ring.index), ring.kick)
            self._send(SET_CALL, struct.pack("<Q", ring.index), ring.call)
            self._send(SET_ENABLED, struct.pack("<II", ring.index, 1))
            os.eventfd_write(ring.kick, 1)
        await self._request(GET_FEATURES)
        self._is_running = True

    async def _stop_rings(self) -> None:
        for ring in self._rings if self._socket else []:
            _, base = struct.unpack("<II", await self._request(GET_BASE, struct.pack("<II", ring.index, 0)))
            if not self.is_closed and base != ring.used_index():
                self._note(f"{self._path} has stopped a ring at {base}, and has ended {ring.used_index()}", False)

    def _send(self, kind: int, body: bytes = b"", *files: int) -> None:
        if not self._socket:
            raise ConnectionError("hung up")
        message = struct.pack("<III", kind, 1, len(body)) + body
        socket.send_fds(self._socket, [message], files) if files else self._socket.sendall(message)

    async def _request(self, kind: int, body: bytes = b"") -> bytes:
        self._send(kind, body)
        return await self._receive(struct.unpack("<III", await self._receive(12))[2])

    async def _receive(self, length: int) -> bytes:
        data = b""
        while len(data) < length:
            if not self._socket or not (more := await self._loop.sock_recv(self._socket, length - len(data))):
                raise ConnectionError("hung up")
            data += more
        return data

    def _hang_up(self) -> None:
        if self._socket:
            self._loop.remove_reader(self._socket)
            self._socket.close()
        self._socket, self._is_running = None, False


def _settle(request: Request, result: Result) -> None:
    if not request.answer.done():
        request.answer.set_result(result)
