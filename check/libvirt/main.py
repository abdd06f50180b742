"""Starts, migrates, saves and restores a VM under real libvirt and QEMU, on hosts in namespaces."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from hypervisor import Failed
from scenes import SCENES
from stage import VM, Stage

REPOSITORY = Path(__file__).resolve().parents[2]


def install(cache: Path) -> None:
    subprocess.run([Path(__file__).with_name("build-root"), cache / "root"], check=True)
    if not (cache / "guest" / "disk.raw").exists():
        subprocess.run([REPOSITORY / "scripts" / "build-guest", "small", cache / "guest"], check=True)


def play(name: str, programs: Path, cache: Path) -> bool:
    """In a lab of its own, whose folder is kept if it fails."""
    work, began = Path(tempfile.mkdtemp(prefix="libvirt-")), time.monotonic()
    stage = Stage(programs, cache, work)
    try:
        stage.set_up()
        stage.here.virsh("start", VM).succeeds()
        stage.assert_works()
        report = SCENES[name](stage)
        stage.assert_works()
        stage.assert_attached_here()
        stage.here.virsh("destroy", VM).succeeds()
        stage.assert_detached()
    except Failed as failure:
        print(f"{name}: FAILED: {failure}\n{''.join(host.syslog() for host in stage.hosts)}  see {work}", flush=True)
        return False
    finally:
        stage.tear_down()
    shutil.rmtree(work)
    print(f"{name}: passed in {time.monotonic() - began:.0f} s{'; ' + report if report else ''}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    parser.add_argument("scenes", nargs="*", help=f"by default all: {', '.join(SCENES)}")
    names: list[str] = parser.parse_args().scenes or list(SCENES)
    if unknown := set(names) - set(SCENES):
        parser.error(f"there is no scene {unknown.pop()}")
    if "BLOCKPOOL_BIN" not in os.environ or os.geteuid():
        parser.error("set BLOCKPOOL_BIN to the folder of blockpool and blockpool-lab, and run this as root")
    cache = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve() / "libvirt"
    install(cache)
    results = [play(name, Path(os.environ["BLOCKPOOL_BIN"]).resolve(), cache) for name in names]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
