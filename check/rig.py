"""A lab with disks, guests and a record, and the steps that episodes share."""

import asyncio
import contextlib
import http.client
import itertools
import json
import mmap
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

import nbd_wire as wire
import promises as P
from content import BLOCK, CELLS, UNREADABLE, Shape, decode, encode, image_value
from guest import Guest, Habits, change, read, stray_write, write
from lab import Lab, SceneFailed
from manager import Manager

RECOVERY_SECONDS = 120
DISKS = "_blockpool-disks"


class Stuck(Exception):
    """A promise is broken in a way that leaves nothing more to play. The record has the verdict."""


class Record:
    def __init__(self, path):
        self._file, self._lock, self._began, self.count = open(path, "w"), threading.Lock(), time.monotonic(), 0

    def add(self, kind, **fields):
        """Returns the number of the line."""
        with self._lock:
            self._file.write(json.dumps({"e": kind, "t": round(time.monotonic() - self._began, 4), **fields}) + "\n")
            self.count += 1
            return self.count

    def flush(self):
        with self._lock:
            self._file.flush()


class Client:
    """Reads and writes single blocks. Each call waits for the answer that long, and returns whether it was a success."""

    def __init__(self, rig, disk, host, connection):
        self._rig, self._connection, self._where = rig, connection, (rig.record, connection, host, disk, rig.shapes[disk])

    def read(self, block, limit=30):
        return self._wait(lambda: read(*self._where, block * CELLS, CELLS, moved=True), limit)

    def write(self, block, limit=30):
        return self._wait(lambda: write(*self._where, block * CELLS, CELLS), limit)

    def write_and_give_up(self, block):
        self._wait(lambda: write(*self._where, block * CELLS, CELLS, is_given_up=True), 0)

    def must_write(self, promises, block):
        if not self._rig.observe(promises, self.write(block), f"a write through {self._where[2]} failed, or had no answer in 30 s"):
            raise Stuck

    def expect_revocation(self):
        self._connection.may_be_revoked = True

    def must_be_refused(self, block):
        """By an error, or by losing its connection."""

        async def is_answered():
            return bool((await asyncio.wait([stray_write(*self._where, block * CELLS, CELLS)], timeout=RECOVERY_SECONDS))[0])

        self._rig.observe([P.RECOVERS], self._rig.call(is_answered()), "a write of a revoked attachment hangs")

    def _wait(self, send, limit):
        async def succeeds():
            done, _ = await asyncio.wait([send()], timeout=limit)
            return any(answer.result() and not answer.result()[0] for answer in done)

        return self._rig.call(succeeds())


