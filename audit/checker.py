"""Judges a record against each promise. It knows nothing of blockpool's design, and no fault excuses a wrong byte.

Times are seconds on one clock. `got` holds runs of values (content.py). The events that are judged:

    disk         a disk, its `setting`, and its first content, which is its *origin*. A linked clone's `volume` differs from that
    attach       a run of `disk attach`. It has the `export` that it gave, or null if it failed
    request      one attempt by a guest, through an `export`. It has `done` and `error` if it was answered.
                 A write keeps its `id` when it is sent again. One with no `id` comes from a revoked writer, and no read may show it
    drain        a drain that succeeded
    look         what a volume held. Of its blocks, the array says that the `unlisted` are the origin's, and that those
                 `in_ring` are the volume's once they are applied
    array-crash  the array has lost what wasn't flushed
    too-few      for a time, some hosts could reach fewer than N others
    probe        a read of a whole disk, for the `promise` that it names. `got` is null if it wasn't served
    reopened     a disk's content after `disk reopen`, and its `volume`. Later events are judged from those
    restored     the content of a disk that was restored from a snapshot
    failover     the disk's owner went away, and nobody fenced it `until` then
    unfenced     for a time, a former owner of the disk could still write to the array
    observation  something that the fault driver saw for itself
    direct-writes  a host has counted more of them. Some must come in every minute or two until `faults-over`
"""

import collections
import dataclasses
import errno
from bisect import bisect_left
from math import inf

from content import BLOCK, UNKNOWN, ZEROS, from_runs

# Longer than the guests are off in any episode.
DIRECT_WRITES_SECONDS = 60
# The documents say "within seconds".
FAILOVER_SECONDS = 20

PROMISES = {
    "1": "1. Drained and write-through writes are on the volume",
    "2": "2. A read returns the latest acknowledged write",
    "3": "3. The array never goes back",
    "4": "4. No write is acknowledged with too few peers",
    "5": "5. Losing clean cached data costs only speed",
    "revoked": "An earlier attachment writes nothing after an attach",
    "errors": "No request fails",
    "recovers": "The cluster gets back to work",
    "daemons": "No daemon ends by itself",
    "waits": "After a power cut, no older data is served unasked",
    "moment": "A reopened disk is as it really was at some moment",
    "durable": "That moment is no older than a drain or durable write",
    "bound": "That moment is at most 10 s old",
    "recover": "Losing etcd alone loses no write",
    "snapshot": "A restored snapshot is such a moment too",
    "old-copy": "An old copy of the array is not served",
    "failover": "An absent owner's disks are served without a fence",
    "unfenced": "Their volumes, drains and reopens wait for the fence",
    "named": "The listing names the unfenced host",
    "released": "A released volume is the disk",
    "direct": "The faults have met direct writes",
}


class Verdict:
    def __init__(self):
        self.checks = collections.Counter()
        self.violations = collections.defaultdict(list)
        self.failover_seconds = []

    def judge(self, promise, violation, checks=1):
        self.checks[promise] += checks
        if violation:
            self.violations[promise].append(violation)


@dataclasses.dataclass
class Write:
    sector: int
    value: int
    sent: float
    done: float = inf
    is_durable: bool = False

    def value_at(self, sector):
        return self.value + sector - self.sector if self.value > ZEROS else self.value


