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
import time
from pathlib import Path

import nbd_wire as wire
import promises as P
import strangers as outsiders
from content import BLOCK, CELLS, Shape, block_written_by, encode, image_value
from guest import read, stray_write
from lab import SceneFailed
from rig import Stuck, copy

ANY, FILES, MOUNT, SLOW = ["stand-in", "files", "mount"], ["files", "mount"], ["mount"], ["stand-in", "mount"]
EPISODES = {}


def episode(backends):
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
    """Mounts, volumes and redo logs fail, hang and vanish. Meanwhile disks move, and in every other turn an owner dies."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    lab, draw = rig.lab, rig.draw
    rig.put_on_trial(P.FAILING_ARRAY)
    for turn in range(4):
        disk = draw.choice(rig.disks)
        fault, owner = draw.choice(["fail", "fail", "vanish", "hang"]), rig.holders(disk)[0]
        host, volume = draw.choice([(None, None), (owner, None), (None, disk), (None, rig.redo_logs[disk])])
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
                    volume = draw.choice([None, None, disk, rig.redo_logs[disk]]) if fault in ("fail", "hang", "late-writes") else None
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


def _allocated_blocks(path):
    with open(path, "rb") as file, contextlib.suppress(OSError):
        end = 0
        while True:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            yield from range(start // BLOCK, end // BLOCK)


@episode(FILES)
def damaged_redo_log(rig):
    """Blocks of redo logs go bad, and the owners die or the disks move. Later the blocks that are still bad are put back."""
    rig.up(settings=['redo.interval="1s"'])
    rig.usual_disks()
    rig.boot()
    lab, draw = rig.lab, rig.draw
    rig.put_on_trial(P.DAMAGE)
    for _ in range(2):
        owner, damage = rig.holders(draw.choice(rig.disks))[0], []
        with rig.errors_allowed():
            with rig.frozen():
                for path in lab.volumes.glob("_redo.*"):
                    with open(path, "r+b", buffering=0) as file:
                        blocks = [block for block in _allocated_blocks(path) if any(os.pread(file.fileno(), 64, block * BLOCK))]
                        for block in draw.sample(blocks, min(len(blocks), draw.choice([1, 5, 50]))):
                            good = os.pread(file.fileno(), BLOCK, block * BLOCK)
                            damage.append((path, block * BLOCK, good, draw.randbytes(BLOCK)))
                            os.pwrite(file.fileno(), damage[-1][3], block * BLOCK)
                        os.fsync(file.fileno())
            rig.figure("blocks of redo logs damaged", len(damage))
            _crash(rig, [owner])
            lab.start(owner)
            time.sleep(8)
            with rig.frozen():
                for path, offset, good, bad in damage:
                    with open(path, "r+b", buffering=0) as file:
                        if os.pread(file.fileno(), BLOCK, offset) == bad:
                            os.pwrite(file.fileno(), good, offset)
                            os.fsync(file.fileno())
            rig.settle([P.RECOVERS, P.DAMAGE])
    rig.finish()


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
    """Disks of 64 GiB and 1 TiB are written in 1,500 places, so that their block maps outgrow a note. Crashes, a snapshot and a power cut follow."""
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


def _await_small_redo_logs(rig):
    """Each may keep its reserve, its notes and its block map."""

    def too_large():
        rig.drain()
        sizes = {path.name: path.stat().st_blocks >> 11 for path in rig.lab.volumes.glob("_redo.*")}
        return {name: f"{mib} MiB" for name, mib in sizes.items() if mib > 8}

    if rig.lab.backend != "stand-in":
        rig.settle()
        rig.stop_guests()
        with contextlib.suppress(Stuck):
            rig.insist([P.RING_SPACE], "redo logs to shrink", too_large, 30)
        rig.start_guests()


@episode(ANY)
def ring_wraps(rig):
    """Tiny disks, whose rings have 24 MiB, log many times that with no rest, through crashes, a snapshot and a power cut."""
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
    _await_small_redo_logs(rig)
    rig.finish()


# Fencing


@contextlib.contextmanager
def _absent(rig, host, way):
    """On the slow mount, the writes that it has under way land when it comes back."""
    lab = rig.lab
    with contextlib.ExitStack() as faults:
        if lab.backend == "mount":
            faults.enter_context(lab.mount_fault("late-writes", host))
            time.sleep(1)
        if way == "off":
            lab.power_off(host)
        else:
            faults.enter_context(lab.paused(host))
        yield


def _check_unfenced(rig, disks, since):
    for disk in disks:
        rig.observe([P.UNFENCED], not rig.drain([disk], limit=2), f"{disk} was drained before the fence")
        rig.look(disk, unfenced_since=since)


@episode(FILES)
def ring_fills(rig):
    """An owner is away and unfenced until the rings of its tiny disks are full. Then its successor dies too, and the fence comes."""
    rig.up(spare_hosts=3)
    lab = rig.lab
    rig.image("gold", Shape.whole(6))
    for name, origin in [("blank", Shape.whole(6)), ("clone", "gold")]:
        rig.disk(name, origin, "durable-flush", host="host-0", kind="heavy", pause=0.01, flushes=0.15, moves=0, crashes=0, patience=None)
    rig.boot()
    rig.put_on_trial(P.RING_FULL)
    way = "off" if lab.backend == "mount" and rig.draw.random() < 0.5 else "paused"
    with _absent(rig, "host-0", way):
        time.sleep(0.5)
        since = rig.record.count
        rig.avoid("host-0")
        rig.set_habits(patience=3)
        rig.await_guests([P.FAILOVER], seconds=30)
        rig.set_habits(patience=None)
        for _ in range(30):
            mark = rig.record.count
            time.sleep(3)
            if rig.idle_guests(mark) == rig.disks:
                rig.figure("rings that filled before the fence", len(rig.disks))
                break
        else:
            rig.figure("rings that only slowed their writers", len(rig.disks))
        _check_unfenced(rig, rig.disks, since)
        rig.set_habits(patience=5)
        if rig.draw.random() < 0.7:
            successor = rig.holders("blank")[0]
            _crash(rig, [successor])
            time.sleep(5)
            lab.start(successor)
        time.sleep(5)
        _check_unfenced(rig, rig.disks, since)
    if way == "off":
        time.sleep(1)
        rig.must_run([P.RING_FULL], "fence", "host-0", "--powered-off")
    rig.settle([P.RECOVERS, P.RING_FULL])
    lab.start("host-0")
    rig.avoid()
    _await_small_redo_logs(rig)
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
    host = rig.holders("blank")[0]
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


def _power_cut(rig, is_calm=False, staying_off=None):
    lab = rig.lab
    rig.settle()
    time.sleep(12 if is_calm else rig.draw.uniform(0, 3))
    with rig.not_watching():
        since = _cut_power(rig)
        lab.start(*lab.etcd, *(host for host in lab.hosts if host != staying_off))
        _probe(rig, P.WAITS, rig.draw.sample(rig.disks, 2), seconds=2)
        rig.put_on_trial()

        def fence():
            if lab.backend == "mount":
                rig.observe([P.STAYS_OFF], not rig.content("blank", limit=5), "a disk was served before the fence")
                # That lets the reopen give the host's log up, and fences nothing.
                rig.must_run([P.STAYS_OFF], "forget", staying_off)
                lab.attempt("disk", "reopen", "--all", "--accept-data-loss")
                rig.observe([P.STAYS_OFF], not rig.content("blank", limit=5), "a reopened disk was served before the fence")
            rig.must_run([P.STAYS_OFF], "fence", staying_off, "--powered-off")
            _reopen_all(rig)  # As the guide says, since the host may have held a log.
            rig.must_drain([P.STAYS_OFF])

        rig.reopen(rig.disks, since, is_calm=is_calm, before_the_drain=fence if staying_off else None)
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
    """After a power cut one owner doesn't come back."""
    rig.up()
    rig.usual_disks()
    rig.boot()
    rig.hold_still()
    host = rig.holders("blank")[0]
    rig.avoid(host)
    _power_cut(rig, staying_off=host)
    rig.set_habits(patience=5, moves=0.15)
    rig.settle([P.RECOVERS, P.STAYS_OFF])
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
    rig.disk("plain", Shape.whole(16))


