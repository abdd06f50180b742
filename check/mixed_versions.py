"""Episodes with two releases. BLOCKPOOL_RELEASES names the folder that scripts/build-releases fills."""

import os
import subprocess
import time
from pathlib import Path

import promises as P
from episodes import (
    ANY,
    FILES,
    _crash,
    _delays,
    _kill_soon,
    _lose_etcd,
    _power_cut,
    _recover,
    _restart_as_they_end,
    _terminate,
    episode,
)
from rig import Rig

RELEASES = os.environ.get("BLOCKPOOL_RELEASES")
# A daemon runs its host's release, and a command that of either of two operators.
CHOOSER = """#!/bin/sh
host=$(echo "$* $BLOCKPOOL_CONFIG" | sed -n 's|.*/config/\\(host-[0-9]*\\)\\.toml.*|\\1|p')
exec {folder}/"${{host:-operator-$(($$ % 2))}}" "$@"
"""
OPERATORS = ["operator-0", "operator-1"]


class Site:
    def __init__(self, rig: Rig, first: Path) -> None:
        self._rig, self._folder = rig, rig.folder / "programs"
        self._folder.mkdir()
        (self._folder / "blockpool-lab").symlink_to(rig.lab.programs / "blockpool-lab")
        (self._folder / "blockpool").write_text(CHOOSER.format(folder=self._folder))
        (self._folder / "blockpool").chmod(0o755)
        self.install(first, *OPERATORS, *(f"host-{number}" for number in range(5)))
        rig.lab.programs = self._folder
        rig.up()
        rig.usual_disks(moves=0.3)
        rig.boot(1)

    def install(self, program: Path, *machines: str) -> None:
        self._rig.record.add("installed", program=str(program), machines=machines)
        for machine in machines:
            (self._folder / "draft").symlink_to(program)
            (self._folder / "draft").rename(self._folder / machine)

    def roll(self, program: Path, *hosts: str) -> None:
        for host in hosts:
            self.install(program, host)
            _restart_as_they_end(self._rig, _terminate(self._rig, [host]))
            self._rig.settle([P.RECOVERS, P.MIXED])
            if Path(f"/proc/{self._rig.lab.pid(host)}/exe").resolve() != program:
                raise RuntimeError(f"{host} doesn't run {program}")

    def refuses(self, program: Path, *words: str) -> bool:
        config = self._rig.lab.folder / "blockpool.toml"
        return subprocess.run([program, "--config", config, *words], capture_output=True, timeout=90).returncode != 0


def _release(name: str) -> Path:
    return (Path(RELEASES or "") / name / "blockpool").resolve(strict=True)


def _own(rig: Rig) -> Path:
    return Path(rig.lab.programs, "blockpool").resolve()


def _trouble(rig: Rig) -> None:
    victims = rig.draw.sample(rig.holders(rig.draw.choice(rig.disks)), rig.replicas)
    with _delays(rig, rig.draw.randint(0, 1), [host for host in rig.lab.hosts if host not in victims]):
        _crash(rig, victims)
        time.sleep(rig.draw.uniform(1, 4))
    rig.lab.start(*victims)
    rig.settle([P.RECOVERS, P.MIXED])


def _there_and_back(rig: Rig, old: Path, new: Path) -> Site:
    site, hosts = Site(rig, old), rig.draw.sample(rig.lab.hosts, len(rig.lab.hosts))
    rig.put_on_trial(P.MIXED, P.UPGRADE, P.SURVIVES)
    site.install(new, OPERATORS[0])
    for host in hosts[:-1]:
        site.roll(new, host)
        _trouble(rig)
    _power_cut(rig)
    rig.put_on_trial(P.MIXED, P.UPGRADE)
    site.roll(new, hosts[-1])
    rig.must_drain([P.MIXED])
    site.install(old, *OPERATORS)
    site.roll(old, *hosts)
    rig.must_look([P.MIXED])
    return site


@episode(ANY if RELEASES else [])
def mixed_with_previous(rig: Rig) -> None:
    """Hosts come from the previous release one by one, amid crashes, migrations and a power cut. Then all go back."""
    rig.is_vhost = False  # That release lacks it.
    _there_and_back(rig, _release("previous"), _own(rig))
    rig.finish()


@episode(ANY if RELEASES else [])
def mixed_with_next(rig: Rig) -> None:
    """The same towards a later release, and there again. The floor is raised under the guests, and etcd is lost."""
    old, new = _own(rig), _release("next")
    site, (*first, last) = _there_and_back(rig, old, new), rig.lab.hosts
    site.roll(new, *first)
    rig.observe([P.FLOOR], site.refuses(new, "upgrade"), f"the floor was raised above {last}")
    site.install(new, *OPERATORS)
    site.roll(new, last)
    rig.hold_still()
    _kill_soon(rig, "upgrade")
    rig.must_run([P.FLOOR, P.INTERRUPTED], "upgrade")
    rig.await_guests([P.FLOOR])

    def try_the_old_one() -> None:
        is_refused = site.refuses(old, "disk", "create", "late", "--size", "1MiB")
        rig.observe([P.FLOOR], is_refused, "a command from below the floor has made a disk")

    try_the_old_one()
    _recover(rig, P.ETCD_ALONE, _lose_etcd(rig, P.ETCD_ALONE), then=try_the_old_one)


@episode(FILES if RELEASES else [])
def upgrade_from_0_3_0(rig: Rig) -> None:
    """All daemons of 0.3.0 stop under their guests, and upgrades are killed. Crashes and a power cut follow."""
    rig.is_vhost, new, lab = False, _own(rig), rig.lab
    site = Site(rig, _release("0.3.0"))
    rig.put_on_trial(P.UPGRADE)
    rig.hold_still()
    with rig.not_watching():
        site.install(new, *OPERATORS, *lab.hosts)
        _terminate(rig, lab.hosts)
        rig.insist([P.ORDERLY], "daemons to end after SIGTERM", lambda: [host for host in lab.hosts if lab.pid(host)])
        for _ in range(3):
            _kill_soon(rig, "upgrade")
            rig.crash_array()
        rig.must_run([P.UPGRADE, P.INTERRUPTED], "upgrade")
        lab.start(*lab.hosts)
    rig.settle([P.RECOVERS, P.UPGRADE])
    rig.must_read([P.UPGRADE])
    rig.set_habits(moves=0.3, patience=5)
    _trouble(rig)
    _power_cut(rig)
    rig.finish()
