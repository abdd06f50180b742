"""size.py SOCKET EXPORT write|read BLOCKS COUNT DEPTH: a guest whose BLOCKS blocks are scattered over 64 GiB.

It writes them all, or reads COUNT of them at random and checks them, with DEPTH requests open.
A block is its number, and zeros.
"""

import random
import socket
import struct
import sys

path, export, mode = sys.argv[1:4]
blocks, count, depth = map(int, sys.argv[4:7])
is_write = mode == "write"
link = socket.socket(socket.AF_UNIX)
link.settimeout(60)
link.connect(path)
take = link.makefile("rb").read
take(18)
body = struct.pack(">I", len(export)) + export.encode() + struct.pack(">HH", 1, 3)
link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 7, len(body)) + body)
kind = 0
while kind != 1:
    kind, length = struct.unpack(">12xII", take(20))
    text = take(length)
    if kind >> 31:
        sys.exit(repr(text))


def content(number: int) -> bytes:
    return struct.pack("<Q", number + 1).ljust(4096, b"\0")


def request(number: int) -> bytes:
    header = struct.pack(">IHHQQI", 0x25609513, 0, is_write, number, number * 0x9E3779B1 % (1 << 24) * 4096, 4096)
    return header + content(number) if is_write else header


numbers = range(blocks) if is_write else random.choices(range(blocks), k=count)
for first in range(0, len(numbers), depth):
    some = numbers[first : first + depth]
    link.sendall(b"".join(map(request, some)))
    for _ in some:
        error, number = struct.unpack(">4xIQ", take(16))
        if error or not is_write and take(4096) != content(number):
            sys.exit(f"block {number} has error {error}, or wrong bytes")
link.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))
