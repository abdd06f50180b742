"""The faults. Each episode starts on a healthy cluster under load, and follows the documented steps to repair it."""

import contextlib
import shutil
import signal
import subprocess
import time

from absences import MOST_SERVED_IN_A_ROW, Absences
from content import to_runs
from guest import MOVE_CHANCE, SECTORS
from lab import ARRAY, ETCD, CommandFailed
from record import now


def crashes(rig):
    """Up to N holders of one disk crash, among up to two faults that may only cost time."""
    lab, draw = rig.lab, rig.random
    disk = draw.choice(rig.owned_disks())
    holders = [disk["owner"], *disk["peers"]]
    victims = draw.sample(holders, min(len(holders), draw.choice([1, lab.replicas, lab.replicas])))
    daemon_only = lab.backend != "stand-in" and draw.random() < 0.3
    with _delays(rig, draw.randint(0, 2), [host for host in lab.hosts if host not in victims]):
        for host in victims:
            time.sleep(draw.uniform(0, 1))
            _note(rig, "kill of a daemon" if daemon_only else "power-off", host)
            if daemon_only:
                lab.kill_daemon(host)
            else:
                lab.command("power-off", host)
        time.sleep(draw.uniform(0, 3))
    if not daemon_only and draw.random() < 0.5:
        for host in victims if lab.backend != "stand-in" else []:
            rig.repeat_until_done("fence", host, "--powered-off")
        rig.await_guests()
    for host in victims:
        lab.command("restart", host, "--kill", *(["--daemon-only"] if daemon_only else []))


def delays(rig):
    """Up to three pauses, cuts, stalls and restarts at once."""
    with _delays(rig, rig.random.randint(1, 3), list(rig.lab.hosts)):
        time.sleep(rig.random.uniform(1, 7))


def orderly_restart(rig):
    """SIGTERM doesn't count against N, so more than N hosts restart with no wait between them."""
    for host in rig.random.sample(sorted(rig.lab.hosts), rig.lab.replicas + 1):
        _note(rig, "orderly restart", host)
        rig.lab.command("restart", host)


def too_few_peers(rig):
    """N hosts are cut off from the others, and still reach etcd and the array."""
    lab = rig.lab
    disk = rig.random.choice(rig.owned_disks())
    few = [disk["owner"], *disk["peers"]][: lab.replicas]
    _note(rig, "partition", few)
    with contextlib.ExitStack() as cuts:
        for host in few:
            cuts.enter_context(lab.cut(host, [other for other in lab.hosts if other not in few]))
        since = now()
        # No disk can be attached there now, and the guests that are there already wait for earlier writes.
        rig.reconnect_guests(few)
        time.sleep(5)
        rig.record.add("too-few", hosts=few, since=since, until=now())


def owner_cut_off(rig):
    """A host is cut off until its guests have moved away, while other clients go on reading their disks through it."""
    host, disks = _busiest_owner(rig)
    _note(rig, "long cut", host)
    with rig.onlookers(host, disks), rig.lab.cut(host, [ETCD, *(other for other in rig.lab.hosts if other != host)]):
        time.sleep(8)


def owner_paused(rig):
    """A host wakes up with requests of guests that have since moved away, and written over the same sectors."""
    host, _ = _busiest_owner(rig)
    _note(rig, "long pause", host)
    with rig.lab.paused(host):
        time.sleep(8)
    time.sleep(2)


def etcd_lost(rig):
    """etcd loses its data while the guests work, and they go on until `recover` closes their connections."""
    _lose_etcd(rig, move_chance=0)


def etcd_lost_while_disks_move(rig):
    _lose_etcd(rig, move_chance=0.2)


def power_cut(rig):
    """Every host, etcd and the array lose power at once."""
    _cut_power(rig, lose_etcd=False)


def power_cut_and_etcd_lost(rig):
    _cut_power(rig, lose_etcd=True)


def unfenced(rig):
    """One owner is away with no fence while disks move. After the late fence they drain, and one is released."""
    _fence_late(rig, _absences(rig, 1))