class History:
    """The writes to each sector of one disk, in order, from its creation or a reopen until the next reopen."""

    def __init__(self, creation, start, events):
        setting, self.origin = creation["setting"], from_runs(creation["got"])
        self.first_volume = from_runs(start.get("volume", start["got"]))
        self.writes = [[Write(sector, value, -inf, -inf)] for sector, value in enumerate(from_runs(start["got"]))]
        self.drains = [event for event in events if event["kind"] == "drain"]
        self.barriers = list(self.drains)  # each makes durable all that was acknowledged before it was sent
        by_id = {}
        for request in (event for event in events if event["kind"] == "request"):
            is_acknowledged = request.get("error") == 0
            is_barrier = setting == "durable-flush" and (request["op"] == "flush" or request.get("fua", False))
            if is_acknowledged and is_barrier:
                self.barriers.append(request)
            if "id" not in request:
                continue
            if request["id"] not in by_id:
                by_id[request["id"]] = Write(request["sector"], request["value"], request["sent"])
                for sector in range(request["sector"], request["sector"] + request["count"]):
                    self.writes[sector].append(by_id[request["id"]])
            if is_acknowledged:
                by_id[request["id"]].done = request["done"]
                by_id[request["id"]].is_durable = is_barrier or setting == "write-through"

    def latest(self, sector, time):
        """The index of the last write that was acknowledged before `time`."""
        return max(bisect_left(self.writes[sector], time, key=lambda write: write.done) - 1, 0)

    def find(self, sector, value, first, sent_by):
        """The lowest index from `first` on of a write that has `value` and was sent by then, or None."""
        writes = self.writes[sector]
        for index in range(first, len(writes)):
            if writes[index].sent > sent_by:
                break
            if writes[index].value_at(sector) == value:
                return index
        return None

    def sectors_of(self, block):
        return range(block * BLOCK, min((block + 1) * BLOCK, len(self.origin)))

    def may_be_origin(self, block, since, until):
        """Whether every sector of the block may have had the origin's content at some time from `since` to `until`."""
        sectors = self.sectors_of(block)
        return all(self.find(sector, self.origin[sector], self.latest(sector, since), until) is not None for sector in sectors)

    def last_moment(self, values, until):
        """The last time up to `until` at which the disk may have held `values`, or None.

        A sector may hold a write from when it is sent until the next write there is acknowledged.
        """
        moments = [(-inf, until)]
        for sector, value in enumerate(values):
            writes = self.writes[sector]
            ends = [write.done for write in writes[1:]] + [inf]
            spans = [(write.sent, end) for write, end in zip(writes, ends) if write.value_at(sector) == value]
            moments = _merge((max(a, c), min(b, d)) for a, b in moments for c, d in spans if max(a, c) <= min(b, d))
        return moments[-1][1] if moments else None

    def missing_durable_write(self, values, time):
        """The first sector that is older than a durable write which was acknowledged before `time`, or None."""
        for sector, value in enumerate(values):
            durable = [index for index, write in enumerate(self.writes[sector]) if write.is_durable and write.done < time]
            if durable and self.find(sector, value, durable[-1], inf) is None:
                return sector
        return None


