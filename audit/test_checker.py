"""Shows that the checker can fail: each test has a record that passes, and doctored ones that break just one promise."""

import errno
import itertools
import unittest

from checker import check
from content import GARBAGE, UNKNOWN, decode, encode, from_runs, to_runs

_ids = itertools.count()


def write(sector, value, sent, done, **fields):
    answer = {} if done is None else {"done": done, "error": 0}
    request = {"op": "write", "id": next(_ids), "sector": sector, "count": 1, "value": value, "sent": sent}
    return {"kind": "request", "host": "a", **request, **answer, **fields}


def flush(sent):
    return {"kind": "request", "host": "a", "op": "flush", "sent": sent, "done": sent + 0.1, "error": 0}


def read(values, sent, **fields):
    return {**flush(sent), "op": "read", "sector": 0, "got": to_runs(values), **fields}


def look(values, sent, **fields):
    return {"kind": "look", "sector": 0, "got": to_runs(values), "sent": sent, "done": sent + 0.1, **fields}


def probe(values, promise):
    return {"kind": "probe", "promise": promise, "got": values and to_runs(values), "sent": 20, "done": 21}


def attach(export, sent):
    return {"kind": "attach", "export": export, "sent": sent, "done": sent + 1}


def drain(sent, done):
    return {"kind": "drain", "sent": sent, "done": done}


def reopened(values, promise="bound", no_older_than=None):
    return {"kind": "reopened", "got": to_runs(values), "since": 20, "promise": promise, "no_older_than": no_older_than}


def restored(values, since):
    return {"kind": "restored", "got": to_runs(values), "since": since, "until": since + 0.1}


# The disk of two sectors is [0, 0], [10, 0], [10, 20] and [30, 20] in turn.
WRITES = [write(0, 10, 1, 2), write(1, 20, 3, 4), write(0, 30, 5, 6)]


LINKED_CLONE = {"got": [[100, 2]], "volume": [[0, 2]]}


def broken(*events, setting=None, writes=WRITES, others=(), **fields):
    disk = {"kind": "disk", "setting": setting, "got": [[0, 2]], **fields}
    return sorted(check([*({"at": 0, "disk": "d", **event} for event in [disk, *writes, *events]), *others]).violations)


class Attachments(unittest.TestCase):
    def ghost(self, sent, error):
        return {**flush(sent), "op": "write", "sector": 0, "count": 1, "value": 40, "export": "d@1", "error": error}

    def test_a_revoked_writer_is_refused_and_never_seen(self):
        attaches = attach("d@1", 0), attach("d@2", 7)
        self.assertEqual(broken(*attaches, self.ghost(9, errno.EPERM), read([30, 20], 10)), [])
        self.assertEqual(broken(*attaches, self.ghost(9, errno.EPERM), read([40, 20], 10)), ["2"])
        self.assertEqual(broken(*attaches, self.ghost(9, 0)), ["revoked"])

    def test_nobody_is_refused_before_a_later_attach_has_begun(self):
        attaches = attach("d@1", 0), attach(None, 7)
        self.assertEqual(broken(*attaches, self.ghost(7.5, errno.EPERM)), [])
        self.assertEqual(broken(*attaches, self.ghost(6.5, errno.EPERM)), ["errors"])


class Reads(unittest.TestCase):
    def test_a_read_is_no_older_than_the_last_acknowledged_write(self):
        self.assertEqual(broken(read([30, 20], 7)), [])
        for wrong in [[10, 20], [30, 0], [20, 30], [30, GARBAGE]]:
            self.assertEqual(broken(read(wrong, 7)), ["2"])

    def test_a_read_has_no_write_from_the_future(self):
        self.assertEqual(broken(read([30, 20], 4.5)), ["2"])

    def test_an_open_write_may_show_but_then_stays(self):
        self.assertEqual(broken(read([10, 20], 5.1), read([30, 20], 5.5)), [])
        self.assertEqual(broken(read([30, 20], 5.1), read([10, 20], 5.5)), ["2"])

    def test_an_abandoned_attempt_does_not_land_on_a_later_write(self):
        writes = [write(0, 10, 0, None, id=-1), write(0, 10, 1, 2, id=-1), write(0, 30, 3, 4)]
        self.assertEqual(broken(read([30, 0], 7), writes=writes), [])
        self.assertEqual(broken(read([30, 0], 7), read([10, 0], 8), writes=writes), ["2"])

    def test_a_trim_leaves_zeros(self):
        trim = write(0, 0, 7, 8, op="trim", count=2)
        self.assertEqual(broken(trim, read([0, 0], 9)), [])
        self.assertEqual(broken(trim, read([0, 20], 9)), ["2"])

    def test_an_image_never_changes(self):
        self.assertEqual(broken(read([0, 0], 1), setting="read-only", writes=[]), [])
        self.assertEqual(broken(read([0, 10], 1), setting="read-only", writes=[]), ["5"])

    def test_a_disk_that_should_wait_serves_the_latest_or_nothing(self):
        for promise in ["waits", "old-copy"]:
            self.assertEqual(broken(probe(None, promise), probe([30, 20], promise)), [])
            self.assertEqual(broken(probe([10, 20], promise)), [promise])


