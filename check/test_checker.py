#!/usr/bin/python3
"""Doctored records: for each kind of violation, one that has it and a twin that doesn't. Needs no cluster."""

import sys
import unittest

sys.dont_write_bytecode = True

import promises as P
from checker import Checker
from content import UNREADABLE, blocks_written_by, decode, encode


class Story:
    """One blank disk of two cells, unless it is made anew."""

    def __init__(self):
        self.events, self.clock = [], 0
        self.add("disk", disk="d", cells=2, clone=False)

    def add(self, kind, **fields):
        self.events.append({"e": kind, "t": self.clock, "disk": "d", **fields})
        return len(self.events)

    def send(self, cell=0, value=None, fua=False):
        return self.add("write", cell=cell, count=1, value=value, fua=fua)

    def answer(self, number, error=0):
        self.add("answer", of=number, host="h", sent=number, error=error)
        return number

    def write(self, *arguments, **options):
        return self.answer(self.send(*arguments, **options))

    def read(self, value, moved=False):
        self.add("answer", of=self.add("read", cell=0, count=1, host="h", moved=moved), error=0, got=[[value, 1]])

    def drain(self):
        self.add("drained", of=self.add("drain", disks=["d"]))

    def look(self, value, released=False, unfenced_since=None, where="volume"):
        self.add("saw", of=self.add("look", where=where, released=released, unfenced_since=unfenced_since), got=[[value, 1], [0, 1]])

    def whole(self, kind, first, second, lossless=(), is_calm=False):
        since = self.add("fault", what="power off")
        self.add(kind, since=since, until=since, got=[[first, 1], [second, 1]], lossless=lossless, is_calm=is_calm)


def stale_read(story, is_wrong):
    old, new = story.write(), story.write()
    story.read(old if is_wrong else new, moved=True)
    return {P.LATEST, P.MOVED}


def trim_undone(story, is_wrong):
    old, _ = story.write(), story.write(value=0)
    story.read(old if is_wrong else 0)
    return {P.LATEST}


def another_blocks_content(story, is_wrong):
    number = story.write(cell=1)
    story.read(number if is_wrong else 0)
    return {P.OWN_CONTENT}


def open_write_seen_and_gone(story, is_wrong):
    old, new = story.write(), story.send()
    story.read(old), story.read(new), story.read(old if is_wrong else new)
    return {P.LATEST, P.UNANSWERED}


def ghost_lands_on_a_later_write(story, is_wrong):
    ghost = story.send()
    story.add("abandoned", of=ghost)
    later = story.write()
    story.read(ghost if is_wrong else later)
    return {P.LATEST, P.UNANSWERED}


def ghost_lands_after_a_write_elsewhere(story, is_wrong):
    ghost = story.send()
    story.add("abandoned", of=ghost)
    if is_wrong:
        story.write(cell=1)
    story.read(0), story.read(ghost)
    return {P.LATEST, P.UNANSWERED}


def ghost_lands_after_an_attach(story, is_wrong):
    ghost = story.send()
    story.add("abandoned", of=ghost)
    began = story.add("attach")
    if is_wrong:
        story.add("attached", of=began)
    story.read(0), story.read(ghost)
    return {P.LATEST, P.UNANSWERED}


def second_copy_is_acknowledged(story, is_wrong):
    stray = story.add("stray")
    if is_wrong:
        story.add("stray-acknowledged", of=stray, host="h")
    return {P.UNANSWERED}


def second_copy_is_seen(story, is_wrong):
    number, stray = story.write(), story.add("stray")
    story.read(stray if is_wrong else number)
    return {P.OWN_CONTENT, P.UNANSWERED}


def acknowledged_alone(story, is_wrong):
    story.add("too-few-peers", hosts=["h"])
    number = story.send()
    if not is_wrong:
        story.add("too-few-peers", hosts=[])
    story.answer(number)
    return {P.NEEDS_PEERS}