def _reopen_all(rig):
    """The guide's command, which may refuse. Returns what it says."""
    return rig.lab.attempt("disk", "reopen", "--all", "--accept-data-loss", limit=20)[1]


@episode(MOUNT)
def array_fails_in_reopen(rig):
    """After each of three power cuts, a redo log, a volume or a mount fails from about the moment of `reopen --all`, which is repeated."""
    _flushing_disks(rig)
    lab, draw = rig.lab, rig.draw
    rig.boot()
    rig.stop_watching()
    disk = draw.choice(["blank", "tiny"])
    others = [("fail", None, disk), ("fail", draw.choice(lab.hosts), None), ("fail", None, None), ("vanish", None, None), ("hang", None, None)]
    for turn, fault in enumerate([("fail", None, rig.redo_logs[disk]), *draw.sample(others, 2)]):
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


def _used_blocks(rig, disk):
    """Of its redo log: {place: content}"""
    path = rig.lab.volumes / rig.redo_logs[disk]
    with open(path, "rb", buffering=0) as file:
        blocks = {place: os.pread(file.fileno(), BLOCK, place * BLOCK) for place in _allocated_blocks(path)}
    return {place: data for place, data in blocks.items() if any(data)}


def _only_copies(rig, disk, blocks):
    """The places of those that hold a guest's block which is not on the volume, and has no other version among them."""
    addresses = {place: block_written_by(disk, data) for place, data in blocks.items()}
    versions = collections.Counter(addresses.values())
    with open(rig.lab.volumes / disk, "rb", buffering=0) as volume:
        is_applied = lambda place: os.pread(volume.fileno(), BLOCK, addresses[place] * BLOCK) == blocks[place]
        return [place for place, address in addresses.items() if address is not None and versions[address] == 1 and not is_applied(place)]


