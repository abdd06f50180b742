"""Each scene begins and ends with the VM at work on `stage.here`, and runs no blockpool command for it."""

import json
import os
import re
import signal
import statistics
from collections.abc import Callable

from hypervisor import expect, wait_until
from relay import losing_the_finish_reply
from stage import VM, Stage

MIGRATIONS = 20
LONGEST_HOLD_MS = 500
CHANGED = "has been in use since this memory was saved"

Scene = Callable[[Stage], str | None]
SCENES: dict[str, Scene] = {}


def scene(play: Scene) -> Scene:
    SCENES[play.__name__] = play
    return play


@scene
def migrations(stage: Stage) -> str:
    """Busy migrations in a ring. The guest times its writes, with a clock that stands while it is paused."""
    holds = [stage.migrate() for _ in range(MIGRATIONS)]
    report = f"writes were held for {holds} ms: median {statistics.median(holds):.0f}, longest {max(holds)}"
    expect(max(holds) <= LONGEST_HOLD_MS, f"{report}, and the target is {LONGEST_HOLD_MS}")
    return report


@scene
def aborted(stage: Stage) -> None:
    for _ in range(3):
        migration = stage.slow_migration()
        stage.here.virsh("domjobabort", VM).succeeds()
        migration.fails("cancel")
        stage.assert_works()
        stage.assert_attached_here()
    stage.full_speed()
    stage.migrate()


@scene
def destination_killed(stage: Stage) -> None:
    migration = stage.slow_migration()
    stage.there.kill(f"/run/libvirt/qemu/{VM}.pid")
    migration.fails()
    stage.assert_works()
    stage.assert_attached_here()
    stage.full_speed()
    stage.migrate()


@scene
def destination_loses_power(stage: Stage) -> None:
    """No hook detaches its incoming tokens, and the next migration has to."""
    migration = stage.slow_migration()
    stage.lab("power-off", stage.there.name)
    stage.there.power_off()
    migration.fails()
    stage.assert_works()
    expect(all(len(tokens) == 2 for tokens in stage.attachments().values()), "no incoming token was left")
    stage.lab("restart", stage.there.name)
    stage.there.boot()
    stage.define(stage.there)
    stage.full_speed()
    stage.migrate()


@scene
def daemons_restart(stage: Stage) -> None:
    """That of the VM's host, in order and by a kill. Then those of the source and the destination of a migration."""
    for how in [], ["--kill"]:
        stage.lab("restart", stage.here.name, *how)
        stage.assert_works()
    for is_source in True, False:
        migration = stage.slow_migration()
        stage.lab("restart", (stage.here if is_source else stage.there).name, "--kill")
        stage.full_speed()
        migration.succeeds()
        stage.move()
        stage.assert_works()


@scene
def libvirt_restarts(stage: Stage) -> None:
    stage.here.kill("/run/libvirtd.pid")
    stage.here.run("libvirtd", "-d").succeeds()
    stage.assert_works()
    stage.migrate()


@scene
def finish_reply_lost(stage: Stage) -> None:
    """libvirt runs both copies. Only the source's may write, until the operator destroys the other."""
    relay = stage.work / "relay"
    with losing_the_finish_reply(relay, stage.there.socket) as is_lost:
        stage.migration(socket=relay).fails()
    expect(is_lost.is_set(), "the migration failed before its last step")
    states = [host.state(VM) for host in (stage.here, stage.there)]
    expect(all(state.startswith("running") for state in states), f"libvirt doesn't run both copies: {states}")
    seen = len(stage.there.ticks(is_stray=True))
    for _ in range(3):
        stage.assert_works()
    sweeps = {tuple(tick.sweeps) for tick in stage.there.ticks(is_stray=True)[seen + 1 :]}
    expect(len(sweeps) <= 1, "the destination's copy has gone on writing")
    wait_until("the copy is destroyed", lambda: stage.there.virsh("destroy", VM).finish()[0])
    # What that copy has read needn't match its memory.
    (stage.there.folder / "run" / "console").unlink()
    stage.assert_works()
    stage.assert_attached_here()
    stage.migrate()


@scene
def save_and_restore(stage: Stage) -> None:
    """On the same host and on another, and after a restore that has failed."""
    saved, kernel = stage.work / "saved", stage.work / "vmlinuz"
    for is_moved in False, True, True:
        stage.here.virsh("save", VM, saved).succeeds()
        stage.assert_detached()
        if is_moved:
            stage.move()
        stage.here.virsh("restore", saved).succeeds()
    stage.assert_works()
    stage.migrate()
    stage.here.virsh("managedsave", VM).succeeds()
    hidden = kernel.rename(stage.work / "hidden")
    stage.here.virsh("start", VM).fails("vmlinuz")
    stage.assert_detached()
    hidden.rename(kernel)
    stage.here.virsh("start", VM).succeeds()
    expect(stage.here.state(VM) == "running (restored)", "the VM was booted afresh")


