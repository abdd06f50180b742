"""Guests that read at random, and check what they get.

`make FILE MIB` writes a disk in which each block of 4 KiB names its own address.
`read SECONDS DEPTH URI...` runs one guest for each URI, with so many reads of 4 KiB open. It prints how many reads were
answered, how many failed, how many were wrong, and the longest wait in whole seconds.
A read that is open 20 s after the end counts with its wait so far.
`count SECONDS FILE URI...` writes the time to the first block of each disk twice a second,
and adds it to the file once all have answered.
`boot URI` reads the same 8 MiB of scattered blocks each time.
`hum SECONDS RATE URI` reads the first ten blocks again and again, so many a second.
"""

import os
import random
import selectors
import socket
import struct
import sys
import time
import urllib.parse
from collections.abc import Iterable, Iterator

BLOCK = 4096
BOOT_BLOCKS = 2048
GRACE_SECONDS = int(os.environ.get("GRACE", 20))


def block(number: int) -> bytes:
    return struct.pack("<4sI", b"disk", number + 1) * (BLOCK // 8)


class Guest:
    def __init__(self, uri: str) -> None:
        parts = urllib.parse.urlparse(uri)
        name = urllib.parse.unquote(parts.path[1:]).encode()
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(urllib.parse.parse_qs(parts.query)["socket"][0])
        self.exactly(18)
        go = struct.pack(">I", len(name)) + name + struct.pack(">HH", 1, 3)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 7, len(go)) + go)
        while True:
            _, _, kind, length = struct.unpack(">QIII", self.exactly(20))
            body = self.exactly(length)
            if kind == 1:
                break
            if kind >> 31:
                sys.exit(f"the handshake is refused: {body!r}")
            if body[:2] == b"\0\0":
                self.blocks = struct.unpack(">Q", body[2:10])[0] // BLOCK
        self.open: dict[int, tuple[int, float]] = {}
        self.cookie, self.unread = 0, b""

    def exactly(self, length: int) -> bytes:
        return self.socket.recv(length, socket.MSG_WAITALL) if length else b""

    def ask(self, numbers: Iterable[int]) -> None:
        requests = b""
        for number in numbers:
            self.cookie += 1
            self.open[self.cookie] = (number, time.monotonic())
            requests += struct.pack(">IHHQQI", 0x25609513, 0, 0, self.cookie, number * BLOCK, BLOCK)
        self.socket.sendall(requests)

    def answers(self) -> Iterator[tuple[int, float, bytes | None]]:
        """Gives each answer's block number, its wait, and its data or None."""
        more = self.socket.recv(1 << 18)
        if not more:
            sys.exit("the daemon has hung up")
        self.unread += more
        at = 0
        while len(self.unread) >= at + 16:
            _, error, cookie = struct.unpack_from(">IIQ", self.unread, at)
            end = at + 16 + (0 if error else BLOCK)
            if len(self.unread) < end:
                break
            number, since = self.open.pop(cookie)
            yield number, time.monotonic() - since, None if error else self.unread[at + 16 : end]
            at = end
        self.unread = self.unread[at:]

    def leave(self) -> None:
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))


def read(seconds: float, depth: int, uris: list[str]) -> None:
    guests, selector = [Guest(uri) for uri in uris], selectors.DefaultSelector()
    end = time.monotonic() + seconds
    answered = failed = wrong = 0
    longest = 0.0
    for guest in guests:
        selector.register(guest.socket, selectors.EVENT_READ, guest)
        guest.ask(random.randrange(guest.blocks) for _ in range(depth))
    while any(guest.open for guest in guests) and time.monotonic() < end + GRACE_SECONDS:
        for key, _ in selector.select(0.2):
            guest = key.data
            for number, wait, data in guest.answers():
                answered, longest = answered + 1, max(longest, wait)
                failed += data is None
                wrong += data is not None and data != block(number)
            if time.monotonic() < end:
                guest.ask(random.randrange(guest.blocks) for _ in range(depth - len(guest.open)))
    waits = [time.monotonic() - since for guest in guests for _, since in guest.open.values()]
    print(answered, failed, wrong, int(max([longest, *waits])), len(waits))
    for guest in guests:
        guest.leave()


def count(seconds: float, file: str, uris: list[str]) -> None:
    guests, end = [Guest(uri) for uri in uris], time.monotonic() + seconds
    while time.monotonic() < end:
        for guest in guests:
            guest.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, 0, BLOCK) + b"%-4096d" % time.time())
            if guest.exactly(16)[4:8] != bytes(4):
                sys.exit("a write has failed")
        with open(file, "a") as answered:
            print(int(time.time()), file=answered)
        time.sleep(0.5)


def boot(uri: str) -> None:
    guest = Guest(uri)
    numbers = random.Random(1).sample(range(guest.blocks), BOOT_BLOCKS)
    for first in range(0, len(numbers), 8):
        guest.ask(numbers[first : first + 8])
        while guest.open:
            if any(data is None for _, _, data in list(guest.answers())):
                sys.exit("a read has failed")
    guest.leave()


def hum(seconds: float, rate: int, uri: str) -> None:
    guest, began = Guest(uri), time.monotonic()
    while time.monotonic() < began + seconds:
        guest.ask(range(10))
        while guest.open:
            list(guest.answers())
        time.sleep(max(0, began + guest.cookie / rate - time.monotonic()))
    guest.leave()


if __name__ == "__main__":
    if sys.argv[1] == "make":
        with open(sys.argv[2], "wb") as file:
            file.writelines(map(block, range(int(sys.argv[3]) << 8)))
    elif sys.argv[1] == "read":
        read(float(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
    elif sys.argv[1] == "count":
        count(float(sys.argv[2]), sys.argv[3], sys.argv[4:])
    elif sys.argv[1] == "boot":
        boot(sys.argv[2])
    elif sys.argv[1] == "hum":
        hum(float(sys.argv[2]), int(sys.argv[3]), sys.argv[4])