def _put_block(rig, disk, place, data):
    _overwrite(rig.lab.volumes / rig.redo_logs[disk], {place * BLOCK: data})


def _spoil(rig, disk, place, good):
    """One bit or one sector of a block. Returns what it holds then."""
    bad, at = bytearray(good), rig.draw.choice([at for at, byte in enumerate(good) if byte])
    if rig.draw.random() < 0.5:
        bad[at] ^= 1 << rig.draw.randrange(8)
    else:
        bad[at - at % 512 : at - at % 512 + 512] = rig.draw.randbytes(512)
    rig.record.add("fault", what=f"block {place} of the redo log of {disk} goes bad at byte {at}", nodes=["array"])
    _put_block(rig, disk, place, bad)
    return bytes(bad)


@episode(FILES)
def bad_bit_in_a_note(rig):
    """One bit or sector goes bad for good among what a new redo log begins with: once as its owner dies, and once in a power cut."""
    _flushing_disks(rig)
    lab = rig.lab
    notes = {disk: sorted(_used_blocks(rig, disk)) for disk in rig.disks}

    def spoil(disk):
        blocks = _used_blocks(rig, disk)
        place = rig.draw.choice([place for place in notes[disk] if place in blocks])
        _spoil(rig, disk, place, blocks[place])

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


def _give_up_bad_blocks(rig, disks):
    def attempt(disk):
        if not rig.drain([disk], limit=30):
            rig.figure("drains that failed for a bad block")
            rig.lab.attempt("disk", "reopen", disk, "--accept-data-loss")
            return rig.last_output

    for disk in disks:
        rig.insist([P.DAMAGE], "a disk with a bad block to be drained", lambda: attempt(disk))


