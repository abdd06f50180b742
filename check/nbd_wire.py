"""An NBD client that does nothing by itself: no retries, and no checks before it sends."""

import asyncio
import contextlib
import itertools
import struct

READ, WRITE, FLUSH, TRIM, ZERO = 0, 1, 3, 4, 6
FUA, NO_HOLE = 1, 2
OPTION_EXPORT_NAME, OPTION_GO, OPTION_STRUCTURED = 1, 7, 8
REQUEST, SIMPLE_REPLY = 0x25609513, 0x67446698
EPERM = 1
# As libnbd does, so that a host does not take this process for a relay whose reader may come back.
ASK_FOR_BLOCK_SIZE = struct.pack(">HH", 1, 3)


class Connection:
    """`ask` gives a future of (error, data), or of None if the connection ends first."""

    @classmethod
    async def open(cls, address, export, structured=False):
        """The address is a socket's path, or (host, port). Raises OSError."""
        if isinstance(address, str):
            reader, writer = await asyncio.open_unix_connection(address, limit=1 << 21)
        else:
            reader, writer = await asyncio.open_connection(*address, limit=1 << 21)
        connection = cls(reader, writer)
        try:
            await reader.readexactly(18)
            writer.write(struct.pack(">I", 3))
            if structured:
                await connection._option(OPTION_STRUCTURED, b"")
            await connection._option(OPTION_GO, struct.pack(">I", len(export)) + export.encode() + ASK_FOR_BLOCK_SIZE)
        except BaseException as error:
            writer.transport.abort()
            raise OSError("hung up in the handshake") if isinstance(error, EOFError) else error
        connection._receiver = asyncio.create_task(connection._receive())
        return connection

    def __init__(self, reader, writer):
        self._reader, self._writer, self._open, self._cookies = reader, writer, {}, itertools.count(1)
        self.is_closed = False
        self.may_be_revoked = self.is_revoked = False  # Its user sets these.

    def ask(self, command, offset=0, length=0, data=b"", flags=0):
        answer, cookie = asyncio.get_running_loop().create_future(), next(self._cookies)
        if self.is_closed or self._writer.is_closing():
            answer.set_result(None)
        else:
            self._open[cookie] = {"answer": answer, "offset": offset, "length": length if command == READ else 0, "chunks": [], "error": 0}
            self._writer.write(struct.pack(">IHHQQI", REQUEST, flags, command, cookie, offset, length) + data)
        return answer

    def send_bytes(self, data):
        self._writer.write(data)

    def close(self):
        self.is_closed = True
        self._writer.transport.abort()
        while self._open:
            self._answer(next(iter(self._open)), None)

    async def wait_closed(self):
        """After `close`, the socket stays open until the event loop runs."""
        with contextlib.suppress(OSError):
            await self._writer.wait_closed()

    def _answer(self, cookie, result):
        request = self._open.pop(cookie, None)
        if request and not request["answer"].done():
            request["answer"].set_result(result)

    async def _option(self, option, body):
        self._writer.write(b"IHAVEOPT" + struct.pack(">II", option, len(body)) + body)
        while True:
            _, _, kind, length = struct.unpack(">QIII", await self._reader.readexactly(20))
            text = await self._reader.readexactly(length)
            if kind >> 31:
                raise OSError(text.decode(errors="replace"))
            if kind == 1:
                return

    async def _receive(self):
        take = self._reader.readexactly
        try:
            while True:
                magic, word, cookie = struct.unpack(">IIQ", await take(16))
                request = self._open[cookie]
                if magic == SIMPLE_REPLY:
                    self._answer(cookie, (word, b"" if word else await take(request["length"])))
                    continue
                body = await take(struct.unpack(">I", await take(4))[0])
                kind, is_last = word & 0xFFFF, word >> 16 & 1
                if kind >> 15:
                    request["error"] = struct.unpack_from(">I", body)[0]
                elif kind:
                    data = body[8:] if kind == 1 else bytes(struct.unpack_from(">I", body, 8)[0])
                    request["chunks"].append((struct.unpack_from(">Q", body)[0] - request["offset"], data))
                if is_last:
                    whole = bytearray(b"\xee" * request["length"])  # what no chunk covers shows as wrong
                    for at, data in request["chunks"]:
                        whole[at : at + len(data)] = data
                    self._answer(cookie, (request["error"], bytes(whole)))
        except (OSError, EOFError, KeyError):
            self.close()