class Volumes(unittest.TestCase):
    def test_a_drain_covers_what_was_acknowledged_before_it(self):
        self.assertEqual(broken(drain(4.5, 7), look([10, 20], 8), look([UNKNOWN, 20], 9)), [])
        self.assertEqual(broken(drain(4.5, 7), look([10, 0], 8)), ["1"])

    def test_write_through_is_on_the_volume(self):
        self.assertEqual(broken(look([10, 20], 7)), [])
        self.assertEqual(broken(look([10, 20], 7), setting="write-through"), ["1"])

    def test_only_a_crash_takes_the_array_back_and_never_past_a_drain(self):
        looks, crash = [look([30, 0], 7), look([10, 0], 9)], [{"kind": "array-crash", "at": 8}]
        self.assertEqual(broken(*looks), ["3"])
        self.assertEqual(broken(*looks, others=crash), [])
        self.assertEqual(broken(drain(6.5, 7.5), *looks, others=crash), ["1"])


class BlockMaps(unittest.TestCase):
    def test_a_drained_write_is_listed_or_in_the_ring_and_on_the_volume_either_way(self):
        for disk in [{}, LINKED_CLONE]:
            self.assertEqual(broken(drain(6.5, 7), look([30, 20], 8), look([30, 20], 9, in_ring=[0]), **disk), [])
            self.assertEqual(broken(drain(6.5, 7), look([30, 20], 8, unlisted=[0]), **disk), ["1"])
            self.assertEqual(broken(drain(6.5, 7), look([0, 0], 8, in_ring=[0]), **disk), ["1"])

    def test_only_a_linked_clones_volume_lacks_the_image_and_only_where_nothing_is_listed_or_drained(self):
        self.assertEqual(broken(look([0, 0], 7, unlisted=[0]), look([0, 0], 8, in_ring=[0]), **LINKED_CLONE), [])
        self.assertEqual(broken(look([0, 0], 7, unlisted=[0]), got=[[100, 2]]), ["1"])
        self.assertEqual(broken(look([10, 101], 7), **LINKED_CLONE), [])
        self.assertEqual(broken(look([10, 0], 7), **LINKED_CLONE), ["1"])
        self.assertEqual(broken(drain(2.5, 2.6), look([10, 0], 7, in_ring=[0]), **LINKED_CLONE), ["1"])

    def test_a_linked_clones_volume_never_goes_back_to_being_empty(self):
        self.assertEqual(broken(look([10, 101], 7, unlisted=[0]), look([0, 0], 8, unlisted=[0]), **LINKED_CLONE), ["3"])

    def test_a_reopen_leaves_lost_writes_only_in_unlisted_blocks(self):
        def with_volume(disk, volume):
            return {**reopened(disk), "volume": to_runs(volume)}

        self.assertEqual(broken(with_volume([0, 0], [30, 20]), look([30, 20], 30, unlisted=[0])), [])
        self.assertEqual(broken(with_volume([0, 0], [30, 20]), look([30, 20], 30)), ["1"])
        self.assertEqual(broken(with_volume([0, 0], [30, 20]), look([10, 20], 30, unlisted=[0])), ["1"])
        self.assertEqual(broken(with_volume([0, 0], [GARBAGE, 20])), ["1"])
        self.assertEqual(broken(with_volume([10, 0], [10, 20])), ["1"])

    def test_direct_writes_must_go_on_throughout(self):
        early, late, end = [{"kind": kind, "at": at} for kind, at in [("direct-writes", 1), ("direct-writes", 90), ("faults-over", 120)]]
        self.assertEqual(broken(others=[early, late, end]), [])
        self.assertEqual(broken(others=[early, end]), ["direct"])