@episode(FILES)
def bad_bit_in_data(rig):
    """In a power cut, one bit or sector of a guest's data goes bad for good in each redo log, before its last batches. Only that block may be lost."""
    _flushing_disks(rig)
    lab, bad_blocks = rig.lab, {}
    rig.set_habits(pause=0.08, moves=0, crashes=0)  # So that little is overwritten or applied.
    rig.boot(4)
    rig.stop_watching()
    with rig.frozen():
        earlier = {disk: _used_blocks(rig, disk) for disk in rig.disks}
    time.sleep(3)
    rig.settle()
    since = _cut_power(rig)
    for disk in ["blank", "clone", "tiny"]:
        blocks = _used_blocks(rig, disk)
        if places := [place for place in _only_copies(rig, disk, blocks) if earlier[disk].get(place) == blocks[place]]:
            place = rig.draw.choice(places)
            bad_blocks[disk] = block_written_by(disk, blocks[place])
            _spoil(rig, disk, place, blocks[place])
    if not bad_blocks:
        raise SceneFailed("no redo log held a guest's data")
    lab.start(*lab.etcd, *lab.hosts)
    rig.put_on_trial(P.DAMAGE)
    rig.reopen(rig.disks, since, before_the_drain=lambda: _give_up_bad_blocks(rig, bad_blocks), bad_blocks=bad_blocks)
    rig.start_guests()
    rig.finish()


@episode(FILES)
def bad_bit_put_right(rig):
    """In a power cut, one bit or sector goes bad anywhere in each redo log. It is put right after `reopen --all`, and nothing flushed may be lost."""
    _flushing_disks(rig)
    lab, damage = rig.lab, []
    rig.boot(7)
    rig.stop_watching()
    since = _cut_power(rig)
    for disk in rig.disks:
        blocks = _used_blocks(rig, disk)
        place = rig.draw.choice(sorted(blocks))
        damage.append((disk, place, blocks[place], _spoil(rig, disk, place, blocks[place])))
    lab.start(*lab.etcd, *lab.hosts)
    rig.put_on_trial(P.DAMAGE)
    rig.waiting_disks()
    _reopen_all(rig)
    with rig.frozen():
        for disk, place, good, bad in damage:
            if (lab.volumes / rig.redo_logs[disk]).exists() and _used_blocks(rig, disk).get(place) == bad:
                _put_block(rig, disk, place, good)
    time.sleep(5)
    rig.reopen(rig.disks, since)
    rig.start_guests()
    rig.finish()


@episode(FILES)
def bad_bit_in_the_last_batch(rig):
    """Busy guests write and flush a last time, the power is cut, and those writes go bad. Two are put right, and the third may cost its block if that is reported."""
    _flushing_disks(rig)
    lab, blocks, damage = rig.lab, {disk: rig.draw.randrange(32) for disk in ["blank", "clone", "tiny"]}, {}
    rig.boot()
    rig.hold_still()
    rig.stop_watching()

    async def write_all():
        return await asyncio.wait_for(asyncio.gather(*(rig.guests[disk].write_a_last_time(block * CELLS, 4 * CELLS) for disk, block in blocks.items())), 60)

    numbers = rig.call(write_all())
    since = _cut_power(rig)
    for (disk, block), number in zip(blocks.items(), numbers):
        good = encode(disk, block * CELLS, [number] * CELLS)
        damage[disk] = [(place, good, _spoil(rig, disk, place, good)) for place, data in _used_blocks(rig, disk).items() if data == good]
    if not any(damage.values()):
        raise SceneFailed("no redo log held its guest's last write")
    lab.start(*lab.etcd, *lab.hosts)
    rig.put_on_trial(P.DAMAGE)
    rig.waiting_disks()
    is_reported = "blank" in _reopen_all(rig) or not rig.drain(["blank"], limit=30)
    with rig.frozen():
        for disk in ["clone", "tiny"]:
            for place, good, bad in damage[disk]:
                if (lab.volumes / rig.redo_logs[disk]).exists() and _used_blocks(rig, disk).get(place) == bad:
                    _put_block(rig, disk, place, good)
    time.sleep(5)
    rig.reopen(["clone", "tiny"], since, lossless=[P.DAMAGE])
    bad_blocks = {"blank": blocks["blank"]} if is_reported else {}
    rig.reopen(["blank", "plain"], since, before_the_drain=lambda: _give_up_bad_blocks(rig, bad_blocks), bad_blocks=bad_blocks)
    rig.start_guests()
    rig.finish()


