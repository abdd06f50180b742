"""The episodes. Each gets a lab of its own, and accepts every safe behaviour: where a disk may wait or refuse, only wrong data counts."""

import asyncio
import collections
import concurrent.futures
import contextlib
import glob
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import nbd_wire as wire
import promises as P
import strangers as outsiders
from content import BLOCK, CELLS, Shape, blocks_written_by, encode, image_value
from guest import read, stray_write
from lab import SceneFailed
from proxmox import migrate_around
from rig import DISKS, Rig, Stuck, copy

ANY, FILES, MOUNT, SLOW = ["stand-in", "files", "mount"], ["files", "mount"], ["mount"], ["stand-in", "mount"]
MIB = 1 << 20
EPISODES = {}


def episode(backends: list[str]) -> Callable[[Callable[[Rig], None]], Callable[[Rig], None]]:
    def register(play):
        EPISODES[play.__name__] = (play, backends)
        return play

    return register


# Faults that may only cost time


@contextlib.contextmanager
def _delays(rig, count, hosts):
    lab, draw = rig.lab, rig.draw
    kinds = ["pause", "cut", "one-way cut", "cut from etcd", "pause etcd", "kill etcd"]
    kinds += {"stand-in": ["pause the array", "crash the array"], "mount": ["hang", "crash the array"], "files": []}[lab.backend]
    with contextlib.ExitStack() as faults:
        for kind, host in zip(sorted(draw.sample(kinds, count), key=lambda kind: kind != "crash the array"), draw.choices(hosts, k=count)):
            if kind in ("pause", "pause etcd", "pause the array"):
                faults.enter_context(lab.paused(host if kind == "pause" else "array" if "array" in kind else lab.etcd[0]))
            elif kind in ("cut", "cut from etcd"):
                faults.enter_context(lab.cut(host, lab.etcd if "etcd" in kind else None))
            elif kind == "one-way cut":
                faults.enter_context(lab.cut(host, draw.sample([node for node in lab.addresses if node != host], 2), one_way=True))
            elif kind == "kill etcd":
                lab.kill(lab.etcd[0])
                faults.callback(lab.start, lab.etcd[0])
            elif kind == "hang":
                faults.enter_context(lab.mount_fault(draw.choice(["hang", "late-writes"]), host))
            else:
                rig.crash_array()
            time.sleep(draw.uniform(0, 1))
        yield


@episode(ANY)
def proxmox(rig):
    """A VM migrates by the calls of Proxmox's plug-in, while hosts, etcd and the array are delayed."""
    rig.up()
    asyncio.run(migrate_around(rig, lambda: _delays(rig, 2, rig.lab.hosts), rounds=6))


def _crash(rig, hosts):
    for host in hosts:
        (rig.lab.kill if rig.lab.backend != "stand-in" and rig.draw.random() < 0.3 else rig.lab.power_off)(host)


@episode(ANY)
def delays(rig):
    """Up to three pauses, cuts, hangs and restarts of etcd or the array at once."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.ONLY_TIME)
    for _ in range(4):
        with _delays(rig, rig.draw.randint(1, 3), rig.lab.hosts):
            time.sleep(rig.draw.uniform(2, 8))
        rig.settle()
        rig.must_drain([P.DRAINED], [rig.draw.choice(rig.disks)])
    rig.finish()


@episode(ANY)
def crashes(rig):
    """N holders of a disk crash and come back empty, among other faults."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.SURVIVES, P.ONLY_TIME)
    for _ in range(4):
        victims = rig.draw.sample(rig.holders(rig.draw.choice(rig.disks)), rig.replicas)
        with _delays(rig, rig.draw.randint(0, 2), [host for host in rig.lab.hosts if host not in victims]):
            for victim in victims:
                _crash(rig, [victim])
                time.sleep(rig.draw.uniform(0, 3))
        rig.lab.start(*victims)
        rig.settle([P.RECOVERS, P.SURVIVES])
    rig.finish()


@episode(ANY)
def owner_away(rig):
    """An owner is cut off or paused until its guests have written elsewhere. It has their old requests, and is asked for more reads."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.ONLY_TIME)
    for fault in [rig.lab.cut, rig.lab.paused, rig.lab.cut]:
        rig.hold_still()
        host = rig.holders(rig.draw.choice(rig.disks))[0]
        rig.avoid(host)
        with fault(host):
            rig.set_habits(patience=1.5, crashes=rig.draw.choice([0, 0.3]))
            rig.await_guests([P.FAILOVER], seconds=30)
            time.sleep(3)
        rig.avoid()
    rig.finish()


@episode(ANY)
def too_few_peers(rig):
    """N hosts are cut off from the others, but not from etcd or the array."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    for _ in range(3):
        rig.hold_still()
        few = rig.holders(rig.draw.choice(rig.disks))[: rig.replicas]
        with contextlib.ExitStack() as cuts:
            for host in few:
                cuts.enter_context(rig.lab.cut(host, [other for other in rig.lab.hosts if other not in few]))
            time.sleep(0.2)
            rig.record.add("too-few-peers", hosts=few)
            for _ in range(3):  # Its guests wait by now, so new ones try.
                there = [name for name in rig.disks if rig.guests[name].host in few]
                rig.stop_guests(there, grace=0)
                rig.start_guests(there)
                time.sleep(2.5)
            rig.record.add("too-few-peers", hosts=[])
    rig.finish()


@episode(ANY)
def too_few_hosts(rig):
    """One of N + 1 hosts crashes. Disks that were written until just before have to be read on, its own too. Other guests go on trying to write."""
    rig.up(spare_hosts=0)
    rig.usual_disks()
    rig.boot()
    lab, readers = rig.lab, ["blank", "clone", "gold"]
    rig.hold_still()
    dead = rig.holders(rig.draw.choice(["blank", "clone"]))[0]
    rig.stop_guests(readers)  # A read may wait for a write to its block.
    rig.set_habits(readers, kind="reader")
    rig.start_guests(readers)
    rig.put_on_trial(P.GOES_ON)
    rig.avoid(dead)
    lab.power_off(dead)
    rig.record.add("too-few-peers", hosts=sorted(lab.should_run))
    rig.set_habits(patience=3)
    time.sleep(5)
    with contextlib.suppress(Stuck):
        rig.await_guests([P.GOES_ON], readers, seconds=30)
        rig.must_read([P.GOES_ON], readers)
    rig.record.add("too-few-peers", hosts=[])
    lab.start(dead)
    rig.avoid()
    rig.set_habits(["blank", "clone"], kind="mixed")
    rig.finish()