class Answers(unittest.TestCase):
    def test_a_host_with_too_few_peers_acknowledges_nothing(self):
        window = {"kind": "too-few", "hosts": ["a"], "since": 4.5}
        self.assertEqual(broken(others=[{**window, "until": 5.5}]), [])
        self.assertEqual(broken(others=[{**window, "until": 6.5}]), ["4"])

    def test_an_error_is_a_violation(self):
        self.assertEqual(broken(write(0, 40, 7, 8, error=errno.EIO)), ["errors"])

    def test_what_the_driver_saw_counts(self):
        for promise in ["recovers", "daemons", "named"]:
            self.assertEqual(broken(others=[{"kind": "observation", "at": 1, "promise": promise, "held": False, "otherwise": ""}]), [promise])


class Absences(unittest.TestCase):
    def test_a_disk_takes_a_write_soon_after_its_owner_has_gone_and_before_any_fence(self):
        failover = {"kind": "failover", "since": 7, "until": 40}
        self.assertEqual(broken(write(0, 40, 8, 12), failover), [])
        for wrong in [write(0, 40, 8, 30), write(0, 40, 8, None), write(0, 40, 6.5, 7.1), read([30, 20], 8)]:
            self.assertEqual(broken(wrong, failover), ["failover"])
        self.assertEqual(broken(write(0, 40, 8, 12), {**failover, "until": 11}), ["failover"])

    def test_only_the_former_owners_writes_reach_the_volume_before_the_fence(self):
        window = {"kind": "unfenced", "since": 4.5, "until": 10}
        self.assertEqual(broken(look([0, 0], 7), look([10, 20], 8), look([30, 20], 11), window), [])
        self.assertEqual(broken(look([30, 20], 8), window), ["unfenced"])

    def test_no_drain_succeeds_before_the_fence(self):
        window = {"kind": "unfenced", "since": 4.5, "until": 10}
        self.assertEqual(broken(drain(7, 11), window), [])
        self.assertEqual(broken(drain(7, 9), window), ["unfenced"])

    def test_a_released_volume_has_every_write(self):
        self.assertEqual(broken(probe([30, 20], "released")), [])
        self.assertEqual(broken(probe([10, 20], "released")), ["released"])


class Moments(unittest.TestCase):
    def test_a_reopened_disk_is_in_a_state_that_it_had(self):
        for state in [[0, 0], [10, 0], [10, 20], [30, 20]]:
            self.assertEqual(broken(reopened(state)), [])
        for wrong in [[0, 20], [30, 0], [10, GARBAGE]]:
            self.assertEqual(broken(reopened(wrong)), ["moment"])

    def test_lost_writes_do_not_come_back_after_a_reopen(self):
        self.assertEqual(broken(reopened([10, 0]), read([10, 0], 30)), [])
        self.assertEqual(broken(reopened([10, 0]), read([30, 20], 30)), ["2"])

    def test_it_is_no_older_than_a_drain_or_durable_flush(self):
        self.assertEqual(broken(flush(4.5), reopened([10, 0])), [])
        for barrier, setting in [(drain(4.5, 4.6), None), (flush(4.5), "durable-flush")]:
            self.assertEqual(broken(barrier, reopened([10, 20]), setting=setting), [])
            self.assertEqual(broken(barrier, reopened([10, 0]), setting=setting), ["durable"])

    def test_it_has_every_durable_write(self):
        for fua, setting in [(True, "durable-flush"), (False, "write-through")]:
            self.assertEqual(broken(write(1, 40, 7, 8, fua=fua), reopened([30, 40]), setting=setting), [])
            self.assertEqual(broken(write(1, 40, 7, 8, fua=fua), reopened([30, 20]), setting=setting), ["durable"])

    def test_it_is_no_older_than_its_limit(self):
        for promise in ["bound", "recover"]:
            self.assertEqual(broken(reopened([30, 20], promise, no_older_than=7)), [])
            self.assertEqual(broken(reopened([10, 20], promise, no_older_than=7)), [promise])

    def test_a_snapshot_is_a_moment_between_the_last_drain_and_itself(self):
        self.assertEqual(broken(drain(2.5, 2.6), restored([10, 0], 4.5)), [])
        for wrong in [[0, 0], [0, 20], [30, 20]]:
            self.assertEqual(broken(drain(2.5, 2.6), restored(wrong, 4.5)), ["snapshot"])


class Content(unittest.TestCase):
    def test_one_wrong_byte_makes_a_sector_garbage(self):
        data = bytearray(encode(7, 3) + bytes(1024))
        self.assertEqual(from_runs(to_runs(decode(bytes(data)))), [7, 8, 9, 0, 0])
        data[1000] ^= 1
        data[-1] ^= 1
        self.assertEqual(decode(bytes(data)), [7, GARBAGE, 9, 0, GARBAGE])