def unfenced_in_a_row(rig):
    """Each successor goes away too, for as long as N + 1 hosts are left, and up to one more than the rings allow."""
    _fence_late(rig, _absences(rig, min(len(rig.lab.hosts) - rig.lab.replicas - 1, MOST_SERVED_IN_A_ROW + 1)))


def unfenced_and_delays(rig):
    absences = _absences(rig, 1)
    with _delays(rig, 2, [host for host in rig.lab.hosts if host not in absences.hosts]):
        time.sleep(rig.random.uniform(1, 7))
    rig.await_guests(except_of=rig.write_through_disks)
    _fence_late(rig, absences)


def unfenced_and_power_cut(rig):
    """The other hosts lose power while chains have stretches. The absent ones come back only after the reopen."""
    _cut_power(rig, lose_etcd=False, absences=_absences(rig, rig.random.randint(1, 2)))


def unfenced_and_power_cut_and_etcd_lost(rig):
    _cut_power(rig, lose_etcd=True, absences=_absences(rig, rig.random.randint(1, 2)))


def unfenced_and_etcd_lost(rig):
    """`recover` has to do without the absent host. The others hold every write, so none may be lost."""
    _lose_etcd(rig, rig.random.choice([0, 0.2]), _absences(rig, 1))


def unfenced_and_snapshot(rig):
    """Disks are restored from before the late fence, and from after it."""
    absences = _absences(rig, rig.random.randint(1, 2))
    disks = absences.unfenced_disks
    _restore_snapshot(rig, disks)
    _fence_late(rig, absences)
    _restore_snapshot(rig, [disk for disk in disks if disk in rig.all_disks])


def snapshot(rig):
    """The array's folder is copied at one instant, and disks are restored from the copy beside their originals."""
    _restore_snapshot(rig, rig.random.sample(rig.disks, 6) + rig.stream_disks)


def old_copy(rig):
    """While every host is off, the array goes back to a copy from before the last drain. Later it is put right."""
    _go_back(rig, hosts_run=False)


def old_copy_under_running_hosts(rig):
    _go_back(rig, hosts_run=True)


def finish(rig):
    """After a drain the array has the disks, even if the whole site then loses power."""
    lab = rig.lab
    rig.shut_down_guests()
    rig.drain(rig.all_disks)
    with rig.watching:
        for host in lab.hosts:
            lab.command("power-off", host)
        _cut_power_of_array(rig)
        for disk in rig.all_disks:
            rig.look(disk)
    for host in lab.hosts:
        lab.command("restart", host, "--kill")
    rig.read_back("5")


ANY_BACKEND = [crashes, crashes, crashes, delays, delays, orderly_restart, too_few_peers, owner_cut_off, owner_paused]
ANY_BACKEND += [etcd_lost, etcd_lost_while_disks_move, power_cut, power_cut_and_etcd_lost]
ANY_BACKEND += [unfenced, unfenced_in_a_row, unfenced_and_delays, unfenced_and_etcd_lost]
ANY_BACKEND += [unfenced_and_power_cut, unfenced_and_power_cut_and_etcd_lost]
FILES_ONLY = [snapshot, unfenced_and_snapshot, old_copy, old_copy_under_running_hosts]


def _note(rig, fault, subject=None):
    rig.record.add("fault", fault=fault, subject=subject)


def _busiest_owner(rig):
    disks = rig.owned_disks()
    owned = {host: [disk["name"] for disk in disks if disk["owner"] == host] for host in rig.lab.hosts}
    return max(owned.items(), key=lambda item: len(item[1]))