# Floods of trims

MIB = 1 << 20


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


def _put_in_place(rig, folder, pattern="*"):
    files = [folder / disk for disk in rig.disks] if pattern == "volumes" else list(folder.glob(pattern))
    rig.record.add("fault", what=f"{pattern} of {folder.name} is put in place", nodes=["array"])
    copy(files, rig.lab.volumes)


def _roll_back(rig, pattern):
    """The guests go on, and then the disks are drained and moved. From the rollback on, a disk may wait or fail for good."""
    old = _old_copy(rig)
    time.sleep(rig.draw.uniform(0, 6))
    rig.put_on_trial(P.ROLLBACK)
    with rig.errors_allowed():
        with rig.frozen():
            _put_in_place(rig, old, pattern)
        rig.set_habits(kind="mixed", pause=0.01)
        time.sleep(15)
        rig.stop_guests()
        for disk in rig.disks:
            if rig.drain([disk], limit=10):
                rig.figure("drains that succeeded after a rollback")
                rig.look(disk)
    _probe(rig, P.ROLLBACK, rig.disks, seconds=8)


@episode(FILES)
def rollback_folder(rig):
    """All files go back in place, under guests that write."""
    _roll_back(rig, "*")


@episode(FILES)
def rollback_volume(rig):
    """Only the volumes do."""
    _roll_back(rig, "volumes")


@episode(FILES)
def rollback_redo_log(rig):
    """Only the redo logs do."""
    _roll_back(rig, "_redo.*")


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


def _go_back_while_off(rig, pattern):
    lab, old = rig.lab, _old_copy(rig)
    rig.stop_guests()
    time.sleep(0.5)
    rig.must_drain([P.DRAINED])
    lab.power_off(*lab.hosts)
    current = rig.copy_array("current")
    _put_in_place(rig, old, pattern)
    lab.start(*lab.hosts)
    _probe(rig, P.OLD_COPY, rig.disks, seconds=5)
    if pattern == "volumes":
        return
    with rig.frozen():
        _put_in_place(rig, current, pattern)
    rig.set_habits(patience=5, moves=0.15)
    rig.start_guests()
    rig.settle([P.RECOVERS, P.OLD_COPY])
    time.sleep(5)
    rig.finish()


@episode(FILES)
def old_folder(rig):
    """After an orderly shutdown all files go back. Later they are put right."""
    _go_back_while_off(rig, "*")


@episode(FILES)
def old_volume(rig):
    """After an orderly shutdown only the volumes go back, as LUNs that are reverted do."""
    _go_back_while_off(rig, "volumes")


# etcd is lost


def _before_etcd_is_lost(rig, **lab):
    rig.up(**lab)
    rig.usual_disks()
    rig.boot()
    rig.hold_still()
    return rig.holders("blank")


