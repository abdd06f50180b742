"""A small NBD client with simple replies. It raises OSError if the server hangs up, refuses or takes too long."""

import select
import socket
import struct
import time
from urllib.parse import parse_qs, urlsplit

from content import SECTOR, decode, encode, to_runs
from record import now

COMMANDS = {"read": 0, "write": 1, "flush": 3, "trim": 4, "zero": 6}
FLAG_FUA = 1
FIXED_NEWSTYLE, OPTION_GO, REPLY_ACK, REPLY_INFO = 1, 7, 1, 3
INFO_EXPORT = bytes(2)
REQUEST_MAGIC, REPLY_MAGIC = 0x25609513, 0x67446698
REPLY = struct.Struct(">IIQ")


class ExportRefused(OSError):
    pass


class Connection:
    def __init__(self, uri, export, timeout):
        """`uri` is one of lab.json's, of a host or of the stand-in array."""
        self.export = export
        parts = urlsplit(uri)
        is_local = parts.scheme == "nbd+unix"
        self._socket = socket.socket(socket.AF_UNIX if is_local else socket.AF_INET)
        self._socket.settimeout(timeout)
        try:
            self._socket.connect(parse_qs(parts.query)["socket"][0] if is_local else (parts.hostname, parts.port))
            self._negotiate(export.encode())
        except OSError:
            self.close()
            raise
        self._socket.setblocking(False)

    def close(self):
        self._socket.close()

    def read_bytes(self, offset, length, timeout):
        """Reads whole sectors, and returns them as they are."""
        request = {"op": "read", "sector": offset // SECTOR, "count": length // SECTOR, "bytes": None}
        self.exchange([request], timeout)
        if request["error"]:
            raise OSError(request["error"], "the read failed")
        return request["bytes"]

    def exchange(self, requests, timeout, give_up=lambda: False):
        """Sends all requests at once. Sets `sent` on each, and `done`, `error` and a read's `got` as it is answered."""
        outgoing = memoryview(b"".join(_encode_request(cookie, request) for cookie, request in enumerate(requests)))
        incoming, open_requests = bytearray(), dict(enumerate(requests))
        for request in requests:
            request["sent"] = now()
        deadline = time.monotonic() + timeout
        while open_requests:
            if give_up() or time.monotonic() > deadline:
                raise TimeoutError("no answer")
            readable, writable, _ = select.select([self._socket], [self._socket] if outgoing else [], [], 0.1)
            if readable:
                incoming += self._receive_some(1 << 20)
                _take_replies(incoming, open_requests)
            elif writable:
                outgoing = outgoing[self._socket.send(outgoing) :]

    def _negotiate(self, export):
        self._receive_exactly(18)
        option = struct.pack(">I", len(export)) + export + bytes(2)
        self._socket.sendall(struct.pack(">I8sII", FIXED_NEWSTYLE, b"IHAVEOPT", OPTION_GO, len(option)) + option)
        while True:
            _, _, reply, length = struct.unpack(">QIII", self._receive_exactly(20))
            message = self._receive_exactly(length)
            if reply == REPLY_ACK:
                return
            if reply != REPLY_INFO:
                raise ExportRefused(message.decode(errors="replace"))
            if message.startswith(INFO_EXPORT):
                self.size = int.from_bytes(message[2:10], "big")

    def _receive_some(self, most):
        data = self._socket.recv(most)
        if not data:
            raise ConnectionResetError("the server hung up")
        return data

    def _receive_exactly(self, length):
        data = b""
        while len(data) < length:
            data += self._receive_some(length - len(data))
        return data


def read_once(uri, export, sector, count, timeout):
    """Returns the runs of values that a new connection reads."""
    connection = Connection(uri, export, timeout)
    request = {"op": "read", "sector": sector, "count": count}
    try:
        connection.exchange([request], timeout)
    finally:
        connection.close()
    if request["error"]:
        raise OSError(request["error"], "the read failed")
    return request["got"]


def _encode_request(cookie, request):
    flags = FLAG_FUA if request.get("fua") else 0
    offset, length = request["sector"] * SECTOR, request["count"] * SECTOR
    header = struct.pack(">IHHQQI", REQUEST_MAGIC, flags, COMMANDS[request["op"]], cookie, offset, length)
    return header + encode(request["value"], request["count"]) if request["op"] == "write" else header


def _take_replies(incoming, open_requests):
    while len(incoming) >= REPLY.size:
        magic, error, cookie = REPLY.unpack_from(incoming)
        if magic != REPLY_MAGIC or cookie not in open_requests:
            raise ValueError("the server sent a reply to no request")
        request = open_requests[cookie]
        length = request["count"] * SECTOR if request["op"] == "read" and not error else 0
        if len(incoming) < REPLY.size + length:
            return
        request.update(done=now(), error=error)
        data = bytes(incoming[REPLY.size : REPLY.size + length])
        if "bytes" in request:
            request["bytes"] = data
        elif length:
            request["got"] = to_runs(decode(data))
        del incoming[: REPLY.size + length], open_requests[cookie]