@contextlib.contextmanager
def _delays(rig, count, hosts):
    """Keeps `count` different faults in force that lose no host's memory."""
    lab, draw = rig.lab, rig.random
    kinds = ["pause", "cut", "one-way cut", "cut from etcd", "stall of etcd", "restart of etcd"]
    kinds += {"stand-in": ["stall of the array", "crash of the array"], "mount": ["stall of the array", "hang of one mount"], "files": []}[lab.backend]
    if rig.absent_hosts and lab.backend == "mount":
        kinds.remove("stall of the array")  # Healing it would heal the absent hosts' mounts too.
    with contextlib.ExitStack() as faults:
        for kind in draw.sample(kinds, count):
            host = draw.choice(hosts)
            others = [node for node in [*lab.hosts, ETCD, *([ARRAY] if lab.backend == "stand-in" else [])] if node != host]
            _note(rig, kind, None if kind.endswith(("of etcd", "the array")) else host)
            if kind == "pause":
                faults.enter_context(lab.paused(host))
            elif kind == "cut":
                faults.enter_context(lab.cut(host, others))
            elif kind == "one-way cut":
                faults.enter_context(lab.cut(host, draw.sample(others, 2), one_way=True))
            elif kind == "cut from etcd":
                faults.enter_context(lab.cut(host, [ETCD]))
            elif kind == "stall of etcd":
                faults.enter_context(lab.paused(ETCD))
            elif kind == "restart of etcd":
                lab.signal(ETCD, signal.SIGKILL)
                faults.callback(lab.command, "restart", ETCD, "--kill")
            elif kind == "crash of the array":
                with rig.watching:
                    _cut_power_of_array(rig)
            elif lab.backend == "stand-in":
                faults.enter_context(lab.paused(ARRAY))
            else:
                lab.command("mount-fault", "hang", *(["--host", host] if kind == "hang of one mount" else []))
                faults.callback(lab.command, "mount-heal", *(["--host", host] if kind == "hang of one mount" else []))
            time.sleep(draw.uniform(0, 1))
        yield


def _absences(rig, count):
    """Takes `count` owners away in turn. Their disks then move about, and their writes may land."""
    absences = Absences(rig)
    for _ in range(count):
        absences.add()
    rig.set_move_chance(rig.random.choice([MOVE_CHANCE, 0.2]))
    time.sleep(rig.random.uniform(1, 3))
    if rig.random.random() < 0.6:
        absences.let_writes_land()
    time.sleep(rig.random.uniform(1, 3))
    rig.set_move_chance(MOVE_CHANCE)
    absences.record()
    return absences


def _fence_late(rig, absences):
    absences.record()
    absences.end()
    rig.settle()
    rig.drain(rig.all_disks)
    with rig.watching:
        for disk in rig.all_disks:
            rig.look(disk)
    if rig.lab.backend != "stand-in":
        rig.release_a_stream()


def _restore_snapshot(rig, disks):
    _note(rig, "snapshot")
    with _copy_of_array(rig, "snapshot") as (folder, since, until):
        for disk in disks:
            rig.lab.operate("disk", "restore", disk, "--from", folder, "--as", "restored", "--reuse-name")
            rig.record.add("restored", disk=disk, since=since, until=until, got=rig.read_disk("restored"))
            rig.repeat_until_done("disk", "delete", "restored")


def _present_hosts(rig):
    return [host for host in rig.lab.hosts if host not in rig.absent_hosts]


def _lose_etcd(rig, move_chance, absences=None):
    lab = rig.lab
    rig.set_move_chance(move_chance)
    time.sleep(2)
    rig.await_guests(except_of=rig.write_through_disks if absences else [])
    _note(rig, "loss of etcd while disks move" if move_chance else "loss of etcd")
    lab.empty_etcd()
    time.sleep(rig.random.uniform(0, 4))
    try:
        lab.operate("recover", *(["--abandon-hosts"] if absences else []))
    except CommandFailed as refusal:
        rig.observe("recover", False, f"with every daemon running, {refusal}")
        lab.operate("recover", "--abandon-hosts")
    rig.power_off_guests()
    rig.wait_for("the old daemons to end", lambda: [host for host in _present_hosts(rig) if lab.is_running(host)])
    with rig.watching:
        for host in _present_hosts(rig):
            lab.command("restart", host)
        _reopen(rig, now(), "recover", may_lose_seconds=0, absences=absences, etcd_is_new=True)
    rig.set_move_chance(MOVE_CHANCE)


