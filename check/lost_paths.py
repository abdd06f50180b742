"""Episodes in which one host can't reach the array, and the others can."""

import contextlib
import time
from collections.abc import Iterator

import promises as P
from content import Shape
from episodes import SLOW, _crash, _cut_power, episode
from rig import Rig

BLANK = Shape.whole(24)
# Write-back needs the owner's own path, so only these two can be drained.
LAYERED = ["layered", "durable"]


def _disks_on_one_host(rig: Rig, memory_mib: int, pause: float, origin: Shape | str = BLANK) -> str:
    rig.up(memory_mib=memory_mib)
    host: str = rig.draw.choice(rig.lab.hosts)
    habits = {"host": host, "pause": pause, "moves": 0, "crashes": 0, "patience": None}
    rig.image("gold", BLANK)
    rig.disk("layered", origin, layout="layered", **habits)
    rig.disk("durable", Shape.whole(8), "durable-flush", layout="layered", **habits)
    rig.disk("plain", origin, layout="plain", **habits)
    rig.boot(2)
    rig.put_on_trial(P.LOST_PATH)
    return host


@contextlib.contextmanager
def _path_lost(rig: Rig, host: str) -> Iterator[None]:
    lab = rig.lab
    if lab.backend == "mount":
        way = rig.draw.choice(["hang", "late-writes", "fail", "vanish"])
        rig.record.add("fault", what=f"mount: {way}", nodes=[host])
    with lab.mount_fault(way, host) if lab.backend == "mount" else lab.cut(host, ["array"]):
        yield


@episode(SLOW)
def lost_path(rig: Rig) -> None:
    """A host loses its path to the array. Its guests write more than its buffers hold, are drained, and migrate."""
    _work_and_leave(rig, _disks_on_one_host(rig, memory_mib=16, pause=0.02))


@episode(SLOW)
def lost_path_of_clones(rig: Rig) -> None:
    """The same with clones of an image that the pool can't hold."""
    _work_and_leave(rig, _disks_on_one_host(rig, memory_mib=16, pause=0.02, origin="gold"))


def _work_and_leave(rig: Rig, host: str) -> None:
    with _path_lost(rig, host):
        for _ in range(5):
            time.sleep(3)
            rig.await_guests([P.LOST_PATH], seconds=30)
        rig.must_drain([P.LOST_PATH], LAYERED)
        rig.must_look([P.LOST_PATH], LAYERED)
        for disk in rig.disks:
            rig.observe([P.LOST_PATH], rig.read_disk(disk, host), f"{disk} can't be read through {host}")
        rig.avoid(host)
        rig.set_habits(moves=0.4)
        guests = rig.guests.values()
        rig.insist([P.MIGRATES_AWAY], "guests to leave", lambda: [it.disk for it in guests if it.host == host], 60)
        rig.await_guests([P.MIGRATES_AWAY], seconds=60)
    rig.avoid()
    rig.set_habits(patience=5)
    rig.finish()


@episode(SLOW)
def lost_path_and_crashes(rig: Rig) -> None:
    """While a host logs through others, N hosts crash: first among those others, and then that host too."""
    host = _disks_on_one_host(rig, memory_mib=16, pause=0.02)
    lab = rig.lab
    rig.put_on_trial(P.LOST_PATH, P.SURVIVES)
    for own in [[], [], [host]]:
        with _path_lost(rig, host):
            time.sleep(rig.draw.uniform(3, 7))
            others = rig.draw.sample([other for other in lab.hosts if other != host], rig.replicas - len(own))
            _crash(rig, own + others)
            if own:
                rig.avoid(host)
                rig.set_habits(patience=3)
            rig.await_guests([P.LOST_PATH, P.RECOVERS])
            rig.must_drain([P.LOST_PATH], LAYERED)
            lab.start(*others)
        lab.start(host)
        rig.settle([P.RECOVERS, P.SURVIVES])
    rig.avoid()
    rig.finish()


@episode(SLOW)
def lost_path_and_power_cut(rig: Rig) -> None:
    """A host has lacked its path for 20 s when the site loses power. Only the last ten seconds may be lost."""
    host = _disks_on_one_host(rig, memory_mib=128, pause=0.1)
    rig.stop_watching()
    with _path_lost(rig, host):
        time.sleep(20)
        since = _cut_power(rig)
    rig.lab.start(*rig.lab.etcd, *rig.lab.hosts)
    rig.reopen(rig.disks, since, is_calm=True)
    rig.start_guests()
    rig.finish()
