"""Owners that go away under load, one after another, and that nobody fences until much later."""

import contextlib
import dataclasses
import time

from guest import MOVE_CHANCE
from lab import ARRAY, ETCD
from record import now

# A redo log has four rings, so the disks of a fourth owner in a row may wait.
MOST_SERVED_IN_A_ROW = 3

# On plain files a host that is cut off would still answer through the array, and so be fenced.
WAYS = {"stand-in": ["power-off", "pause", "cut"], "files": ["power-off", "pause"], "mount": ["power-off", "pause", "cut"]}


@dataclasses.dataclass
class Absence:
    host: str
    way: str
    disks: list  # those that it owned
    since: float
    faults: contextlib.ExitStack


class Absences:
    """The hosts that are away. On the slow mount, the writes that they had under way are held back, and land late."""

    def __init__(self, rig):
        self._rig, self._absences = rig, []
        self._are_fenced = rig.lab.backend == "stand-in"  # which fences at once

    @property
    def hosts(self):
        return [absence.host for absence in self._absences]

    @property
    def unfenced_disks(self):
        return sorted({disk for absence in self._unfenced for disk in absence.disks})

    @property
    def _unfenced(self):
        return [] if self._are_fenced else self._absences

    def add(self):
        """Takes away the host that has most of the earlier absentees' disks. All guests must get back to work meanwhile."""
        rig, lab = self._rig, self._rig.lab
        rig.set_move_chance(0)
        time.sleep(1)
        rig.await_guests(except_of=rig.write_through_disks)
        host, disks = self._next_owner()
        way = rig.random.choice(WAYS[lab.backend])
        rig.record.add("fault", fault=f"{way} with no fence", subject=host)
        faults = self._take_away(host, way)
        self._absences.append(Absence(host, way, disks, now(), faults))
        time.sleep(0.5)  # Guests leave requests with the host.
        rig.absent_hosts.add(host)
        if len(self._absences) > MOST_SERVED_IN_A_ROW:
            time.sleep(8)
        else:
            self._await_service(self._absences[-1])
        rig.set_move_chance(MOVE_CHANCE)

    def let_writes_land(self):
        """Only of hosts that are off or paused. One that is cut off would answer through the array, and so be fenced."""
        for absence in self._absences:
            if self._rig.lab.backend == "mount" and absence.way != "cut":
                self._rig.lab.command("mount-heal", "--host", absence.host)

    def record(self):
        """Looks at what must wait for the fence, and says in the record that there has been none until now."""
        rig = self._rig
        rig.try_to_drain(self.unfenced_disks, 2)
        with rig.watching:
            for disk in self.unfenced_disks:
                rig.look(disk)
        for absence in self._unfenced:
            for disk in absence.disks:
                rig.record.add("unfenced", disk=disk, since=absence.since, until=now())

    def end(self):
        """The hosts come back. Some of those that are off are first reported as off."""
        rig, lab = self._rig, self._rig.lab
        for absence in rig.random.sample(self._absences, len(self._absences)):
            absence.faults.close()
            time.sleep(rig.random.uniform(0.5, 1.5))
            if absence.way == "power-off" and not self._are_fenced and rig.random.random() < 0.5:
                rig.repeat_until_done("fence", absence.host, "--powered-off")
                time.sleep(3)
            if absence.way == "power-off":
                lab.command("restart", absence.host, "--kill")
            rig.absent_hosts.remove(absence.host)
        self._absences = []

    def end_after_reopen(self, etcd_is_new):
        """A reopened disk is not served before the fence. A daemon that knew the old etcd has to be restarted."""
        rig, hosts = self._rig, self.hosts
        # A power cut of the array ends every fault of the mounts, so a host that is only cut off can answer there.
        silent = [absence for absence in self._unfenced if absence.way != "cut"]
        time.sleep(2)
        for disk in sorted({disk for absence in silent for disk in absence.disks})[:3]:
            rig.observe("unfenced", not rig.is_served(disk), f"{disk} was served after a reopen, before the fence")
        self.end()
        for host in hosts if etcd_is_new else []:
            rig.lab.command("restart", host, "--kill")

    def _next_owner(self):
        rig = self._rig
        rows = [row for row in rig.lab.disks() if row["name"] in rig.all_disks]
        owned = {host: [row["name"] for row in rows if row["owner"] == host] for host in rig.lab.hosts if host not in self.hosts}

        def weight(disk):
            return 100 ** sum(disk in absence.disks for absence in self._absences)

        return max(owned.items(), key=lambda item: sum(map(weight, item[1])))

    def _take_away(self, host, way):
        lab, faults = self._rig.lab, contextlib.ExitStack()
        if lab.backend == "mount":
            lab.command("mount-fault", "late-writes", "--host", host)
            faults.callback(lab.command, "mount-heal", "--host", host)
            time.sleep(self._rig.random.uniform(0, 2))
        if way == "power-off":
            lab.command("power-off", host)
        elif way == "pause":
            faults.enter_context(lab.paused(host))
        else:
            others = [ETCD, *(other for other in lab.hosts if other != host), *([ARRAY] if lab.backend == "stand-in" else [])]
            faults.enter_context(lab.cut(host, others))
        return faults

    def _await_service(self, absence):
        rig = self._rig
        waiting = rig.write_through_disks if self._unfenced else []
        rig.await_guests(except_of=waiting)
        for disk in absence.disks:
            if disk not in waiting:
                rig.record.add("failover", disk=disk, since=absence.since, until=now())
        rig.await_copies()
        for row in rig.lab.disks():
            if not self._are_fenced and row["name"] in absence.disks and row["owner"] and row["state"] != "recovering":
                is_named = row["state"] == "dirty" and absence.host in row["unfenced"]
                rig.observe("named", is_named, f"{absence.host} is unfenced, but the listing has {row}")
