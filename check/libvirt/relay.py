"""Passes virsh's connection on to the destination's libvirt, and loses the reply to a migration's last step."""

import contextlib
import socket
import struct
import threading
from collections.abc import Iterator
from pathlib import Path

REMOTE_PROGRAM, MIGRATE_FINISH3_PARAMS = 0x20008086, 306


@contextlib.contextmanager
def losing_the_finish_reply(path: Path, libvirt: Path) -> Iterator[threading.Event]:
    """The event is set when the reply has been lost."""
    is_lost = threading.Event()

    def forward(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)

    def serve() -> None:
        with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as server:
            server.connect(str(libvirt))
            threading.Thread(target=forward, args=(client, server), daemon=True).start()
            replies = server.makefile("rb")
            while header := replies.read(16):
                length, program, _, procedure = struct.unpack(">IIII", header)
                if (program, procedure) == (REMOTE_PROGRAM, MIGRATE_FINISH3_PARAMS):
                    is_lost.set()
                    break
                client.sendall(header + replies.read(length - len(header)))
            for end in client, server:
                end.shutdown(socket.SHUT_RDWR)

    with socket.create_server(str(path), family=socket.AF_UNIX) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield is_lost
    path.unlink()