class Rig:
    def __init__(self, programs, folder, backend, replicas, seed, switches, is_vhost):
        self.folder, self.draw, self.record = folder, random.Random(seed), Record(folder / "record")
        self.lab = Lab(programs, folder / "lab", backend, replicas, self.record)
        self.replicas, self.shapes, self.guests, self.disks, self._images = replicas, {}, {}, [], {}
        self._looking, self._is_watching, self._is_over, self._reasons_for_errors = threading.RLock(), False, False, 0
        self._peaks, self._loop, self.last_output, self.folders = {}, None, "", {}
        self.layouts, self.damaged = {}, set()  # The folders of the latter have been damaged for good.
        self._next_layouts = itertools.cycle(random.Random(f"{seed} {backend} {replicas}").sample(["plain", "layered"], 2))
        self.grown_sizes = {}  # Those that a disk may have, if it is larger than the part that its guest uses.
        self._switches, self.is_busy, self._neighbours, self._workers = switches, False, [], {}
        self.is_vhost = is_vhost  # Writers use vhost-user. Readers of plain names and floods stay with NBD.

    # Setting the scene

    def up(self, spare_hosts=2, memory_mib=16, iops=20000, etcd_members=1, settings=(), latency_ms=5, racks=None):
        self._memory_mib = memory_mib = self.draw.choice([1024, 2048, 4096]) if self.is_busy else memory_mib
        self.lab.up(self.replicas + 1 + spare_hosts, memory_mib, iops, etcd_members, settings, latency_ms, racks, self._switches)
        self.manager = Manager(self.lab.programs / "blockpool", self.lab.folder / "blockpool.toml", self.record.add, self.is_vhost)
        self._loop = asyncio.new_event_loop()
        for work in [self._loop.run_forever, self._watch_processes, self._watch_array]:
            threading.Thread(target=work, daemon=True).start()
        if self.is_busy:
            self._start_neighbours()

    def _start_neighbours(self):
        file = self.folder / "ballast"
        file.write_bytes(self.draw.randbytes(1 << 20))
        self.lab.operate("image", "import", file.name, file)
        words = [sys.executable, "-B", Path(__file__).with_name("neighbour.py"), file.name, file, *self.lab.sockets.values()]
        self._neighbours = [subprocess.Popen(["setpriv", "--pdeathsig=KILL", *words], stderr=subprocess.PIPE, text=True) for _ in range(6)]

    def begin(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def call(self, coroutine):
        return self.begin(coroutine).result()

    def image(self, name, shape):
        with open(self.folder / "image", "wb") as file:
            file.truncate(shape.size)
            for cell, count in shape.pieces():
                os.pwrite(file.fileno(), encode(name, cell, map(image_value, range(cell, cell + count))), shape.offset(cell))
        self.lab.operate("image", "import", name, self.folder / "image")
        os.unlink(self.folder / "image")
        self._images[name] = self.shapes[name] = shape
        self.record.add("disk", disk=name, cells=shape.cells, clone=True)

    def disk(self, name, shape_or_image, switch=None, host=None, layout=None, **habits):
        """Plain and layered disks take turns, unless the episode needs one of them."""
        is_clone = isinstance(shape_or_image, str)
        options = [f"--{layout or next(self._next_layouts)}", *["--reuse-name"] * (name in self.shapes)]
        shape = self.shapes[name] = self._images[shape_or_image] if is_clone else shape_or_image
        self.lab.operate("disk", *(["clone", name, "--from", shape_or_image] if is_clone else ["create", name, "--size", f"{shape.size >> 10}KiB"]), *options)
        self.record.add("disk", disk=name, cells=shape.cells, clone=is_clone)
        self.locate(name)
        self.disks.append(name)
        if switch:
            self.switch(name, switch, True)
        self.guest(name, host, **habits)

    def locate(self, disk):
        row = self.row(disk)
        self.folders[disk], self.layouts[disk] = row["folder"], row["layout"]
        self.record.add("located", disk=disk, folder=row["folder"], layout=row["layout"])

    def forget(self, disk):
        self.disks.remove(disk)
        del self.guests[disk]

    def plain(self, disks=None):
        return [disk for disk in (self.disks if disks is None else disks) if self.layouts[disk] == "plain"]

    def places(self, disk):
        """What it has on the array: its folder, and then its home volume if it has one."""
        return [self.folders[disk], *self.plain([disk])]

    def scopes(self, disk):
        """What a fault of the mount may strike. The first is the content of its folder's files, which spares the head."""
        return [f"{self.folders[disk]}/*", *self.places(disk)]

    def files(self, disk):
        return sorted(path for path in (self.lab.volumes / self.folders[disk]).iterdir() if path.is_file() and path.stat().st_size)

    def guest(self, name, host=None, **habits):
        host = host or self.lab.hosts[len(self.guests) % len(self.lab.hosts)]
        self.guests[name] = Guest(name, self.shapes[name], Habits(**habits), host, self.lab.sockets, self.manager, self.record, random.Random(self.draw.random()))

    def second_program(self, disk, **habits):
        first = self.guests[disk]
        second = Guest(disk, first.shape, Habits(**habits), first.host, self.lab.sockets, self.manager, self.record, random.Random(self.draw.random()))
        second.share_disk_with(first)
        self.guests[f"{disk}, second program"] = second

    def usual_disks(self, **habits):
        self.image("gold", Shape.whole(16))
        self.disk("clone", "gold", **habits)
        self.disk("blank", Shape.whole(16), **habits)
        self.disk("durable", "gold", "durable-flush", **habits)
        self.disk("tiny", Shape.whole(4), **habits)
        self.disk("stream", self.draw.choice(["gold", Shape.whole(16)]), **{"kind": "stream", "workers": 1, "pause": 0.3} | habits)
        self.guest("gold", **habits | {"kind": "reader", "workers": 1})

    def boot(self, seconds=3):
        self.start_guests()
        self._is_watching = True
        self.settle()
        time.sleep(seconds)

    def start_guests(self, names=None):
        for name in names or self.guests:
            self.call(self.guests[name].start())

    def stop_guests(self, names=None, grace=3):
        async def stop():
            await asyncio.gather(*(self.guests[name].stop(grace) for name in names or self.guests))

        self.call(stop())

    def set_habits(self, names=None, **habits):
        for name in names or self.guests:
            vars(self.guests[name].habits).update(habits)

    def hold_still(self):
        """Guests stay where they are, and disks have their copies, so that the listing is good for some time."""
        self.set_habits(moves=0, crashes=0, patience=None)
        time.sleep(1.5)
        self.settle()

    def avoid(self, *hosts):
        for guest in self.guests.values():
            guest.avoided = set(hosts)

    # What goes into the record beside requests

    def observe(self, promises, held, what):
        self.record.add("observed", promises=promises, held=bool(held), what=what)
        return held

    def put_on_trial(self, *promises):
        self.record.add("trial", promises=promises)

    def figure(self, name, value=1):
        self.record.add("figure", name=name, value=value)

    @contextlib.contextmanager
    def errors_allowed(self):
        self._reasons_for_errors += 1
        self.record.add("errors", allowed=True)
        yield
        time.sleep(2)
        self._reasons_for_errors -= 1
        self.record.add("errors", allowed=self._reasons_for_errors > 0)

    # The operator

    def row(self, disk):
        return self.listing_with(disk)[disk]

    def listing_with(self, disk):
        for _ in range(20):
            if disk in (listing := self.lab.listing()):
                return listing
            time.sleep(0.5)
        raise SceneFailed(f"{disk} is not listed")

    def holders(self, disk):
        for _ in range(100):
            row = self.row(disk)
            if row["owner"] and len(row["peers"]) >= self.replicas:
                return [row["owner"], *row["peers"]]
            time.sleep(0.2)
        raise SceneFailed(f"{disk} has no holders: {row}")

    def switch(self, disk, switch, on, limit=90):
        self.record.add("switch", disk=disk, switch=switch, on=False)
        succeeded = self.lab.attempt("disk", switch, disk, "on" if on else "off", limit=limit)[0]
        if on and succeeded:
            self.record.add("switch", disk=disk, switch=switch, on=True)
        return succeeded

    def drain(self, disks=None, limit=90):
        disks = disks or self.disks
        number = self.record.add("drain", disks=disks)
        succeeded, self.last_output = self.lab.attempt("drain", *disks, limit=limit)
        if succeeded:
            self.record.add("drained", of=number)
        return succeeded

    def insist(self, promises, what, attempt, seconds=RECOVERY_SECONDS):
        """Repeats `attempt` until it returns nothing to complain of."""
        deadline = time.monotonic() + seconds
        while (complaint := attempt()) and time.monotonic() < deadline:
            time.sleep(0.3)
        if not self.observe(promises, not complaint, f"{seconds} s were not enough for {what}: {complaint}"):
            self.lab.attempt("status", limit=15)
            raise Stuck

    def must_drain(self, promises, disks=None):
        self.insist(promises, "a drain", lambda: not self.drain(disks) and self.last_output)

    def must_run(self, promises, *words):
        def attempt():
            succeeded, output = self.lab.attempt(*words)
            return not succeeded and (output or "it failed")

        self.insist(promises, f"`{' '.join(words)}`", attempt)

    def attach(self, disk, host, incoming=False, **options):
        """For a client that is none of the guests."""
        got = []

        def attempt():
            got[:] = [self.call((self.manager.attach_incoming if incoming else self.manager.attach)(disk, host, **options))]
            return not got[0] and disk

        self.insist([P.RECOVERS], "a disk to be attached", attempt)
        return got[0]

    def detach(self, disk, state=None):
        """What its guest's manager has left, as when it was killed in the middle of a command."""
        for attachment in self.row(disk)["attachments"]:
            if state in (None, attachment["state"]):
                self.must_run([P.RECOVERS], "disk", "detach", disk, attachment["token"])

    @contextlib.contextmanager
    def attached(self, disk, host):
        """Gives the export."""
        attachment = self.attach(disk, host)
        yield attachment.export
        self.must_run([P.RECOVERS], "disk", "detach", disk, attachment.token)

    @contextlib.contextmanager
    def client(self, disk, host, is_writer=True, incoming=False):
        """One that an episode steers. It leaves its attachment behind."""
        socket = self.lab.sockets[host]
        opening = self.manager.connect(self.attach(disk, host, incoming), socket) if is_writer else wire.Connection.open(socket, disk)
        connection = self.call(asyncio.wait_for(opening, 60))
        yield Client(self, disk, host, connection)
        self._loop.call_soon_threadsafe(connection.close)

    def idle_guests(self, since, names=None):
        return [name for name in names or self.guests if self.guests[name].is_running and self.guests[name].newest_answered <= since]

    def await_guests(self, promises, names=None, seconds=RECOVERY_SECONDS):
        since = self.record.count
        self.insist(promises, "these guests to get back to work", lambda: self.idle_guests(since, names), seconds)

    def settle(self, promises=(P.RECOVERS,), names=None):
        """Returns when each guest has had a new write acknowledged, and after that each disk has had all its copies."""
        self.await_guests(promises, names)
        unsafe = dict.fromkeys(disk for disk in names or self.disks if disk in self.disks)

        def attempt():
            for disk, row in self.lab.listing().items():
                if disk in unsafe:
                    unsafe[disk] = row
                    if row["state"] in ("clean", "dirty") and not row["short_of_copies"]:
                        del unsafe[disk]
            return unsafe

        self.insist(promises, "disks to get their copies", attempt)

    def waiting_disks(self, disks=None):
        """Waits until no disk is `recovering`, and tells a disk that stays `waiting` from one that passes through that state."""
        deadline, runs = time.monotonic() + 60, []
        while time.monotonic() < deadline and (len(runs) < 6 or None in runs[-6:] or len(set(runs[-6:])) > 1):
            states = {disk: row["state"] for disk, row in self.lab.listing().items() if disk in (disks or self.disks)}
            is_known = states and "recovering" not in states.values()
            runs.append(tuple(disk for disk in states if states[disk] == "waiting") if is_known else None)
            time.sleep(0.5)
        return list(runs[-1] or [])

    def flood(self, disk, host, changes, attaches=True):
        """Sends (command, offset, length) as fast as they are answered. The disk's guest must not be writing."""

        async def send_all(connection):
            for at in range(0, len(changes), 32):
                answers = [change(self.record, connection, host, disk, self.shapes[disk], *words) for words in changes[at : at + 32]]
                if not all(answer and not answer[0] for answer in await asyncio.gather(*answers)):
                    return False
            return True

        self.figure("requests in floods", len(changes))
        with self.attached(disk, host) if attaches else contextlib.nullcontext(disk) as export:
            is_answered = self._connected(self.lab.sockets[host], export, RECOVERY_SECONDS, send_all)
        if not self.observe([P.NO_ERRORS], is_answered, f"a flood of {len(changes)} requests to {disk} failed, or had no end in {RECOVERY_SECONDS} s"):
            raise Stuck

    # Reading whole disks, through hosts and on the array

    def read_disk(self, disk, host=None, limit=60):
        """Every read is recorded and judged. Returns whether all were answered without an error."""

        async def read_all(connection, host):
            is_whole, pieces = True, self.shapes[disk].pieces()
            for at in range(0, len(pieces), 32):
                answers = [read(self.record, connection, host, disk, self.shapes[disk], *piece) for piece in pieces[at : at + 32]]
                is_whole &= all(answer and not answer[0] for answer in await asyncio.gather(*answers))
            return is_whole

        host = host or self._some_host()
        return self._connected(self.lab.sockets[host], disk, limit, lambda connection: read_all(connection, host))

    def must_read(self, promises, disks=None):
        for disk in disks or self.disks:
            self.insist(promises, "a whole read", lambda: not self.read_disk(disk) and disk)

    def content(self, disk, export=None, address=None, limit=60, bad_block=None):
        """Runs of values, for an event that is judged as a whole. None if some of it, other than `bad_block`, couldn't be read."""

        async def read_all(connection):
            runs, shape = [], self.shapes[disk]
            pieces = shape.pieces(apart=bad_block)
            for at in range(0, len(pieces), 32):
                answers = await asyncio.gather(*(connection.ask(wire.READ, *shape.extent(*piece)) for piece in pieces[at : at + 32]))
                for (cell, count), answer in zip(pieces[at:], answers):
                    if not answer or answer[0] and cell // CELLS != bad_block:
                        return None
                    runs += [[UNREADABLE, count]] if answer[0] else decode(disk, cell, count, answer[1])
            return runs

        return self._connected(address or self.lab.sockets[self._some_host()], export or disk, limit, read_all)

    def ask(self, export, host, requests, limit=60):
        """Sends (command, offset, length, data) in turn, past the record. Returns the answers' data, or None unless all succeed."""

        async def send_all(connection):
            answers = [await connection.ask(*request) for request in requests]
            return [answer[1] for answer in answers] if all(answer and not answer[0] for answer in answers) else None

        return self._connected(self.lab.sockets[host], export, limit, send_all)

    def look(self, disk, unfenced_since=None):
        """Reads it from the array, past every host. Returns whether that worked, which it needn't while files are being deleted."""
        has_volume = self.layouts[disk] == "layered" or self.look_at(disk, "volume", unfenced_since=unfenced_since)
        return self.look_at(disk, "folder") and has_volume

    def first_block_at_home(self, disk):
        if self.lab.backend == "stand-in":
            host, port = self.lab.addresses["array"].split(":")
            return self._connected((host, int(port)), disk, 30, lambda connection: connection.ask(wire.READ, 0, BLOCK))
        with open(self.lab.volumes / disk, "rb", buffering=0) as volume:
            return volume.read(BLOCK)

    def must_look(self, promises, disks=None):
        for disk in disks or self.disks:
            self.insist(promises, "a look at the array", lambda: not self.look(disk) and f"{disk}: {self._export_output}", 30)

    def look_at(self, disk, where, released=False, unfenced_since=None):
        with self._looking:
            number = self.record.add("look", disk=disk, where=where, released=released, unfenced_since=unfenced_since)
            got = self._exported(disk, self.lab.volumes) if where == "folder" else self._volume_content(disk)
            for _ in range(2):  # A write to a volume that is landing just then can tear what is read.
                if where == "volume" and got and any(value == "mixed bytes" for value, _ in got):
                    got = self._volume_content(disk)
            if got:
                self.record.add("saw", of=number, got=got)
            self.figure(f"looks at {where}s" if got else "looks that failed")
            return bool(got)

    @contextlib.contextmanager
    def not_watching(self):
        with self._looking:
            was_watching, self._is_watching = self._is_watching, False
        yield
        self._is_watching = was_watching

    def stop_watching(self):
        with self._looking:
            self._is_watching = False

    def _some_host(self):
        return self.draw.choice(sorted(self.lab.should_run) or self.lab.hosts)

    def _connected(self, address, export, limit, work):
        async def run():
            connection = await wire.Connection.open(address, export, structured=isinstance(address, str))
            try:
                return await work(connection)
            finally:
                connection.close()

        try:
            return self.call(asyncio.wait_for(run(), limit))
        except (OSError, asyncio.TimeoutError):
            return None

    def _volume_content(self, disk):
        if self.lab.backend == "stand-in":
            host, port = self.lab.addresses["array"].split(":")
            return self.content(disk, address=(host, int(port)), limit=30)
        return self._file_content(disk, self.lab.volumes / disk, os.O_DIRECT)

    def _exported(self, disk, array):
        path = self.folder / "export"
        succeeded, self._export_output = self.lab.attempt("disk", "export", disk, path, "--from", array)
        got = self._file_content(disk, path) if succeeded else None
        path.unlink(missing_ok=True)
        return got

    def _file_content(self, disk, path, flags=0):
        shape, runs, buffer = self.shapes[disk], [], mmap.mmap(-1, 1 << 20)
        if path.stat().st_size not in self.grown_sizes.get(disk, [shape.size]):
            return [["a file of the wrong size", shape.cells]]
        file = os.open(path, os.O_RDONLY | flags)
        for piece in shape.pieces():
            offset, length = shape.extent(*piece)
            os.preadv(file, [memoryview(buffer)[:length]], offset)
            runs += decode(disk, *piece, buffer[:length])
        os.close(file)
        return runs

    # Faults that the record has to know of

    def crash_array(self):
        """It loses what wasn't flushed. Plain files can't."""
        with self._looking:
            if self.lab.backend == "stand-in":
                self.lab.kill("array")
                self.lab.start("array")
            elif self.lab.backend == "mount":
                self.lab.control("mount-power-cut", *self.draw.choice([[], ["--seed", self.draw.randrange(1000)]]))
            self.record.add("array-crashed")

    @contextlib.contextmanager
    def frozen(self):
        with self.lab.paused(*self.lab.should_run):
            time.sleep(0.7)  # What the hosts have already sent comes to an end.
            yield

    def copy_array(self, name):
        """Its plain files and the disks' folders. Call this while nothing writes to them."""
        (self.folder / name).mkdir()
        copy([path for path in self.lab.volumes.iterdir() if path.is_file() or path.name == DISKS], self.folder / name)
        return self.folder / name

    def reopen(self, disks, since, lossless=(), is_calm=False, bad_blocks=None):
        """Gives up what was lost since line `since`. The guests must have been stopped. `bad_blocks` has a block for each disk that may lose one, which is then written again."""
        with self.not_watching():
            until = self.record.count
            if waiting := self.waiting_disks(disks):
                self.lab.attempt("disk", "reopen", *waiting, "--accept-data-loss")
            for disk in disks:
                got, bad_block = [], (bad_blocks or {}).get(disk)

                def attempt():
                    if self.row(disk)["state"] == "waiting":
                        refusal = self.lab.attempt("disk", "reopen", disk, "--accept-data-loss")[1]
                        if bad_block is not None and (consent := re.search(r"--accept-damage \w+", refusal)):
                            self.lab.attempt("disk", "reopen", disk, "--accept-data-loss", *consent[0].split())
                    got[:] = self.content(disk, limit=30, bad_block=bad_block) or []
                    return not got and disk

                self.insist([P.RECOVERS], "a reopened disk to be served", attempt)
                self.record.add("reopened", disk=disk, since=since, until=until, lossless=lossless, is_calm=is_calm, bad_block=bad_block, got=got)
                if bad_block is not None:
                    self.figure("blocks that were unreadable after a reopen", [UNREADABLE, CELLS] in got)
                    with self.client(disk, self._some_host()) as client:
                        client.must_write([P.DAMAGE], bad_block)

    # The ending of nearly every episode

    def finish(self):
        lab = self.lab
        self.settle()
        self.stop_guests()
        self.stop_watching()
        self.must_read([P.RECOVERS])
        time.sleep(0.5)
        self.must_drain([P.DRAINED])
        self.insist([P.CLEAN], "clean disks", lambda: not self.drain() or [row for row in lab.listing().values() if row["state"] != "clean"], 30)
        self.count_metrics()
        lab.power_off(*lab.hosts)
        self.crash_array()
        self.put_on_trial(P.COLD, P.CLEAN, *([] if lab.backend == "files" else [P.ARRAY_CRASH]))
        self.must_look([P.DRAINED])
        if sound := [disk for disk in self.disks if disk not in self.damaged]:
            source = [] if lab.backend == "stand-in" else ["--from", lab.volumes]  # The stand-in's cloned volumes are not plain files.
            self.observe([P.DRAINED], *lab.attempt("disk", "check", *sound, *source))
        lab.start(*lab.hosts)
        self.must_read([P.CLEAN], [*self.disks, *self._images])
        self.put_on_trial()
        for disk in self.disks:
            self.detach(disk)
            self.must_run([P.RELEASED], "disk", "release", disk)
            self.observe([P.RELEASED], self.look_at(disk, "volume", released=True), f"the volume of {disk} can't be read")

    def metric(self, host, name):
        url = next(entry["metrics"] for entry in self.lab.manifest["hosts"] if entry["name"] == host)
        page = ""
        with contextlib.suppress(OSError, http.client.HTTPException):
            page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=1).read().decode()
        return sum(float(value) for value in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", page, re.MULTILINE))

    def count_metrics(self):
        """Of the daemons that have lived until now, so these figures are too low."""
        for figure, name in [("takeovers", "takeovers"), ("rescues", "rescues"), ("blocks logged", "logged_blocks"), ("bytes prewarmed", "prewarmed_bytes"),
                             ("reads without the driver", "direct_reads")]:
            self.figure(figure, int(sum(self.metric(host, f"blockpool_{name}_total") for host in self.lab.should_run)))

    def close(self):
        self._is_over = True
        for neighbour in self._neighbours:
            is_content = neighbour.poll() is None
            neighbour.kill()
            self.observe([P.OWN_CONTENT, P.NO_ERRORS], is_content, f"a neighbour ended: {neighbour.communicate()[1]}")
        for kind in list(self._workers.values()):
            self.figure(f"workers seen for {kind}")
        for host, peak in list(self._peaks.items()):
            self.record.add("memory", host=host[0], peak_mib=peak, limit_mib=self._memory_mib)
        for log in sorted((self.lab.folder / "logs").glob("host-*.log")):
            panics = re.findall(r".*panicked at.*\n.*", log.read_text(errors="replace"))
            self.observe([P.NO_CRASH], not panics, f"{log.stem}: {panics[:1]}")
        self.lab.stop_waiting()
        if self._loop:
            self.call(self.manager.close())
        self.record.flush()

    def _memory_of(self, pid):
        """In MiB. The kernel's peak would count the pages of vhost-user's guests, so there it is what the daemon has now."""
        status = Path(f"/proc/{pid}/status").read_text()
        peak, resident, shared = (int(re.search(rf"{name}:\s*(\d+)", status)[1]) >> 10 for name in ["VmHWM", "VmRSS", "RssShmem"])
        return resident - shared if self.is_vhost else peak

    def _watch_processes(self):
        while not self._is_over:
            for host in self.lab.hosts:
                should_run, pid = host in self.lab.should_run, self.lab.pid(host)
                with contextlib.suppress(OSError, TypeError):
                    self._peaks[host, pid] = max(self._peaks.get((host, pid), 0), self._memory_of(pid))
                with contextlib.suppress(OSError):
                    for path in Path(f"/proc/{pid}/task").glob("*/comm") if self.is_busy else []:
                        if (name := path.read_text().strip()) in ("clients", "links", "hits"):
                            self._workers[path] = name
                if not pid and should_run and host in self.lab.should_run:
                    self.lab.should_run.discard(host)
                    last_line = (self.lab.folder / "logs" / f"{host}.log").read_text(errors="replace").strip().rpartition("\n")[2]
                    self.observe([P.NO_CRASH], False, f"{host} ended by itself: {last_line}")
            time.sleep(0.2)

    def _watch_array(self):
        draw = random.Random(0)
        while not self._is_over:
            time.sleep(0.7)
            with self._looking:
                if self._is_watching:
                    self.look(draw.choice(self.disks))


def copy(paths, folder):
    """As when a NAS reverts to a snapshot: what is there already keeps its inode, and a folder loses what its copy lacks."""
    for path in paths:
        _prune(folder / path.name, path)
    subprocess.run(["cp", "--recursive", "--sparse=always", *paths, folder], check=True)


def _prune(path, model):
    if not model.exists():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    elif path.is_dir():
        for child in path.iterdir():
            _prune(child, model / child.name)