def _recover(rig, promise, since, dead=(), may_be_gone=(), leaving=(), rebooted=()):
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
        rig.disks.remove(disk)
        del rig.guests[disk]
    lossless = [promise] if len(dead) <= rig.replicas else []
    rig.reopen(rig.disks, since, lossless=lossless + [P.RECOVER] * is_confirmed)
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
    """The copy calls two disks clean. They are written after it, and the others move."""
    rig.up()
    rig.usual_disks(moves=0.4)
    rig.boot()
    lab, member, quiet = rig.lab, rig.lab.etcd[0], ["tiny", "blank"]
    rig.stop_guests(quiet)
    rig.insist([P.CLEAN], "clean disks", lambda: not rig.drain(quiet) or [disk for disk in quiet if rig.row(disk)["state"] != "clean"], 30)
    old = _save_member(rig, member)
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
        rig.observe([P.RESTORED_ETCD], not rig.drain(limit=15), "a drain succeeded with a restored etcd")
        is_made = lab.attempt("disk", "create", "new", "--size", MIB, limit=15)[0]
        if not rig.observe([P.RESTORED_ETCD], not is_made, "a disk was made with a restored etcd"):
            lab.attempt("disk", "delete", "new", limit=15)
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
            volume = draw.choice([None, disk, rig.redo_logs[disk]]) if how in ("fail", "hang", "late-writes") else None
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
    """Again and again, some hosts lose their guests and get SIGTERM while they lack etcd, which is back about when they save their logs. Up to N others crash."""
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
                faults.enter_context(lab.mount_fault("fail", None, rig.redo_logs[draw.choice(rig.disks)]))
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
        rig.disk(name, origin, switch, host="host-0", flushes=0.1, moves=0, crashes=0, patience=None)  # A tiny disk's ring would fill.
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
    """Owners die and are not fenced, so that the chains run through several rings. A snapshot and a power cut follow."""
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
    rig.boot(1)

    def plant(path):
        precious[path] = draw.randbytes(1 << 20)
        path.write_bytes(precious[path])
        return path

    def look(after):
        """It may have been given another name."""
        files = [path for folder in [lab.volumes, rig.folder] for path in folder.iterdir() if path.is_file() and path.stat().st_size == 1 << 20]
        contents = {path.read_bytes() for path in files}
        for path, content in precious.items():
            rig.observe([P.IRREPLACEABLE], content in contents, f"what {path.name} held is gone after {after}")

    def run(*words):
        lab.attempt(*words, limit=30)
        look(f"`{' '.join(map(str, words))}`")

    source = plant(rig.folder / "source")
    for name in ["taken", "blank.bak", "_redo.taken.old", "_redo.blank.old", "gold.old"]:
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
def reserve_on_a_full_array(rig):
    """The array is full. A disk overwrites a quarter of its reserve and is drained, on one host after another. Then a dirty disk is deleted."""
    rig.up(memory_mib=128)  # The buffers have to hold what the array refuses.
    lab, draw, shape = rig.lab, rig.draw, Shape.scattered(1, 64, 16, rig.draw)
    writes = [(wire.WRITE, start * BLOCK, 16 * BLOCK) for start in shape.starts]
    for disk in ["kept", "doomed"]:
        rig.disk(disk, shape)
        rig.flood(disk, "host-0", writes)
    rig.must_drain([P.DRAINED])
    rig.put_on_trial(P.RESERVE)
    with lab.mount_fault("full"):
        for host in lab.hosts * 2:
            rig.flood("kept", host, draw.sample(writes, 4))
            rig.must_drain([P.RESERVE], ["kept"])
            rig.look("kept")
        rig.flood("doomed", "host-1", writes)
        rig.must_run([P.RESERVE], "disk", "delete", "doomed")
        rig.observe([P.RESERVE], not (lab.volumes / "doomed").exists(), "a deleted disk's volume is still there")
    rig.disks.remove("doomed")
    del rig.guests["doomed"]
    rig.boot(1)
    rig.finish()


