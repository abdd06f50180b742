"""overload.py's lab, with an array that is a small real file system."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterable
from typing import Any

from overload import MiB, Site, each, give_up


def sh(line: str) -> bool:
    return subprocess.run(line, shell=True, capture_output=True).returncode == 0


class Small(Site):
    def __init__(self, array_mib: int, *options: object) -> None:
        super().__init__("--backend", "files", *options)
        self.V = self.L + "/volumes"
        self.hosts = [f"host-{h}" for h in range(self.n)]
        for host in self.hosts:
            self.lab("power-off", host)
        make = f"mkfs.ext4 -q -m 0 -b 4096 -i 16384 -J size=8 ext4 {array_mib}M && mount -o loop ext4 {self.V}"
        if not sh(f"cd {self.W} && mv {self.V} former && mkdir {self.V} && {make} && cp -a former/. {self.V}"):
            give_up("no ext4")
        each(lambda host: self.lab("restart", host, "--kill"), self.hosts)

    def down(self) -> None:
        if self.g:
            self.g.kill()
        self.lab("down")
        sh(f"umount -l {self.L}/volumes")
        super().down()

    def free(self) -> float:
        room = os.statvfs(self.V)
        return room.f_bavail * room.f_frsize / MiB

    def reserve(self) -> float:
        total = 0
        for file in os.scandir(self.V + "/.blockpool/reserve"):
            with contextlib.suppress(OSError):
                total += file.stat().st_size
        return total / MiB

    def room(self) -> str:
        return f"{self.free():.1f} MiB free, reserve {self.reserve():.1f} MiB"

    def await_reserve(self) -> None:
        if not until(40, lambda: os.path.exists(self.V + "/.blockpool/reserve/large.kept")):
            give_up("no large reserve")

    def leave(self, mib: float) -> None:
        """Other data takes all but so much, once."""
        sh(f"sync -f {self.V}; fallocate -l {int((self.free() - mib) * MiB)} {self.V}/.others")

    def make_room(self) -> None:
        os.remove(self.V + "/.others")


def until(seconds: float, holds: Callable[[], object]) -> bool:
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.3)
    return True


def io(site: Site, host: int, export: str, *commands: str, limit: float = 10, ro: bool = False) -> str:
    """qemu-io. Says ok, error or hung."""
    words = ["qemu-io", "-f", "raw", "-t", "unsafe", *(["-r"] if ro else [])]
    words += [word for command in commands for word in ("-c", command)]
    words.append(f"nbd+unix:///{export}?socket={site.L}/sockets/host-{host}.sock")
    try:
        done = subprocess.run(words, capture_output=True, text=True, timeout=limit)
    except subprocess.TimeoutExpired:
        return "hung"
    return "error" if done.returncode or "failed" in done.stdout else "ok"


def compare(site: Site, ids: Iterable[int]) -> dict[int, Any]:
    """Every byte of each disk's export against what its guest was told."""
    wrong, path = {}, f"{site.W}/export"
    for i in ids:
        code, _, err, _ = site.bp("disk", "export", f"d{i}", path)
        if bad := err if code else site.tell("file", i, path):
            wrong[i] = bad
        if not code:
            os.remove(path)
    return wrong