def _cut_power_of_array(rig):
    rig.lab.cut_power_of_array(rig.random.randrange(1000))
    if rig.lab.backend != "files":
        rig.record.add("array-crash")


def _cut_power(rig, lose_etcd, absences=None):
    lab, hosts = rig.lab, _present_hosts(rig)
    # The limit of 10 s holds only while the array keeps up, so it is checked only after that long without a fault.
    is_calm = rig.random.random() < 0.4
    time.sleep(12 if is_calm else rig.random.uniform(0, 3))
    _note(rig, "power cut with the loss of etcd" if lose_etcd else "power cut")
    with rig.watching:
        lost_at = now()
        for host in hosts:
            lab.signal(host, signal.SIGSTOP)
        lab.signal(ETCD, signal.SIGKILL)
        for host in hosts:
            lab.command("power-off", host)
        _cut_power_of_array(rig)
        rig.power_off_guests()
        if lose_etcd:
            lab.empty_etcd()
            lab.operate("recover", "--abandon-hosts")
        else:
            lab.command("restart", ETCD, "--kill")
        for host in hosts:
            lab.command("restart", host, "--kill")
        rig.probe("waits")
        _reopen(rig, lost_at, "bound", may_lose_seconds=10 if is_calm else None, absences=absences, etcd_is_new=lose_etcd)


def _reopen(rig, lost_at, promise, may_lose_seconds, absences, etcd_is_new):
    rig.wait_for("takeovers", lambda: [disk["name"] for disk in rig.lab.disks() if disk["state"] == "recovering"])
    since = now()
    reopen = ["disk", "reopen", "--all", "--accept-data-loss"]
    if absences:
        # The command reopens the disks, and then fails because it can't drain them.
        with contextlib.suppress(CommandFailed):
            rig.lab.operate(*reopen)
        absences.end_after_reopen(etcd_is_new)
        rig.repeat_until_done("drain")
    else:
        rig.lab.operate(*reopen)
    rig.find_redo_logs()
    for disk in rig.all_disks:
        no_older_than = None if may_lose_seconds is None else lost_at - may_lose_seconds
        got, volume = rig.read_disk(disk), to_runs(rig.lab.read_volume(disk, 0, SECTORS, 30))
        rig.record.add("reopened", disk=disk, since=since, promise=promise, no_older_than=no_older_than, got=got, volume=volume)
    rig.boot_guests()


def _go_back(rig, hosts_run):
    lab = rig.lab
    restarted = [] if hosts_run else lab.hosts
    with _copy_of_array(rig, "old") as (old, _, _):
        time.sleep(3)
        rig.settle()
        rig.shut_down_guests()
        rig.drain(rig.all_disks)
        for host in restarted:
            lab.command("power-off", host)
        with rig.watching, _copy_of_array(rig, "current") as (current, _, _):
            _note(rig, "old copy under running hosts" if hosts_run else "old copy")
            _put_in_place(rig, old)
            for host in restarted:
                lab.command("restart", host, "--kill")
            rig.probe("old-copy")
            _put_in_place(rig, current)
    rig.read_back("old-copy")
    rig.boot_guests()


@contextlib.contextmanager
def _frozen_array(lab):
    with lab.paused(*lab.hosts):
        time.sleep(0.5)  # Requests that the hosts have already issued come to an end.
        yield


@contextlib.contextmanager
def _copy_of_array(rig, name):
    folder = rig.lab.folder / name
    folder.mkdir()
    since = now()
    with _frozen_array(rig.lab):
        _copy([file for file in rig.lab.volumes.iterdir() if file.is_file()], folder)
        until = now()
    yield folder, since, until
    shutil.rmtree(folder)


def _put_in_place(rig, folder):
    """Overwrites the array's files, which keep their inodes, as when an array rolls back to a snapshot."""
    with _frozen_array(rig.lab):
        _copy(folder.iterdir(), rig.lab.volumes)


def _copy(files, folder):
    subprocess.run(["cp", "--sparse=always", *files, folder], check=True)
