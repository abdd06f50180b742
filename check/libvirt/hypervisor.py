"""A host of the lab with a libvirt of its own, and what its guest prints."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

PATIENCE_SECONDS = 90
ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "LC_ALL": "C"}


class Failed(Exception):
    pass


def expect(held: object, complaint: str) -> None:
    if not held:
        raise Failed(complaint)


def wait_until(what: str, has_happened: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not has_happened():
        expect(time.monotonic() < deadline, f"waited {PATIENCE_SECONDS} s until {what}")
        time.sleep(0.05)


class Command:
    def __init__(self, words: list[str]) -> None:
        self._line = " ".join(words)
        self._process = subprocess.Popen(
            words, env=ENVIRONMENT, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )

    def finish(self) -> tuple[bool, str]:
        try:
            output = self._process.communicate(timeout=PATIENCE_SECONDS)[0]
        except subprocess.TimeoutExpired:
            self._process.kill()
            raise Failed(f"`{self._line}` hangs") from None
        return self._process.returncode == 0, output.strip()

    def succeeds(self) -> str:
        succeeded, output = self.finish()
        expect(succeeded, f"`{self._line}` failed: {output}")
        return output

    def fails(self, reason: str = "") -> str:
        succeeded, output = self.finish()
        expect(
            not succeeded and reason in output, f"`{self._line}` should have failed with {reason!r}, and said: {output}"
        )
        return output


@dataclass
class Tick:
    longest_ms: int
    sweeps: list[int]


class Hypervisor:
    def __init__(self, name: str, address: str, network: str, root: Path, work: Path, programs: Path) -> None:
        self.name, self.address, self.folder = name, address, work / name
        self.socket = self.folder / "run" / "libvirt-sock"
        script, config = Path(__file__).with_name("boot-host"), work / "lab" / "config" / f"{name}.toml"
        namespaces = [
            "nsenter",
            f"--net={network}",
            "unshare",
            "--mount",
            "--uts",
            "--ipc",
            "--pid",
            "--fork",
            "--kill-child",
        ]
        self._boot = [*namespaces, *map(str, [script, root, work, self.folder, name, config, programs / "blockpool"])]
        self._outermost: subprocess.Popen[bytes] | None = None
        self._first = 0
        self.folder.mkdir()
        self._syslog, self._logged = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK), ""
        self._syslog.bind(str(self.folder / "syslog"))

    def boot(self) -> None:
        shutil.rmtree(self.folder / "run", ignore_errors=True)
        with open(self.folder / "boot.log", "a") as log:
            outermost = self._outermost = subprocess.Popen(self._boot, env=ENVIRONMENT, stdout=log, stderr=log)
        wait_until(f"{self.name} is up", lambda: outermost.poll() is not None or (self.folder / "run" / "up").exists())
        expect(outermost.poll() is None, f"{self.name} didn't boot")
        self._first = int(Path(f"/proc/{outermost.pid}/task/{outermost.pid}/children").read_text())

    def power_off(self) -> None:
        """All processes of a namespace end with its first."""
        if self._outermost and self._outermost.poll() is None:
            os.kill(self._first or self._outermost.pid, signal.SIGKILL)
            self._outermost.wait()
        self._first = 0

    def run(self, *words: object) -> Command:
        return Command(
            [
                "nsenter",
                f"--target={self._first}",
                "--mount",
                "--uts",
                "--ipc",
                "--net",
                "--pid",
                "--root",
                "--wd",
                *map(str, words),
            ]
        )

    def virsh(self, *words: object) -> Command:
        return self.run("virsh", "--quiet", "--connect", "qemu:///system", *words)

    def state(self, vm: str) -> str:
        return self.virsh("domstate", "--reason", vm).succeeds()

    def kill(self, pid_file: str) -> None:
        self.run("sh", "-c", 'kill -KILL "$(cat "$0")"', pid_file).succeeds()

    def syslog(self) -> str:
        with contextlib.suppress(BlockingIOError):
            while True:
                self._logged += self._syslog.recv(65536).decode(errors="replace") + "\n"
        return self._logged

    def ticks(self, *, is_stray: bool = False) -> list[Tick]:
        """All that the guest has reported while it ran here.

        A stray is a destination's copy whose source has run again. It reads the source's later writes, which its own
        memory knows nothing of.
        """
        path = self.folder / "run" / "console"
        text = path.read_text(errors="replace") if path.exists() else ""
        said = re.findall(r"WRONG.*\n" if is_stray else "WRONG.*", text)
        complaints = [line for line in said if not (is_stray and "other bytes than were written" in line)]
        expect(not complaints, f"the guest on {self.name} says {complaints[:2]}")
        lines = re.findall(r"^tick \d+ longest_ms (\d+) sweeps([ \d]*)\n", text, re.MULTILINE)
        return [Tick(int(longest), [int(count) for count in sweeps.split()]) for longest, sweeps in lines]