@scene
def stale_memory(stage: Stage) -> None:
    """Older save files are refused on every host, though their XML differs only in the tokens. The newest works."""
    files = [stage.work / f"saved-{number}" for number in range(3)]
    stage.here.virsh("save", VM, files[0]).succeeds()
    for file in files[1:]:
        stage.here.virsh("start", VM).succeeds()
        stage.here.virsh("save", VM, file).succeeds()
    for host in stage.hosts:
        for file in files[:-1]:
            host.virsh("restore", file).fails(CHANGED)
    stage.assert_detached()
    stage.here.virsh("restore", files[-1]).succeeds()
    stage.assert_works()
    stage.here.virsh("destroy", VM).succeeds()
    stage.here.virsh("restore", files[-1]).fails(CHANGED)

    stage.here.virsh("start", VM).succeeds()
    stage.assert_works()
    stage.here.virsh("managedsave", VM).succeeds()
    stage.blockpool("disk", "run", "raw", "--", "qemu-io", "-f", "raw", "-c", "write 0 4k", "{}")
    stage.here.virsh("start", VM).fails(CHANGED)
    stage.here.virsh("start", "--force-boot", VM).succeeds()


@scene
def memory_snapshot(stage: Stage) -> None:
    """Its file is a save file, but the VM has run on."""
    memory, no_disks = stage.work / "memory", ["--diskspec", "vda,snapshot=no", "--diskspec", "vdb,snapshot=no"]
    stage.here.virsh("snapshot-create-as", VM, "--no-metadata", "--memspec", memory, *no_disks).succeeds()
    stage.assert_works()
    stage.there.virsh("restore", memory).fails("is still attached")
    stage.here.virsh("destroy", VM).succeeds()
    stage.here.virsh("restore", memory).fails(CHANGED)
    stage.here.virsh("start", VM).succeeds()


@scene
def memory_snapshot_is_reverted(stage: Stage) -> None:
    """libvirt refuses that by itself. A save straight after the snapshot must still differ from it."""
    memory, no_disks = stage.work / "memory", ["--diskspec", "vda,snapshot=no", "--diskspec", "vdb,snapshot=no"]
    stage.here.virsh("snapshot-create-as", VM, "before", "--memspec", memory, *no_disks).succeeds()
    stage.here.virsh("save", VM, stage.work / "saved").succeeds()
    stage.here.virsh("restore", memory).fails(CHANGED)
    stage.here.virsh("restore", stage.work / "saved").succeeds()
    stage.assert_works()
    stage.here.virsh("snapshot-revert", VM, "before").fails("not supported")


@scene
def source_libvirt_dies(stage: Stage) -> None:
    """In the middle of a migration, which its successor then gives up."""
    migration = stage.slow_migration()
    stage.here.kill("/run/libvirtd.pid")
    stage.here.run("libvirtd", "-d").succeeds()
    migration.fails()
    stage.assert_works()
    stage.assert_attached_here()
    stage.full_speed()
    stage.migrate()


@scene
def started_twice(stage: Stage) -> None:
    stage.there.virsh("start", VM).fails("is in use on")


@scene
def offline_migration(stage: Stage) -> None:
    stage.here.virsh("destroy", VM).succeeds()
    stage.assert_detached()
    destination = f"qemu+unix:///system?socket={stage.there.socket}"
    stage.here.virsh("migrate", "--offline", "--persistent", VM, destination).succeeds()
    stage.move()
    stage.here.virsh("start", VM).succeeds()


@scene
def hot_plug(stage: Stage) -> None:
    stage.blockpool("disk", "create", "0123", "--size", "16MiB")
    stage.here.run("blockpool", "libvirt", "plug", VM, "0123", "--target", "vda").fails("vda")
    stage.assert_attached_here()
    stage.blockpool("libvirt", "plug", VM, "0123", "--target", "vdc")
    stage.disks.append("0123")
    stage.assert_works()
    stage.here.virsh("managedsave", VM).succeeds()
    stage.here.virsh("start", VM).succeeds()
    stage.migrate()
    stage.assert_attached_here()
    stage.here.virsh("destroy", VM).succeeds()
    stage.assert_detached()
    stage.disks.remove("0123")
    stage.here.virsh("start", VM).succeeds()


@scene
def auto_reset(stage: Stage) -> None:
    """A new image is rolled out to the running VM, which keeps its disk through a migration and a save."""
    patched, exported = stage.work / "patched", stage.work / "exported"
    patched.write_bytes(b"new " * (4 << 20))
    stage.blockpool("image", "import", "patched", patched)
    stage.blockpool("disk", "auto-reset", "raw", "on")
    stage.blockpool("disk", "reset", "--clones-of", "gold", "--to", "patched")
    stage.migrate()
    stage.here.virsh("managedsave", VM).succeeds()
    stage.here.virsh("start", VM).succeeds()
    stage.assert_works()
    stage.here.virsh("destroy", VM).succeeds()
    stage.assert_detached()
    stage.blockpool("disk", "export", "raw", exported)
    expect(exported.read_bytes() == patched.read_bytes(), "the disk is not the new image")
    stage.here.virsh("start", VM).succeeds()


