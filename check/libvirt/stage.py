"""A lab of three hypervisors, and one VM with a raw disk and a qcow2 overlay."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

from hypervisor import Command, Hypervisor, expect, wait_until

VM = "007 vm"
DOMAIN = """<domain type='qemu'><name>{name}</name><uuid>{uuid}</uuid><memory unit='MiB'>160</memory><vcpu>1</vcpu>
  <os><type arch='x86_64' machine='pc'>hvm</type><kernel>{work}/vmlinuz</kernel><initrd>{work}/initrd.img</initrd>
    <cmdline>console=ttyS0 quiet rdinit=/start</cmdline></os>
  <features><acpi/></features>
  <devices>{devices}<memballoon model='none'/><controller type='usb' model='none'/></devices>
</domain>"""
CONSOLE = "<serial type='file'><source path='/run/libvirt/console' append='on'/></serial>"
START = """#!/bin/sh
mount -t devtmpfs dev /dev
for module in /modules/*.ko; do insmod "$module" 2>/dev/null; done
exec /guest
"""


class Stage:
    def __init__(self, programs: Path, cache: Path, work: Path) -> None:
        self.work, self._programs, self._cache = work, programs, cache
        self.hosts: list[Hypervisor] = []
        self.disks = ["raw", "overlay"]
        self._place = 0

    @property
    def here(self) -> Hypervisor:
        """Where the VM runs."""
        return self.hosts[self._place]

    @property
    def there(self) -> Hypervisor:
        """Where it goes next."""
        return self.hosts[(self._place + 1) % len(self.hosts)]

    def set_up(self) -> None:
        self._build_guest()
        self.lab(
            "up",
            "--hosts",
            "3",
            "--memory",
            "256MiB",
            "--backend",
            "files",
            "--namespaces",
            "--programs",
            self._programs,
        )
        manifest = json.loads((self.work / "lab" / "lab.json").read_text())
        for host in manifest["hosts"]:
            network = "/run/netns/" + manifest["namespace"].removesuffix("hub") + host["name"]
            self.hosts.append(
                Hypervisor(
                    host["name"],
                    host["address"].split(":")[0],
                    network,
                    self._cache / "root",
                    self.work,
                    self._programs,
                )
            )
            self.hosts[-1].boot()
        (self.work / "gold").write_bytes(os.urandom(16 << 20))
        self.blockpool("image", "import", "gold", self.work / "gold")
        self.blockpool("disk", "clone", "raw", "--from", "gold")
        self.blockpool("disk", "create", "overlay", "--size", "32MiB")
        pinned_name = json.loads(self.blockpool("image", "list", "--json"))[0]["pinned_name"]
        devices = self.blockpool("libvirt", "xml", "raw") + self.blockpool(
            "libvirt", "xml", "overlay", "--target", "vdb", "--backing", "gold"
        )
        backing = f"nbd+unix:///{pinned_name}?socket=/run/blockpool/nbd.sock"
        self.blockpool(
            "disk", "run", "overlay", "--", "qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", backing, "{}"
        )
        self.write_domain(VM, devices + CONSOLE)
        for host in self.hosts:
            self.define(host)

    def tear_down(self) -> None:
        for host in self.hosts:
            host.power_off()
        if (self.work / "lab" / "lab.json").exists():
            self.lab("down")

    def write_domain(self, name: str, devices: str) -> Path:
        path = self.work / f"{name}.xml"
        path.write_text(DOMAIN.format(name=name, uuid=uuid.uuid4(), work=self.work, devices=devices))
        return path

    def define(self, host: Hypervisor) -> None:
        host.virsh("define", self.work / f"{VM}.xml").succeeds()

    def change_domain(self, change: Callable[[str], str]) -> None:
        path = self.work / f"{VM}.xml"
        path.write_text(change(path.read_text()))
        for host in self.hosts:
            self.define(host)

    def lab(self, verb: str, *words: object) -> None:
        Command([str(word) for word in [self._programs / "blockpool-lab", verb, self.work / "lab", *words]]).succeeds()

    def pid_of(self, node: str) -> int:
        return int(json.loads((self.work / "lab" / "run" / f"{node}.json").read_text())["pid"])

    @contextlib.contextmanager
    def paused(self, node: str) -> Iterator[None]:
        pid = self.pid_of(node)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def blockpool(self, *words: object) -> str:
        return self.here.run("blockpool", *words).succeeds()

    def attachments(self) -> dict[str, list[tuple[str, str]]]:
        rows = json.loads(self.blockpool("disk", "list", "--json"))
        return {
            row["name"]: [(it["state"], it["host"]) for it in row["attachments"]] for row in rows if row["attachments"]
        }

    def migration(self, *options: object, socket: Path | None = None) -> Command:
        destination = f"qemu+unix:///system?socket={socket or self.there.socket}"
        return self.here.virsh(
            "migrate", "--live", *options, "--migrateuri", f"tcp://{self.there.address}", VM, destination
        )

    def slow_migration(self) -> Command:
        """Returns while it is under way. It takes minutes, unless its speed is raised."""
        self.here.virsh("migrate-setspeed", VM, 1).succeeds()
        migration = self.migration()
        wait_until(
            "memory is being sent",
            lambda: re.search(r"Memory processed: +[1-9]", self.here.virsh("domjobinfo", VM).succeeds()),
        )
        return migration

    def full_speed(self) -> None:
        self.here.virsh("migrate-setspeed", VM, 10000).succeeds()

    def migrate(self) -> int:
        """Returns the milliseconds of the guest's longest write on arrival."""
        seen = len(self.there.ticks())
        self.migration().succeeds()
        self.move()
        self.assert_works()
        return max(tick.longest_ms for tick in self.here.ticks()[seen:])

    def move(self) -> None:
        self._place = self.hosts.index(self.there)

    def assert_works(self) -> None:
        """The guest reads all of each disk once more, and only its host is attached."""
        seen = len(self.here.ticks())

        def has_swept() -> bool:
            ticks = [tick for tick in self.here.ticks()[seen:] if len(tick.sweeps) == len(self.disks)]
            return bool(ticks) and all(
                now > first + 1 for first, now in zip(ticks[0].sweeps, ticks[-1].sweeps, strict=True)
            )

        wait_until(f"the guest on {self.here.name} has read its disks through", has_swept)

    def assert_attached_here(self) -> None:
        expected = {disk: [("current", self.here.name)] for disk in self.disks}
        wait_until(f"only {self.here.name} is attached", lambda: self.attachments() == expected)

    def assert_detached(self) -> None:
        expect(not (left := self.attachments()), f"attachments are left: {left}")

    def _build_guest(self) -> None:
        """The kernel unpacks a second archive over the first."""
        folder = self.work / "initrd"
        folder.mkdir()
        subprocess.run(
            ["cc", "-O2", "-static", "-pthread", "-o", folder / "guest", Path(__file__).with_name("guest.c")],
            check=True,
        )
        (folder / "start").write_text(START)
        (folder / "start").chmod(0o755)
        archive = subprocess.run(
            ["cpio", "--quiet", "-o", "-H", "newc"],
            input=b"guest\nstart\n",
            cwd=folder,
            check=True,
            capture_output=True,
        ).stdout
        (self.work / "initrd.img").write_bytes((self._cache / "guest" / "initrd.img").read_bytes() + archive)
        shutil.copy(self._cache / "guest" / "vmlinuz", self.work)