def _overload(rig, **more):
    """More is written than the array takes, to hosts of 16 MiB."""
    rig.up(iops=250, **more)
    rig.image("gold", Shape.whole(16))
    for name, origin in [("clone", "gold"), ("blank", Shape.whole(16)), ("tiny", Shape.whole(6)), ("other", Shape.whole(16))]:
        rig.disk(name, origin, host=rig.lab.hosts[len(rig.disks) // 2], kind="heavy", pause=0.01, moves=0.02, crashes=0.02, patience=8)
    rig.boot(0)
    if rig.lab.backend == "stand-in":
        rig.stop_watching()  # It would take most of the array's ops.


def _await_full_buffers(rig):
    for _ in range(60):
        if any(row["throttled"] for row in rig.lab.listing().values()):
            return rig.figure("faults with writers held back")
        time.sleep(0.5)
    raise SceneFailed("the buffers didn't fill")


@episode(SLOW)
def full_buffers(rig):
    """With full buffers an owner dies, and then the host that recovers its disk. With N = 1 that may be one crash too many."""
    _overload(rig)
    lab = rig.lab
    rig.put_on_trial(P.SURVIVES, P.FULL_BUFFERS)
    for _ in range(2):
        _await_full_buffers(rig)
        disk = rig.draw.choice(rig.disks)
        first, *peers = rig.holders(disk)
        since = rig.record.count
        _crash(rig, [first])
        if rig.draw.random() < 0.5:
            lab.start(first)
        for _ in range(300):
            second = rig.row(disk)["owner"]
            if second not in (None, first):
                break
            time.sleep(0.05)
        is_within_n = rig.replicas > 1 or rig.draw.random() < 0.5
        if is_within_n and rig.replicas == 1:
            rig.settle([P.RECOVERS, P.SURVIVES])
        time.sleep(rig.draw.uniform(0, 0.5))
        second = second if second in lab.should_run else peers[0]
        _crash(rig, [second])
        time.sleep(rig.draw.uniform(0, 3))
        lab.start(first, second)
        if not is_within_n:
            _reopen_those_that_wait(rig, since)
        rig.settle([P.RECOVERS, P.SURVIVES])
    rig.finish()


def _reopen_those_that_wait(rig, since):
    """A disk that doesn't wait has to have every write."""
    if waiting := rig.waiting_disks():
        rig.stop_guests(waiting, grace=0)
        rig.reopen(waiting, since)
        rig.start_guests(waiting)


def _terminate(rig, hosts):
    rig.lab.should_run -= set(hosts)
    rig.record.add("fault", what="SIGTERM", nodes=hosts)
    for host in hosts:
        rig.lab.signal(host, signal.SIGTERM, with_writer=False)
    return hosts


def _restart_as_they_end(rig, leaving):
    def attempt():
        for host in [host for host in leaving if not rig.lab.pid(host)]:
            leaving.remove(host)
            rig.lab.start(host)
        return leaving

    if leaving:
        rig.insist([P.ORDERLY], "daemons to end after SIGTERM", attempt)


@episode(SLOW)
def orderly(rig):
    """With full buffers, more than N hosts get SIGTERM at the same moment, and then one is evacuated."""
    _overload(rig)
    lab = rig.lab
    rig.put_on_trial(P.ORDERLY, P.ONLY_TIME)
    _await_full_buffers(rig)
    _restart_as_they_end(rig, _terminate(rig, rig.holders(rig.draw.choice(rig.disks))))
    rig.settle([P.RECOVERS, P.ORDERLY])
    host = rig.holders(rig.draw.choice(rig.disks))[0]
    lab.should_run.discard(host)
    rig.must_run([P.ORDERLY], "evacuate", host, "--disconnect")
    lab.power_off(host, rig.draw.choice(sorted(lab.should_run)))
    time.sleep(3)
    lab.start(*lab.hosts)
    rig.finish()


@episode(ANY)
def switches(rig):
    """Write-through and durable flush go on and off while guests write and move, and then the site loses power."""
    rig.up()
    rig.usual_disks(flushes=0.1)
    rig.boot()
    for turn in range(14):
        disk, switch = rig.draw.choice(rig.disks), rig.draw.choice(["write-through", "write-through", "durable-flush"])
        with _delays(rig, int(turn % 5 == 4), rig.lab.hosts):
            time.sleep(0.5)
        rig.switch(disk, switch, rig.draw.random() < 0.65)
        time.sleep(rig.draw.uniform(0, 1))
        rig.look(disk)
    _power_cut(rig)
    rig.finish()


# The array in trouble


@episode(SLOW)
def array_down(rig):
    """The array hangs, and later it is gone. Guests whose disks are wholly cached have to go on, and their buffers have room."""
    rig.up(memory_mib=256)
    lab = rig.lab
    rig.image("gold", Shape.whole(4))
    for name, origin in [("blank", Shape.whole(4)), ("clone", "gold"), ("other", "gold")]:
        rig.disk(name, origin, pause=0.1, moves=0, crashes=0, patience=None)
    rig.boot()
    rig.put_on_trial(P.GOES_ON)

    @contextlib.contextmanager
    def killed():
        lab.kill("array")
        yield
        lab.start("array")
        rig.record.add("array-crashed")

    for fault in [lab.paused("array"), killed()] if lab.backend == "stand-in" else [lab.mount_fault("hang"), lab.mount_fault("fail")]:
        for disk in rig.disks * 2:
            rig.read_disk(disk, rig.guests[disk].host)
        with rig.not_watching(), fault, contextlib.suppress(Stuck):
            time.sleep(10)
            rig.await_guests([P.GOES_ON], seconds=15)
            for disk in rig.disks:
                rig.observe([P.GOES_ON], rig.read_disk(disk, rig.guests[disk].host, limit=15), f"{disk} was cached, and can't be read without the array")
        rig.settle()
    rig.finish()


@episode(MOUNT)
def full_array(rig):
    """The array is full until the buffers are, and meanwhile an owner dies."""
    rig.up()
    rig.usual_disks(pause=0.01, patience=8)
    rig.boot()
    rig.put_on_trial(P.FULL_ARRAY, P.FULL_BUFFERS, P.SURVIVES)
    for _ in range(2):
        victims = rig.holders(rig.draw.choice(rig.disks))[: rig.replicas]
        with rig.lab.mount_fault("full"):
            _await_full_buffers(rig)
            _crash(rig, victims)
            time.sleep(rig.draw.uniform(2, 6))
            rig.lab.start(*victims, wait=False)
            rig.drain(limit=5)
        rig.lab.start(*victims)
        rig.settle([P.RECOVERS, P.FULL_ARRAY])
    rig.finish()


@episode(MOUNT)
def failing_array(rig):
    """Mounts, home volumes and folders fail, hang and vanish. Meanwhile disks move, and in every other turn an owner dies."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    lab, draw = rig.lab, rig.draw
    rig.put_on_trial(P.FAILING_ARRAY)
    for turn in range(4):
        disk = draw.choice(rig.disks)
        fault, owner = draw.choice(["fail", "fail", "vanish", "hang"]), rig.holders(disk)[0]
        host, volume = draw.choice([(None, None), (owner, None), *((None, scope) for scope in rig.scopes(disk))])
        with rig.errors_allowed(), lab.mount_fault(fault, host, volume):
            time.sleep(draw.uniform(2, 5))
            if turn % 2:
                _crash(rig, [owner])
            if rig.drain([disk], limit=4):
                rig.look(disk)
        lab.start(*lab.hosts)
        rig.settle([P.RECOVERS, P.FAILING_ARRAY])
    rig.finish()


@episode(ANY)
def medley(rig):
    """Whatever may overlap does: N crashes, SIGTERM, delays, broken mounts, switches and drains, in a lab whose sizes are drawn too."""
    lab, draw = rig.lab, rig.draw
    rig.up(draw.choice([1, 2]), draw.choice([16, 16, 64]), draw.choice([600, 2000, 20000]), settings=[f'redo.interval="{draw.choice([1, 5])}s"'])
    rig.usual_disks(moves=draw.choice([0.05, 0.3, 1]), patience=draw.choice([2, 6]))
    rig.set_habits([draw.choice(rig.disks)], kind="heavy")
    if lab.backend == "stand-in":
        rig.disk("through", Shape.whole(4), "write-through")
    rig.boot()
    rig.put_on_trial(P.ONLY_TIME, P.SURVIVES)
    for _ in range(4):
        disk = draw.choice(rig.disks)
        holders, leaving = rig.holders(disk), []
        steps = ["crash"] * draw.randint(0, rig.replicas) + draw.choices(["delay", "delay", "mount", "mount", "SIGTERM", "switch", "drain"], k=3)
        with contextlib.ExitStack() as faults:
            for step in draw.sample(steps, len(steps)):
                host = draw.choice([host for host in holders * 2 + lab.hosts if host in lab.should_run] or lab.hosts)
                if step == "crash":
                    _crash(rig, [host])
                elif step == "SIGTERM" and host in lab.should_run:
                    leaving += _terminate(rig, [host])
                elif step == "mount" and lab.backend == "mount":
                    fault = draw.choice(["fail", "full", "vanish", "detach", "hang", "late-writes", "no-fallocate"])
                    volume = draw.choice([None, None, *rig.scopes(disk)]) if fault in ("fail", "hang", "late-writes") else None
                    if fault in ("fail", "vanish", "detach"):
                        faults.enter_context(rig.errors_allowed())
                    faults.enter_context(lab.mount_fault(fault, draw.choice([host, None]), volume))
                elif step == "switch":
                    rig.switch(disk, "durable-flush", draw.random() < 0.6, limit=5)
                elif step == "drain":
                    rig.drain([disk], limit=4)
                else:
                    faults.enter_context(_delays(rig, 1, [host]))
                time.sleep(draw.choice([0, 0.3, 1, 3]))
            time.sleep(draw.uniform(0, 4))
        lab.start(*(host for host in lab.hosts if host not in leaving))
        _restart_as_they_end(rig, leaving)
        rig.settle()
    rig.finish()


@episode(FILES)
def damaged_folders(rig):
    """Blocks of the disks' files go bad, and the owners die or the disks move. Later the blocks that are still there are put back."""
    rig.up(settings=['redo.interval="1s"'])
    rig.usual_disks()
    rig.boot()
    lab, draw = rig.lab, rig.draw
    rig.put_on_trial(P.DAMAGE)
    for _ in range(2):
        owner, damage = rig.holders(draw.choice(rig.disks))[0], []
        with rig.errors_allowed():
            with rig.frozen():
                for disk in rig.disks:
                    blocks = _used_blocks(rig, disk)
                    for path, offset in draw.sample(sorted(blocks), min(len(blocks), draw.choice([1, 5, 50]))):
                        good = blocks[path, offset]
                        damage.append(_damage(rig, path, offset, good, draw.randbytes(len(good))))
            _crash(rig, [owner])
            lab.start(owner)
            time.sleep(8)
            _put_right(rig, damage)
            rig.settle([P.RECOVERS, P.DAMAGE])
    rig.finish()


def _used_blocks(rig, disk):
    """Of the files in its folder: {(path, offset): content}"""
    files = {path: path.read_bytes() for path in rig.files(disk)}
    return {(path, at): block for path, data in files.items() for at in range(0, len(data), BLOCK) if any(block := data[at : at + BLOCK])}


def _damage(rig, path, offset, good, bad):
    rig.record.add("fault", what=f"{path.relative_to(rig.lab.volumes)} goes bad in the block at byte {offset}", nodes=["array"])
    _overwrite(path, {offset: bad})
    return path, offset, good, bad


def _put_right(rig, damage):
    with rig.frozen():
        rig.record.add("fault", what="the damage is put right", nodes=["array"])
        for path, offset, good, bad in damage:
            if path.exists() and path.read_bytes().startswith(bad, offset):
                _overwrite(path, {offset: good})


def _overwrite(path, pieces):
    with open(path, "r+b", buffering=0) as file:
        for offset, data in pieces.items():
            os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


@episode(FILES)
def image_changes(rig):
    """Blocks all over an image change under its clones, and another clone is asked for. Then they are put back, and the image is indexed."""
    rig.up()
    lab, draw = rig.lab, rig.draw
    rig.image("gold", Shape.whole(64))  # More than the hosts can cache.
    for name, switch in [("clone", None), ("durable", "durable-flush")]:
        rig.disk(name, "gold", switch)
    rig.guest("gold", kind="reader", workers=1)
    rig.boot(1)
    rig.put_on_trial(P.IMAGE)
    path, good, bad = lab.volumes / "gold", {}, {}
    content = path.read_bytes()
    for block in draw.sample(range(len(content) // BLOCK - 1), 600):
        at = block * BLOCK
        good[at] = content[at : at + BLOCK]
        bad[at] = draw.choice([draw.randbytes(BLOCK), bytes(BLOCK), content[at + BLOCK : at + 2 * BLOCK], bytes([content[at] ^ 1])])
    with rig.errors_allowed():
        with rig.frozen():
            rig.record.add("fault", what="the image changes", nodes=["array"])
            _overwrite(path, bad)
        with contextlib.suppress(SceneFailed):  # It may be refused.
            rig.disk("late", "gold")
        rig.start_guests()
        time.sleep(8)
        _crash(rig, rig.holders("clone")[:1])
        lab.start(*lab.hosts)
        time.sleep(4)
        rig.drain(limit=5)
        with rig.frozen():
            _overwrite(path, good)
        rig.must_run([P.IMAGE], "image", "index", "gold")
        rig.settle([P.RECOVERS, P.IMAGE])
    rig.finish()


# Sizes


def _capture(rig, promise, disk, export, faults, *words):
    """Runs a command that makes this export until it has, while the faults come and go. Returns the export's content."""

    def run():
        def attempt():
            succeeded, output = rig.lab.attempt(*words)
            return not succeeded and "already" not in output and (output or "it failed")

        since = rig.record.count
        rig.insist([promise], f"`{' '.join(words)}`", attempt)
        return {"since": since, "until": rig.record.count}

    with concurrent.futures.ThreadPoolExecutor() as threads:
        command = threads.submit(run)
        time.sleep(rig.draw.uniform(0, 0.3))
        faults()
    got = _must_have_content(rig, promise, disk, export)
    rig.record.add("captured", disk=disk, promises=[promise], got=got, **command.result())
    return got


def _must_have_content(rig, promise, disk, export):
    got = []
    rig.insist([promise], "a whole read", lambda: got.extend(rig.content(disk, export=export) or []) or not got and export)
    return got


def _check_bitmap(rig, disk, taken, one, other):
    uri = f"nbd+unix:///{disk}/{one}?socket={rig.lab.sockets[rig.draw.choice(rig.lab.hosts)]}"
    mapped = subprocess.run(["nbdinfo", f"--map=qemu:dirty-bitmap:{other}", uri], capture_output=True, text=True, timeout=120)
    cells = [[value for value, count in taken[name] for _ in range(count)] for name in (one, other)]
    differing = {cell // CELLS for cell, (own, others) in enumerate(zip(*cells)) if own != others}
    rig.figure("blocks that differ between snapshots", len(differing))
    for offset, length, state in (map(int, line.split()[:3]) for line in mapped.stdout.splitlines()):
        differing -= set(range(offset // BLOCK, (offset + length) // BLOCK) if state else [])
    rig.observe([P.BITMAP], not mapped.returncode and not differing, f"{disk}/{one} calls {len(differing)} blocks clean that differ from {other} {mapped.stderr}")


@episode(ANY)
def snapshots(rig):
    """Snapshots and an image are made of disks in use, while their holders crash or are delayed. Then come a power cut, reverts and deletes."""
    lab, draw = rig.lab, rig.draw
    rig.up()
    rig.image("gold", Shape.whole(4))
    rig.disk("clone", "gold", layout="layered")
    rig.disk("blank", Shape.whole(4), layout="layered")
    rig.boot(1)
    taken = {disk: {} for disk in rig.disks}

    def crash_of_holders(disk):
        victims = rig.holders(disk)[: rig.replicas]
        return lambda: (_crash(rig, victims), lab.start(*victims), rig.settle())

    def delays():
        with _delays(rig, 2, lab.hosts):
            time.sleep(draw.uniform(0, 2))
        rig.settle()

    def check_all():
        for disk, contents in taken.items():
            for name, got in contents.items():
                rig.observe([P.OWN_SNAPSHOT], _must_have_content(rig, P.OWN_SNAPSHOT, disk, f"{disk}/{name}") == got, f"{disk}/{name} has changed")
                for other in contents:
                    _check_bitmap(rig, disk, contents, name, other)

    def take(disk, name, faults, *options):
        taken[disk][name] = _capture(rig, P.OWN_SNAPSHOT, disk, f"{disk}/{name}", faults, "disk", "snapshot", disk, name, *options)

    for disk in rig.disks:
        take(disk, "first", crash_of_holders(disk))
        take(disk, "second", delays)
    _capture(rig, P.IMAGE_OF_DISK, "clone", "patched", crash_of_holders("clone"), "image", "create", "patched", "--from-disk", "clone")

    take("blank", "last", lambda: None)
    with rig.not_watching():
        since = _cut_power(rig)
        lab.start(*lab.etcd, *lab.hosts)
        rig.reopen(rig.disks, since)
    check_all()

    with rig.not_watching():
        for disk in rig.disks:
            name = draw.choice(sorted(taken[disk]))
            rig.must_run([P.REVERT], "disk", "revert", disk, name, "--force")
            rig.record.add("reverted", disk=disk, to=taken[disk][name])
        lab.power_off(*lab.hosts)
        rig.crash_array()
    lab.start(*lab.hosts)
    rig.put_on_trial(P.REVERT)
    rig.must_read([P.REVERT])
    rig.boot(1)
    for disk in rig.disks:
        rig.must_run([P.OWN_SNAPSHOT], "disk", "delete-snapshot", disk, "first")
        take(disk, "first", lambda: None, "--reuse-name")
    check_all()
    for disk, contents in taken.items():
        for name in contents:
            rig.must_run([P.OWN_SNAPSHOT], "disk", "delete-snapshot", disk, name)
    rig.finish()


@episode(ANY)
def snapshot_readers(rig):
    """A snapshot's name is given again and again under its readers, while the disk is overwritten and its holders crash. Another outlasts that, and etcd."""
    lab, shape = rig.lab, Shape.whole(8)
    rig.up(memory_mib=32)
    rig.disk("vm", shape, layout="layered", kind="heavy", pause=0.01)
    rig.boot()
    readers, host = [], lab.hosts[-1]

    def take(name):
        return _capture(rig, P.OWN_SNAPSHOT, "vm", f"vm/{name}", lambda: None, "disk", "snapshot", "vm", name, "--reuse-name")

    async def read_all(connection):
        answers = await asyncio.gather(*(connection.ask(wire.READ, offset, 16 * BLOCK) for offset in range(0, shape.size, 16 * BLOCK)))
        return [answer[1] if answer and not answer[0] else None for answer in answers]

    kept = take("kept")
    for _ in range(5):
        content = encode("vm", 0, [value for value, count in take("again") for _ in range(count)])
        pinned = re.search(r"again@\w+", lab.attempt("disk", "snapshots", "vm", "--json")[1])[0]
        rig.observe([P.SNAPSHOT_READER], rig.ask("vm/again", host, [(wire.WRITE, 0, BLOCK, bytes(BLOCK))]) is None, "a snapshot took a write")
        for old, _, wanted in readers:
            rig.observe([P.SNAPSHOT_READER], rig.ask(f"vm/{old}", host, [(wire.READ, 0, MIB)]) in (None, [wanted[:MIB]]), f"{old} means another snapshot")
        readers.append((pinned, rig.call(wire.Connection.open(lab.sockets[host], "vm/again")), content))
        for name, connection, wanted in readers:
            for number, part in enumerate(rig.call(asyncio.wait_for(read_all(connection), 120))):
                is_right = name != pinned if part is None else wanted.startswith(part, number * 16 * BLOCK)
                rig.observe([P.SNAPSHOT_READER], is_right, f"part {number} of {name} {'failed' if part is None else 'is wrong'}")
        rig.must_run([P.OWN_SNAPSHOT], "disk", "delete-snapshot", "vm", "again")
        victims = [holder for holder in rig.holders("vm") if holder != host][: rig.replicas]
        _crash(rig, victims)
        lab.start(*victims)
        rig.settle()
        time.sleep(2)

    def check_the_kept_one():
        rig.observe([P.OWN_SNAPSHOT], _must_have_content(rig, P.OWN_SNAPSHOT, "vm", "vm/kept") == kept, "vm/kept has changed")
        rig.must_run([P.OWN_SNAPSHOT], "disk", "delete-snapshot", "vm", "kept")

    _recover(rig, P.ETCD_ALONE, _lose_etcd(rig, P.ETCD_ALONE), then=check_the_kept_one)


@episode(FILES)
def own_boots(rig):
    """Each morning, cold hosts serve the same scattered blocks of a disk, some of which were rewritten. Its pack is cut short by crashes, and damaged."""
    lab, draw, shape = rig.lab, rig.draw, Shape(32 * MIB, list(range(0, 32 * 256, 256)), 256)
    rig.up(memory_mib=64)
    for disk in ["one", "two"]:
        rig.disk(disk, shape)
        rig.flood(disk, lab.hosts[0], [(wire.WRITE, mib * MIB, MIB) for mib in range(32)])
    blocks = draw.sample(range(32 * 256), 300)
    rig.put_on_trial(P.COLD)
    for fault in ["none", *draw.sample(["none", "crash", "crash", "damage"], 4), "none"]:
        rig.must_drain([P.DRAINED])
        rig.insist([P.CLEAN], "clean disks", lambda: not rig.drain() or [row for row in lab.listing().values() if row["state"] != "clean"])
        lab.power_off(*lab.hosts)
        rig.crash_array()
        for pack in [path for disk in rig.disks for path in rig.files(disk) if path.suffix == ".pack"]:
            rig.figure("packs found")
            with open(pack, "r+b") as file:
                for _ in range(5 * (fault == "damage")):
                    os.pwrite(file.fileno(), draw.randbytes(8), draw.randrange(pack.stat().st_size))
        lab.start(*lab.hosts)
        for disk in rig.disks:
            host = draw.choice(lab.hosts)
            with rig.client(disk, host) as client:
                rig.observe([P.NO_ERRORS, P.COLD], all(client.read(block) for block in blocks), f"{disk} didn't boot")
                for block in draw.sample(blocks, draw.choice([5, 60])):
                    client.must_write([P.NO_ERRORS], block)
            time.sleep(draw.uniform(0, 0.05) if fault == "crash" else 1)
            rig.detach(disk)
            if fault == "crash":
                lab.power_off(host)
                lab.start(host)
                rig.settle()
        time.sleep(1)
    rig.boot(1)
    rig.finish()


def _snapshot(rig):
    if rig.lab.backend == "stand-in":
        return
    since = rig.record.count
    with rig.frozen():
        folder = rig.copy_array("snapshot")
        until = rig.record.count
    for disk in rig.disks:
        rig.must_run([P.SNAPSHOT], "disk", "restore", disk, "--from", str(folder), "--as", "restored", "--reuse-name")
        got = rig.content(disk, export="restored")
        if rig.observe([P.SNAPSHOT], got, f"{disk} was restored, but can't be read"):
            rig.record.add("restored", disk=disk, since=since, until=until, got=got)
        rig.must_run([P.RECOVERS], "disk", "delete", "restored")
    shutil.rmtree(folder)


@episode(FILES)
def large_disks(rig):
    """Disks of 64 GiB and 1 TiB are written in 1,500 places, so that their maps have many pages. Crashes, a snapshot and a power cut follow."""
    rig.up(memory_mib=32, settings=['redo.interval="1s"'])
    rig.image("gold", Shape.scattered(64, 1500, 2, rig.draw))
    rig.disk("clone", "gold", "durable-flush", pause=0.008)
    rig.disk("blank", Shape.scattered(1024, 1500, 2, rig.draw), pause=0.008)
    rig.disk("runs", Shape.scattered(1024, 32, 128, rig.draw), kind="stream", workers=1, pause=0.5)
    rig.boot(5)
    rig.put_on_trial(P.SURVIVES)
    for _ in range(2):
        victims = rig.holders(rig.draw.choice(rig.disks))[: rig.replicas]
        _crash(rig, victims)
        time.sleep(rig.draw.uniform(0, 6))
        rig.lab.start(*victims)
        rig.settle([P.RECOVERS, P.SURVIVES])
        rig.must_drain([P.DRAINED])
    _snapshot(rig)
    _power_cut(rig)
    rig.finish()


def _await_the_bound_on_space(rig, disks):
    def too_large():
        sizes = {}
        for disk in disks:
            with contextlib.suppress(FileNotFoundError):
                sizes[disk] = sum(path.stat().st_blocks * 512 for path in rig.files(disk))
        return {disk: sizes.get(disk) for disk in disks if disk not in sizes or sizes[disk] > 1.5 * rig.shapes[disk].size + 1024 * MIB}

    with contextlib.suppress(Stuck):
        rig.insist([P.SPACE], "folders to shrink", too_large, 30)


@episode(ANY)
def cleaning(rig):
    """A layered disk of 128 MiB gets 2 GiB, with a little that stays in every segment. It is read meanwhile, moves, and loses holders."""
    rig.up(memory_mib=128, latency_ms=1)
    lab, draw, shape = rig.lab, rig.draw, Shape(128 * MIB, list(range(0, 128 * 256, 256)), 256)
    rig.disk("busy", shape, layout="layered", kind="reader", workers=2)
    rig.disk("neighbour", Shape.whole(8), layout="plain", pause=0.1)
    rig.boot(0)
    rig.put_on_trial(P.SURVIVES)
    for turn in range(4):
        cold = range(32 + 16 * turn, 48 + 16 * turn)
        rig.flood("busy", draw.choice(lab.hosts), [(wire.WRITE, mib * MIB, MIB) for stays in cold for mib in [stays, *range(31)]])
        victims = draw.sample(lab.hosts, rig.replicas)
        _crash(rig, victims)
        lab.start(*victims)
        rig.settle([P.RECOVERS, P.SURVIVES])
    rig.must_drain([P.DRAINED])
    _await_the_bound_on_space(rig, rig.disks)
    rig.set_habits(kind="mixed")
    _power_cut(rig)
    rig.finish()


@episode(ANY)
def many_checkpoints(rig):
    """Tiny disks log many times their size with no rest, in small batches, through crashes, a snapshot and a power cut."""
    rig.up(iops=1500)
    for name in ["one", "two"]:
        rig.disk(name, Shape.whole(6), "durable-flush", kind="heavy", pause=0.008, flushes=0.1, moves=0.05)
    rig.boot(8)
    rig.put_on_trial(P.SURVIVES)
    for _ in range(2):
        victims = rig.holders(rig.draw.choice(rig.disks))[: rig.replicas]
        rig.count_metrics()
        _crash(rig, victims)
        rig.lab.start(*victims)
        rig.settle([P.RECOVERS, P.SURVIVES])
        time.sleep(6)
    _snapshot(rig)
    _power_cut(rig)
    rig.finish()


# Fencing


@contextlib.contextmanager
def _absent(rig, host, way):
    """It has been writing back. On the slow mount, the writes that it has under way land when it comes back."""
    lab = rig.lab
    rig.must_drain([P.DRAINED])
    with contextlib.ExitStack() as faults:
        if lab.backend == "mount":
            faults.enter_context(lab.mount_fault("late-writes", host))
            time.sleep(1)
        if way == "off":
            lab.power_off(host)
        else:
            faults.enter_context(lab.cut(host) if way == "cut" else lab.paused(host))
        yield


def _check_unfenced(rig, disks, since):
    """Only the write-back of a plain disk waits."""
    for disk in disks:
        if rig.layouts[disk] == "plain":
            rig.observe([P.UNFENCED], not rig.drain([disk], limit=2), f"{disk} was drained before the fence")
        else:
            rig.observe([P.NO_WAIT_FOR_FENCE], rig.drain([disk], limit=30), f"{disk} is layered, and wasn't drained: {rig.last_output}")
        rig.look(disk, unfenced_since=since)


@episode(FILES)
def long_unfenced(rig):
    """An owner is away and unfenced while its tiny disks log many times their size. Then its successor dies too, and the fence comes."""
    rig.up(spare_hosts=3)
    lab = rig.lab
    rig.image("gold", Shape.whole(6))
    for name, origin in [("blank", Shape.whole(6)), ("clone", "gold")]:
        rig.disk(name, origin, "durable-flush", host="host-0", kind="heavy", pause=0.01, flushes=0.15, moves=0, crashes=0, patience=None)
    rig.disk("through", Shape.whole(2), "write-through", host="host-0", layout="layered", moves=0, crashes=0, patience=None)
    rig.boot()
    rig.put_on_trial(P.NO_WAIT_FOR_FENCE)
    way = rig.draw.choice(["off", "paused", "cut"]) if lab.backend == "mount" else "paused"
    with _absent(rig, "host-0", way):
        time.sleep(0.5)
        since = rig.record.count
        rig.avoid("host-0")
        rig.set_habits(patience=3)
        rig.await_guests([P.FAILOVER], seconds=30)
        rig.set_habits(patience=None)
        for _ in range(6):
            time.sleep(3)
            rig.await_guests([P.NO_WAIT_FOR_FENCE], seconds=30)
        _check_unfenced(rig, rig.disks, since)
        rig.set_habits(patience=5)
        if rig.draw.random() < 0.7:
            successor = rig.holders("blank")[0]
            _crash(rig, [successor])
            time.sleep(5)
            lab.start(successor)
        with rig.draw.choice([lab.paused, lab.cut])(rig.draw.choice(lab.hosts[1:] + lab.etcd)):
            time.sleep(5)
        rig.await_guests([P.RECOVERS, P.NO_WAIT_FOR_FENCE])
        _check_unfenced(rig, rig.disks, since)
    if way == "off":
        time.sleep(1)
        rig.must_run([P.UNFENCED], "fence", "host-0", "--powered-off")
    rig.settle([P.RECOVERS, P.NO_WAIT_FOR_FENCE])
    rig.must_drain([P.DRAINED])
    lab.start("host-0")
    rig.avoid()
    rig.finish()


@episode(SLOW)
def late_write_back(rig):
    """An owner's write-back is held up halfway, and lands after the same blocks have been written and drained elsewhere. Its daemon may crash."""
    rig.up(memory_mib=64, iops=2000)
    lab, draw, shape = rig.lab, rig.draw, Shape(8 * MIB, list(range(0, 2048, 2)), 1)
    writes = [(wire.WRITE, start * BLOCK, BLOCK) for start in shape.starts]
    rig.disk("neighbour", Shape.whole(4), layout="layered", pause=0.1)
    rig.boot(0)
    rig.stop_watching()
    rig.disk("plain", shape, layout="plain")
    rig.put_on_trial(P.ARRAY_FORWARDS, P.ONLY_TIME)
    for turn in range(2):
        victim, other = draw.sample(lab.hosts, 2)
        before, deadline = rig.first_block_at_home("plain"), time.monotonic() + 60
        rig.flood("plain", victim, writes)
        with concurrent.futures.ThreadPoolExecutor(1) as operator, contextlib.ExitStack() as fault:
            with rig.client("plain", victim):  # So the disk stays there.
                operator.submit(rig.drain, ["plain"], 5)
                while rig.first_block_at_home("plain") == before:
                    if time.monotonic() > deadline:
                        raise SceneFailed("no write-back began")
                    time.sleep(0.005)
                with lab.paused(victim):
                    fault.enter_context(lab.mount_fault("late-writes", victim, "plain") if lab.backend == "mount" else lab.cut("array", [victim], one_way=True))
                time.sleep(0.5)
            crashed = [victim] * (turn and lab.backend == "mount")
            lab.kill(*crashed)
            rig.flood("plain", other, writes)
            lab.start(*crashed)  # The new daemon must not vouch for the old one's writer.
            with rig.client("plain", other):
                rig.drain(["plain"], limit=5)
        time.sleep(1 if lab.backend == "mount" else 7)  # TCP doubles its wait each time.
        rig.must_drain([P.DRAINED], ["plain"])
        rig.must_look([P.DRAINED], ["plain"])
        rig.settle()
    rig.start_guests()
    rig.finish()


AGENT = """#!/bin/sh
input=$(cat); echo $input >>{folder}/agent-calls
[ -e {folder}/agent-broken ] && exit 1
[ -e {folder}/off-$(echo "$input" | sed -n 's/^nodename=//p') ] && echo 'Status: OFF' && exit 2
exit 0
"""


@episode(FILES)
def fence_agent(rig):
    """An owner hangs, and the agent says that it is on. It loses power, and the agent fails. Then the agent says that it is off."""
    lab, folder = rig.lab, rig.folder
    (folder / "agent").write_text(AGENT.format(folder=folder))
    (folder / "agent").chmod(0o755)
    (folder / "agent-calls").touch()
    rig.up(settings=[f'array.fence.command=["{folder}/agent"]', "array.fence.supports_status=true"])
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.AGENT)
    rig.hold_still()
    host = rig.holders(rig.plain()[0])[0]
    disks = [disk for disk, row in lab.listing().items() if row["owner"] == host]
    with _absent(rig, host, "paused"):
        time.sleep(0.5)
        since = rig.record.count
        rig.avoid(host)
        rig.set_habits(patience=3, moves=0.1)
        rig.await_guests([P.FAILOVER], seconds=30)
        time.sleep(8)
        _check_unfenced(rig, disks, since)
        rig.observe([P.AGENT], lab.pid(host), f"{host} was only paused, and is gone")
        if lab.backend == "mount":  # On a local file system, a dead writer is known to be over.
            (folder / "agent-broken").touch()
            lab.power_off(host)
            time.sleep(8)
            _check_unfenced(rig, disks, since)
    if lab.backend == "mount":
        time.sleep(1)
        (folder / f"off-{host}").touch()
        (folder / "agent-broken").unlink()
    rig.must_drain([P.AGENT])
    calls = (folder / "agent-calls").read_text().splitlines()
    rig.observe([P.AGENT], calls, "the agent was never asked")
    for call in calls:
        rig.observe([P.AGENT], [word for word in call.split() if word.startswith("action=")] == ["action=status"], f"the agent got {call}")
    (folder / f"off-{host}").unlink(missing_ok=True)
    lab.start(host)
    rig.avoid()
    rig.finish()


# More than N losses


def _probe(rig, promise, disks, seconds=3):
    """Each disk must give its latest data or nothing."""
    rig.put_on_trial(promise)
    with rig.errors_allowed():
        for disk in disks:
            if not rig.read_disk(disk, limit=seconds):
                rig.observe([promise], True, f"{disk} waited or refused")


def _cut_power(rig):
    """Returns the line from which writes may be lost."""
    since = rig.record.count
    rig.lab.power_off(*rig.lab.hosts)
    rig.lab.kill(*rig.lab.etcd)
    rig.crash_array()
    rig.stop_guests(grace=0)
    return since


def _power_cut(rig, is_calm=False, staying_off=None, is_holder=False):
    lab = rig.lab
    rig.settle()
    time.sleep(12 if is_calm else rig.draw.uniform(0, 3))
    with rig.not_watching():
        since = _cut_power(rig)
        lab.start(*lab.etcd, *(host for host in lab.hosts if host != staying_off))
        _probe(rig, P.WAITS, rig.draw.sample(rig.disks, 2), seconds=2)
        rig.put_on_trial()
        if is_holder:  # It might only be cut off, and still have the last writes.
            rig.must_run([P.STAYS_OFF], "fence", staying_off, "--powered-off")
        rig.reopen(rig.disks, since, is_calm=is_calm)
    rig.start_guests()


@episode(ANY)
def power_cut(rig):
    """The whole site loses power, once after a calm and once soon after that."""
    rig.up()
    rig.usual_disks()
    rig.disk("through", Shape.whole(8), "write-through")
    rig.boot(0)
    _power_cut(rig, is_calm=True)
    _power_cut(rig)
    rig.finish()


@episode(FILES)
def host_stays_off(rig):
    """An owner is the first to lose power, and doesn't come back with the others. After a second power cut another stays off."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    rig.hold_still()
    host = rig.holders(rig.plain()[0])[0]
    rig.must_drain([P.DRAINED])  # So it has been writing back.
    rig.avoid(host)
    rig.set_habits(patience=5)
    rig.lab.power_off(host)
    _power_cut(rig, staying_off=host)
    since = rig.record.count
    rig.set_habits(patience=5, moves=0.15)
    rig.settle([P.RECOVERS, P.STAYS_OFF])
    if rig.lab.backend == "mount":  # On a local file system, a dead writer is known to be over.
        _check_unfenced(rig, [disk for disk in rig.disks if disk not in rig.plain()[1:]], since)
    rig.must_run([P.STAYS_OFF], "fence", host, "--powered-off")
    rig.must_drain([P.STAYS_OFF])
    rig.lab.start(host)
    rig.avoid()
    rig.hold_still()
    host = rig.holders(rig.plain()[0])[0]
    rig.avoid(host)
    _power_cut(rig, staying_off=host, is_holder=True)
    rig.set_habits(patience=5)
    rig.settle([P.RECOVERS, P.STAYS_OFF])
    rig.must_drain([P.STAYS_OFF])
    rig.lab.start(host)
    rig.avoid()
    rig.finish()


def _disks_apart_from(rig, hosts):
    return [disk for disk, row in rig.lab.listing().items() if not {row["owner"], *row["peers"]} <= set(hosts)]


@episode(ANY)
def holders_lost(rig):
    """A disk's owner and all its peers crash while other hosts live, with and without an earlier owner that has old data."""
    rig.up(spare_hosts=3)
    rig.usual_disks()
    rig.boot()
    for turn in range(2):
        rig.hold_still()
        disk = rig.draw.choice(rig.disks)
        guest = rig.guests[disk]
        if turn:
            former = rig.draw.choice(rig.holders(disk))
            rig.set_habits(patience=3)
            with rig.lab.paused(former):
                rig.avoid(former)
                rig.settle()
                rig.hold_still()
                holders = rig.holders(disk)
                others = _disks_apart_from(rig, holders)
                since = rig.record.count
                rig.lab.power_off(*holders)
            rig.avoid()
        else:
            holders = rig.holders(disk)
            others = _disks_apart_from(rig, holders)
            since = rig.record.count
            rig.lab.power_off(*holders)
        attachment = guest.attachment
        rig.put_on_trial(P.WAITS)
        rig.set_habits(patience=3, moves=0.15)
        time.sleep(8)
        if others:
            rig.await_guests([P.WAITS], others)
        rig.lab.start(*holders)
        time.sleep(3)
        _probe(rig, P.WAITS, [disk])
        usual = dict(vars(rig.guests[disk].habits))
        rig.stop_guests([disk], grace=0)
        rig.set_habits([disk], kind="heavy", workers=100, patience=None, moves=0, crashes=0)  # It is stopped with a deep queue.
        if attachment:  # A disk that waits can't be attached, so it reconnects.
            guest.attachment, guest.host = attachment, attachment.host
        rig.start_guests([disk])
        time.sleep(2)
        rig.stop_guests([disk], grace=0)
        rig.set_habits([disk], **usual)
        _reopen_those_that_wait(rig, since)
        rig.start_guests([disk])
    rig.finish()


@episode(ANY)
def holders_away(rig):
    """All of a disk's holders are paused or cut off. One comes back, and the others crash."""
    rig.up(spare_hosts=3)
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.HOLDERS_AWAY, P.ONLY_TIME)
    for _ in range(2):
        rig.hold_still()
        holders = rig.holders(rig.draw.choice(rig.disks))
        with contextlib.ExitStack() as faults:
            for host in holders:
                faults.enter_context(rig.draw.choice([rig.lab.paused, rig.lab.cut])(host))
            rig.set_habits(patience=3, moves=0.15)
            time.sleep(10)
            crashed = rig.draw.sample(holders, rig.replicas)
            rig.lab.power_off(*crashed)
        rig.settle([P.RECOVERS, P.HOLDERS_AWAY])
        rig.lab.start(*crashed)
    rig.finish()


# A site is shut down, as by a UPS


def _busy_site(rig, **lab):
    """Each host has two guests that stay on it. The array is slow enough for a change of hosts to take a while."""
    rig.up(latency_ms=20, **lab)
    rig.image("gold", Shape.whole(8))
    for number, host in enumerate(rig.lab.hosts):
        rig.disk(f"blank{number}", Shape.whole(8), host=host, workers=2)
        rig.disk(f"clone{number}", "gold", host=host, workers=2)
    rig.set_habits(moves=0, crashes=0, patience=None)
    rig.boot()
    rig.put_on_trial(P.ORDERLY)


def _shut_down(rig, etcd_stops, last_host=None, may_wait=True):
    """Each host stops its guests and its daemon at a moment of its own. The power lasts 20 s more, and no write may be lost.

    `etcd_stops` is a time in seconds, or "with its hosts": each member then follows the daemon of its number, as the packaged unit orders.
    A `last_host` follows all the others closely, and its guests write until after its SIGTERM. Unless `may_wait`, no disk may need a reopen.
    """
    lab, draw = rig.lab, rig.draw
    hosts = sorted(lab.should_run)
    moments = {host: draw.choice([0, draw.uniform(0, 1), draw.uniform(0, 3)]) for host in hosts}
    if last_host:
        moments = dict.fromkeys(hosts, 0) | {last_host: draw.uniform(0.2, 0.5)}
    steps = [(moment, "daemon", host) for host, moment in moments.items()]
    steps += [(moment + (0.5 if host == last_host else draw.choice([-0.01, -0.01, 0.5])), "guests", host) for host, moment in moments.items()]
    follows = dict(zip(lab.etcd, lab.hosts)) if etcd_stops == "with its hosts" else {}
    steps = sorted(steps + [(etcd_stops, "etcd", member) for member in lab.etcd if not follows])
    began, last = time.monotonic(), max(moments.values()) + 0.5
    rig.stop_watching()
    while (now := time.monotonic() - began) < last + 20 and (steps or any(map(lab.pid, hosts))):
        steps[:0] = [(now, "etcd", member) for member in follows if not lab.pid(follows[member])]
        while steps and steps[0][0] <= now:
            _, what, node = steps.pop(0)
            follows.pop(node, None)
            if what != "guests":
                _terminate(rig, [node])
            elif there := [name for name, guest in rig.guests.items() if guest.host == node]:
                rig.stop_guests(there, grace=0)
        time.sleep(0.01)
    rig.stop_guests(grace=0)
    rig.figure("daemons that had not ended when the power went", sum(bool(lab.pid(host)) for host in hosts))
    since = _cut_power(rig)
    lab.start(*lab.etcd, *lab.hosts)
    if may_wait or not _none_waits(rig):
        rig.reopen(rig.disks, since, lossless=[P.ORDERLY])
    rig.start_guests()


def _none_waits(rig):
    with contextlib.suppress(Stuck):
        for disk in rig.disks:
            rig.insist([P.ORDERLY], "a disk to be served with no reopen", lambda: not rig.read_disk(disk, limit=15) and disk, 30)
        return True


@episode(SLOW)
def shutdown_with_etcd(rig):
    """Twice, hosts are shut down under load, and three of them take their members of etcd with them."""
    _busy_site(rig, spare_hosts=4 - rig.replicas, etcd_members=3)
    for _ in range(2):
        _shut_down(rig, "with its hosts")
        rig.settle()
        time.sleep(2)
    rig.finish()


@episode(SLOW)
def shutdown_in_any_order(rig):
    """Hosts are shut down under load three times. etcd stops before them, among them and after them."""
    _busy_site(rig)
    for moment in rig.draw.sample([-1, rig.draw.uniform(0, 2), 8], 3):
        _shut_down(rig, moment)
        rig.settle()
        time.sleep(2)
    rig.finish()


@episode(SLOW)
def shutdown_amid_moves(rig):
    """Twice, etcd dies while every disk moves several times a second, and then the hosts are shut down. No disk may need a reopen."""
    _busy_site(rig)
    for _ in range(2):
        rig.set_habits(moves=4)
        time.sleep(rig.draw.uniform(2, 4))
        rig.lab.kill(*rig.lab.etcd)
        time.sleep(rig.draw.uniform(0, 2))
        rig.set_habits(moves=0)
        _shut_down(rig, 0, may_wait=False)
        rig.settle()
    rig.finish()


def _lose_a_host(rig):
    """Returns the guests that it had, which look for another."""
    dead = rig.draw.choice(rig.lab.hosts)
    moving = [name for name, guest in rig.guests.items() if guest.host == dead]
    rig.avoid(dead)
    rig.lab.power_off(dead)
    rig.set_habits(moving, patience=1)
    return moving


def _shut_down_the_rest(rig, last_host=None):
    _shut_down(rig, 60, last_host)
    rig.avoid()
    rig.set_habits(kind="mixed", pause=0.02, patience=5)
    rig.finish()


@episode(MOUNT)
def shutdown_beside_dead_host(rig):
    """A host is dead and unfenced, and its guests are busy elsewhere. Then the other N + 1 are shut down. etcd lasts as long as the power."""
    _busy_site(rig, spare_hosts=1, memory_mib=256)
    moving = _lose_a_host(rig)
    rig.await_guests([P.FAILOVER], seconds=30)
    rig.set_habits(patience=None)
    time.sleep(3)
    rig.set_habits(moving, kind="heavy", pause=0.002)
    time.sleep(1)
    _shut_down_the_rest(rig, rig.guests[moving[0]].host)


@episode(MOUNT)
def shutdown_in_a_failover(rig):
    """A host dies, and within a second the shutdown of the others begins."""
    _busy_site(rig, spare_hosts=rig.draw.choice([1, 2]))
    _lose_a_host(rig)
    time.sleep(rig.draw.uniform(0, 1))
    _shut_down_the_rest(rig)


# A power cut, and trouble with the array after it


def _flushing_disks(rig):
    rig.up()
    rig.image("gold", Shape.whole(16))
    for name, origin in [("blank", Shape.whole(16)), ("clone", "gold"), ("tiny", Shape.whole(4))]:
        rig.disk(name, origin, "durable-flush", flushes=0.1)
    rig.disk("unflushed", Shape.whole(16))


def _reopen_all(rig):
    """The guide's command, which may refuse. Returns what it says."""
    return rig.lab.attempt("disk", "reopen", "--all", "--accept-data-loss", limit=20)[1]


@episode(MOUNT)
def array_fails_in_reopen(rig):
    """After each of three power cuts, a folder, a home volume or a mount fails from about the moment of `reopen --all`, which is repeated."""
    _flushing_disks(rig)
    lab, draw = rig.lab, rig.draw
    rig.boot()
    rig.stop_watching()
    disk = draw.choice(["blank", "tiny"])
    others = [("fail", None, rig.plain()[0]), ("fail", None, rig.folders[disk]), ("fail", draw.choice(lab.hosts), None), ("fail", None, None), ("vanish", None, None), ("hang", None, None)]
    for turn, fault in enumerate([("fail", None, rig.scopes(disk)[0]), *draw.sample(others, 2)]):
        since = _cut_power(rig)
        lab.start(*lab.etcd, *lab.hosts)
        rig.waiting_disks()
        with concurrent.futures.ThreadPoolExecutor(1) as operator, rig.errors_allowed():
            if turn and draw.random() < 0.6:
                operator.submit(_reopen_all, rig)
                time.sleep(draw.uniform(0, 0.3))
            with lab.mount_fault(*fault):
                for _ in range(2):
                    operator.submit(_reopen_all, rig)
                time.sleep(draw.uniform(7, 11))
        rig.reopen(rig.disks, since)
        rig.start_guests()
        rig.settle([P.RECOVERS, P.FAILING_ARRAY])
        time.sleep(2)
    rig.finish()


def _stored_versions(rig, disk):
    """Of the guest's blocks that can be found in its folder: {block: [(path, offset, content)]}"""
    versions = collections.defaultdict(list)
    for path in rig.files(disk):
        data = path.read_bytes()
        for offset, block in blocks_written_by(disk, data):
            versions[block].append((path, offset, data[offset : offset + BLOCK]))
    return versions


def _spoil(rig, path, offset, good):
    """One bit or one sector of a block."""
    bad, at = bytearray(good), rig.draw.choice([at for at, byte in enumerate(good) if byte])
    if rig.draw.random() < 0.5:
        bad[at] ^= 1 << rig.draw.randrange(8)
    else:
        sector = slice(at - at % 512, at - at % 512 + 512)
        bad[sector] = rig.draw.randbytes(len(bad[sector]))
    return _damage(rig, path, offset, good, bytes(bad))


@episode(FILES)
def bad_bit_in_a_header(rig):
    """One bit or sector of a recent header or map goes bad for good: once as the disk's owner dies, and once in a power cut. That may cost nothing."""
    _flushing_disks(rig)
    lab = rig.lab

    def spoil(disk):
        newest = {path.suffix: path for path, offset in _used_blocks(rig, disk) if offset == 0 and path.suffix != ".data"}
        path = rig.draw.choice(sorted(newest.values()))
        _spoil(rig, path, 0, path.read_bytes()[:BLOCK])
        rig.damaged.add(disk)

    rig.set_habits(moves=0, crashes=0)
    rig.boot(1)
    rig.put_on_trial(P.DAMAGE, P.SURVIVES)
    first, *others = rig.draw.sample(rig.disks, len(rig.disks))
    owner = rig.holders(first)[0]
    with rig.frozen():
        spoil(first)
        lab.power_off(owner)
    lab.start(owner)
    rig.settle([P.RECOVERS, P.DAMAGE])
    with rig.not_watching():
        since = _cut_power(rig)
        for disk in others:
            spoil(disk)
        lab.start(*lab.etcd, *lab.hosts)
        rig.reopen(rig.disks, since)
    rig.start_guests()
    rig.finish()


@episode(FILES)
def bad_bit_in_data(rig):
    """In a power cut, one bit or sector of a guest's data goes bad for good in each folder, before its last batches. Only that block may be lost."""
    _flushing_disks(rig)
    lab, bad_blocks = rig.lab, {}
    rig.set_habits(pause=0.08, moves=0, crashes=0)  # So that little is overwritten.
    rig.boot(4)
    rig.stop_watching()
    with rig.frozen():
        earlier = {disk: _stored_versions(rig, disk) for disk in rig.disks}
    time.sleep(3)
    rig.settle()
    since = _cut_power(rig)
    for disk in ["blank", "clone", "tiny"]:
        stored = _stored_versions(rig, disk)
        if blocks := [block for block, versions in stored.items() if len(versions) == 1 and versions == earlier[disk].get(block)]:
            bad_blocks[disk] = rig.draw.choice(blocks)
            _spoil(rig, *stored[bad_blocks[disk]][0])
            rig.damaged.add(disk)
    if not bad_blocks:
        raise SceneFailed("no folder held a guest's data")
    lab.start(*lab.etcd, *lab.hosts)
    rig.put_on_trial(P.DAMAGE)
    rig.reopen(rig.disks, since, bad_blocks=bad_blocks)
    rig.start_guests()
    rig.finish()


@episode(FILES)
def bad_bit_put_right(rig):
    """In a power cut, one bit or sector goes bad anywhere in each folder. It is put right after `reopen --all`, and nothing flushed may be lost."""
    _flushing_disks(rig)
    lab, damage = rig.lab, []
    rig.boot(7)
    rig.stop_watching()
    since = _cut_power(rig)
    for disk in rig.disks:
        place, good = rig.draw.choice(sorted(_used_blocks(rig, disk).items()))
        damage.append(_spoil(rig, *place, good))
    lab.start(*lab.etcd, *lab.hosts)
    rig.put_on_trial(P.DAMAGE)
    rig.waiting_disks()
    _reopen_all(rig)
    _put_right(rig, damage)
    time.sleep(5)
    rig.reopen(rig.disks, since)
    rig.start_guests()
    rig.finish()


@episode(FILES)
def bad_bit_in_the_last_batch(rig):
    """Busy guests write and flush a last time, the power is cut, and those writes go bad. Two are put right, and the third may be unreadable."""
    _flushing_disks(rig)
    lab, blocks, damage = rig.lab, {disk: 2 * rig.draw.randrange(16) for disk in ["blank", "clone", "tiny"]}, {}
    rig.boot()
    rig.hold_still()
    rig.stop_watching()

    async def write_all():
        return await asyncio.wait_for(asyncio.gather(*(rig.guests[disk].write_a_last_time(block * CELLS, 4 * CELLS) for disk, block in blocks.items())), 60)

    numbers = rig.call(write_all())
    since = _cut_power(rig)
    for (disk, block), number in zip(blocks.items(), numbers):
        good = encode(disk, block * CELLS, [number] * CELLS)
        damage[disk] = [_spoil(rig, *version) for version in _stored_versions(rig, disk)[block] if version[2] == good]
    if not any(damage.values()):
        raise SceneFailed("no folder held its guest's last write")
    rig.damaged.add("blank")
    lab.start(*lab.etcd, *lab.hosts)
    rig.put_on_trial(P.DAMAGE)
    rig.waiting_disks()
    _reopen_all(rig)
    _put_right(rig, damage["clone"] + damage["tiny"])
    time.sleep(5)
    rig.reopen(["clone", "tiny"], since, lossless=[P.DAMAGE])
    rig.reopen(["blank", "unflushed"], since, bad_blocks={"blank": blocks["blank"]})
    rig.start_guests()
    rig.finish()


def _rest(rig):
    """The guests stop, the disks are drained, and the hosts lose power."""
    rig.stop_guests()
    rig.stop_watching()
    time.sleep(0.5)
    rig.must_drain([P.DRAINED])
    rig.lab.power_off(*rig.lab.hosts)


@episode(FILES)
def damage_at_rest(rig):
    """While the hosts are off, files, heads and home volumes are spoilt, cut short and removed. Reads and exports are right or fail. Then all is put back."""
    _flushing_disks(rig)
    lab, draw = rig.lab, rig.draw
    rig.boot()
    _rest(rig)
    for way in ["spoilt", "cut short", "removed"]:
        good = {}
        for disk in rig.disks:
            folder, largest = lab.volumes / rig.folders[disk], max(rig.files(disk), key=lambda path: path.stat().st_size)
            bulk = lab.volumes / disk if rig.layouts[disk] == "plain" else largest
            path = bulk if way == "spoilt" else draw.choice([bulk, draw.choice(rig.files(disk)), *list(folder.glob("head/h*")) * (way == "removed")])
            rig.record.add("fault", what=f"{path.relative_to(lab.volumes)} is {way}", nodes=["array"])
            good[disk] = path, path.read_bytes()
            if way == "spoilt":
                _overwrite(path, {draw.randrange(path.stat().st_size): draw.randbytes(1) for _ in range(200)})
            elif way == "cut short":
                os.truncate(path, draw.randrange(path.stat().st_size))
            else:
                path.rename(rig.folder / f"removed-{disk}")
        rig.put_on_trial(P.DAMAGE)
        for disk in rig.disks:
            if not rig.look_at(disk, "folder"):
                is_sound = lab.attempt("disk", "check", disk, "--from", lab.volumes)[0]
                rig.observe([P.DAMAGE], not is_sound, f"{disk} can't be exported, and `disk check` finds nothing wrong")
        lab.start(*lab.hosts)
        _probe(rig, P.DAMAGE, rig.disks)
        lab.power_off(*lab.hosts)
        for disk, (path, content) in good.items():
            if way == "removed":
                (rig.folder / f"removed-{disk}").rename(path)
            elif path.exists():
                _overwrite(path, {0: content})
    lab.start(*lab.hosts)
    rig.must_read([P.DAMAGE])
    rig.start_guests()
    rig.finish()


# Floods of trims


def _flood_beside_a_neighbour(rig, name, origin, first, between, second):
    """The watcher of the daemons' memory judges the limit. The neighbour shares the host, and has to go on."""
    rig.disk("neighbour", Shape.whole(64), host="host-0", kind="stream", workers=1, moves=0, crashes=0, patience=None)
    rig.start_guests()
    time.sleep(6)
    rig.must_drain([P.DRAINED])  # It has filled the cache, and now writes too little to hurry anything to the volume.
    rig.set_habits(kind="mixed", pause=0.2)
    rig.disk(name, origin, host="host-0")
    rig.put_on_trial(P.PARTS)
    rig.flood(name, "host-0", first)
    between()
    rig.flood(name, "host-0", second)
    rig.await_guests([P.RECOVERS], ["neighbour"], seconds=30)
    rig.must_drain([P.DRAINED])
    rig.start_guests()
    rig.finish()


@episode(FILES)
def trims_all_over(rig):
    """On a disk of 3 TiB, two blocks are written in each 256 MiB. Then nearly all those stretches are trimmed."""
    rig.up(spare_hosts=1, memory_mib=64)
    size, gap = 3 << 40, 17 * MIB
    starts = range(0, size, 256 * MIB)
    shape = Shape(size, [(start + at) // BLOCK for start in starts for at in [0, gap]], 1)
    writes = [(wire.WRITE, block * BLOCK, BLOCK) for block in shape.starts]
    trims = [(wire.TRIM, start, gap + BLOCK) for start in starts if rig.draw.random() < 0.95]
    _flood_beside_a_neighbour(rig, "vast", shape, writes, lambda: rig.must_drain([P.DRAINED]), trims)


@episode(FILES)
def trims_in_turns(rig):
    """Every other 512 KiB of a clone of 64 GiB is trimmed, and some seconds later the rest."""
    rig.up(spare_hosts=1, memory_mib=128)
    shape, piece = Shape.scattered(64, 1500, 2, rig.draw), MIB // 2
    rig.image("gold", shape)
    even, odd = [[(wire.TRIM, at, piece) for at in range(first, shape.size, 2 * piece)] for first in [0, piece]]
    _flood_beside_a_neighbour(rig, "clone", "gold", even, lambda: time.sleep(7), odd)


# The array goes back


def _old_copy(rig):
    """Returns a copy of the array's files, after which much was written and drained. The disks are larger than the hosts' memory."""
    rig.up()
    rig.image("gold", Shape.whole(24))
    for name, origin, switch in [("blank", Shape.whole(24), None), ("clone", "gold", None), ("durable", Shape.whole(24), "durable-flush")]:
        rig.disk(name, origin, switch, kind="heavy", pause=0.03, moves=0, crashes=0, patience=None)
    rig.boot(4)
    rig.must_drain([P.DRAINED])
    with rig.frozen():
        old = rig.copy_array("old")
    time.sleep(6)
    rig.must_drain([P.DRAINED])
    rig.stop_watching()
    return old


def _put_in_place(rig, old, part="all"):
    rig.record.add("fault", what=f"{part} of the copy `{old.name}` is put in place", nodes=["array"])
    array = rig.lab.volumes
    if part == "all":
        copy(list(old.iterdir()), array)
    elif part == "each volume":
        copy([old / disk for disk in rig.plain()], array)
    elif part == "an overlay":  # What the copy lacks stays.
        shutil.copytree(old / DISKS, array / DISKS, dirs_exist_ok=True)
    else:
        for disk in rig.disks:
            then, now = old / rig.folders[disk], array / rig.folders[disk]
            if part == "each folder":
                copy([then], now.parent)
            elif part == "each head":
                copy([then / "head"], now)
            elif part == "all but each head":
                copy([now / "head"], then)
                copy([then], now.parent)
            else:
                assert part == "each last segment"
                last = max(now.glob("*.log"))
                last.write_bytes((then / last.name).read_bytes() if (then / last.name).exists() else b"")


def _roll_back(rig, part):
    """The guests go on, and then the disks are drained and moved. From the rollback on, a disk may wait or fail for good."""
    old = _old_copy(rig)
    time.sleep(rig.draw.uniform(0, 6))
    rig.put_on_trial(P.ROLLBACK)
    with rig.errors_allowed():
        with rig.frozen():
            _put_in_place(rig, old, part)
        rig.set_habits(kind="mixed", pause=0.01)
        time.sleep(15)
        rig.stop_guests()
        for disk in rig.disks:
            if rig.drain([disk], limit=10):
                rig.figure("drains that succeeded after a rollback")
                rig.look(disk)
    _probe(rig, P.ROLLBACK, rig.disks, seconds=8)


@episode(FILES)
def rollback_array(rig):
    """All files go back in place, under guests that write."""
    _roll_back(rig, "all")


@episode(FILES)
def rollback_volume(rig):
    """Only the home volumes do."""
    _roll_back(rig, "each volume")


@episode(FILES)
def rollback_folder(rig):
    """Only the disks' folders do."""
    _roll_back(rig, "each folder")


@episode(FILES)
def rollback_head(rig):
    """Only their heads do."""
    _roll_back(rig, "each head")


@episode(FILES)
def rollback_files(rig):
    """The heads stay. All other files of the folders go back, or only the last segments. Or the copy is laid over the folders."""
    _roll_back(rig, rig.draw.choice(["all but each head", "each last segment", "an overlay"]))


@episode(FILES)
def rollback_put_right(rig):
    """All files go back under guests that only read, and are put right ten seconds later."""
    old = _old_copy(rig)
    rig.set_habits(kind="reader", pause=0.01)
    time.sleep(1)
    rig.must_drain([P.DRAINED])
    time.sleep(2)
    rig.put_on_trial(P.ROLLBACK)
    with rig.errors_allowed():
        with rig.frozen():
            current = rig.copy_array("current")
            _put_in_place(rig, old)
        time.sleep(10)
        with rig.frozen():
            _put_in_place(rig, current)
    rig.set_habits(kind="mixed")
    rig.finish()


def _go_back_while_off(rig, part):
    lab, old = rig.lab, _old_copy(rig)
    _rest(rig)
    current = rig.copy_array("current")
    _put_in_place(rig, old, part)
    lab.start(*lab.hosts)
    _probe(rig, P.OLD_COPY, rig.disks, seconds=5)
    with rig.frozen():
        _put_in_place(rig, current, {"each last segment": "all but each head", "an overlay": "each folder"}.get(part, part))
    rig.set_habits(patience=5, moves=0.15)
    rig.start_guests()
    rig.settle([P.RECOVERS, P.OLD_COPY])
    time.sleep(5)
    rig.finish()


@episode(FILES)
def old_array(rig):
    """After an orderly shutdown all files go back. Later they are put right."""
    _go_back_while_off(rig, "all")


@episode(FILES)
def old_volume(rig):
    """After an orderly shutdown only the home volumes go back, as LUNs that are reverted do."""
    _go_back_while_off(rig, "each volume")


@episode(FILES)
def old_files(rig):
    """After an orderly shutdown the folders go back, or a part of each."""
    _go_back_while_off(rig, rig.draw.choice(["each folder", "each head", "all but each head", "each last segment", "an overlay"]))


# etcd is lost


def _before_etcd_is_lost(rig, **lab):
    rig.up(**lab)
    rig.usual_disks()
    rig.boot()
    rig.hold_still()
    return rig.holders("blank")


def _recover(rig, promise, since, dead=(), may_be_gone=(), leaving=(), rebooted=(), then=lambda: None):
    """Follows docs/recovery.md. With at most N crashes no write may be missing afterwards, whatever the commands say."""
    lab = rig.lab
    running, lab.should_run = lab.should_run | set(leaving), set()
    is_confirmed, output = lab.attempt("recover")
    if not is_confirmed and not dead:
        time.sleep(3)
        is_confirmed, output = lab.attempt("recover")
    if not is_confirmed:
        rig.figure("refusals of recover")
        rig.must_run([P.RECOVER], "recover", "--abandon-hosts")
    rig.stop_guests(grace=0)
    rig.insist([P.RECOVER], "the old daemons to end", lambda: [host for host in running if lab.pid(host)], 60)
    if rebooted:
        lab.power_off(*rebooted)
    lab.start(*lab.hosts)
    rig.row(rig.disks[-1])  # So etcd answers.
    for disk in set(may_be_gone) - set(lab.listing()):
        rig.observe([promise, P.DELETE], not rig.content(disk, limit=5), f"{disk} is not listed, and is served")
        rig.forget(disk)
    is_within_n = len(dead) <= rig.replicas
    if not is_within_n and is_confirmed:  # Only the operator's reopen may give writes up.
        _probe(rig, P.RECOVER, rig.disks)
    rig.reopen(rig.disks, since, lossless=[promise, *[P.RECOVER] * is_confirmed] * is_within_n)
    then()
    rig.put_on_trial()
    rig.set_habits(patience=5, moves=0.15)
    rig.start_guests()
    rig.finish()


def _lose_etcd(rig, promise):
    rig.put_on_trial(promise)
    since = rig.record.count
    rig.lab.empty_etcd()
    return since


@episode(ANY)
def etcd_lost(rig):
    """etcd is down, and then comes back empty."""
    _before_etcd_is_lost(rig)
    rig.put_on_trial(P.ETCD_DOWN)
    rig.lab.kill(*rig.lab.etcd)
    time.sleep(10)
    rig.await_guests([P.ETCD_DOWN], seconds=15)
    _recover(rig, P.ETCD_ALONE, _lose_etcd(rig, P.ETCD_ALONE))


@episode(ANY)
def etcd_lost_mid_move(rig):
    """etcd is emptied while every disk moves several times a second. There is no other fault."""
    _before_etcd_is_lost(rig)
    rig.set_habits(moves=6, patience=5)
    time.sleep(rig.draw.uniform(2, 5))
    since = _lose_etcd(rig, P.ETCD_ALONE)
    time.sleep(rig.draw.uniform(0, 4))
    _recover(rig, P.ETCD_ALONE, since)


def _lose_etcd_and_crash(rig, victims, rebooted=()):
    since = _lose_etcd(rig, P.ETCD_AND_FAULT)
    time.sleep(rig.draw.uniform(1, 4))
    _crash(rig, victims)
    time.sleep(rig.draw.uniform(0, 3))
    _recover(rig, P.ETCD_AND_FAULT, since, dead=victims, rebooted=rebooted)


@episode(ANY)
def etcd_lost_and_owner_killed(rig):
    """One owner crashes after etcd has been emptied. Its peers have all its writes."""
    _lose_etcd_and_crash(rig, _before_etcd_is_lost(rig)[:1])


@episode(ANY)
def etcd_lost_and_peer_killed(rig):
    """A host that owns nothing crashes after etcd has been emptied."""
    rig.up()
    rig.usual_disks(host="host-0", moves=0, crashes=0, patience=None)
    rig.boot()
    _lose_etcd_and_crash(rig, rig.holders("blank")[1:2])


@episode(ANY)
def etcd_lost_and_failover(rig):
    """An owner crashes, and etcd is emptied at some point of the failover."""
    owner = _before_etcd_is_lost(rig)[0]
    since = rig.record.count
    rig.set_habits(patience=1)
    _crash(rig, [owner])
    time.sleep(rig.draw.choice([0, 0.3, 0.6, 1, 1.5, 2, 3]))
    _lose_etcd(rig, P.ETCD_AND_FAULT)
    time.sleep(rig.draw.uniform(0, 3))
    _recover(rig, P.ETCD_AND_FAULT, since, dead=[owner])


def _lose_etcd_and_disturb(rig, fault):
    owner = _before_etcd_is_lost(rig)[0]
    since = _lose_etcd(rig, P.ETCD_AND_FAULT)
    with rig.errors_allowed(), fault(owner):
        time.sleep(7)
    time.sleep(3)
    with rig.errors_allowed():
        _recover(rig, P.ETCD_AND_FAULT, since)


@episode(MOUNT)
def etcd_lost_and_new_mount(rig):
    """An owner's array is mounted anew after etcd has been emptied. No host crashes."""
    _lose_etcd_and_disturb(rig, lambda owner: rig.lab.mount_fault("vanish", owner))


@episode(MOUNT)
def etcd_lost_and_array_errors(rig):
    """An owner's mount fails for some seconds after etcd has been emptied. No host crashes."""
    _lose_etcd_and_disturb(rig, lambda owner: rig.lab.mount_fault("fail", owner))


@episode(SLOW)
def etcd_lost_and_array_restart(rig):
    """The array restarts after etcd has been emptied. No host crashes."""
    _lose_etcd_and_disturb(rig, lambda owner: contextlib.nullcontext(rig.crash_array()))


@episode(ANY)
def etcd_lost_and_owner_paused(rig):
    """An owner is paused or cut off for a while after etcd has been emptied."""
    _lose_etcd_and_disturb(rig, rig.draw.choice([rig.lab.paused, rig.lab.cut]))


@episode(FILES)
def etcd_lost_after_killed_deletes(rig):
    """Deletes of three disks that have just been written are killed, and etcd is emptied. Each disk has to be whole or gone."""
    _before_etcd_is_lost(rig, memory_mib=256, settings=['redo.interval="60s"'])
    rig.stop_watching()
    disks = ["blank", "clone", "tiny"]
    for disk, removal in zip(disks, rig.draw.sample([1, 1, rig.draw.randint(2, 4)], 3)):
        rig.stop_guests([disk])
        rig.detach(disk)
        rig.insist([P.DELETE], "a delete to begin", lambda: not rig.lab.interrupt(removal, "disk", "delete", disk) and disk, 30)
    time.sleep(rig.draw.choice([0, 1, 5]))
    _recover(rig, P.INTERRUPTED, _lose_etcd(rig, P.INTERRUPTED), may_be_gone=disks)


# etcd is restored


def _restore_etcd(rig, is_raised, in_a_power_cut):
    """The copy calls two disks clean. They are written after it, and the others move. It also lacks a clone, and has a disk that is then deleted."""
    rig.up()
    rig.usual_disks(moves=0.4)
    rig.image("silver", Shape.whole(2))
    rig.lab.operate("disk", "create", "gone", "--size", "1MiB")
    rig.boot()
    lab, member, quiet = rig.lab, rig.lab.etcd[0], ["tiny", "blank"]
    rig.stop_guests(quiet)
    rig.insist([P.CLEAN], "clean disks", lambda: not rig.drain(quiet) or [disk for disk in quiet if rig.row(disk)["state"] != "clean"], 30)
    old = _save_member(rig, member)
    rig.disk("late", "silver", layout="layered")
    lab.operate("disk", "delete", "gone")
    rig.start_guests()
    time.sleep(4)
    rig.hold_still()
    rig.stop_watching()
    rig.put_on_trial(P.ETCD_MEMBER, P.RESTORED_ETCD)
    since = _cut_power(rig) if in_a_power_cut else rig.record.count
    lab.kill(member)
    if is_raised:
        lab.raise_revision(member, old, lab.raise_revision(member, lab.folder / "etcd" / member, 0) + 100)
    with rig.errors_allowed():
        _set_member_back(rig, member, old)
        lab.start(member)
        lab.start(*lab.hosts, wait=False)  # They may refuse to.
        time.sleep(5)
        with concurrent.futures.ThreadPoolExecutor(2 * len(lab.hosts)) as readers:
            for _ in range(2):
                list(readers.map(lambda pair: rig.read_disk(*pair, limit=4), [(disk, host) for disk in quiet for host in lab.hosts]))
                rig.set_habits(patience=2, moves=0.4)
        for disk in quiet:
            if rig.drain([disk], limit=8):
                rig.look(disk)
        for words in [("disk", "create", "late", "--size", "1MiB", "--reuse-name"), ("image", "delete", "silver")]:
            rig.observe([P.RESTORED_ETCD], not lab.attempt(*words, limit=15)[0], f"`{' '.join(words)}` succeeded, although etcd lacks a clone")
        rig.observe([P.RESTORED_ETCD], not rig.ask("gone", lab.hosts[0], [(wire.READ, 0, BLOCK)], limit=4), "a deleted disk is served")
        for words in [("disk", "create", "new", "--size", "1MiB"), ("disk", "list")]:
            rig.observe([P.RESTORED_ETCD], not lab.attempt(*words, limit=15)[0], f"`{' '.join(words)}` accepts the restored etcd")
        if in_a_power_cut:
            lab.stop_waiting()
            lab.power_off(*lab.hosts)
        lab.empty_etcd()
    _recover(rig, P.ETCD_MEMBER, since, dead=lab.hosts if in_a_power_cut else ())


@episode(ANY)
def etcd_restored(rig):
    """etcd comes back from a copy of its folder, under running daemons."""
    _restore_etcd(rig, is_raised=False, in_a_power_cut=False)


@episode(ANY)
def etcd_restored_and_raised(rig):
    """The same, with a revision that is higher than the lost one."""
    _restore_etcd(rig, is_raised=True, in_a_power_cut=False)


@episode(ANY)
def etcd_restored_in_a_power_cut(rig):
    """The same while no daemon runs, with either revision."""
    _restore_etcd(rig, is_raised=rig.draw.random() < 0.5, in_a_power_cut=True)


# One of three members of etcd forgets


def _save_member(rig, member):
    with rig.lab.paused(member):
        time.sleep(0.2)
        return shutil.copytree(rig.lab.folder / "etcd" / member, rig.folder / f"old-{member}")


def _set_member_back(rig, member, old):
    """etcd may refuse to start like that, which is safe."""
    folder = rig.lab.folder / "etcd" / member
    rig.lab.kill(member)
    rig.record.add("fault", what="comes back old" if old else "comes back empty", nodes=[member])
    shutil.rmtree(folder)
    if old:
        shutil.copytree(old, folder)
    rig.lab.start(member, wait=False)


def _forget(rig, is_empty):
    rig.up(etcd_members=3)
    rig.usual_disks(moves=0.4)
    rig.boot()
    rig.put_on_trial(P.ETCD_MEMBER)
    member = rig.draw.choice(rig.lab.etcd)
    old = None if is_empty else _save_member(rig, member)
    time.sleep(5)
    _set_member_back(rig, member, old)
    time.sleep(10)
    rig.figure("members of etcd that ended or refused to start", int(not rig.lab.pid(member)))
    rig.finish()


@episode(ANY)
def etcd_member_empty(rig):
    """One of three members comes back empty."""
    _forget(rig, is_empty=True)


@episode(ANY)
def etcd_member_old(rig):
    """One of three members comes back with an old copy of its folder."""
    _forget(rig, is_empty=False)


def _forget_in_a_partition(rig, with_a_host):
    """A member is cut off, perhaps with a host. Another comes back old or empty on that side, and the two elect a leader."""
    rig.up(etcd_members=3)
    rig.usual_disks(moves=0.4)
    lab = rig.lab
    forgetful, lagging, current = rig.draw.sample(lab.etcd, 3)
    minority = [lagging, *lab.hosts[-1:] * with_a_host]
    majority = [current, *(host for host in lab.hosts if host not in minority)]
    rig.boot()
    rig.put_on_trial(P.ETCD_MEMBER)
    rig.avoid(*minority)
    rig.stop_guests(["tiny"])  # Its record is clean in what etcd goes back to.
    time.sleep(0.5)
    rig.must_drain([P.DRAINED], ["tiny"])
    old = _save_member(rig, forgetful) if rig.draw.random() < 0.7 else None
    since = rig.record.count
    with contextlib.ExitStack() as cuts:
        for node in minority:
            cuts.enter_context(lab.cut(node, majority))
        with lab.cut(forgetful, minority):
            rig.start_guests()
            rig.settle()
            time.sleep(5)
            rig.hold_still()
            cuts.enter_context(lab.cut(forgetful, majority))
            _set_member_back(rig, forgetful, old)
            time.sleep(3)
        time.sleep(8)
        with rig.errors_allowed():
            for disk in ["tiny", "blank"] * 2:
                rig.read_disk(disk, lab.hosts[-1], limit=6)
    rig.avoid()
    time.sleep(8)
    mark = rig.record.count
    time.sleep(8)
    if not rig.idle_guests(mark) and rig.drain(limit=30):
        return rig.finish()
    rig.figure("times that etcd had to be emptied")
    lab.empty_etcd()
    _recover(rig, P.ETCD_MEMBER, since)


@episode(ANY)
def etcd_goes_back(rig):
    """One of three members comes back old or empty, and reaches only one that has been cut off since. All hosts have seen the newer state."""
    _forget_in_a_partition(rig, with_a_host=False)


@episode(ANY)
def etcd_goes_back_in_a_partition(rig):
    """The same, but one host has been on that side of the partition, and is asked to read."""
    _forget_in_a_partition(rig, with_a_host=True)


@episode(ANY)
def strangers(rig):
    """Malformed requests, floods and callers with no certificate, while guests work."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.BAD_INPUT)
    outsiders.try_everything(rig)
    rig.finish()


@episode(ANY)
def revoked_host(rig):
    """A paused host is forgotten by a command that is killed and repeated, while another host is cut off. It wakes, and is enrolled anew."""
    lab = rig.lab
    rig.up(2)
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.REVOKED)
    gone, absent = rig.draw.sample(lab.hosts, 2)
    tls, others = lab.folder / "tls", [host for host in lab.hosts if host != gone]
    key = shutil.copytree(tls / gone, rig.folder / "old-key")
    calls = {host: outsiders.call_as_operator(rig, host, key) for host in others}
    rig.observe([P.REVOKED], all(calls.values()), "a valid certificate was refused")
    with rig.not_watching():
        lab.should_run.discard(gone)
        with lab.paused(gone):
            rig.insist([P.TRUTH], f"{gone} to be missed", lambda: f"{gone}: down" not in lab.attempt("status")[1])
            with lab.cut(absent):
                due = time.monotonic() + rig.draw.uniform(2.5, 4)
                lab.kill_when(lambda: time.monotonic() > due, "forget", gone)
                rig.must_run([P.INTERRUPTED], "forget", gone)
        rig.insist([P.REVOKED], f"the daemon of {gone} to end", lambda: lab.pid(gone))
        rig.insist([P.REVOKED], "the old key to be refused", lambda: [it for it in others if outsiders.call_as_operator(rig, it, key)])
        rig.insist([P.REVOKED], "its connections to be cut", lambda: [it for it in others if outsiders.is_answered(calls[it])])
        lab.operate("ca", "enrol", gone, "--ca", tls / "authority", "--out", tls / gone)
        lab.start(gone)
    rig.observe([P.REVOKED], not outsiders.call_as_operator(rig, gone, key), "a new daemon admitted a revoked certificate")
    rig.finish()


# No rest between faults


def _without_rest(rig, kinds, seconds=50, **habits):
    """Short faults overlap for a long time. None is a crash, so all may only cost time."""
    lab, draw = rig.lab, rig.draw
    settings = [f'redo.interval="{draw.choice([1, 1, 5])}s"']
    rig.up(draw.choice([0, 1, 2]), 16, draw.choice([1000, 20000]), settings=settings, latency_ms=draw.choice([1, 5]))
    rig.usual_disks(**{"moves": draw.choice([0.2, 1]), "patience": 3, "crashes": 0.2} | habits)
    rig.disk("through", Shape.whole(2), "write-through", moves=0.3)
    rig.boot(1)
    rig.put_on_trial(P.ONLY_TIME)
    end, faults, leaving = time.monotonic() + seconds, [], []
    while time.monotonic() < end:
        for host in [host for host in leaving if not lab.pid(host)]:
            leaving.remove(host)
            lab.start(host, wait=False)
        kind, host, fault = draw.choice(kinds), draw.choice(lab.hosts), contextlib.ExitStack()
        if kind == "SIGTERM" and host not in leaving and rig.metric(host, "blockpool_\\w+"):
            leaving += _terminate(rig, [host])
        elif kind == "delay" and len(faults) < 2:
            fault.enter_context(_delays(rig, 1, [host]))
            faults.append((time.monotonic() + draw.choice([0, 0.5, 1.5, 4]), fault))
        elif kind == "mount" and lab.backend == "mount" and len(faults) < 2:
            how = draw.choice(["fail", "full", "vanish", "hang", "late-writes"])
            disk = draw.choice(rig.disks)
            volume = draw.choice([None, *rig.scopes(disk)]) if how in ("fail", "hang", "late-writes") else None
            rig.record.add("fault", what=f"mount: {how} {volume}", nodes=[host])
            fault.enter_context(lab.mount_fault(how, host, volume))
            faults.append((time.monotonic() + draw.choice([0, 0.5, 1.5, 4]), fault))
        elif kind == "array":
            rig.crash_array()
        elif kind == "drain":
            rig.drain([draw.choice(rig.disks)], limit=1)
        time.sleep(draw.uniform(0, 0.6))
        for entry in [entry for entry in faults if entry[0] < time.monotonic()]:
            faults.remove(entry)
            entry[1].close()
    for _, fault in faults:
        fault.close()
    _restart_as_they_end(rig, leaving)
    lab.start(*lab.hosts)


@episode(ANY)
def restless_restarts(rig):
    """Daemons get SIGTERM and start again as fast as they can, among pauses, cuts and restarts of etcd and the array."""
    _without_rest(rig, ["SIGTERM", "SIGTERM", "delay", "drain"])
    rig.finish()


@episode(SLOW)
def restless_array(rig):
    """The array crashes and mounts break every second or so, while disks move and drain."""
    with rig.errors_allowed():
        _without_rest(rig, ["mount", "mount", "array", "delay", "drain"])
        rig.settle()
    rig.finish()


@episode(ANY)
def partings(rig):
    """Again and again, some hosts lose their guests and get SIGTERM while they lack etcd, which is back some seconds later. Up to N others crash."""
    lab, draw = rig.lab, rig.draw
    rig.up(draw.choice([1, 2]), 64, settings=[f'redo.interval="{draw.choice([1, 30])}s"'])
    rig.usual_disks(moves=1)
    rig.boot(1)
    rig.put_on_trial(P.ONLY_TIME, P.ORDERLY)
    for _ in range(5):
        crashing = draw.sample(lab.hosts, draw.randint(0, rig.replicas))
        living = [host for host in lab.hosts if host not in crashing]
        hosts = draw.sample(living, draw.randint(1, len(living)))
        with contextlib.ExitStack() as faults:
            if lab.backend == "mount" and draw.random() < 0.5:  # So that logs aren't empty.
                faults.enter_context(rig.errors_allowed())
                faults.enter_context(lab.mount_fault("fail", None, rig.scopes(draw.choice(rig.disks))[0]))
            if draw.random() < 0.5:
                faults.enter_context(lab.paused(*lab.etcd))
            else:
                for host in hosts:
                    faults.enter_context(lab.cut(host, lab.etcd))
            _crash(rig, crashing)
            if others := [host for host in living if host not in hosts and draw.random() < 0.4]:
                faults.enter_context(lab.paused(others[0]))
            rig.avoid(*hosts)
            rig.stop_guests(grace=0)
            _terminate(rig, hosts)
            rig.start_guests()
            time.sleep(draw.uniform(6, 11))
        rig.avoid()
        lab.start(*crashing)
        _restart_as_they_end(rig, hosts)
        rig.settle([P.RECOVERS, P.ORDERLY])
        rig.drain(limit=draw.choice([1, 5]))
    rig.finish()


# Faults in the middle of putting another right


@episode(ANY)
def cuts_in_a_reopen(rig):
    """After a power cut the power goes again and again: during `reopen --all`, and as soon as the disks have been read. What was read has to stay."""
    lab, draw = rig.lab, rig.draw
    rig.up(iops=draw.choice([500, 20000]), latency_ms=draw.choice([5, 20]), settings=['redo.interval="1s"'])
    rig.usual_disks(pause=0.01)
    rig.set_habits(["stream"], pause=0.1)
    rig.boot(1)
    rig.stop_watching()
    for _ in range(2):
        since = _cut_power(rig)
        until, unread = rig.record.count, list(rig.disks)
        for turn in range(3):
            lab.start(*lab.etcd, *lab.hosts)
            rig.waiting_disks()
            with concurrent.futures.ThreadPoolExecutor(1) as operator:
                operator.submit(lab.attempt, "disk", "reopen", "--all", "--accept-data-loss", limit=3)
                time.sleep(draw.uniform(0.1, 1.5))
                for disk in draw.sample(unread, min(turn, len(unread))):
                    if got := rig.content(disk, limit=3):
                        rig.record.add("reopened", disk=disk, since=since, until=until, lossless=[], got=got)
                        unread.remove(disk)
                _cut_power(rig)
        lab.start(*lab.etcd, *lab.hosts)
        rig.reopen(unread, since)
        if read := [disk for disk in rig.disks if disk not in unread]:
            rig.reopen(read, rig.record.count, lossless=[P.UNANSWERED])
        rig.start_guests()
        rig.settle()
        time.sleep(draw.uniform(0, 3))
    rig.finish()


@episode(ANY)
def etcd_lost_again_and_again(rig):
    """etcd is emptied and N holders crash. `recover` and `reopen` are killed halfway, and etcd is emptied again in between."""
    lab, draw = rig.lab, rig.draw
    dead = draw.sample(_before_etcd_is_lost(rig, latency_ms=20, memory_mib=64, settings=['redo.interval="30s"']), rig.replicas)
    rig.stop_watching()
    since = _lose_etcd(rig, P.ETCD_AND_FAULT)
    time.sleep(draw.uniform(0, 2))
    _crash(rig, dead)
    lab.should_run = set()
    lab.kill_when(lambda: not all(lab.pid(host) for host in lab.hosts if host not in dead), "recover", "--abandon-hosts")
    for turn in range(1, 6):  # The daemons have been told to end, so these runs don't wait for the dead.
        if draw.random() < 0.4:
            rig.crash_array()
        if draw.random() < 0.4:
            lab.empty_etcd()
        lab.attempt("recover", "--abandon-hosts", limit=turn * draw.uniform(0.3, 1))
    rig.must_run([P.RECOVER, P.INTERRUPTED], "recover", "--abandon-hosts")
    rig.stop_guests(grace=0)
    rig.insist([P.RECOVER], "the old daemons to end", lambda: [host for host in lab.hosts if lab.pid(host)], 60)
    lab.start(*lab.hosts)
    rig.waiting_disks()
    lab.attempt("disk", "reopen", "--all", "--accept-data-loss", limit=draw.uniform(0.1, 1.5))
    _lose_etcd(rig, P.ETCD_AND_FAULT)
    _recover(rig, P.ETCD_AND_FAULT, since)


def _lose_owners_unfenced(rig):
    """Up to three owners of a disk in a row lose power, and nobody fences them. Returns them."""
    lab, draw, dead = rig.lab, rig.draw, []
    rig.up(spare_hosts=3, memory_mib=draw.choice([16, 64]), settings=[f'redo.interval="{draw.choice([1, 5])}s"'])
    rig.image("gold", Shape.whole(16))
    for name, origin, switch in [("blank", Shape.whole(16), None), ("clone", "gold", None), ("durable", "gold", "durable-flush")]:
        rig.disk(name, origin, switch, host="host-0", flushes=0.1, moves=0, crashes=0, patience=None)
    rig.disk("stream", Shape.whole(32), host="host-0", kind="stream", workers=1, pause=0.3)
    rig.boot(2)
    rig.stop_watching()
    for _ in range(draw.randint(1, 3)):
        rig.hold_still()
        dead.append(rig.holders("durable")[0])
        rig.avoid(*dead)
        lab.power_off(dead[-1])
        rig.set_habits(patience=3, moves=draw.choice([0, 0.3]))
        rig.await_guests([P.RECOVERS])
    rig.settle()
    rig.avoid()
    return dead


@episode(MOUNT)
def power_cut_before_a_fence(rig):
    """Owners die in a row and are not fenced. A snapshot and a power cut follow."""
    dead = _lose_owners_unfenced(rig)
    rig.avoid(*dead)
    _snapshot(rig)
    rig.avoid()
    _power_cut(rig)
    rig.finish()


@episode(MOUNT)
def etcd_lost_before_a_fence(rig):
    """The same deaths. Then etcd is emptied, and N more hosts crash."""
    _lose_owners_unfenced(rig)
    _lose_etcd_and_crash(rig, rig.draw.sample(sorted(rig.lab.should_run), rig.replicas))


@episode(ANY)
def etcd_lost_and_partings(rig):
    """etcd is emptied while disks move. Some hosts get SIGTERM, with or without their guests, and up to N others crash."""
    lab, draw = rig.lab, rig.draw
    _before_etcd_is_lost(rig, memory_mib=64, latency_ms=20, settings=[f'redo.interval="{draw.choice([1, 30])}s"'])
    rig.set_habits(moves=2, patience=3)
    time.sleep(3)
    since = _lose_etcd(rig, P.ETCD_AND_FAULT)
    rig.set_habits(moves=0, patience=None)
    dead = draw.sample(lab.hosts, draw.randint(0, rig.replicas))
    living = [host for host in lab.hosts if host not in dead]
    _terminate(rig, draw.sample(living, draw.randint(1, len(living))))
    time.sleep(draw.uniform(0, 2))
    _crash(rig, dead)
    rig.stop_guests(draw.sample(list(rig.guests), draw.randint(3, len(rig.guests))), grace=0)
    time.sleep(draw.uniform(4, 12))
    _recover(rig, P.ETCD_AND_FAULT, since, dead=dead, leaving=living)


# Finer faults


@contextlib.contextmanager
def _stopped(rig, what, host, pids):
    def send(number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    rig.record.add("fault", what=what, nodes=[host])
    send(signal.SIGSTOP)
    yield
    send(signal.SIGCONT)


def _fine_fault(rig, faults, host):
    lab, draw = rig.lab, rig.draw
    kind = draw.choice(["daemon", "writer", "resets", "resets", "losses", "pair", "member", "member", "leases", "compaction"])
    if kind == "daemon":
        faults.enter_context(_stopped(rig, "the daemon is paused, and not its writer", host, [lab.pid(host)]))
    elif kind == "writer":
        faults.enter_context(_stopped(rig, "the writer is paused, and not its daemon", host, lab.writers(host)))
    elif kind == "resets":
        faults.enter_context(lab.cut(host, one_way=True, rule=f"meta l4proto tcp numgen random mod 100 < {draw.choice([1, 5, 99])} reject with tcp reset"))
    elif kind == "losses":
        faults.enter_context(lab.cut(host, rule=f"numgen random mod 100 < {draw.choice([5, 30])} drop"))
    elif kind == "pair":
        faults.enter_context(lab.cut(host, [draw.choice([other for other in lab.hosts if other != host])]))
    elif kind == "member":
        member = draw.choice(lab.etcd)
        faults.enter_context(lab.paused(member) if draw.random() < 0.5 else lab.cut(member, [other for other in lab.etcd if other != member]))
    elif kind == "leases":
        rig.record.add("fault", what="leases are revoked", nodes=lab.etcd)
        for lease in re.findall(r"^[0-9a-f]{16}$", lab.etcdctl("lease", "list"), re.MULTILINE)[: draw.choice([1, 9])]:
            lab.etcdctl("lease", "revoke", lease)
    elif revision := re.search(r'"revision":(\d+)', lab.etcdctl("get", "nothing", "-w", "json")):
        rig.record.add("fault", what="etcd is compacted", nodes=lab.etcd)
        lab.etcdctl("compact", revision[1])


@episode(ANY)
def restless_links(rig):
    """Connections are reset and lose packets, daemons and writers are paused singly, and three members of etcd hold elections, revoke leases and compact."""
    lab, draw = rig.lab, rig.draw
    rig.up(draw.choice([0, 1, 2]), etcd_members=3, settings=['redo.interval="1s"'])
    rig.usual_disks(moves=draw.choice([0.2, 1]), patience=2, crashes=0.2)
    rig.disk("through", Shape.whole(2), "write-through", moves=0.3)
    rig.boot(1)
    rig.put_on_trial(P.ONLY_TIME)
    end = time.monotonic() + 45
    while time.monotonic() < end:
        with contextlib.ExitStack() as faults:
            for _ in range(draw.randint(1, 3)):
                _fine_fault(rig, faults, draw.choice(lab.hosts))
                time.sleep(draw.choice([0, 0.3, 1, 2.5]))
        time.sleep(draw.uniform(0, 1))
    rig.finish()


@episode(FILES)
def writers_lost(rig):
    """An owner's writer process is killed, or gives up writes that land later. The guests go on elsewhere, and then that host reboots."""
    lab, draw = rig.lab, rig.draw
    rig.up(settings=['redo.interval="1s"'])
    rig.usual_disks(patience=3, moves=0.3)
    rig.boot(1)
    rig.put_on_trial(P.SURVIVES, P.ONLY_TIME)
    for _ in range(3):
        host, fault = rig.holders(draw.choice(rig.disks))[0], draw.choice(["late-writes", "abandoned-writes"])
        with lab.mount_fault(fault, host) if lab.backend == "mount" else contextlib.nullcontext():
            for _ in range(3):
                time.sleep(draw.uniform(0.3, 1.5))
                _kill_writers(rig, host)
            rig.drain(limit=4)
        rig.drain(limit=2)
        lab.power_off(host)
        lab.start(host)
        rig.settle([P.RECOVERS, P.SURVIVES])
    rig.finish()


# Commands, clocks, neighbours and the cache


@episode(FILES)
def foreign_files(rig):
    """Files that are not blockpool's lie in the way of commands, which are refused, killed and repeated. Then etcd is lost. Each has to stay."""
    rig.up()
    lab, draw, precious = rig.lab, rig.draw, {}
    rig.image("gold", Shape.whole(4))
    rig.disk("blank", Shape.whole(4))
    rig.disk("clone", "gold")
    rig.boot(1)

    def plant(path):
        precious[path] = draw.randbytes(1 << 20)
        path.write_bytes(precious[path])
        return path

    def look(after):
        """It may have been given another name."""
        files = [path for folder in [lab.volumes, lab.volumes / DISKS, rig.folder] for path in folder.iterdir() if path.is_file() and path.stat().st_size == 1 << 20]
        contents = {path.read_bytes() for path in files}
        for path, content in precious.items():
            rig.observe([P.IRREPLACEABLE], content in contents, f"what {path.name} held is gone after {after}")

    def run(*words):
        lab.attempt(*words, limit=30)
        look(f"`{' '.join(map(str, words))}`")

    source = plant(rig.folder / "source")
    for name in ["taken", "blank.bak", "gold.old", f"{DISKS}/notes", f"{rig.folders['blank']}.bak"]:
        plant(lab.volumes / name)
    (lab.volumes / "link").symlink_to(plant(rig.folder / "target"))
    rig.stop_guests()
    rig.must_drain([P.DRAINED])
    snapshot = rig.copy_array("snapshot")
    rig.start_guests()
    for name in ["taken", "link"]:
        run("disk", "create", name, "--size", "1MiB")
        run("disk", "clone", name, "--from", "gold")
        run("image", "import", name, source)
        run("disk", "restore", "blank", "--from", snapshot, "--as", name)
        run("disk", "delete", name)
        run("image", "delete", name)
    for kind in ["disk", "image"]:
        run(kind, "adopt", "taken", *(["--reuse-name"] if kind == "image" else []))
        run(kind, "release", "taken")
        run(kind, "delete", "taken")
    for removal in [1, 2, 3]:  # A file takes the name of a disk whose delete was killed.
        name = f"doomed{removal}"
        lab.operate("disk", "create", name, "--size", "1MiB")
        lab.interrupt(removal, "disk", "delete", name)
        (lab.volumes / name).unlink(missing_ok=True)
        plant(lab.volumes / name)
        run("disk", "delete", name)
    rig.hold_still()
    _recover(rig, P.ETCD_ALONE, _lose_etcd(rig, P.ETCD_ALONE))
    look("`recover` and the releases")


# Daemons read CLOCK_BOOTTIME past the C library, so that has a namespace's offset. Its rate can't be changed from outside.
WITH_BAD_CLOCKS = """#!/bin/sh
export LD_PRELOAD={library} FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1
export FAKETIME_TIMESTAMP_FILE={folder}/clock-$(($$ % 5))
exec unshare --time --boottime $(($$ * 7919 % 1000 * 86400)) --monotonic $(($$ * 104729 % 1000 * 86400)) {program} "$@"
"""


@episode(ANY)
def bad_clocks(rig):
    """Each daemon and command has an uptime of its own, and dates that jump by up to ten years. Owners are away and crash, and the power is cut."""
    lab, draw, programs = rig.lab, rig.draw, rig.folder / "programs"
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise SceneFailed("libfaketime is missing")
    programs.mkdir()
    (programs / "blockpool-lab").symlink_to(lab.programs / "blockpool-lab")
    (programs / "blockpool").write_text(WITH_BAD_CLOCKS.format(library=libraries[0], folder=programs, program=lab.programs / "blockpool"))
    (programs / "blockpool").chmod(0o755)
    lab.programs = programs

    def jump():
        rig.record.add("fault", what="the dates jump", nodes=[])
        for number in range(5):
            (programs / "next").write_text(f"{draw.choice([-1, 1]) * draw.choice([2, 3600, 8 * 86400, 3650 * 86400]):+}\n")
            (programs / "next").rename(programs / f"clock-{number}")

    jump()
    rig.up()
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.CLOCKS)
    for fault in [lab.cut, lab.paused]:
        rig.hold_still()
        host = rig.holders(draw.choice(rig.disks))[0]
        rig.avoid(host)
        with fault(host):
            jump()
            rig.set_habits(patience=1.5, moves=0.15)
            rig.await_guests([P.FAILOVER, P.CLOCKS], seconds=30)
            jump()
        rig.avoid()
        rig.settle([P.RECOVERS, P.CLOCKS])
    victims = rig.holders(draw.choice(rig.disks))[: rig.replicas]
    _crash(rig, victims)
    jump()
    lab.start(*victims)
    rig.settle([P.RECOVERS, P.CLOCKS])
    rig.must_drain([P.DRAINED, P.CLOCKS])
    _power_cut(rig)
    jump()
    rig.put_on_trial(P.CLOCKS)
    rig.finish()


@episode(MOUNT)
def work_on_a_full_array(rig):
    """The array is full. Disks are written and read on one host after another, and lose their owners. Then disks with unlogged writes are deleted."""
    rig.up(memory_mib=128)  # The buffers have to hold what the array refuses.
    lab, draw, shape = rig.lab, rig.draw, Shape.scattered(1, 64, 16, rig.draw)
    writes, kept, doomed = [(wire.WRITE, start * BLOCK, 16 * BLOCK) for start in shape.starts], ["kept0", "kept1"], ["doomed0", "doomed1"]
    for disk in kept + doomed:
        rig.disk(disk, shape)
        rig.flood(disk, "host-0", writes)
    rig.must_drain([P.DRAINED])
    rig.put_on_trial(P.WORKS_WHEN_FULL)
    with lab.mount_fault("full"):
        for host in lab.hosts * 2:
            for disk in kept:
                rig.flood(disk, host, draw.sample(writes, 4))
            rig.must_read([P.WORKS_WHEN_FULL], kept)
        lab.power_off(owner := rig.holders("kept0")[0])
        rig.must_read([P.WORKS_WHEN_FULL], kept)
        for disk in kept + doomed:
            rig.flood(disk, draw.choice(sorted(lab.should_run)), writes)
        for disk in doomed:
            rig.must_run([P.WORKS_WHEN_FULL], "disk", "delete", disk)
            left = [place for place in rig.places(disk) if (lab.volumes / place).exists()]
            rig.observe([P.WORKS_WHEN_FULL], not left, f"a deleted disk has left {left}")
            rig.forget(disk)
    lab.start(owner)
    rig.boot(1)
    rig.finish()


@contextlib.contextmanager
def _hung(rig, disk):
    with contextlib.ExitStack() as faults:
        for place in rig.places(disk):
            faults.enter_context(rig.lab.mount_fault("hang", None, place))
        yield


@episode(MOUNT)
def bystanders(rig):
    """One disk's files hang, one host loses its path to the array, and one runs only a tenth of the time. The other disks' requests are timed."""
    rig.up(memory_mib=128)
    lab = rig.lab
    rig.image("gold", Shape.whole(32))
    for number, host in enumerate([lab.hosts[0], *lab.hosts]):
        rig.disk(f"clone{number}", "gold", host=host, pause=0.05, workers=2, moves=0, crashes=0, patience=None)
    rig.boot()
    rig.stop_watching()
    elsewhere = [disk for disk in rig.disks if rig.guests[disk].host != "host-1"]
    for fault, others in [(_hung(rig, "clone0"), rig.disks[1:]), (lab.mount_fault("hang", "host-1"), elsewhere), (None, elsewhere)]:
        rig.record.add("bystanders", disks=others)
        with fault or contextlib.nullcontext():
            end = time.monotonic() + 10
            while time.monotonic() < end:
                with contextlib.nullcontext() if fault else lab.paused("host-1"):
                    time.sleep(0.18)
                time.sleep(0.02)
            rig.record.add("bystanders", disks=[])
        rig.settle()
    rig.finish()


@episode(MOUNT)
def truthful_lists(rig):
    """`status` and `disk list` are asked while the array hangs, a peer and an owner are away, and just before a power cut."""
    rig.up(spare_hosts=1, memory_mib=256)  # P45 holds only while the buffers have room, and two writes can fill those of 16 MiB.
    lab = rig.lab
    rig.disk("blank", Shape.whole(8), host="host-0", layout="plain", moves=0, crashes=0, patience=None)
    rig.disk("other", Shape.whole(8), host="host-1", layout="layered", pause=0.2, moves=0, crashes=0, patience=None)
    rig.boot()
    rig.stop_watching()
    with lab.mount_fault("hang"):
        began = time.monotonic()
        rig.await_guests([P.GOES_ON])
        row, total = rig.row("blank"), lab.status()["totals"]
        rig.observe([P.TRUTH], 0 not in (row["unlogged_bytes"], total["unlogged_bytes"]), f"nothing can be logged, and nothing is unlogged: {row}")
        time.sleep(max(0, began + 11 - time.monotonic()))
        status = lab.status()
        rig.observe([P.TRUTH], any("doesn't answer" in problem["what"] for problem in status["problems"]), f"the array has hung for 11 s: {status}")
        row = rig.row("blank")
        rig.observe([P.TRUTH], row["oldest_unlogged_seconds"] is None or row["oldest_unlogged_seconds"] > 8, f"nothing was logged for 11 s: {row}")
        rig.await_guests([P.GOES_ON])
    rig.settle()
    away = [host for host in lab.hosts if host not in rig.holders("blank")[: rig.replicas]]
    with lab.paused(*away):
        for _ in range(3):
            row = rig.row("blank")
            is_true = not set(away) & set(row["peers"]) and (row["short_of_copies"] or row["state"] != "dirty" or not row["unlogged_bytes"])
            rig.observe([P.TRUTH], is_true, f"{away} are paused, which leaves too few hosts: {row}")
    rig.settle()
    with _absent(rig, "host-0", "paused"):
        rig.avoid("host-0")
        rig.set_habits(patience=2)
        time.sleep(0.5)
        rig.await_guests([P.FAILOVER], seconds=30)
        row, status = rig.row("blank"), lab.status()
        rig.observe([P.TRUTH], row["owner"] != "host-0" and "host-0" in row["unfenced"] + row["waits_for"], f"host-0 is paused and unfenced: {row}")
        rig.observe([P.TRUTH], status["health"] != "ok" and "fence" in str(status["problems"]), f"host-0 is paused and unfenced: {status}")
    rig.avoid()
    rig.settle()
    rig.hold_still()
    for disk in rig.disks:
        rig.call(rig.guests[disk].write_a_last_time(0, CELLS))
        rig.insist([P.TRUTH], "all to be logged", lambda: (row := rig.row(disk))["unlogged_bytes"] != 0 and row)
    since = _cut_power(rig)
    lab.start(*lab.etcd, *lab.hosts)
    rig.reopen(rig.disks, since, lossless=[P.TRUTH])
    rig.start_guests()
    rig.finish()


@episode(["files"])
def array_moves(rig):
    """Twice, the site is drained and stopped, and the array is copied to new storage, as the guide says."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    lab = rig.lab
    rig.put_on_trial(P.UPGRADE)
    for turn in range(2):
        rig.stop_guests()
        rig.insist([P.CLEAN], "clean disks", lambda: not rig.drain() or [row for row in lab.listing().values() if row["state"] != "clean"])
        with rig.not_watching():
            _terminate(rig, lab.hosts)
            rig.insist([P.ORDERLY], "daemons to end after SIGTERM", lambda: [host for host in lab.hosts if lab.pid(host)])
            old = lab.volumes.rename(rig.folder / f"old{turn}")
            subprocess.run(["cp", "-a", old, lab.volumes], check=True)
            lab.start(*lab.hosts)
        rig.must_read([P.UPGRADE], [*rig.disks, "gold"])
        rig.start_guests()
        rig.settle([P.RECOVERS, P.UPGRADE])
    rig.finish()


@episode(FILES)
def upgrade_from_0_1_0(rig):
    """What 0.1.0 left in etcd is adopted, with volumes that have no bitmaps. The first runs of the command are killed."""
    rig.up()
    lab, saved = rig.lab, Path(__file__).resolve().parent.parent / "crates/lab/tests/end_to_end/upgrading/etcd-0.1.0.json"
    shapes = {"gold": Shape.whole(4), "vm1": Shape.whole(4), "vm2": Shape.whole(4), "vm3": Shape.whole(4), "blank": Shape.whole(1)}
    for name, shape in shapes.items():
        values = [0 if name == "blank" else image_value(cell) for cell in range(shape.cells)]
        rig.record.add("disk", disk=name, cells=shape.cells, clone=name != "blank")
        for cell in rig.draw.sample(range(shape.cells), 0 if name == "gold" else 200):
            values[cell] = rig.record.add("write", disk=name, cell=cell, count=1, value=None, fua=False, command=wire.WRITE)
            rig.record.add("answer", of=values[cell], host="0.1.0", sent=values[cell], error=0)
        (lab.volumes / name).touch()
        _overwrite(lab.volumes / name, {0: encode(name, 0, values)})
    for _ in range(3):
        due = time.monotonic() + rig.draw.uniform(0.1, 0.8)
        lab.kill_when(lambda: time.monotonic() > due, "upgrade", str(saved))
    rig.must_run([P.UPGRADE, P.INTERRUPTED], "upgrade", str(saved))
    rig.shapes |= shapes
    rig.disks += list(shapes)[1:]
    rig.put_on_trial(P.UPGRADE)
    rig.must_read([P.UPGRADE], list(shapes))
    for disk in rig.disks:
        rig.locate(disk)
        rig.guest(disk)
    rig.boot()
    rig.finish()


@episode(FILES if "BLOCKPOOL_0_2_0" in os.environ else [])
def upgrade_from_0_2_0(rig):
    """0.2.0 writes to a blank disk and to clones, and is drained and stopped. The first runs of the upgrade are killed, and the array crashes."""
    lab, draw, programs, new = rig.lab, rig.draw, rig.folder / "programs", rig.lab.programs
    programs.mkdir()
    (programs / "blockpool-lab").symlink_to(new / "blockpool-lab")
    (programs / "blockpool").symlink_to(Path(os.environ["BLOCKPOOL_0_2_0"]).resolve() / "blockpool")
    lab.programs, shape = programs, Shape.scattered(1, 512, 8, draw)
    rig.up(memory_mib=64)
    rig.image("gold", shape)
    for disk, verb, options in [("blank", "create", ["--size", "1GiB"]), ("clone", "clone", ["--from", "gold"]), ("durable", "clone", ["--from", "gold"])]:
        lab.operate("disk", verb, disk, *options)
        rig.record.add("disk", disk=disk, cells=shape.cells, clone=verb == "clone")
        rig.shapes[disk] = shape
        rig.disks.append(disk)
        changes = [(draw.choice([wire.WRITE, wire.WRITE, wire.TRIM]), start * BLOCK, 8 * BLOCK) for start in draw.sample(shape.starts, 300)]
        rig.flood(disk, draw.choice(lab.hosts), changes, attaches=lab.attempt("help", "disk", "attach")[0])
    rig.switch("durable", "durable-flush", True)
    rig.insist([P.CLEAN], "clean disks", lambda: not rig.drain() or [row for row in lab.listing().values() if row["state"] != "clean"])
    _terminate(rig, lab.hosts)
    rig.insist([P.ORDERLY], "daemons to end after SIGTERM", lambda: [host for host in lab.hosts if lab.pid(host)])
    (programs / "blockpool").unlink()
    (programs / "blockpool").symlink_to(new / "blockpool")
    for turn in range(1, 5):
        due = time.monotonic() + turn * draw.uniform(0.1, 0.5)
        lab.kill_when(lambda: time.monotonic() > due, "upgrade")
        rig.crash_array()
    rig.must_run([P.UPGRADE, P.INTERRUPTED], "upgrade")
    lab.start(*lab.hosts)
    rig.put_on_trial(P.UPGRADE)
    rig.must_read([P.UPGRADE], [*rig.disks, "gold"])
    for disk in rig.disks:
        rig.locate(disk)
        rig.guest(disk)
    rig.boot()
    _power_cut(rig)
    rig.finish()


@episode(ANY)
def kept_once(rig):
    """Two images and their clones have the same content, and are read through every host. That is repeated after a crash."""
    rig.up(memory_mib=128)
    lab, shape = rig.lab, Shape.whole(16)
    distinct = BLOCK * sum(bool(image_value(cell)) for cell in range(0, shape.cells, CELLS))
    for image in ["gold", "twin"]:
        rig.image(image, shape)
        rig.disk(f"of-{image}", image)
    for turn in range(2):
        for host in lab.hosts:
            for name in ["gold", "twin", *rig.disks]:
                rig.insist([P.RECOVERS], "a whole read", lambda: not rig.read_disk(name, host) and name)
        time.sleep(3)
        kept = lab.status()["totals"]["cached_bytes"]  # Without the copies that hosts have for their own guests, which give way first.
        rig.observe([P.KEPT_ONCE], distinct / 2 < kept <= distinct * 1.1, f"the pool keeps {kept} bytes for {distinct} distinct ones")
        if not turn:
            lab.power_off("host-1")
            lab.start("host-1")
    rig.boot(1)
    rig.finish()


@episode(FILES)
def forgeries(rig):
    """A guest writes true blocks of its own folder and of another's, and blocks that differ in one bit. The power is cut after each flush."""
    rig.up()
    lab, draw, size = rig.lab, rig.draw, 6 << 20
    rig.disk("other", Shape.whole(4), "durable-flush")
    lab.operate("disk", "create", "forger", "--size", "6MiB", "--layered" if rig.plain() else "--plain")
    lab.operate("disk", "durable-flush", "forger", "on")
    rig.locate("forger")
    expected = bytearray(size)
    rig.boot(1)
    for _ in range(2):
        for _ in range(4):
            twin = int.from_bytes(draw.randbytes(BLOCK), "big")
            blocks = [(twin ^ 1 << bit).to_bytes(BLOCK, "big") for bit in draw.sample(range(8 * BLOCK), 32)]
            with rig.frozen():
                for disk in ["forger", "other"]:
                    used = sorted(_used_blocks(rig, disk).values(), key=lambda block: b"bp-batch" not in block)
                    blocks += [block.ljust(BLOCK, b"\0") for block in used[:200]]
            data = b"".join(blocks)
            offset = draw.randrange((size - len(data)) // BLOCK) * BLOCK
            expected[offset : offset + len(data)] = data
            attachment = rig.attach("forger", draw.choice(lab.hosts))
            if not rig.ask(attachment.export, attachment.host, [(wire.WRITE, offset, len(data), data), (wire.FLUSH,)]):
                raise SceneFailed("the forger couldn't write")
        _power_cut_at_once(rig)
        for host in lab.hosts:
            got = rig.ask("forger", host, [(wire.READ, at, 1 << 20) for at in range(0, size, 1 << 20)])
            rig.observe([P.FORGERY], got and b"".join(got) == expected, f"through {host} the forger's disk is not what it has flushed")
        rig.put_on_trial(P.FORGERY)
        rig.start_guests()
    rig.finish()


def _power_cut_at_once(rig):
    with rig.not_watching():
        since = _cut_power(rig)
        rig.lab.start(*rig.lab.etcd, *rig.lab.hosts)
        rig.waiting_disks()
        _reopen_all(rig)
        rig.reopen(rig.disks, since)


# Two at once


@episode(ANY)
def two_programs(rig):
    """Two programs write to each disk, on one host or on two, and take it back by force when they have lost it. Hosts are delayed and crash."""
    lab, draw = rig.lab, rig.draw
    rig.up(settings=['redo.interval="1s"'])
    rig.image("gold", Shape.whole(4))
    for name, origin, switch, moves in [("clone", "gold", None, 0), ("blank", Shape.whole(4), None, 0.5), ("durable", "gold", "durable-flush", 0.2)]:
        rig.disk(name, origin, switch, moves=moves, crashes=0.2, pause=0.05, patience=3)
        rig.second_program(name, moves=moves, crashes=0.2, pause=draw.choice([0.05, 0.5]), patience=3)
    rig.boot()
    rig.put_on_trial(P.PARTS, P.ONLY_TIME)
    for turn in range(4):
        victims = draw.sample(rig.holders(draw.choice(rig.disks)), rig.replicas) if turn % 2 else []
        with _delays(rig, draw.randint(1, 2), [host for host in lab.hosts if host not in victims]):
            _crash(rig, victims)
            time.sleep(draw.uniform(1, 5))
        lab.start(*victims)
        rig.settle()
        rig.must_drain([P.DRAINED], [draw.choice(rig.disks)])
    rig.finish()


class _SecondCopy:
    """A copy of a disk's VM that must never write. It keeps trying, and reconnects with its token."""

    def __init__(self, rig, attachment):
        self._rig, self.attachment, self._draw = rig, attachment, random.Random(rig.draw.random())
        self.may_try, self._connection = False, None
        self._running = rig.begin(self._run())
        rig.insist([P.RECOVERS], "a copy to connect", lambda: not self._connection and attachment)

    def destroy(self):
        self._running.cancel()

    async def _run(self):
        rig, disk, host, draw = self._rig, self.attachment.disk, self.attachment.host, self._draw
        while True:
            with contextlib.suppress(OSError, asyncio.TimeoutError):
                connection = self._connection = await asyncio.wait_for(rig.manager.connect(self.attachment, rig.lab.sockets[host]), 10)
                connection.may_be_revoked = True
                with contextlib.closing(connection):
                    while not connection.is_closed:
                        place = (rig.record, connection, host, disk, rig.shapes[disk], draw.randrange(32 * CELLS), draw.choice([1, CELLS]))
                        if self.may_try and draw.random() < 0.5:
                            stray_write(*place)
                        else:
                            read(*place, moved=True)
                        await asyncio.sleep(0.1)
            await asyncio.sleep(0.2)


def _trouble_for_copies(rig, copies, crashes):
    """The guests stay where they are, and get no command unless they have several connections."""
    lab, draw = rig.lab, rig.draw
    for other in copies:
        other.may_try = True
    time.sleep(1)
    suspects = {host for other in copies for host in (other.attachment.host, rig.guests[other.attachment.disk].host)}
    victims = draw.sample(sorted(suspects), min(rig.replicas, len(suspects))) if crashes else []
    with _delays(rig, draw.randint(0, 2), [host for host in lab.hosts if host not in victims]):
        _crash(rig, victims)
        time.sleep(draw.uniform(1, 4))
    lab.start(*victims)
    rig.settle()


@episode(ANY)
def failed_migrations(rig):
    """Migrations never get their handover, and their destinations run all the same. Hosts are delayed and crash, and the sources go on."""
    lab, draw = rig.lab, rig.draw
    rig.up()
    rig.usual_disks(moves=0.5)
    rig.boot()
    rig.put_on_trial(P.UNANSWERED, P.ONLY_TIME)
    for turn in range(4):
        rig.hold_still()
        copies = []
        for disk in rig.disks:
            rig.detach(disk, "incoming")
            host = draw.choice([host for host in lab.hosts if host != rig.guests[disk].host])
            copies.append(_SecondCopy(rig, rig.attach(disk, host, incoming=True)))
        _trouble_for_copies(rig, copies, crashes=turn % 2)
        for other in copies:  # The destination's hook may be early or late, or never run.
            for step in draw.sample(["destroy", "detach"], 2):
                if step == "destroy":
                    other.destroy()
                elif draw.random() < 0.8:
                    rig.must_run([P.RECOVERS], "disk", "detach", other.attachment.disk, other.attachment.token)
        rig.set_habits(moves=0.5, crashes=0.05, patience=5)
        time.sleep(3)
    rig.hold_still()
    for disk in ["clone", "blank"]:  # And to the source's own host.
        rig.detach(disk, "incoming")
        other = _SecondCopy(rig, rig.attach(disk, rig.guests[disk].host, incoming=True, name="second"))
        other.may_try = True
        time.sleep(1.5)
        other.destroy()
    rig.finish()


@episode(ANY)
def vms_run_twice(rig):
    """VMs are started again while their first copies live, on the same host or on one that is away. Those write on, and their hooks come late."""
    lab, draw = rig.lab, rig.draw
    rig.up()
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.UNANSWERED, P.ONLY_TIME)
    for turn in range(4):
        rig.hold_still()
        rig.stop_guests(rig.disks)
        old_host = draw.choice(lab.hosts)
        copies = [_SecondCopy(rig, rig.attach(disk, old_host)) for disk in rig.disks]
        fault = [lab.paused, lab.cut, None, draw.choice([lab.paused, lab.cut])][turn]
        with fault(old_host) if fault else contextlib.nullcontext():
            for disk in rig.disks:
                rig.guests[disk].host = draw.choice([host for host in lab.hosts if (host == old_host) == (not fault)])
            rig.start_guests()
            rig.await_guests([P.FAILOVER], rig.disks, seconds=30)
            for other in copies:
                other.may_try = True
            time.sleep(2)
        _trouble_for_copies(rig, copies, crashes=turn % 2)
        for other in copies:
            rig.must_run([P.RECOVERS], "disk", draw.choice(["detach", "handover"]), other.attachment.disk, other.attachment.token)
            other.destroy()
        rig.await_guests([P.UNANSWERED, P.RECOVERS])
    rig.set_habits(moves=0.15, patience=5)
    rig.finish()


def _kill_soon(rig, *words):
    due = time.monotonic() + rig.draw.choice([0.1, 0.3, 1]) * rig.draw.uniform(0.5, 1.5)
    rig.lab.kill_when(lambda: time.monotonic() > due, *words)


@episode(ANY)
def killed_commands(rig):
    """Drains and switches are killed, or suspended while disks move and hosts crash. The switches are run again, and the power is cut."""
    lab, draw = rig.lab, rig.draw
    rig.up(iops=2000)
    rig.usual_disks(moves=0.4, flushes=0.1)
    rig.boot(1)
    for _ in range(2):
        rig.put_on_trial(P.INTERRUPTED, P.ONLY_TIME)
        switches = {disk: draw.choice(["durable-flush", "write-through"]) for disk in ["clone", "blank", "tiny"]}
        for disk, switch in switches.items():
            rig.switch(disk, switch, False)
            number = rig.record.add("drain", disks=rig.disks)
            victims = draw.sample(rig.holders(disk), draw.randint(0, rig.replicas))
            with lab.suspended(draw.uniform(0.05, 0.6), "drain") as drain:
                _kill_soon(rig, "disk", switch, disk, "on")
                _crash(rig, victims)
                _kill_soon(rig, "drain")
                _kill_soon(rig, "disk", switch, disk, draw.choice(["on", "off"]))
                lab.start(*victims)
                _kill_soon(rig, "drain", disk)
            with contextlib.suppress(subprocess.TimeoutExpired):
                if drain.wait(60) == 0:
                    rig.record.add("drained", of=number)
                    rig.look(disk)
            drain.kill()
            rig.settle([P.RECOVERS, P.INTERRUPTED])
        for disk, switch in switches.items():
            rig.insist([P.INTERRUPTED], f"`disk {switch} {disk} on`", lambda: not rig.switch(disk, switch, True) and disk)
        rig.await_guests([P.RECOVERS, P.INTERRUPTED])
        _kill_soon(rig, "drain")
        _power_cut_at_once(rig)
        for disk, switch in switches.items():
            rig.observe([P.INTERRUPTED], rig.row(disk)[switch.replace("-", "_")], f"{switch} of {disk} is not on")
            rig.switch(disk, switch, False)
        rig.start_guests()
    rig.finish()


# Trouble while etcd is down, hosts of unequal size, and an operator in a hurry


def _kill_writers(rig, host):
    rig.record.add("fault", what="the writer is killed", nodes=[host])
    for pid in rig.lab.writers(host):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def _strand_logs(rig, faults):
    """etcd fails for all hosts or for one owner, and then something keeps that owner from logging. Returns the owner."""
    lab, draw = rig.lab, rig.draw
    rig.hold_still()
    disk = draw.choice(rig.disks)
    owner = rig.holders(disk)[0]
    faults.enter_context(lab.paused(*lab.etcd) if draw.random() < 0.6 else lab.cut(owner, lab.etcd))
    time.sleep(draw.uniform(0, 1))
    for kind in draw.choices(["writer", "writer", *["array", "fail", "full"] * (lab.backend == "mount")], k=2):
        if kind == "writer":
            for host in {owner, draw.choice(lab.hosts)}:
                _kill_writers(rig, host)
        elif kind == "array":
            rig.crash_array()
        else:
            with lab.mount_fault(kind, owner, draw.choice([None, *rig.scopes(disk)]) if kind == "fail" else None):
                time.sleep(2)
        time.sleep(draw.uniform(0, 1.5))
    rig.set_habits(patience=draw.choice([None, 3, 6]))
    time.sleep(draw.uniform(3, 8))
    return owner


@episode(FILES)
def stranded_logs(rig):
    """Without etcd, writer processes die and the array fails. etcd comes back amid N crashes, or after a power cut. In the end it is lost."""
    lab, draw = rig.lab, rig.draw
    rig.up(memory_mib=64, settings=['redo.interval="1s"'])
    rig.usual_disks(flushes=0.02)
    rig.boot(1)
    rig.stop_watching()
    with rig.errors_allowed():
        for sequel in draw.sample(["crashes", "crashes", "power cut"], 3):
            rig.put_on_trial(P.ONLY_TIME, P.SURVIVES)
            with contextlib.ExitStack() as faults:
                owner = _strand_logs(rig, faults)
                if sequel == "crashes":
                    victims = draw.sample(sorted({owner, *draw.sample(lab.hosts, rig.replicas)}), rig.replicas)
                    lab.power_off(*victims[:1])
                else:
                    since = _cut_power(rig)
            lab.start(*lab.etcd)
            if sequel == "crashes":
                time.sleep(draw.uniform(0, 2))
                lab.power_off(*victims)
            lab.start(*lab.hosts)
            if sequel == "power cut":
                rig.reopen(rig.disks, since)
                rig.start_guests()
            rig.set_habits(patience=3)
            rig.settle([P.RECOVERS, P.SURVIVES])
        _snapshot(rig)
        with contextlib.ExitStack() as faults:
            _strand_logs(rig, faults)
        time.sleep(draw.choice([0, 0.1, 0.5, 2]))
        # A dead writer's last writes may land until its host reboots.
        _lose_etcd_and_crash(rig, draw.sample(lab.hosts, rig.replicas), rebooted=lab.hosts)


@episode(SLOW)
def unequal_hosts(rig):
    """Hosts have from 16 to 512 MiB. The large ones gather logs that the small ones can't hold, and then crash or lose their guests to those."""
    lab, draw = rig.lab, rig.draw
    rig.up(spare_hosts=3, memory_mib=512, iops=draw.choice([600, 3000]), settings=[f'redo.interval="{draw.choice([5, 30])}s"'])
    large, small = lab.hosts[: rig.replicas + 2], lab.hosts[rig.replicas + 2 :]
    for host in small:
        path = lab.folder / "config" / f"{host}.toml"
        path.write_text(re.sub(r"(?m)^memory = .*", 'memory = "16MiB"', path.read_text()))
    lab.power_off(*small)
    rig.image("gold", Shape.whole(32))
    for name, origin in [("blank", Shape.whole(32)), ("clone", "gold")]:
        rig.disk(name, origin, host=large[0], kind="heavy", pause=0.02, moves=0, crashes=0, patience=None, flushes=0)
    rig.avoid(*small)
    rig.boot(2)
    rig.stop_watching()
    rig.put_on_trial(P.SURVIVES, P.FULL_BUFFERS)
    for _ in range(3):
        lab.start(*small)
        victims = rig.holders(draw.choice(rig.disks))[: draw.randint(0, rig.replicas)]
        rig.stop_guests(grace=0)
        for guest in rig.guests.values():
            guest.host = draw.choice([host for host in small if host not in victims] or large)
        _crash(rig, victims[:1])
        rig.avoid()
        rig.set_habits(patience=draw.choice([4, 20]))
        rig.start_guests()
        time.sleep(draw.uniform(0.5, 5))
        _crash(rig, victims[1:])
        with _delays(rig, draw.randint(0, 1), sorted(lab.should_run)):
            time.sleep(draw.uniform(0, 6))
        lab.start(*lab.hosts)
        rig.settle([P.RECOVERS, P.SURVIVES])
        rig.stop_guests(grace=0)
        for guest in rig.guests.values():
            guest.host = draw.choice(large)
        rig.avoid(*small)
        rig.start_guests()
        rig.settle()
        time.sleep(3)
    rig.finish()


@episode(ANY)
def etcd_returns_amid_recover(rig):
    """An empty etcd takes the old one's place, and `recover` is killed. The old etcd comes back, and guests go on unless the daemons were told to end. Then it is lost for good, with N hosts."""
    lab, draw = rig.lab, rig.draw
    _before_etcd_is_lost(rig, memory_mib=64, latency_ms=20, settings=['redo.interval="30s"'])
    rig.stop_watching()
    rig.put_on_trial(P.ETCD_AND_FAULT, P.INTERRUPTED)
    member = lab.etcd[0]
    folder, old = lab.folder / "etcd" / member, rig.folder / "old-etcd"
    rig.set_habits(moves=0.5, patience=2)
    for seconds in [3, 3, draw.choice([16, 18, 20])]:
        lab.kill(member)
        folder.rename(old)
        lab.start(member)
        if may_end := seconds > 3:
            lab.should_run = set()
        with lab.paused(draw.choice(lab.hosts)):  # The command waits some time for that host.
            due = time.monotonic() + seconds
            lab.kill_when(lambda: time.monotonic() > due, "recover")
        time.sleep(draw.choice([0, 3]))
        _set_member_back(rig, member, old)
        shutil.rmtree(old)
        lab.start(member)
        if not may_end:
            rig.await_guests([P.RECOVERS, P.INTERRUPTED])
        time.sleep(draw.uniform(0, 3))
    since, victims = _lose_etcd(rig, P.ETCD_AND_FAULT), draw.sample(lab.hosts, rig.replicas)
    _crash(rig, victims)
    _recover(rig, P.ETCD_AND_FAULT, since, dead=victims, leaving=lab.hosts)


@episode(ANY)
def hasty_reopens(rig):
    """A disk's VM stops, up to N of its holders crash, and the others are away. The operator reopens it again and again, which may lose nothing."""
    lab, draw = rig.lab, rig.draw
    rig.up(memory_mib=64, settings=['redo.interval="30s"'])
    rig.usual_disks()
    rig.boot(1)
    rig.stop_watching()
    rig.put_on_trial(P.HOLDERS_AWAY, P.ONLY_TIME)
    for _ in range(3):
        rig.hold_still()
        disk = draw.choice(["blank", "clone", "tiny"])
        holders = rig.holders(disk)
        draw.shuffle(holders)
        victims = holders[: draw.randint(0, rig.replicas)]
        rig.stop_guests(grace=0)
        with contextlib.ExitStack() as faults, concurrent.futures.ThreadPoolExecutor(1) as operator:
            for host in holders[len(victims) :]:
                way = draw.choice(["pause", "cut", "etcd", "resets"])
                if way == "pause":
                    faults.enter_context(lab.paused(host))
                elif way == "resets":
                    faults.enter_context(lab.cut(host, rule="meta l4proto tcp reject with tcp reset"))
                else:
                    faults.enter_context(lab.cut(host, lab.etcd if way == "etcd" else None))
            _crash(rig, victims)
            if draw.random() < 0.6:
                lab.start(*victims)
            time.sleep(draw.uniform(4, 10))
            lab.attempt("disk", "reopen", disk, "--accept-data-loss", limit=8)
            operator.submit(_reopen_all, rig)
            time.sleep(draw.uniform(0, 4))
            faults.close()
        lab.start(*lab.hosts)
        rig.must_read([P.HOLDERS_AWAY])
        rig.set_habits(patience=5, moves=0.15)
        rig.start_guests()
        rig.settle([P.RECOVERS, P.HOLDERS_AWAY])
    rig.finish()


@episode(ANY)
def power_cut_without_etcd(rig):
    """etcd stops while disks move, or before an owner crashes, or for just one host. The array is idle for 14 s, and then the power is cut."""
    lab, draw = rig.lab, rig.draw
    rig.up(memory_mib=128)
    rig.usual_disks(pause=0.1)
    rig.boot(1)
    rig.stop_watching()
    for way in ["moves", "crash", "one host"]:
        rig.hold_still()
        owner = rig.holders("blank")[0]
        rig.set_habits(moves=0 if way == "crash" else 4)
        time.sleep(draw.uniform(2, 4))
        with lab.cut(owner, lab.etcd) if way == "one host" else lab.paused(*lab.etcd):
            rig.set_habits(moves=0)
            if way == "crash":
                lab.power_off(owner)
            time.sleep(14)
            since = _cut_power(rig)
        lab.start(*lab.etcd, *lab.hosts)
        rig.reopen(rig.disks, since, is_calm=True)
        rig.start_guests()
    rig.finish()


@episode(ANY)
def power_cut_and_etcd_lost(rig):
    """The site loses power, perhaps after owners have died unfenced, and etcd comes back empty."""
    if rig.draw.random() < 0.5:
        _lose_owners_unfenced(rig)
    else:
        _before_etcd_is_lost(rig)
    rig.stop_watching()
    since = _cut_power(rig)
    rig.lab.empty_etcd()
    _recover(rig, P.RECOVER, since, dead=rig.lab.hosts)


# Networks, racks and crowds


@contextlib.contextmanager
def _starved(rig, few):
    time.sleep(0.2)
    rig.record.add("too-few-peers", hosts=few)
    yield
    rig.record.add("too-few-peers", hosts=[])


@episode(ANY)
def partitions(rig):
    """The hosts fall into two groups, all but N are paused, an owner is unplugged or loses the array, and etcd stalls. Each outlasts every lease."""
    lab, draw = rig.lab, rig.draw
    rig.up(spare_hosts=3)
    rig.usual_disks()
    rig.boot(1)
    rig.put_on_trial(P.ONLY_TIME)
    for way in draw.sample(["halves", "too few", "unplugged", "no array", "stall"], 5):
        holders = rig.holders(draw.choice(rig.disks))
        with contextlib.ExitStack() as faults:
            if way == "halves":
                half = draw.sample(lab.hosts, len(lab.hosts) // 2)
                for host in half:
                    faults.enter_context(lab.cut(host, [other for other in lab.hosts if other not in half]))
            elif way == "too few":
                faults.enter_context(lab.paused(*(host for host in lab.hosts if host not in holders[: rig.replicas])))
                faults.enter_context(_starved(rig, holders[: rig.replicas]))
            elif way == "stall":
                faults.enter_context(lab.paused(*lab.etcd))
            elif lab.backend != "files":
                faults.enter_context(lab.mount_fault("hang", holders[0]) if lab.backend == "mount" else lab.cut(holders[0], ["array"]))
            if way == "unplugged":
                faults.enter_context(lab.cut(holders[0]))
                faults.enter_context(_starved(rig, holders[:1]))
            time.sleep(9)
        if way == "stall":  # A host crashes as the others join again.
            _crash(rig, [draw.choice(holders)])
            lab.start(*holders)
        rig.settle()
    rig.finish()


@episode(ANY)
def long_without_etcd(rig):
    """An owner can't reach etcd for 38 s, which is longer than the others bear with it. Then a host crashes, and stays down until the copies are restored."""
    rig.up()
    rig.usual_disks()
    rig.boot(1)
    rig.put_on_trial(P.ONLY_TIME, P.SURVIVES)
    with rig.lab.cut(rig.holders("blank")[0], rig.lab.etcd):
        time.sleep(38)
    rig.settle()
    _crash(rig, rig.holders("clone")[:1])
    rig.settle([P.RECOVERS, P.SURVIVES])
    rig.lab.start(*rig.lab.hosts)
    rig.finish()


@episode(ANY)
def stale_owner(rig):
    """An owner is cut off or paused, and robbed of its disk. It has a write waiting, and is asked for that block the moment that it is written elsewhere."""
    lab, draw = rig.lab, rig.draw
    rig.up()
    rig.usual_disks(pause=0.1)
    rig.boot(0)
    rig.stop_guests(["clone", "blank"])
    rig.put_on_trial(P.ONLY_TIME)
    for block, (disk, fault) in enumerate((disk, fault) for fault in [lab.cut, lab.paused] for disk in ["clone", "blank"]):
        victim, other = draw.sample(lab.hosts, 2)
        with rig.client(disk, victim) as old, rig.client(disk, victim, is_writer=False) as onlooker:
            old.must_write([P.RECOVERS], block)
            old.expect_revocation()
            with fault(victim):
                if fault == lab.paused:
                    time.sleep(0.02)
                    old.write_and_give_up(block)
                with rig.client(disk, other) as new:
                    new.must_write([P.FAILOVER], block)
                    old.read(block, limit=0)
                    onlooker.read(block, limit=0.3)
            rig.observe([P.RECOVERS], onlooker.read(block, limit=120), f"{victim} is back, and doesn't serve a reader")
            old.must_be_refused(block)
        rig.must_read([P.RECOVERS], [disk])
        rig.settle()
    rig.start_guests()
    rig.finish()


@episode(ANY)
def stale_source(rig):
    """The same in a migration, whose handover is quicker than a forced attach. So the source's lease still runs when it is cut off."""
    lab, draw = rig.lab, rig.draw
    rig.up()
    rig.usual_disks(pause=0.1)
    rig.boot(0)
    rig.stop_guests(["clone", "blank"])
    rig.put_on_trial(P.ONLY_TIME)
    for block, disk in enumerate(["clone", "blank"] * 3):
        victim, other = draw.sample(lab.hosts, 2)
        with rig.client(disk, victim) as old, rig.client(disk, victim, is_writer=False) as onlooker:
            old.must_write([P.RECOVERS], block)
            old.expect_revocation()
            token = rig.row(disk)["attachments"][0]["token"]
            with rig.client(disk, other, incoming=True) as new, concurrent.futures.ThreadPoolExecutor(1) as operator:
                old.read(block)
                onlooker.read(block)
                with lab.cut(victim):
                    handover = operator.submit(rig.must_run, [P.FAILOVER], "disk", "handover", disk, token)
                    new.must_write([P.FAILOVER], block)
                    old.read(block, limit=0)
                    onlooker.read(block, limit=0.3)
                handover.result()
            old.must_be_refused(block)
        rig.settle()
    rig.start_guests()
    rig.finish()


@episode(ANY)
def racks(rig):
    """Six hosts stand in three racks. Twice a whole rack loses power, which is one crash for each disk. Then every host gets SIGTERM at once."""
    lab = rig.lab
    rig.up(spare_hosts=5 - rig.replicas, racks=3)
    rig.usual_disks()
    rig.boot(1)
    rig.put_on_trial(P.SURVIVES, P.ORDERLY)

    def crowded():
        racks = {disk: [lab.hosts.index(host) % 3 for host in rig.holders(disk)] for disk in rig.disks}
        return {disk: used for disk, used in racks.items() if len(set(used)) < len(used)}

    for rack in rig.draw.sample(range(3), 2):
        rig.hold_still()
        rig.insist([P.RECOVERS], "each disk's holders to be in different racks", crowded)
        lab.power_off(*lab.hosts[rack::3])
        rig.set_habits(patience=3, moves=0.15)
        rig.settle([P.RECOVERS, P.SURVIVES])
        lab.start(*lab.hosts)
    _restart_as_they_end(rig, _terminate(rig, list(lab.hosts)))
    rig.settle([P.RECOVERS, P.ORDERLY])
    rig.finish()


@episode(ANY)
def crowd(rig):
    """On each of twelve hosts a clone reads a new image, in one order. Hosts crash and are delayed, and the cluster splits into two cells and merges."""
    lab, draw = rig.lab, rig.draw
    rig.up(spare_hosts=11 - rig.replicas)
    rig.put_on_trial(P.ONLY_TIME, P.SURVIVES, P.COLD)
    rig.image("gold", Shape.whole(24))
    for host in lab.hosts:
        rig.disk(f"on-{host}", "gold", host=host, kind="boot", workers=1, pause=draw.uniform(0.01, 0.03), moves=0.05, patience=4)
    rig.start_guests()
    for turn in range(3):
        time.sleep(draw.uniform(0.1, 1.5))
        if turn == 1:  # As a host does when there are too many. The cells are too small, so they merge again.
            rig.record.add("fault", what="the cluster splits into cells", nodes=lab.hosts)
            lab.etcdctl("put", "/blockpool/splits", "1")
            time.sleep(2)
            if not any(rig.metric(host, "blockpool_cells") > 1 for host in lab.hosts):
                raise SceneFailed("the cells didn't split")
        victims = draw.sample(lab.hosts, rig.replicas)
        with _delays(rig, draw.randint(0, 2), [host for host in lab.hosts if host not in victims]):
            _crash(rig, victims)
            time.sleep(draw.uniform(0, 3))
        lab.start(*victims)
        rig.settle([P.RECOVERS, P.SURVIVES])
    rig.finish()


# Names


@episode(FILES)
def release_and_adopt(rig):
    """Disks are released, their volumes changed behind the hosts' backs, and adopted again. No host may remember them. Owners then crash."""
    lab, draw = rig.lab, rig.draw
    rig.up(memory_mib=64)
    rig.usual_disks()
    rig.boot()
    rig.put_on_trial(P.RELEASED, P.NAME_REUSE)
    for disk in ["clone", "blank"]:
        with rig.not_watching():
            rig.stop_guests([disk])
            rig.must_read([P.RECOVERS], [disk])
            rig.detach(disk)
            rig.must_run([P.RELEASED], "disk", "release", disk)
            rig.look_at(disk, "volume", released=True)
            _write_behind_the_hosts(rig, disk, draw.sample(range(rig.shapes[disk].cells), 500))
            rig.must_run([P.RELEASED], "disk", "adopt", disk)
            rig.locate(disk)
        rig.must_read([P.RELEASED], [disk])
        rig.start_guests()
        rig.settle()
        victims = rig.holders(disk)[: rig.replicas]
        _crash(rig, victims)
        lab.start(*victims)
        rig.settle([P.RECOVERS, P.SURVIVES])
    rig.finish()


def _write_behind_the_hosts(rig, disk, cells):
    pieces = {}
    for cell in cells:
        number = rig.record.add("write", disk=disk, cell=cell, count=1, value=None, fua=False, command=wire.WRITE)
        rig.record.add("answer", of=number, host="no host", sent=number, error=0)
        pieces[rig.shapes[disk].offset(cell)] = encode(disk, cell, [number])
    _overwrite(rig.lab.volumes / disk, pieces)


def _contest(rig, commands, meanwhile):
    """Starts the commands together. One in three is killed, and one in three suspended until `meanwhile` is over. Returns which succeeded with none suspended."""
    lab, draw, is_over = rig.lab, rig.draw, threading.Event()

    def run(words, fate, seconds):
        if fate == "runs":
            return lab.attempt(*words)[0]
        with lab.suspended(seconds, *words) as command:
            command.kill() if fate == "killed" else is_over.wait()
        with contextlib.suppress(subprocess.TimeoutExpired):
            return command.wait(90) == 0
        command.kill()

    with concurrent.futures.ThreadPoolExecutor(len(commands)) as operators:
        fates = draw.choices(["runs", "killed", "suspended"], k=len(commands))
        results = [operators.submit(run, words, fate, draw.uniform(0.05, 0.7)) for words, fate in zip(commands, fates)]
        try:
            with _delays(rig, draw.randint(0, 1), lab.hosts):
                time.sleep(0.7)
            concurrent.futures.wait([result for result, fate in zip(results, fates) if fate != "suspended"])
            if "suspended" in fates:
                meanwhile()
        finally:
            is_over.set()
        return [result.result() and "suspended" not in fates for result in results]


def _whole(rig, promises, disk, offset, length):
    got = []

    def attempt():
        got[:] = rig.ask(disk, rig.draw.choice(rig.lab.hosts), [(wire.READ, offset, length, b"")]) or []
        return not got and disk

    rig.insist(promises, "a read", attempt)
    return got[0]


def _write_through_a_host(rig, promises, disk, offset, data):
    host = rig.draw.choice(rig.lab.hosts)
    with rig.attached(disk, host) as export:
        rig.insist(promises, "a write", lambda: rig.ask(export, host, [(wire.WRITE, offset, len(data), data)]) is None and disk)


def _restart_holders(rig, disk):
    rig.settle()
    row = rig.row(disk)
    victims = [host for host in [row["owner"], *row["peers"]] if host][: rig.replicas]
    _crash(rig, victims)
    rig.lab.start(*victims)
    rig.settle()


@episode(ANY)
def racing_resets(rig):
    """Resets to a new image race with deletes of both images. Some are killed, and some suspended while the old image goes."""
    lab, draw, name = rig.lab, rig.draw, "desktop"
    rig.up(memory_mib=64)
    rig.usual_disks(pause=0.1)
    rig.boot(0)
    images = {}

    def new_image():
        image = f"v{len(images)}"
        images[image] = draw.randbytes(MIB)
        (rig.folder / image).write_bytes(images[image])
        rig.must_run([P.RECOVERS], "image", "import", image, str(rig.folder / image))
        return image

    def sweep():
        rig.must_run([P.RESET], "disk", "reset", name, "--to", "v0")
        for image in list(images)[1:]:
            lab.attempt("image", "delete", image)

    old = new_image()
    rig.must_run([P.RECOVERS], "disk", "clone", name, "--from", old)
    for _ in range(6):
        new, written = new_image(), draw.randbytes(MIB // 2)
        _write_through_a_host(rig, [P.RESET], name, 0, written)
        deletes = [["image", "delete", image] for image in [old, new] if image != "v0"]
        _contest(rig, [["disk", "reset", name, "--to", new], ["disk", "reset", name], *deletes], sweep)
        states = [written + images[old][MIB // 2 :], images[old], images[new], images["v0"]]
        rig.observe([P.RESET, P.IMAGE_HELD], _whole(rig, [P.IMAGE_HELD], name, 0, MIB) in states, "it is neither as it was nor an image")
        old = new_image()
        rig.must_run([P.RESET, P.INTERRUPTED], "disk", "reset", name, "--to", old)
        _restart_holders(rig, name)
        rig.observe([P.IMAGE_HELD], not lab.attempt("image", "delete", old)[0], "its image was deleted")
        rig.observe([P.RESET], _whole(rig, [P.RESET], name, 0, MIB) == images[old], "a reset has not outlived a crash")
    rig.must_run([P.DELETE], "disk", "delete", name)
    rig.must_run([P.IMAGE_HELD], "image", "delete", old)
    rig.finish()


@episode(ANY)
def growth(rig):
    """Disks grow under their guests, by commands that race, are killed and are suspended. What is then written at the end must stay."""
    rig.up(memory_mib=64)
    rig.usual_disks(pause=0.02)
    rig.boot(1)
    rig.put_on_trial(P.GROWTH)
    ends = {}
    for disk in ["clone", "blank", "durable", "tiny"]:
        old = rig.shapes[disk].size

        def grow_and_use(disk=disk, old=old):
            rig.must_run([P.GROWTH, P.INTERRUPTED], "disk", "resize", disk, "--size", str(old + MIB))
            rig.stop_guests([disk])
            ends[disk] = rig.draw.randbytes(MIB // 4)
            _write_through_a_host(rig, [P.GROWTH], disk, old + MIB - len(ends[disk]), ends[disk])
            rig.start_guests([disk])
            rig.must_drain([P.GROWTH], [disk])

        sizes = rig.grown_sizes[disk] = [old + added for added in [0, 512, MIB // 2, MIB]]
        _contest(rig, [["disk", "resize", disk, "--size", str(size)] for size in sizes[1:]], grow_and_use)
        if disk not in ends:
            grow_and_use()
        _restart_holders(rig, disk)
    for disk, end in ends.items():
        found = _whole(rig, [P.GROWTH], disk, rig.shapes[disk].size, MIB)
        rig.observe([P.GROWTH], found == end.rjust(MIB, b"\0"), f"the new part of {disk} is wrong")
    rig.stop_watching()
    rig.grown_sizes = {disk: sizes[-1:] for disk, sizes in rig.grown_sizes.items()}
    rig.finish()


@episode(ANY)
def racing_commands(rig):
    """Commands fight over one name. Some are killed, and some suspended until it is a new disk's. It must always mean one whole disk, or nothing."""
    lab, draw, name = rig.lab, rig.draw, "contested"
    rig.up(memory_mib=64)
    rig.usual_disks(pause=0.1)
    rig.boot(0)
    rig.stop_watching()
    rig.put_on_trial(P.INTERRUPTED, P.NAME_REUSE)
    delete, release, adopt = (["disk", verb, name] for verb in ["delete", "release", "adopt"])
    makers = {  # by the size of what they make
        2: ["disk", "create", name, "--size", "2MiB", "--plain", "--reuse-name"],
        3: ["disk", "create", name, "--size", "3MiB", "--layered", "--reuse-name"],
        16: ["disk", "clone", name, "--from", "gold", "--reuse-name"],
    }
    promised = set()

    def listed_mib():
        return rig.listing_with("blank").get(name, {}).get("size_bytes", 0) // MIB

    def use(new_mib=None):
        if new_mib:
            rig.shapes[name] = Shape.whole(new_mib)
            rig.record.add("disk", disk=name, cells=rig.shapes[name].cells, clone=new_mib == 16)
        rig.must_read([P.INTERRUPTED], [name])
        with rig.client(name, draw.choice(lab.hosts)) as client:
            client.must_write([P.INTERRUPTED], draw.randrange(8))
        rig.detach(name)

    def make_anew():
        def attempt():
            lab.attempt(*delete)
            succeeded, output = lab.attempt("disk", "create", name, "--size", "1MiB", "--reuse-name", draw.choice(["--plain", "--layered"]))
            return not succeeded and output

        rig.insist([P.INTERRUPTED], "the name to be given to a new disk", attempt)
        promised.clear()
        promised.add(1)
        use(1)

    def regain():
        rig.insist([P.INTERRUPTED, P.IRREPLACEABLE], "a disk to be adopted again", lambda: not listed_mib() and [lab.attempt(*words) for words in [release, adopt]])
        use()

    for turn in range(9):
        make_anew()
        if turn % 3 == 2:  # None of these may harm the disk.
            _contest(rig, draw.choices([release, release, adopt, adopt, makers[2]], k=3), regain)
            regain()
            continue
        if turn % 3:
            rig.must_run([P.DELETE], *delete)
            promised.clear()
        sizes = [*draw.sample(sorted(makers), 2), *[0] * draw.randint(0, 2)]
        succeeded = _contest(rig, [makers.get(mib, delete) for mib in sizes], make_anew)
        promised.update(mib for mib, has_succeeded in zip(sizes, succeeded) if has_succeeded)
        mib = listed_mib()
        rig.observe([P.INTERRUPTED], 0 in sizes or promised <= {mib}, f"the name was given to the disks of {promised} MiB, and now has {mib}")
        if mib:
            use(mib if mib > 1 else None)
    make_anew()
    rig.must_run([P.DELETE], *delete)
    rig.finish()


# Hosts that use several cores


def _on_busy_hosts(play):
    def busy(rig):
        rig.is_busy = True
        play(rig)

    busy.__name__, busy.__doc__ = f"busy_{play.__name__}", f"`{play.__name__}` on large hosts, whose drivers are full again and again and lend their sockets to workers."
    episode(EPISODES[play.__name__][1])(busy)


for _play in [crashes, delays, owner_away, too_few_peers, switches, snapshots, shutdown_amid_moves, restless_restarts, restless_links]:
    _on_busy_hosts(_play)
for _play in [revoked_host, two_programs, failed_migrations, vms_run_twice, stale_owner, growth, strangers]:
    _on_busy_hosts(_play)