@scene
def growth(stage: Stage) -> None:
    stage.here.run("blockpool", "libvirt", "resize", VM, "overlay", "--size", "1G").fails("raw")
    stage.here.run("blockpool", "libvirt", "resize", VM, "gold", "--size", "1G").fails("has no disk")
    stage.blockpool("libvirt", "resize", VM, "raw", "--size", "1G")
    stage.assert_works()
    sizes = {row["name"]: row["size_bytes"] for row in json.loads(stage.blockpool("disk", "list", "--json"))}
    expect(sizes == {"raw": 1 << 30, "overlay": 32 << 20}, f"the sizes are {sizes}")
    seen = stage.here.virsh("domblkinfo", VM, "vda").succeeds()
    expect(seen.split()[:2] == ["Capacity:", str(1 << 30)], f"QEMU says {seen}")
    stage.migrate()


@scene
def vhost_user(stage: Stage) -> None:
    """All of the VM's disks go over vhost-user, since one over NBD would keep it on a host whose daemon is down."""
    disk = stage.blockpool("libvirt", "xml", "raw", "--vhost-user")
    stage.here.virsh("destroy", VM).succeeds()
    shared = "<memoryBacking><access mode='shared'/></memoryBacking>"
    stage.change_domain(lambda xml: xml.replace("<os>", shared + "<os>"))
    stage.change_domain(lambda xml: re.sub("<disk.*</disk>", disk, xml, flags=re.DOTALL))
    stage.disks.remove("overlay")
    stage.here.virsh("start", VM).fails("memfd")
    stage.change_domain(lambda xml: xml.replace("<access ", "<source type='memfd'/><access "))
    stage.here.virsh("start", VM).succeeds()
    stage.assert_works()
    stage.blockpool("disk", "create", "more", "--size", "16MiB")
    stage.blockpool("libvirt", "plug", VM, "more", "--target", "vdb", "--vhost-user")
    stage.disks.append("more")
    stage.assert_works()
    stage.blockpool("libvirt", "resize", VM, "raw", "--size", "1G")
    stage.lab("restart", stage.here.name)
    stage.assert_works()
    stage.here.virsh("snapshot-create-as", VM, "internal").fails("snapshot")
    stage.here.virsh("blockcopy", VM, "vda", stage.work / "copy", "--transient-job").fails("not supported")
    stage.here.virsh("managedsave", VM).succeeds()
    stage.assert_detached()
    stage.here.virsh("start", VM).succeeds()
    stage.assert_works()
    stage.migration("--postcopy").fails("postcopy")
    stage.assert_attached_here()
    stage.migrate()
    migration = stage.slow_migration()
    stage.here.virsh("domjobabort", VM).succeeds()
    migration.fails("cancel")
    stage.assert_works()
    for is_source in True, False:
        migration = stage.slow_migration()
        stage.lab("restart", (stage.here if is_source else stage.there).name, "--kill")
        stage.assert_works()
        stage.full_speed()
        migration.succeeds()
        stage.move()
        stage.assert_works()
    # The guest leaves with the requests that its daemon has left open.
    migration = stage.slow_migration()
    source = stage.here.name
    os.kill(stage.pid_of(source), signal.SIGKILL)
    stage.full_speed()
    migration.succeeds()
    stage.move()
    stage.assert_works()
    stage.lab("restart", source)


@scene
def persistent_bitmap(stage: Stage) -> None:
    """The first migration meets a bitmap that is only in QEMU's memory, and the second one that is on the disk."""
    stage.here.virsh("checkpoint-create-as", VM, "backup", "--diskspec", "vdb,checkpoint=bitmap").succeeds()
    stage.migration().fails()
    expect("persistent bitmap" in stage.there.syslog(), "the destination's log doesn't say why")
    stage.assert_works()
    stage.migration().fails("persistent bitmap")
    stage.assert_works()
    stage.assert_attached_here()
    stage.here.virsh("checkpoint-delete", VM, "backup").succeeds()
    stage.migrate()


@scene
def other_vm(stage: Stage) -> None:
    """One with no blockpool disk is started, migrated, saved and restored while etcd is paused."""
    saved, destination = stage.work / "saved", f"qemu+unix:///system?socket={stage.there.socket}"
    with stage.paused("etcd-0"):
        stage.here.virsh("create", stage.write_domain("other", "")).succeeds()
        stage.here.virsh(
            "migrate", "--live", "--migrateuri", f"tcp://{stage.there.address}", "other", destination
        ).succeeds()
        stage.there.virsh("save", "other", saved).succeeds()
        stage.there.virsh("restore", saved).succeeds()
        expect(
            "blockpool" not in stage.there.virsh("dumpxml", "other").succeeds().replace(str(stage.work), ""),
            "its XML was changed",
        )
        stage.there.virsh("destroy", "other").succeeds()


@scene
def handover_without_etcd(stage: Stage) -> None:
    """etcd stops during a migration, so the source's hook can't hand over. The guest's writes wait until it is back."""
    migration = stage.slow_migration()
    with stage.paused("etcd-0"):
        stage.full_speed()
        migration.succeeds()
        wait_until("the hook has given up", lambda: "it is tried again" in stage.here.syslog())
    stage.move()
