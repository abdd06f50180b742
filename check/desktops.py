"""Episodes for sets of desktops, rehearsals, and the commands that only look."""

import asyncio
import concurrent.futures
import contextlib
import hashlib
import json
import os
import re
import shutil
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import nbd_wire as wire
import promises as P
from content import IMAGE, Shape, decode, encode
from episodes import (
    ANY,
    MIB,
    _contest,
    _crash,
    _delays,
    _kill_soon,
    _lose_etcd,
    _must_have_content,
    _recover,
    _restart_holders,
    episode,
)
from lab import SceneFailed
from rig import Rig
from vhost_wire import Device

SHAPE = Shape.whole(1)  # One read, so that equal content gives equal runs.
RUNNING, OFF = ["staff-0001", "pool-0001", "pool-0002"], ["staff-0002", "staff-0003", "pool-0003"]
SCRATCH, CLAIMED = "pool-0004", "pool-0005"
Runs = list[list[Any]]


class Sets:
    """`staff` is persistent. Of `pool`, two desktops run, one has auto-reset off, and two are there to be reset."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.images: dict[str, Runs] = {}
        rig.up(memory_mib=64)
        rig.image("gold", SHAPE)
        rig.lab.operate("desktops", "create", "staff", "--image", "gold", "--count", "3", "--persistent")
        rig.lab.operate("desktops", "create", "pool", "--image", "gold", "--count", "5")
        rig.lab.operate("disk", "auto-reset", "pool-0003", "off")
        for disk in [*RUNNING, *OFF, SCRATCH, CLAIMED]:
            rig.shapes[disk] = SHAPE
            rig.record.add("disk", disk=disk, cells=SHAPE.cells, clone=True)
        for disk in RUNNING + OFF:
            rig.locate(disk)
            rig.disks.append(disk)
            rig.guest(disk, pause=0.05)
        self.images["gold"] = self.content("gold")
        rig.boot(1)
        rig.stop_guests(OFF)
        for disk in OFF:
            rig.detach(disk)

    def content(self, disk: str) -> Runs:
        runs: Runs = _must_have_content(self.rig, P.PUSH, disk, disk)
        return runs

    def new_image(self) -> str:
        name, value = f"v{len(self.images)}", IMAGE - 1000 * len(self.images)
        (self.rig.folder / name).write_bytes(encode(name, 0, [value] * SHAPE.cells))
        self.rig.must_run([P.RECOVERS], "image", "import", name, str(self.rig.folder / name))
        self.images[name] = [[value, SHAPE.cells]]
        return name

    def use(self, disk: str) -> None:
        """Its history begins again, with whatever it has now."""
        with self.rig.client(disk, self.rig.draw.choice(self.rig.lab.hosts)) as client:
            self.rig.record.add("reverted", disk=disk, to=self.content(disk))
            client.must_write([P.RECOVERS], self.rig.draw.randrange(8))
        self.rig.detach(disk)

    def expect(self, image: str, after: str) -> None:
        for disk in [SCRATCH, CLAIMED]:
            self.rig.observe([P.PUSH], self.content(disk) == self.images[image], f"{disk} is not {image} after {after}")

    def listed(self) -> dict[str, Any]:
        self.rig.must_run([P.RECOVERS], "desktops", "list")
        output = self.rig.lab.attempt("desktops", "list", "--json")[1]
        return {row["name"]: row for row in json.loads(output.splitlines()[0])}

    def check_the_kept(self) -> None:
        missing = {*RUNNING, *OFF, SCRATCH, CLAIMED} - set(self.rig.listing_with(RUNNING[0]))
        self.rig.observe([P.SET_SIZE], not missing, f"{missing} are gone")
        self.rig.must_read([P.PERSISTENT])


@contextlib.contextmanager
def _pinned_readers(rig: Rig, disk: str, content: Runs) -> Iterator[None]:
    """When the block ends, each has to get that content or none."""
    host, (offset, length) = rig.draw.choice(rig.lab.hosts), SHAPE.extent(0, SHAPE.cells)
    uri, path = (rig.lab.attempt("disk", "uri", disk, "--host", host, *more)[1] for more in [[], ["--vhost-user"]])
    if not (pinned := re.search(rf"{disk}/@\w+", uri)):
        raise SceneFailed(uri)
    device = rig.call(asyncio.wait_for(Device.open(path, 1, True, rig.manager.note_of_rings), 60))

    async def read(limit: float) -> Runs | None:
        answers, _ = await asyncio.wait([device.ask(wire.READ, offset, length)], timeout=limit)
        results = [result for answer in answers if (result := answer.result()) and not result[0]]
        return decode(disk, 0, SHAPE.cells, results[0][1]) if results else None

    async def close() -> None:
        device.close()

    rig.observe([P.PINNED], rig.call(read(60)) == content, f"{path} doesn't give what {disk} has")
    yield
    for got in [rig.call(read(2)), rig.content(disk, export=pinned[0], limit=5)]:
        rig.observe([P.PINNED], got in (None, content), f"{pinned[0]} has come to mean other content")
    rig.call(close())


def _fight_over(sets: Sets) -> None:
    rig, image = sets.rig, sets.new_image()
    sets.use(SCRATCH)
    before, is_claimed = sets.content(SCRATCH), threading.Event()

    def claim() -> None:
        rig.must_run([P.RECOVERS], "disk", "auto-reset", CLAIMED, "off")
        sets.use(CLAIMED)
        is_claimed.set()

    pushes = [f"push pool --image {image}", f"push staff --image {image}"]
    others = ["rollback pool", "rollback staff", "resize pool --count 8", "resize pool --count 5"]
    refused = ["resize staff --count 1", "resize pool --count 1", "delete staff", "delete pool"]
    lines = [*pushes, *rig.draw.sample(others, 2), *rig.draw.sample(refused, 2)]
    with _pinned_readers(rig, SCRATCH, before):
        succeeded = _contest(rig, [["desktops", *line.split()] for line in lines], claim)
        rig.observe([P.SET_SIZE], not any(succeeded[-2:]), f"one of {lines[-2:]} has succeeded")
        sets.check_the_kept()
        _restart_holders(rig, rig.draw.choice([SCRATCH, *RUNNING]))
        sets.check_the_kept()
        is_whole = sets.content(SCRATCH) in [before, *sets.images.values()]
        rig.observe([P.PUSH, P.RESET], is_whole, f"{SCRATCH} is neither as it was nor an image")
    if is_claimed.is_set():
        rig.must_read([P.PERSISTENT], [CLAIMED])
        rig.must_run([P.RECOVERS], "disk", "auto-reset", CLAIMED, "on")


@episode(ANY)
def desktop_sets(rig: Rig) -> None:
    """Pushes, rollbacks, resizes and deletes race, are killed and are suspended. Hosts crash, and etcd is lost."""
    sets = Sets(rig)
    rig.put_on_trial(P.PERSISTENT)
    for _ in range(3):
        _fight_over(sets)
        first, second = sets.new_image(), sets.new_image()
        for image in [first, second]:
            _kill_soon(rig, "desktops", "push", "pool", "--image", image)
            rig.must_run([P.PUSH, P.INTERRUPTED], "desktops", "push", "pool", "--image", image)
            sets.expect(image, "a push")
        sets.use(SCRATCH)
        _kill_soon(rig, "desktops", "rollback", "pool")
        for _ in range(2):
            rig.must_run([P.PUSH, P.INTERRUPTED], "desktops", "rollback", "pool")
            sets.expect(first, "a rollback")
    for count in ["9", "5"]:
        _kill_soon(rig, "desktops", "resize", "pool", "--count", count)
        rig.must_run([P.SET_SIZE, P.INTERRUPTED], "desktops", "resize", "pool", "--count", count)
        disks = [disk for disk in rig.listing_with(SCRATCH) if disk.startswith("pool")]
        rig.observe([P.SET_SIZE], len(disks) == int(count), f"a set of {count} has {disks}")

    def summary() -> dict[str, list[Any]]:
        return {name: [row[key] for key in ["image", "persistent", "disks"]] for name, row in sets.listed().items()}

    def push_again() -> None:
        rig.observe([P.SETS_KEPT], (now := summary()) == before, f"the sets were {before}, and are {now}")
        rig.must_run([P.SETS_KEPT], "desktops", "push", "staff", "--image", sets.new_image())
        sets.check_the_kept()

    before = summary()
    rig.hold_still()
    _recover(rig, P.ETCD_ALONE, _lose_etcd(rig, P.ETCD_ALONE), then=push_again)


def _digests(folder: Path) -> dict[Path, bytes]:
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}


@episode(ANY)
def onlookers(rig: Rig) -> None:
    """Reports, listings and dry runs go on without a pause while hosts crash. They also run while no host does."""
    sets, lab, is_over = Sets(rig), rig.lab, threading.Event()
    rig.must_run([P.RECOVERS], "desktops", "push", "pool", "--image", sets.new_image())
    sets.use(SCRATCH)
    lines = ["report", f"report --html {rig.folder}/report.html", "df --all", "top --once", "upgrade status"]
    lines += [f"disk show {disk}" for disk in [RUNNING[0], OFF[0], SCRATCH]]
    dry = ["push pool --image gold", "rollback pool", "resize pool --count 3", "create new --image gold --count 2"]
    lines += [f"desktops {line} --dry-run" for line in dry]

    def look(line: str) -> None:
        output = lab.attempt(*line.split())[1]
        rig.observe([P.ONLY_LOOKS], "panicked" not in output, f"`{line}`: {output}")

    def keep_looking() -> None:
        while not is_over.is_set():
            for line in lines:
                look(line)

    rig.put_on_trial(P.ONLY_LOOKS)
    with concurrent.futures.ThreadPoolExecutor(1) as operator:
        looking = operator.submit(keep_looking)
        try:
            for _ in range(3):
                victims = rig.draw.sample(rig.holders(rig.draw.choice(RUNNING)), rig.replicas)
                _crash(rig, victims)
                output = lab.attempt("report")[1]
                rig.observe([P.ONLY_LOOKS], all(host in output for host in victims), f"{victims} are down: {output}")
                with _delays(rig, 2, sorted(lab.should_run)):
                    time.sleep(rig.draw.uniform(2, 5))
                lab.start(*victims)
                rig.settle()
        finally:
            is_over.set()
        looking.result()
    for line in lines:
        rig.must_run([P.ONLY_LOOKS], *line.split())
    with rig.frozen(), concurrent.futures.ThreadPoolExecutor(len(lines)) as operators:
        time.sleep(2)
        rig.stop_guests(grace=0)
        time.sleep(6)  # The detaches have given up.
        before = _digests(lab.volumes)
        list(operators.map(look, lines))
        changed = {path for path, _ in before.items() ^ _digests(lab.volumes).items()}
        rig.observe([P.ONLY_LOOKS], not changed, f"{changed} have changed")
    rig.observe([P.ONLY_LOOKS], sorted(sets.listed()) == ["pool", "staff"], "a dry run has made a set")
    sets.check_the_kept()
    rig.must_read([P.ONLY_LOOKS], [SCRATCH])
    rig.start_guests()
    rig.finish()


def _boot_sector() -> bytes:
    """Through the BIOS it reads 32 KiB and writes them over the next 32 KiB, 200 times."""
    start, read, write, advance = "31c0 8ed8 b9c800", "be407c b442 cd13", "be407c b80043 cd13", "8306487c40"
    code = bytes.fromhex(f"{start} {read} {advance} {write} {advance} e2e5 f4 ebfd")
    return (code.ljust(0x40, b"\0") + struct.pack("<HHHHQ", 16, 64, 0, 0x1000, 0)).ljust(510, b"\0") + b"\x55\xaa"


@episode(ANY)
def rehearsals(rig: Rig) -> None:
    """An image whose guest overwrites its disk is rehearsed beside others. That is killed, and hosts crash."""
    if not shutil.which("qemu-system-x86_64"):
        raise SceneFailed("qemu-system-x86_64 is missing")
    lab, scratch, content = rig.lab, rig.folder / "scratch", _boot_sector() + rig.draw.randbytes(16 * MIB - 512)
    rig.up(memory_mib=64)
    rig.usual_disks(pause=0.1)
    (rig.folder / "bootable").write_bytes(content)
    lab.operate("image", "import", "bootable", rig.folder / "bootable")
    rig.boot(0)
    scratch.mkdir()
    os.environ["TMPDIR"] = str(scratch)
    words = "image rehearse bootable --memory 64M --cpus 1 --idle 3s -- -machine accel=tcg".split()
    rig.put_on_trial(P.REHEARSAL)

    def clients() -> int:
        succeeded, output = lab.attempt("image", "list", "--json")
        rows = json.loads(output.splitlines()[0]) if succeeded else []
        return next((row["clients"] or 0 for row in rows if row["name"] == "bootable"), 0)

    lab.kill_when(clients, *words)
    rig.insist([P.REHEARSAL], "the VM to end", clients, 30)
    with concurrent.futures.ThreadPoolExecutor(1) as operator:
        operator.submit(lab.attempt, *words)
        time.sleep(rig.draw.uniform(0.5, 3))
        victims = rig.draw.sample(lab.hosts, rig.replicas)
        _crash(rig, victims)
        lab.start(*victims)
    rig.settle()
    rig.must_run([P.REHEARSAL], *words)
    rig.insist([P.REHEARSAL], "the VM to end", clients, 30)
    left = [*scratch.iterdir(), *set(rig.listing_with("blank")) - set(rig.disks)]
    rig.observe([P.REHEARSAL], not left, f"rehearsals have left {left}")
    for host in lab.hosts:
        got = rig.ask("bootable", host, [(wire.READ, at, MIB) for at in range(0, len(content), MIB)])
        rig.observe([P.REHEARSAL, P.IMAGE], got and b"".join(got) == content, f"through {host} the image has changed")
    rig.observe([P.REHEARSAL, P.IMAGE], (lab.volumes / "bootable").read_bytes() == content, "its volume has changed")
    rig.finish()