@episode(MOUNT)
def bystanders(rig):
    """One volume hangs, one host loses its path to the array, and one runs only a tenth of the time. The other disks' requests are timed."""
    rig.up(memory_mib=128)
    lab = rig.lab
    rig.image("gold", Shape.whole(32))
    for number, host in enumerate([lab.hosts[0], *lab.hosts]):
        rig.disk(f"clone{number}", "gold", host=host, pause=0.05, workers=2, moves=0, crashes=0, patience=None)
    rig.boot()
    rig.stop_watching()
    elsewhere = [disk for disk in rig.disks if rig.guests[disk].host != "host-1"]
    for fault, others in [(lab.mount_fault("hang", None, "clone0"), rig.disks[1:]), (lab.mount_fault("hang", "host-1"), elsewhere), (None, elsewhere)]:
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
    rig.up(spare_hosts=1)
    lab = rig.lab
    rig.disk("blank", Shape.whole(8), host="host-0", moves=0, crashes=0, patience=None)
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
    rig.call(rig.guests["blank"].write_a_last_time(0, CELLS))
    rig.insist([P.TRUTH], "all to be logged", lambda: (row := rig.row("blank"))["unlogged_bytes"] != 0 and row)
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
def upgrade(rig):
    """What 0.1.0 left in etcd is adopted, with volumes that have no bitmaps. The first runs of the command are killed."""
    rig.up()
    lab, saved = rig.lab, Path(__file__).resolve().parent.parent / "crates/lab/tests/end_to_end/upgrading/etcd-0.1.0.json"
    shapes = {"gold": Shape.whole(4), "vm1": Shape.whole(4), "vm2": Shape.whole(4), "vm3": Shape.whole(4), "blank": Shape.whole(1)}
    for name, shape in shapes.items():
        values = [0 if name == "blank" else image_value(cell) for cell in range(shape.cells)]
        rig.record.add("disk", disk=name, cells=shape.cells, clone=name != "blank", linked=False)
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
        rig.guest(disk)
    rig.boot()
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
    """A guest writes true blocks of its own redo log and of another's, and blocks that differ in one bit. The power is cut after each flush."""
    rig.up()
    lab, draw, size = rig.lab, rig.draw, 6 << 20
    rig.disk("other", Shape.whole(4), "durable-flush")
    lab.operate("disk", "create", "forger", "--size", size)
    lab.operate("disk", "durable-flush", "forger", "on")
    redo_logs, expected = [lab.volumes / rig.row(disk)["redo_log"] for disk in ["forger", "other"]], bytearray(size)
    rig.boot(1)
    for _ in range(2):
        for _ in range(4):
            twin = int.from_bytes(draw.randbytes(BLOCK), "big")
            blocks = [(twin ^ 1 << bit).to_bytes(BLOCK, "big") for bit in draw.sample(range(8 * BLOCK), 32)]
            for path in redo_logs:
                with open(path, "rb") as file:
                    blocks += [os.pread(file.fileno(), BLOCK, block * BLOCK) for block in list(_allocated_blocks(path))[:200]]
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
                connection = self._connection = await asyncio.wait_for(wire.Connection.open(rig.lab.sockets[host], self.attachment.export), 10)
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
            with lab.mount_fault(kind, owner, draw.choice([None, disk, rig.redo_logs[disk]]) if kind == "fail" else None):
                time.sleep(2)
        time.sleep(draw.uniform(0, 1.5))
    rig.set_habits(patience=draw.choice([None, 3, 6]))
    time.sleep(draw.uniform(3, 8))
    rig.figure("files of saved logs", len(list(lab.volumes.glob("_blockpool-saved-*"))))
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
    """An empty etcd takes the old one's place, and `recover` is killed. The old etcd comes back and guests go on. Then it is lost for good, with N hosts."""
    lab, draw = rig.lab, rig.draw
    _before_etcd_is_lost(rig, memory_mib=64, latency_ms=20, settings=['redo.interval="30s"'])
    rig.stop_watching()
    rig.put_on_trial(P.ETCD_AND_FAULT, P.INTERRUPTED)
    member, since = lab.etcd[0], rig.record.count
    folder, old = lab.folder / "etcd" / member, rig.folder / "old-etcd"
    rig.set_habits(moves=0.5, patience=2)
    for _ in range(3):
        lab.kill(member)
        folder.rename(old)
        lab.start(member)
        with lab.paused(draw.choice(lab.hosts)):  # So the command can't get past its request to stop.
            due = time.monotonic() + draw.choice([3, 16, 18, 20])
            lab.kill_when(lambda: time.monotonic() > due, "recover")
        time.sleep(draw.choice([0, 3]))
        _set_member_back(rig, member, old)
        shutil.rmtree(old)
        lab.start(member)
        rig.await_guests([P.RECOVERS, P.INTERRUPTED])
        time.sleep(draw.uniform(0, 3))
    _lose_etcd_and_crash(rig, draw.sample(lab.hosts, rig.replicas))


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
