"""A process that reads an image in bursts, fast enough to fill a host's driver: `neighbour.py EXPORT FILE SOCKET...`.

It compares each answer with the file, and ends only at a wrong one.
All neighbours go by the clock, and so strike the same host.
"""

import contextlib
import random
import socket
import struct
import sys
import time
from pathlib import Path

import nbd_wire as wire

TURN_SECONDS, BURST_SECONDS = 0.4, 0.2
DEPTH = 4096  # Small reads, so that they and their answers fit the socket, and the host never waits for this process.


def burst(export: str, content: bytes, address: str, reads: list[tuple[int, int]], until: float) -> None:
    requests = b"".join(
        struct.pack(">IHHQQI", wire.REQUEST, 0, wire.READ, cookie, *read) for cookie, read in enumerate(reads)
    )
    expected = {
        struct.pack(">IIQ", wire.SIMPLE_REPLY, 0, cookie): content[offset : offset + length]
        for cookie, (offset, length) in enumerate(reads)
    }
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb", 1 << 18) as answers:

        def take(length: int) -> bytes:
            if len(data := answers.read(length)) < length:
                raise OSError("hung up")
            return data

        connection.settimeout(1)
        connection.connect(address)
        take(18)
        connection.sendall(
            struct.pack(">I8sII", 3, b"IHAVEOPT", wire.OPTION_EXPORT_NAME, len(export)) + export.encode()
        )
        take(10)
        while time.monotonic() < until:
            connection.sendall(requests)
            owed = expected.copy()
            while owed:
                header = take(16)
                if (data := owed.pop(header, None)) is None or take(len(data)) != data:
                    sys.exit(f"a wrong answer from {address}: {header.hex()}")


def main(export: str, file: str, *addresses: str) -> None:
    content = Path(file).read_bytes()
    while True:
        reads = [(random.randrange(len(content) - 16), 16) for _ in range(DEPTH)]
        turn = int(time.monotonic() / TURN_SECONDS) + 1
        time.sleep(max(0, turn * TURN_SECONDS - time.monotonic()))
        with contextlib.suppress(OSError):
            burst(export, content, addresses[turn % len(addresses)], reads, turn * TURN_SECONDS + BURST_SECONDS)


if __name__ == "__main__":
    main(*sys.argv[1:])