def repeated_alone_after_a_move(story, is_wrong):
    story.add("connected", host="source")
    story.add("too-few-peers", hosts=["source", "h"])
    number = story.send()
    story.add("answer", of=number, host="h", sent=story.add("connected", host="h"), incoming=not is_wrong, error=0)
    return {P.NEEDS_PEERS}


def destination_acknowledges_a_new_write_alone(story, is_wrong):
    story.add("too-few-peers", hosts=["source", "h"])
    story.add("connected", host="h" if is_wrong else "source")
    number = story.send()
    story.add("answer", of=number, host="h", sent=story.add("connected", host="h"), incoming=True, error=0)
    return {P.NEEDS_PEERS}


def request_fails(story, is_wrong):
    story.add("errors", allowed=not is_wrong)
    story.answer(story.send(), error=5)
    return {P.NO_ERRORS}


def drain_leaves_a_write(story, is_wrong):
    old, new = story.write(), story.write()
    story.drain()
    story.look(old if is_wrong else new)
    return {P.DRAINED}


def volume_goes_back(story, is_wrong):
    old, new = story.write(), story.write()
    story.look(new)
    if not is_wrong:
        story.add("array-crashed")
    story.look(old)
    return {P.ARRAY_FORWARDS}


def write_through_lags(story, is_wrong):
    story.add("switch", switch="write-through", on=is_wrong)
    story.write()
    story.look(0)
    return {P.WRITE_THROUGH}


def release_lacks_a_write(story, is_wrong):
    story.write()
    story.look(0, released=is_wrong)
    return {P.RELEASED}


def applied_before_the_fence(story, is_wrong):
    old, new = story.write(), story.write()
    story.look(new if is_wrong else old, unfenced_since=old + 1)
    return {P.UNFENCED}


def reopened_as_it_never_was(story, is_wrong):
    first, second = story.write(0), story.write(1)
    story.whole("reopened", *((0, second) if is_wrong else (first, 0)))
    return {P.REAL_MOMENT}


def lost_write_stays_on_the_volume(story, is_wrong):
    lost = story.write()
    story.whole("reopened", 0, 0)
    if is_wrong:
        story.drain()
    story.look(lost)
    return {P.DRAINED}


def bad_block_costs_another(story, is_wrong):
    story.add("disk", cells=8, clone=False)
    story.write(0)
    later = story.write(4)
    since = story.add("fault", what="power off")
    story.add("reopened", since=since, until=since, got=[[UNREADABLE, 4], [later, 1], [0, 3]], lossless=[], bad_block=2 if is_wrong else 0)
    return {P.REAL_MOMENT}


def bad_block_goes_back(story, is_wrong):
    story.add("disk", cells=8, clone=False)
    story.write(0)
    later = story.write(4)
    since = story.add("fault", what="power off")
    story.add("reopened", since=since, until=since, got=[[0 if is_wrong else UNREADABLE, 4], [later, 1], [0, 3]], lossless=[], bad_block=0)
    return {P.REAL_MOMENT}


def folder_goes_back(story, is_wrong):
    old, new = story.write(), story.write()
    story.look(new, where="folder")
    story.look(old, where="folder" if is_wrong else "volume")
    return {P.ARRAY_FORWARDS}


def folder_lacks_a_flushed_write(story, is_wrong):
    story.add("switch", switch="durable-flush", on=is_wrong)
    old, new = story.write(), story.write()
    story.answer(story.add("flush"))
    story.look(old, where="folder")
    story.look(new, where="folder")
    return {P.DRAINED}


def lost_write_stays_in_the_folder(story, is_wrong):
    lost = story.write()
    story.whole("reopened", 0, 0)
    story.look(lost if is_wrong else 0, where="folder")
    return {P.DRAINED}


def bad_block_has_what_it_never_had(story, is_wrong):
    story.write()
    since = story.add("fault", what="power off")
    story.add("reopened", since=since, until=since, got=[["mixed bytes" if is_wrong else 0, 1], [0, 1]], lossless=[], bad_block=0)
    return {P.REAL_MOMENT}


