"""A guest: one thread that uses one disk or image, and records every request.

A guest works in *rounds*. It sends a round's requests at once, and starts the next round when all are answered. The
writes of a round don't overlap, so each sector's writes have one order. When its host fails, the guest sends what is
unanswered again, through any host, as QEMU does when it reconnects. It keeps its attachment for as long as it keeps its
host, and gets a new one on any other.
"""

import collections
import itertools
import random
import threading
import time

from content import BLOCK, IMAGE_VALUE, VALUES_PER_WRITE, ZEROS
from lab import CommandFailed
from nbd_client import Connection, ExportRefused

SECTORS = 16384  # of every disk, and of the image
HOT_SECTORS = 512
MOVE_CHANCE = 0.01  # for each round
LOOK_BACK_CHANCE = 0.01

_serials = itertools.count(2)


class Guest(threading.Thread):
    REST_SECONDS = 0.01  # between rounds, on average

    def __init__(self, disk, lab, absent_hosts, record, seed, read_only=False):
        """The guest leaves a host as soon as it is in the set `absent_hosts`."""
        super().__init__(daemon=True)
        self.disk, self.read_only = disk, read_only
        self.host = None
        self.rounds = 0  # finished, and with a write unless the guest is read-only
        self.move_chance = MOVE_CHANCE  # with 0, the guest keeps to its host even if that fails
        self._lab, self._absent_hosts = lab, absent_hosts
        self._record, self._random = record, random.Random(f"{seed} {disk}")
        self._export = None  # by which it may write on that host
        self._connection, self._reconnects = None, False
        self._former = None  # the host that the guest last left in good order, and its connection there
        self._abandoned = collections.deque()  # left open, so that their writes can still land as ghosts
        self._may_run, self._powered_off, self._busy = threading.Event(), False, threading.Lock()

    def boot(self):
        self._powered_off = False
        self._may_run.set()

    def shut_down(self, timeout):
        """Lets the round finish, and hangs up. Returns False if the round didn't finish in time."""
        self._may_run.clear()
        if not self._busy.acquire(timeout=timeout):
            return False
        for connection in [self._connection, self._former and self._former[1], *self._abandoned]:
            if connection:
                connection.close()
        self._export = self._connection = self._former = None
        self._abandoned.clear()
        self._busy.release()
        return True

    def power_off(self):
        """Gives the round up. `shut_down` waits for that."""
        self._may_run.clear()
        self._powered_off = True

    def reconnect(self):
        """Gives up on the requests that are open, and sends them again through the same host."""
        self._reconnects = True

    def run(self):
        while self._may_run.wait():
            with self._busy:
                if self._may_run.is_set():
                    self._play_round()
            time.sleep(self._random.expovariate(1 / self.REST_SECONDS))

    def _play_round(self):
        if self.move_chance and self._former and self._random.random() < LOOK_BACK_CHANCE:
            self._look_back()
        if self._connection and self._random.random() < self.move_chance:
            if self._former:
                self._former[1].close()
            self._former = self.host, self._connection
            self.host = self._export = self._connection = None
        requests = unanswered = self._draw_round()
        while unanswered and not self._powered_off:
            unanswered = self._attempt(unanswered)
        if not unanswered and (self.read_only or any(request["op"] == "write" for request in requests)):
            self.rounds += 1

    def _attempt(self, requests):
        """Returns the requests that must be sent again."""
        patience = self._random.choice([1, 3, 10])
        attempts = [dict(request) for request in requests]
        try:
            self.host = self.host or self._random.choice(sorted(self._lab.hosts.keys() - self._absent_hosts))
            self._connection = self._connection or self._connect(patience)
            self._exchange(self.host, self._connection, attempts, patience)
        except (OSError, CommandFailed) as failure:
            if self._connection:
                self._abandon(self._connection)
            self._connection = None
            if self._reconnects:
                self._reconnects = False
            elif self.host in self._absent_hosts or self.move_chance and self._random.random() < 0.7:
                self.host = self._export = None
            elif isinstance(failure, ExportRefused):
                self._export = None
        unanswered = [request for request, attempt in zip(requests, attempts) if attempt.get("error") != 0]
        if unanswered:
            time.sleep(0.05)
        return unanswered

    def _connect(self, patience):
        if not self._export:
            self._export = self.disk if self.read_only else self._lab.attach(self.disk, self.host, patience, lambda: self._must_leave(self.host))
        return Connection(self._lab.hosts[self.host], self._export, min(patience, 3))

    def _must_leave(self, host):
        return self._powered_off or self._reconnects or host == self.host and host in self._absent_hosts

    def _look_back(self):
        """Reads through the former host. Once it has a new attachment it also writes there, which nobody may ever see."""
        requests = [{"op": "read", "sector": 0, "count": HOT_SECTORS}]
        if self._export and not self.read_only:
            requests.append({"op": "write", "sector": 0, "count": BLOCK, "value": next(_serials) * VALUES_PER_WRITE})
        try:
            self._exchange(*self._former, requests, 2)
        except OSError:
            self._former[1].close()
            self._former = None

    def _exchange(self, host, connection, requests, patience):
        try:
            connection.exchange(requests, patience, lambda: self._must_leave(host))
        finally:
            for request in requests:
                self._record.add("request", disk=self.disk, host=host, export=connection.export, **request)

    def _abandon(self, connection):
        self._abandoned.append(connection)
        if len(self._abandoned) > 4:
            self._abandoned.popleft().close()

    def _draw_round(self):
        requests = []
        for _ in range(self._random.randint(1, 8)):
            request = self._draw_request()
            if "value" not in request or not any("value" in other and _overlap(request, other) for other in requests):
                requests.append(request)
        return requests

    def _draw_request(self):
        draw = self._random
        op = "read" if self.read_only else draw.choices(["read", "write", "trim", "zero", "flush"], [45, 48, 3, 2, 2])[0]
        if op == "flush":
            return {"op": op, "sector": 0, "count": 0}
        count = draw.randint(1, draw.choices([BLOCK, 8 * BLOCK, 256 * BLOCK], [70, 29, 1])[0])
        # The written part grows slowly, so that a clone keeps sharing some of its image and keeps leaving more of it.
        end = SECTORS if op == "read" else min(SECTORS, (SECTORS // 8 + self.rounds) // BLOCK * BLOCK)
        sector = draw.choice([draw.randrange(HOT_SECTORS), draw.randrange(end), draw.randrange(end - HOT_SECTORS, end)])
        if draw.random() < 0.6:
            sector, count = sector - sector % BLOCK, count + -count % BLOCK
        request = {"op": op, "sector": sector, "count": min(count, end - sector)}
        if op == "read":
            return request
        serial = next(_serials)
        value = serial * VALUES_PER_WRITE if op == "write" else ZEROS
        if op == "write" and draw.random() < 0.1:
            # Content from the image's start is already in the pool, under another address.
            value = IMAGE_VALUE + draw.randrange(0, HOT_SECTORS, BLOCK)
        return {**request, "id": serial, "value": value, "fua": draw.random() < 0.02}


class Stream(Guest):
    """Fills its disk with long runs, most of which go to the volume directly, and uses what it has just written."""

    REST_SECONDS = 0.1
    RUN_CHANCE = 0.1  # for each round
    NEAR_SECTORS = 256 * BLOCK

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.next_sector = 0  # where the next run may begin

    def _draw_round(self):
        draw = self._random
        sector, count = self.next_sector + draw.randint(0, 2) * BLOCK, draw.randint(64, 72) * BLOCK
        if self.next_sector == 0 or draw.random() < self.RUN_CHANCE:
            self.next_sector = sector + count
            if self.next_sector <= SECTORS:
                return [self._change("write", sector, count)]
        end = min(self.next_sector, SECTORS)
        start = max(end - self.NEAR_SECTORS, 0)
        # Most small writes keep to the disk's first blocks, or they would leave no run whole.
        sector = draw.randrange(start, end - 2 * BLOCK) if draw.random() < 0.2 else draw.randrange(BLOCK)
        change = self._change(draw.choices(["write", "trim"], [5, 1])[0], sector, draw.randint(1, 2 * BLOCK))
        return [change, {"op": "read", "sector": draw.randrange(start, end - 8 * BLOCK), "count": 8 * BLOCK}]

    def _change(self, op, sector, count):
        serial = next(_serials)
        value = serial * VALUES_PER_WRITE if op == "write" else ZEROS
        return {"op": op, "sector": sector, "count": count, "id": serial, "value": value, "fua": False}


def _overlap(one, other):
    return one["sector"] < other["sector"] + other["count"] and other["sector"] < one["sector"] + one["count"]
