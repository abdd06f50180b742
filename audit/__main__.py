"""Runs faults under load on a local cluster, and checks the record against each promise. See docs/audit.md."""

import argparse
import collections
import os
import shutil
import signal
import sys
import tempfile
import threading
from pathlib import Path

import episodes
from checker import PROMISES, check
from lab import CommandFailed, Lab
from record import Record, load, now
from rig import Rig, Stuck

EPISODES = {episode.__name__: episode for episode in episodes.ANY_BACKEND + episodes.FILES_ONLY}


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 audit", description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--programs", type=Path, help="the folder of blockpool and blockpool-lab")
    source.add_argument("--check", type=Path, metavar="RECORD", help="only check the record of an earlier run")
    parser.add_argument("--backend", choices=["stand-in", "files", "mount"], default="stand-in")
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--hosts", type=int, help="N + 3 unless given. With N + 5, four owners in a row can be away")
    parser.add_argument("--seconds", type=float, default=240, help="no episode starts later than this")
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and the requests, but not how they interleave")
    parser.add_argument("--episodes", nargs="+", choices=EPISODES, help="only these, and each at least once")
    parser.add_argument("--without", nargs="+", choices=EPISODES, default=[], help="leave these episodes out")
    return parser.parse_args()


def play(rig, arguments):
    """Deals the episodes like cards, so that every kind comes up before any deck is used again."""
    deck = episodes.ANY_BACKEND + (episodes.FILES_ONLY if arguments.backend != "stand-in" else [])
    deck = [EPISODES[name] for name in arguments.episodes] if arguments.episodes else deck
    deck = [episode for episode in deck if episode.__name__ not in arguments.without]
    least, played, hand = len(arguments.episodes or []), 0, []
    rig.start()
    rig.settle()
    deadline = now() + arguments.seconds
    while now() < deadline or played < least:
        hand = hand or rig.random.sample(deck, len(deck))
        episode = hand.pop()
        print(f"{now():6.1f} s  {episode.__name__}", file=sys.stderr)
        episode(rig)
        rig.settle()
        rig.renew_streams()
        played += 1
    rig.record.add("faults-over")
    episodes.finish(rig)


def run(arguments, folder):
    record = Record(folder / "record.jsonl")
    hosts = arguments.hosts or arguments.replicas + 3
    lab = Lab(arguments.programs.resolve(), folder / "lab", arguments.backend, arguments.replicas, hosts, record)
    rig = Rig(lab, record, arguments.seed)
    threading.excepthook = lambda failure: rig.observe("errors", False, f"a client has failed: {failure.exc_value!r}")
    lab.up()
    try:
        play(rig, arguments)
    except (Stuck, CommandFailed) as failure:
        rig.observe("recovers", False, str(failure))
        rig.record_status()
    finally:
        try:
            rig.stop()
        finally:
            lab.command("down")
            record.close()


def report(events):
    """Prints the table, and returns whether every promise held."""
    verdict = check(events)
    faults = collections.Counter(event["fault"] for event in events if event["kind"] == "fault")
    print(f"{sum(faults.values())} faults: " + ", ".join(f"{count} {fault}" for fault, count in faults.most_common()))
    print(f"{sum(event['blocks'] for event in events if event['kind'] == 'direct-writes')} blocks were written directly")
    print(f"{sum(1 for event in events if event.get('stretches'))} looks found a chain with stretches")
    if seconds := sorted(verdict.failover_seconds):
        print(f"After an owner had gone, a disk took a write in {seconds[len(seconds) // 2]:.1f} s at the median, and {seconds[-1]:.1f} s at most")
    print(f"{'Promise':<56}{'Checks':>9}{'Broken':>8}")
    for promise, title in PROMISES.items():
        print(f"{title:<56}{verdict.checks[promise]:>9}{len(verdict.violations.get(promise, [])):>8}")
    for promise, violations in verdict.violations.items():
        print(f"\nBROKEN: {PROMISES[promise]}", *violations[:3], sep="\n  ")
    return not verdict.violations


def main():
    arguments = parse_arguments()
    if arguments.check:
        return 0 if report(load(arguments.check)) else 1
    if os.geteuid() != 0:
        return "the audit needs root, for network namespaces and FUSE"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    folder = Path(tempfile.mkdtemp(prefix="blockpool-audit-"))
    print(f"Audit of {arguments.backend} with N = {arguments.replicas} and seed {arguments.seed}, in {folder}", flush=True)
    run(arguments, folder)
    if not report(load(folder / "record.jsonl")):
        print(f"\nThe record and the lab's logs are kept in {folder}")
        return 1
    shutil.rmtree(folder)
    return 0


sys.exit(main())