def restored_as_it_never_was(story, is_wrong):
    first, second = story.write(0), story.write(1)
    story.whole("restored", *((0, second) if is_wrong else (first, 0)))
    return {P.SNAPSHOT}


def snapshot_lacks_an_acknowledged_write(story, is_wrong):
    old, new = story.write(), story.write()
    since = story.add("command")
    story.add("captured", since=since, until=since, promises=[P.OWN_SNAPSHOT], got=[[old if is_wrong else new, 1], [0, 1]])
    return {P.OWN_SNAPSHOT}


def write_outlives_a_revert(story, is_wrong):
    old, new = story.write(), story.write()
    story.add("reverted", to=[[old, 1], [0, 1]])
    story.read(new if is_wrong else old)
    return {P.OWN_CONTENT}


def durable_flush_undone(story, is_wrong):
    story.add("switch", switch="durable-flush", on=is_wrong)
    story.write()
    story.answer(story.add("flush"))
    story.whole("reopened", 0, 0)
    return {P.DURABLE}


def fua_undone(story, is_wrong):
    story.add("switch", switch="durable-flush", on=True)
    story.write(fua=is_wrong)
    story.whole("reopened", 0, 0)
    return {P.DURABLE}


def too_much_lost(story, is_wrong):
    story.write()
    story.clock += 11 if is_wrong else 9
    story.whole("reopened", 0, 0, is_calm=True)
    return {P.TEN_SECONDS}


def lost_within_n(story, is_wrong):
    number = story.write()
    story.whole("reopened", 0 if is_wrong else number, 0, lossless=[P.ETCD_AND_FAULT])
    return {P.ETCD_AND_FAULT}


def wrong_while_on_trial(story, is_wrong):
    number = story.write()
    story.add("trial", promises=[P.WAITS])
    story.read(0 if is_wrong else number)
    return {P.LATEST, P.WAITS}


def too_much_memory(story, is_wrong):
    story.add("memory", host="h", peak_mib=81 if is_wrong else 80, limit_mib=16)
    return {P.MEMORY}


def bystander_waits(story, is_wrong):
    story.add("bystanders", disks=["d"])
    number = story.send()
    story.clock = 1.6 if is_wrong else 1.4
    story.answer(number)
    return {P.NEIGHBOURS}


def bystander_is_never_answered(story, is_wrong):
    story.add("bystanders", disks=["d" if is_wrong else "e"])
    story.send()
    story.clock = 9
    story.add("bystanders", disks=[])
    return {P.NEIGHBOURS}


STORIES = [tell for tell in list(globals().values()) if getattr(tell, "__code__", None) and "is_wrong" in tell.__code__.co_varnames]


class Test(unittest.TestCase):
    def test_each_violation_is_found_and_its_twin_passes(self):
        self.assertEqual(len(STORIES), 37)
        for tell in STORIES:
            for is_wrong in [False, True]:
                with self.subTest(story=tell.__name__, is_wrong=is_wrong):
                    story = Story()
                    broken = tell(story, is_wrong)
                    self.assertEqual(set(Checker().judge(story.events).failures), broken if is_wrong else set())

    def test_every_byte_counts(self):
        data = encode("d", 4, [7] * 4)
        self.assertEqual(decode("d", 4, 4, data), [[7, 4]])
        for at in range(len(data)):
            self.assertNotEqual(decode("d", 4, 4, data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]), [[7, 4]])
        self.assertNotIn(7, [value for value, _ in decode("d", 8, 4, data) + decode("e", 4, 4, data)])

    def test_blocks_are_found_in_a_file(self):
        data = b"odd" + encode("d", 8, [7] * 4) + encode("e", 0, [7] * 4) + encode("d", 0, [7] * 4)[:-1]
        self.assertEqual(list(blocks_written_by("d", data)), [(3, 2)])


if __name__ == "__main__":
    unittest.main()
