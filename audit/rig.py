"""A lab under load: its guests, an operator who drains disks, and a watcher who reads the array."""

import contextlib
import http.client
import itertools
import random
import threading
import time

from content import BLOCK, IMAGE_VALUE, SECTOR, UNKNOWN, ZEROS, encode, to_runs
from guest import HOT_SECTORS, SECTORS, Guest, Stream
from lab import CommandFailed
from nbd_client import Connection, read_once
from record import now

IMAGE = "image"
SETTINGS = [None, None, None, None, "durable-flush", "write-through"]  # one clone and one blank disk have each
RECOVERY_SECONDS = 90
WINDOW = 1024  # the sectors of one look by the watcher


class Stuck(Exception):
    """The cluster didn't get back to work in time, so the run can't go on."""


class Rig:
    def __init__(self, lab, record, seed):
        self.lab, self.record, self.random = lab, record, random.Random(seed)
        self.disks = []  # those that faults are aimed at, which leaves out the streams'
        self.absent_hosts = set()  # known to be away, so that no guest is run there
        self.write_through_disks = []
        self._streams, self._stream_numbers = [], itertools.count()
        self._redo_logs = {}  # by disk
        self.watching = threading.Lock()  # held to keep the watcher away from the array
        self._seed, self._guests, self._threads, self._stopping = seed, [], [], threading.Event()

    def start(self):
        image = self.lab.folder / "image.raw"
        image.write_bytes(encode(IMAGE_VALUE, SECTORS))
        self.lab.operate("image", "import", IMAGE, image)
        self._add_guest(IMAGE, IMAGE_VALUE, "read-only")
        for number, setting in enumerate(SETTINGS):
            self.lab.operate("disk", "clone", f"clone-{number}", "--from", IMAGE)
            self.lab.operate("disk", "create", f"blank-{number}", "--size", image.stat().st_size)
            for disk, first_value in [(f"clone-{number}", IMAGE_VALUE), (f"blank-{number}", ZEROS)]:
                if setting:
                    self.lab.operate("disk", setting, disk, "on")
                if setting == "write-through":
                    self.write_through_disks.append(disk)
                self.disks.append(disk)
                self._add_guest(disk, first_value, setting)
        self.renew_streams()
        targets = [self._drain_at_times, self._watch, self._watch_streams, self._count_direct_writes]
        self._threads = [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in self._threads:
            thread.start()
        self.boot_guests()

    @property
    def stream_disks(self):
        return [stream.disk for stream in self._streams]

    @property
    def all_disks(self):
        return self.disks + self.stream_disks

    def renew_streams(self):
        """Starts two new streams once the latest have half filled their disks, and deletes the disks that are full."""
        if len(self._streams) < 2 or all(stream.next_sector > SECTORS // 2 for stream in self._streams[-2:]):
            number = next(self._stream_numbers)
            clone, blank = f"stream-clone-{number}", f"stream-blank-{number}"
            self.lab.operate("disk", "clone", clone, "--from", IMAGE)
            self.lab.operate("disk", "create", blank, "--size", SECTORS * SECTOR)
            for disk, first_value in [(clone, IMAGE_VALUE), (blank, ZEROS)]:
                self._streams.append(self._add_guest(disk, first_value, "stream"))
                self._streams[-1].boot()
        for stream in [stream for stream in self._streams[:-2] if stream.next_sector > SECTORS]:
            self._shut_down(stream)
            self.drain([stream.disk])
            with self.watching:
                self.look(stream.disk)
                self._streams.remove(stream)
                self._guests.remove(stream)
            self._remove(stream.disk, "delete")

    def release_a_stream(self):
        """Its volume alone must then be the disk."""
        stream = self.random.choice(self._streams)
        self._shut_down(stream)
        with self.watching:
            self._streams.remove(stream)
            self._guests.remove(stream)
        self._remove(stream.disk, "release")
        sent, got = now(), to_runs(self.lab.read_volume(stream.disk, 0, SECTORS, 30))
        self.record.add("probe", promise="released", disk=stream.disk, sent=sent, got=got, done=now())
        self.renew_streams()

    def owned_disks(self):
        """The listing's rows of the disks that faults are aimed at, if they have an owner."""
        return [disk for disk in self.lab.disks() if disk["owner"] and disk["name"] in self.disks]

    def find_redo_logs(self):
        """A reopen may give a disk a new one."""
        self._redo_logs = {disk["name"]: disk["redo_log"] for disk in self.lab.disks()}

    def stop(self):
        self._stopping.set()
        self.power_off_guests()
        for thread in self._threads:
            thread.join()

    def boot_guests(self):
        for guest in self._guests:
            guest.boot()

    def shut_down_guests(self):
        for guest in self._guests:
            self._shut_down(guest)

    def power_off_guests(self):
        for guest in self._guests:
            guest.power_off()
        self.shut_down_guests()

    def set_move_chance(self, chance):
        for guest in self._guests:
            guest.move_chance = chance

    def reconnect_guests(self, hosts):
        for guest in self._guests:
            if guest.host in hosts:
                guest.reconnect()

    def settle(self):
        """Waits until every guest has written again and every disk has all its copies. Only then may more hosts crash."""
        for host in self.lab.hosts:
            self.observe("daemons", self.lab.is_running(host), f"{host} has ended by itself")
        self.await_guests()
        self.await_copies()
        self.observe("recovers", True)

    def await_copies(self):
        self.wait_for("copies", lambda: [d for d in self.lab.disks() if d["state"] in ("waiting", "recovering") or d["short_of_copies"]])

    def await_guests(self, except_of=()):
        targets = {guest: guest.rounds + 2 for guest in self._guests if guest.disk not in except_of}
        self.wait_for("guests", lambda: [guest.disk for guest, target in targets.items() if guest.rounds < target])

    def wait_for(self, subject, missing):
        """Waits until `missing()` is empty, and no command in it fails."""
        deadline = now() + RECOVERY_SECONDS
        while True:
            try:
                left = missing()
            except (CommandFailed, OSError) as failure:
                left = repr(failure)
            if not left:
                return
            if now() > deadline:
                raise Stuck(f"after {RECOVERY_SECONDS} s, still waiting for {subject}: {left}")
            time.sleep(0.2)

    def repeat_until_done(self, *arguments):
        """Runs an operator's command until it succeeds."""

        def attempt():
            self.lab.operate(*arguments)

        self.wait_for(f"`{' '.join(arguments)}`", attempt)

    def observe(self, promise, held, otherwise=""):
        self.record.add("observation", promise=promise, held=held, otherwise=otherwise)

    def record_status(self):
        """Leaves in the record what an operator would see."""
        for command in (["status"], ["disk", "list"]):
            with contextlib.suppress(CommandFailed):
                self.lab.operate(*command, timeout=20)

    def drain(self, disks, timeout=RECOVERY_SECONDS):
        sent = now()
        self.lab.operate("drain", *disks, timeout=timeout)
        for disk in disks:
            self.record.add("drain", disk=disk, sent=sent, done=now())

    def read_disk(self, disk):
        """Returns the whole disk as runs of values, read through any host."""
        runs = []
        self.wait_for(disk, lambda: runs.extend(self._read_through_any_host(disk, 30)))
        return runs

    def is_served(self, disk):
        with contextlib.suppress(OSError):
            return bool(self._read_through_any_host(disk, 2))
        return False

    def read_back(self, promise):
        """Records all of every disk. The guests must be off."""
        for disk in self.all_disks:
            sent = now()
            self.record.add("probe", promise=promise, disk=disk, sent=sent, got=self.read_disk(disk), done=now())

    def probe(self, promise):
        """Tries briefly to read and to drain disks that ought to be waiting, and records what they answer."""

        def probe_disk(disk):
            sent, got = now(), None
            with contextlib.suppress(OSError):
                got = self._read_through_any_host(disk, 2)
            self.record.add("probe", promise=promise, disk=disk, sent=sent, got=got, done=now())
            with contextlib.suppress(CommandFailed):
                self.drain([disk], timeout=2)
                self.look(disk, promise=promise)

        with _in_threads(probe_disk, self.all_disks):
            pass

    def try_to_drain(self, disks, seconds):
        def drain_disk(disk):
            with contextlib.suppress(CommandFailed):
                self.drain([disk], timeout=seconds)

        with _in_threads(drain_disk, disks):
            pass

    @contextlib.contextmanager
    def onlookers(self, host, disks):
        """Meanwhile, a second client of each disk keeps reading it through `host`."""
        is_over = threading.Event()

        def keep_reading(disk):
            with contextlib.suppress(OSError), contextlib.closing(Connection(self.lab.hosts[host], disk, 3)) as connection:
                while not is_over.wait(0.05):
                    request = {"op": "read", "sector": 0, "count": HOT_SECTORS}
                    connection.exchange([request], RECOVERY_SECONDS)
                    self.record.add("request", disk=disk, host=host, **request)

        with _in_threads(keep_reading, disks):
            try:
                time.sleep(0.3)
                yield
            finally:
                is_over.set()

    def look(self, disk, sector=0, count=SECTORS, timeout=30, **fields):
        """Records a part of a volume and of its block map. The volume is read twice, since a read may meet a write."""
        sent = now()
        listed, in_ring, stretches = self.lab.read_block_map(self._redo_logs[disk], timeout)
        unlisted = set(range(sector // BLOCK, (sector + count) // BLOCK)) - listed
        fields.update(unlisted=sorted(unlisted - in_ring), in_ring=sorted(unlisted & in_ring), stretches=stretches)
        first, second = (self.lab.read_volume(disk, sector, count, timeout) for _ in range(2))
        got = to_runs(one if one == other else UNKNOWN for one, other in zip(first, second))
        self.record.add("look", disk=disk, sector=sector, sent=sent, got=got, done=now(), **fields)

    def _read_through_any_host(self, disk, timeout):
        host = random.choice(sorted(self.lab.hosts.keys() - self.absent_hosts))
        return read_once(self.lab.hosts[host], disk, 0, SECTORS, timeout)

    def _add_guest(self, disk, first_value, setting):
        row = next((row for row in self.lab.disks() if row["name"] == disk), {})
        self._redo_logs[disk] = row.get("redo_log")
        # The stand-in array can clone, so nothing that the listing says excuses an empty volume there.
        is_linked = row.get("linked") and self.lab.backend != "stand-in"
        volume = [[ZEROS if is_linked else first_value, SECTORS]]
        self.record.add("disk", disk=disk, setting=setting, got=[[first_value, SECTORS]], volume=volume)
        kind = Stream if setting == "stream" else Guest
        guest = kind(disk, self.lab, self.absent_hosts, self.record, self._seed, setting == "read-only")
        self._guests.append(guest)
        guest.start()
        return guest

    def _shut_down(self, guest):
        if not guest.shut_down(RECOVERY_SECONDS):
            raise Stuck(f"the guest of {guest.disk} got no answer")

    def _remove(self, disk, verb):
        def attempt():
            self.lab.detach_all(disk)
            self.lab.operate("disk", verb, disk)

        self.wait_for(f"`disk {verb} {disk}`", attempt)

    def _drain_at_times(self):
        # The other disks are left alone, or drains would hide what the timer and durable flush achieve.
        draw, disks = random.Random(self._seed), self.disks[:4]
        while not self._stopping.wait(draw.uniform(0.2, 2)):
            with contextlib.suppress(CommandFailed):
                self.drain([draw.choice(disks)], timeout=10)

    def _watch(self):
        draw = random.Random(self._seed)
        while not self._stopping.wait(0.05):
            with self.watching, contextlib.suppress(OSError):
                self.look(draw.choice(self.disks), draw.choice([0, draw.randrange(0, SECTORS, WINDOW)]), WINDOW, timeout=1)

    def _watch_streams(self):
        draw = random.Random(self._seed)
        while not self._stopping.wait(0.3):
            with self.watching, contextlib.suppress(OSError):
                stream = draw.choice(self._streams)
                window = min(max(stream.next_sector - draw.randrange(4 * WINDOW), 0), SECTORS - 1) // WINDOW
                self.look(stream.disk, window * WINDOW, WINDOW, timeout=1)

    def _count_direct_writes(self):
        counted = {}  # by the daemon's pid
        while not self._stopping.wait(1):
            for host in self.lab.hosts:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    pid, blocks = self.lab.read_counter(host, "blockpool_directly_written_blocks_total")
                    if blocks > counted.get(pid, 0):
                        self.record.add("direct-writes", host=host, blocks=int(blocks - counted.get(pid, 0)))
                        counted[pid] = blocks


@contextlib.contextmanager
def _in_threads(function, disks):
    """Calls `function` for each disk at once, and waits for them at the end of the block."""
    threads = [threading.Thread(target=function, args=[disk], daemon=True) for disk in disks]
    for thread in threads:
        thread.start()
    yield
    for thread in threads:
        thread.join()