def check(events):
    verdict = Verdict()
    by_disk = collections.defaultdict(list)
    for event in events:
        if "disk" in event:
            by_disk[event["disk"]].append(event)
        elif event["kind"] == "observation":
            verdict.judge(event["promise"], not event["held"] and f"at {event['at']}: {event['otherwise']}")
    requests = [event for event in events if event["kind"] == "request"]
    for window in (event for event in events if event["kind"] == "too-few"):
        _check_too_few_peers(verdict, window, requests)
    for end in (event["at"] for event in events if event["kind"] == "faults-over"):
        times = [event["at"] for event in events if event["kind"] == "direct-writes"]
        parts = max(int(end // DIRECT_WRITES_SECONDS), 1)
        for since, until in ((end * part / parts, end * (part + 1) / parts) for part in range(parts)):
            verdict.judge("direct", not any(since <= time <= until for time in times) and f"none from {since} to {until}")
    crashes = [event["at"] for event in events if event["kind"] == "array-crash"]
    for first, *later in by_disk.values():
        _check_answers(verdict, later)
        start, since_reopen = first, []
        for event in later:
            since_reopen.append(event)
            if event["kind"] == "reopened":
                _check_disk(verdict, first, start, since_reopen, crashes)
                start, since_reopen = event, []
        _check_disk(verdict, first, start, since_reopen, crashes)
    return verdict


def _check_answers(verdict, events):
    """A request may get EPERM once a later attach has begun. When one has succeeded, no further write may."""
    in_force, revocable, revoked = [], {}, {}  # the exports, and the times for each
    for attach in (event for event in events if event["kind"] == "attach"):
        for export in in_force:
            revocable.setdefault(export, attach["sent"])
        if attach["export"]:
            revoked.update(dict.fromkeys(in_force, attach["done"]))
            in_force = [attach["export"]]
    for request in (event for event in events if event["kind"] == "request"):
        export = request.get("export")
        if "value" in request and revoked.get(export, inf) < request["sent"]:
            verdict.judge("revoked", request.get("error") == 0 and f"{request}")
        if "done" in request:
            # ESHUTDOWN is how an NBD server asks its client to reconnect.
            allowed = [0, errno.ESHUTDOWN, *([errno.EPERM] if revocable.get(export, inf) < request["done"] else [])]
            verdict.judge("errors", request["error"] not in allowed and f"{request}")


def _check_too_few_peers(verdict, window, requests):
    for request in requests:
        if "id" in request and request["host"] in window["hosts"] and window["since"] < request["sent"] < window["until"]:
            verdict.judge("4", request.get("error") == 0 and request["done"] < window["until"] and f"{request}")


def _check_disk(verdict, creation, start, events, crashes):
    history, setting = History(creation, start, events), creation["setting"]
    reads = [event for event in events if event["kind"] == "probe" or event["kind"] == "request" and "got" in event]
    _check_reads(verdict, history, reads, "5" if setting == "read-only" else "2")
    _check_looks(verdict, history, [event for event in events if event["kind"] == "look"], setting, crashes)
    for event in events:
        if event["kind"] == "reopened":
            moment = _check_moment(verdict, history, event, "moment", "durable")
            _check_leftovers(verdict, history, event)
            if event["no_older_than"] is not None:
                is_too_old = moment is None or moment < event["no_older_than"]
                verdict.judge(event["promise"], is_too_old and f"{_name(event)} is as at {moment}, before {event['no_older_than']}")
        elif event["kind"] == "restored":
            _check_moment(verdict, history, event, "snapshot", "snapshot")
        elif event["kind"] == "failover":
            _check_failover(verdict, event, events)
        elif event["kind"] == "unfenced":
            _check_unfenced(verdict, history, event, events)


def _check_failover(verdict, failover, events):
    writes = (event for event in events if "id" in event and event.get("error") == 0 and event["sent"] > failover["since"])
    seconds = min((write["done"] for write in writes if write["done"] <= failover["until"]), default=inf) - failover["since"]
    verdict.failover_seconds.append(seconds)
    verdict.judge("failover", seconds > FAILOVER_SECONDS and f"{_name(failover)} took its first write after {seconds:.1f} s")


def _check_unfenced(verdict, history, window, events):
    """The volume gets no write that was first sent after the owner had gone, and no drain succeeds."""
    since, violation = window["since"], None
    for event in events:
        if event["kind"] in ("drain", "look") and since < event["sent"] and event["done"] < window["until"]:
            if event["kind"] == "drain":
                violation = violation or f"{_name(event)} succeeded with no fence since {since}"
            for sector, value in enumerate(from_runs(event.get("got", [])), event.get("sector", 0)):
                if value not in (UNKNOWN, history.first_volume[sector]) and history.find(sector, value, 0, since) is None:
                    violation = violation or f"{_name(event)}: sector {sector} was written with no fence since {since}"
    verdict.judge("unfenced", violation)


def _check_reads(verdict, history, reads, usual_promise):
    seen = {}  # for a sector, the index of a write that a read has returned before its acknowledgement, and when
    for read in sorted(reads, key=lambda read: read["done"]):
        values, violation = from_runs(read["got"] or []), None
        for sector, value in enumerate(values, read.get("sector", 0)):
            oldest = history.latest(sector, read["sent"])
            if sector in seen and seen[sector][1] < read["sent"]:
                oldest = max(oldest, seen[sector][0])
            index = history.find(sector, value, oldest, read["done"])
            if index is None:
                violation = violation or _mismatch(history, read, sector, value, oldest)
            elif index > max(oldest, seen.get(sector, (0,))[0]):
                seen[sector] = index, read["done"]
        verdict.judge(read.get("promise", usual_promise), violation)


def _check_looks(verdict, history, looks, setting, crashes):
    shown, crashes_before = {}, 0  # for a sector, the index of the write that the volume has shown since the last crash
    for look in sorted(looks, key=lambda look: look["sent"]):
        if bisect_left(crashes, look["sent"]) != crashes_before:
            shown, crashes_before = {}, bisect_left(crashes, look["sent"])
        drained = look["sent"] if setting == "write-through" else _last_sent(history.drains, look["sent"])
        # A block that the map doesn't list may be as the volume began, as long as no drained write has changed it.
        unlisted = look.get("unlisted", [])
        excused = {block for block in unlisted + look.get("in_ring", []) if history.may_be_origin(block, drained, look["done"])}
        missing = next((block for block in unlisted if block not in excused), None)
        lost, gone_back = missing is not None and f"{_name(look)}: the map lacks block {missing}, which has a drained write", None
        for sector, value in enumerate(from_runs(look["got"]), look["sector"]):
            if value == UNKNOWN:
                continue
            is_as_at_first = value == history.first_volume[sector] != history.writes[sector][0].value and sector // BLOCK in excused
            if is_as_at_first and sector not in shown:
                continue
            required = history.latest(sector, drained)
            oldest = max(required, shown.get(sector, 0))
            index = history.find(sector, value, oldest, look["done"])
            if index is not None:
                shown[sector] = index
            elif not is_as_at_first and history.find(sector, value, required, look["done"]) is None:
                lost = lost or _mismatch(history, look, sector, value, required)
            else:
                gone_back = gone_back or _mismatch(history, look, sector, value, oldest)
        verdict.judge(look.get("promise", "1"), lost)
        verdict.judge(look.get("promise", "3"), gone_back)


def _check_leftovers(verdict, history, reopened):
    """Only where a block of the disk is the origin's may the volume differ: by being as it began, or by a lost write."""
    disk, violation = from_runs(reopened["got"]), None
    for sector, value in enumerate(from_runs(reopened.get("volume", reopened["got"]))):
        if value != disk[sector]:
            is_origins = all(disk[other] == history.origin[other] for other in history.sectors_of(sector // BLOCK))
            is_explained = value == history.first_volume[sector] or history.find(sector, value, 0, inf) is not None
            if not (is_origins and is_explained):
                violation = violation or f"{_name(reopened)}: sector {sector} has {disk[sector]}, but {value} on the volume"
    verdict.judge("1", violation)


def _check_moment(verdict, history, event, real_promise, durable_promise):
    values = from_runs(event["got"])
    moment = history.last_moment(values, event.get("until", inf))
    verdict.judge(real_promise, moment is None and f"{_name(event)} is in a state that it never had")
    if moment is not None:
        barrier, sector = _last_sent(history.barriers, event["since"]), history.missing_durable_write(values, event["since"])
        too_old = moment < barrier and f"{_name(event)} is as at {moment}, before the drain or flush of {barrier}"
        verdict.judge(durable_promise, too_old or sector is not None and f"{_name(event)} lacks a durable write to sector {sector}")
    return moment


def _last_sent(events, done_before):
    return max((event["sent"] for event in events if event["done"] < done_before), default=-inf)


def _merge(spans):
    merged = []
    for start, end in sorted(spans):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(end, merged[-1][1])
        else:
            merged.append((start, end))
    return merged


def _name(event):
    return f"{event['disk']} ({event['kind']} at {event['at']})"


def _mismatch(history, event, sector, value, oldest):
    index = history.find(sector, value, 0, inf)
    source = "no write there" if index is None else history.writes[sector][index]
    return f"{_name(event)}: sector {sector} has {value}, from {source}, and must be no older than {history.writes[sector][oldest]}"
