"""Judges a record. It knows nothing of the cluster but the record's lines, whose order is the order in which things were seen.

A request is recorded before it is sent, and an answer after it has come. So if an answer's line is above a request's, it really came first.
An event goes by the number of its line.
"""

import collections
import json

import promises as P
from content import CELLS, UNREADABLE, image_value

NEVER = float("inf")
EXAMPLES = 3


class Verdicts:
    def __init__(self):
        self.checks, self.failures, self.examples = collections.Counter(), collections.Counter(), collections.defaultdict(list)
        self.figures = collections.Counter()

    def add(self, promises, complaint=None):
        for promise in set(promises):
            self.checks[promise] += 1
            if complaint:
                self.failures[promise] += 1
                if len(self.examples[promise]) < EXAMPLES:
                    self.examples[promise].append(complaint)


class Write:
    __slots__ = ("number", "value", "acknowledged", "given_up", "over", "durable", "is_part", "absent")

    def __init__(self, number, value, acknowledged=NEVER, is_part=False):
        self.number, self.value, self.acknowledged, self.is_part = number, value, acknowledged, is_part
        self.given_up = False  # It failed, or its guest crashed.
        self.over = NEVER  # From then on, one that was given up can't land any more.
        self.durable = NEVER  # From then on, no power cut may take it.
        self.absent = ()  # cells in which a read has shown that it never landed


class Disk:
    """Each cell has its writes in order, and marks among them, before which the disk and the array may not be."""

    def __init__(self, event):
        self.name, self.is_clone = event["disk"], event["clone"]
        self.switches = {"write-through": NEVER, "durable-flush": NEVER}  # since when each is surely on
        self.cleared = 0  # From then on, its home volume has caught up with what a reopen has left.
        self.host = None
        self.begin([image_value(cell) if self.is_clone else 0 for cell in range(event["cells"])], 0)

    def begin(self, values, number):
        first = {value: Write(number, value, acknowledged=number) for value in set(values)}
        self.writes = [[first[value]] for value in values]
        self.newest, self.flushed = [0] * len(values), [0] * len(values)
        self.forget_looks()
        self.loose, self.safe_moments = [], [(number, number)]  # (when it was learnt, a moment that no power cut goes back beyond)

    def forget_looks(self):
        self.seen = {place: [0] * len(self.writes) for place in ["folder", "volume"]}

    def durable_marks(self):
        """In each cell, the last write that has been reported as durable."""
        safe = max(moment for _, moment in self.safe_moments)
        for writes, flushed in zip(self.writes, self.flushed):
            place = len(writes) - 1
            while place > flushed and writes[place].acknowledged >= safe and writes[place].durable == NEVER:
                place -= 1
            yield place

    def find(self, cell, value, oldest, before=NEVER):
        """The place of the first write from `oldest` on that explains the value."""
        writes = self.writes[cell]
        for place in range(oldest, len(writes)):
            write = writes[place]
            if write.value == value and cell not in write.absent and write.number < before:
                return place
        return None

    def rule_out(self, given_up_before, line):
        """Such writes can't land after that line."""
        while self.loose and self.loose[0][0] < given_up_before:
            self.loose.pop(0)[1].over = line

    def describe(self, cell, value, oldest):
        expected = self.writes[cell][oldest]
        return f"{self.name}, block {cell // CELLS}, cell {cell % CELLS}: {_name(value)} in the place of {_name(expected.value)} (line {expected.number})"


def _name(value):
    return value if isinstance(value, str) else "zeros" if value == 0 else f"write {value}" if value > 0 else f"shared content {value}"


def _values(runs):
    return [value for value, count in runs for _ in range(count)]


class Checker:
    def __init__(self):
        self.verdicts, self._disks, self._requests, self._times = Verdicts(), {}, {}, [0]
        self._on_trial, self._errors_allowed_until, self._too_few = [], 0, None
        self._timed, self._bystanders_now, self._strays, self._moved_at = {}, [], set(), {}

    def judge(self, events):
        for self._line, event in enumerate(events, 1):
            self._times.append(event["t"])
            if event["e"] in ("read", "write", "flush") and event["disk"] in self._bystanders_now:
                self._timed[self._line] = f"{event['e']} of {event['disk']}"
            getattr(self, "_" + event["e"].replace("-", "_"), lambda event: None)(event)
        return self.verdicts

    def _add(self, promises, complaint=None):
        self.verdicts.add(promises, complaint and f"line {self._line}, at {self._times[-1]:.1f} s: {complaint}")

    def _disk(self, event):
        self._disks[event["disk"]] = Disk(event)

    def _trial(self, event):
        """Until the next such event, every read and every look at a volume also tests these promises."""
        self._on_trial = event["promises"]

    def _errors(self, event):
        self._errors_allowed_until = NEVER if event["allowed"] else self._line

    def _observed(self, event):
        self._add(event["promises"], None if event["held"] else event["what"])

    def _fault(self, event):
        self.verdicts.figures["faults"] += event["what"] not in ("start", "resume", "end of the cut")

    def _figure(self, event):
        self.verdicts.figures[event["name"]] += event["value"]

    def _memory(self, event):
        over = event["peak_mib"] - event["limit_mib"]
        self.verdicts.figures["most MiB over host.memory"] = max(self.verdicts.figures["most MiB over host.memory"], over)
        self._add([P.MEMORY], f"{event['host']} was {over} MiB over host.memory" if over > 64 else None)

    def _switch(self, event):
        self._disks[event["disk"]].switches[event["switch"]] = self._line if event["on"] else NEVER

    def _too_few_peers(self, event):
        """These hosts, at most N, can reach no others. An empty list ends that."""
        self._too_few = (event["hosts"], self._line)

    def _bystanders(self, event):
        """Another's trouble may hold these disks' requests up for only 1.5 s. An empty list ends that, also for those still open."""
        for number in list(self._timed):
            self._judge_wait(number)
        self._bystanders_now = event["disks"]

    def _judge_wait(self, number):
        if what := self._timed.pop(number, None):
            seconds = self._times[-1] - self._times[number]
            self._add([P.NEIGHBOURS], f"the {what} (line {number}) waited {seconds:.1f} s" if seconds > 1.5 else None)

    def _connected(self, event):
        disk = self._disks[event["disk"]]
        self.verdicts.figures["moves of guests"] += disk.host not in (None, event["host"])
        if disk.host != event["host"]:
            self._moved_at[disk.name] = self._line
        disk.host = event["host"]

    def _attached(self, event):
        """What was given up before that command began belongs to an earlier attachment."""
        self.verdicts.figures["attaches"] += 1
        if disk := self._disks.get(event["disk"]):  # The forger's is judged by its episode.
            disk.rule_out(event["of"], self._line)

    def _stray(self, event):
        self._strays.add(self._line)
        self.verdicts.figures["writes of copies with no right to the disk"] += 1
        self._add([P.UNANSWERED])

    def _stray_acknowledged(self, event):
        self._add([P.UNANSWERED], f"{event['host']} acknowledged write {event['of']}, of a copy with no right to the disk")

    def _write(self, event):
        disk, cell, count = self._disks[event["disk"]], event["cell"], event["count"]
        value = self._line if event["value"] is None else event["value"]
        write = Write(self._line, value, is_part=bool(cell % CELLS or count % CELLS or not value))
        places = []
        for writes in disk.writes[cell : cell + count]:
            places.append(len(writes))
            writes.append(write)
        self._requests[self._line] = (event, disk, (write, places, disk.writes))
        if self._too_few and disk.host in self._too_few[0]:
            self._add([P.NEEDS_PEERS])

    def _flush(self, event):
        self._requests[self._line] = (event, self._disks[event["disk"]], None)

    def _read(self, event):
        disk = self._disks[event["disk"]]
        self._requests[self._line] = (event, disk, disk.newest[event["cell"] : event["cell"] + event["count"]])

    def _abandoned(self, event):
        request, disk, state = self._requests[event["of"]]
        if request["e"] == "write":
            state[0].given_up = True
            disk.loose.append((self._line, state[0]))

    def _answer(self, event):
        number = event["of"]
        request, disk, state = self._requests[number]
        self.verdicts.figures["answered requests"] += 1
        self._judge_wait(number)
        if number > self._errors_allowed_until:
            self._add([P.NO_ERRORS], event["error"] and f"the {request['e']} of line {number}, of {disk.name}, failed with error {event['error']}")
        if event["error"]:
            self._abandoned(event)
        elif request["e"] == "read":
            del self._requests[number]
            self._judge_read(number, request, disk, state, _values(event["got"]))
        elif request["e"] == "write":
            self._acknowledge(event, request, disk, *state)
        elif disk.switches["durable-flush"] < number:
            disk.safe_moments.append((self._line, number))

    def _acknowledge(self, answer, request, disk, write, places, history):
        # Until the handover, a destination that repeats its source's write is answered if a rescue has those bytes (A5).
        is_repeated = answer.get("incoming") and self._moved_at.get(disk.name, 0) > write.number
        if not is_repeated and self._too_few and answer["host"] in self._too_few[0] and min(answer["sent"], write.number) > self._too_few[1]:
            self._add([P.NEEDS_PEERS], f"{answer['host']} acknowledged write {write.number} with too few peers")
        if history is not disk.writes:
            return  # It is from before a loss.
        write.acknowledged, write.absent = min(write.acknowledged, self._line), ()
        is_through = disk.switches["write-through"] < write.number
        if is_through or request["fua"] and disk.switches["durable-flush"] < write.number:
            write.durable = min(write.durable, self._line)
            disk.safe_moments.append((self._line, write.number))
        for cell, place in enumerate(places, request["cell"]):
            disk.newest[cell] = max(disk.newest[cell], place)
            if is_through:
                disk.flushed[cell] = max(disk.flushed[cell], place)
        disk.rule_out(write.number, self._line)

    def _judge_read(self, began, request, disk, marks, values):
        promises, complaint, blamed = {P.LATEST, P.OWN_CONTENT, *self._on_trial}, None, set()
        common = {*self._on_trial, *([P.MOVED] if request["moved"] else [])}
        for cell, (value, oldest) in enumerate(zip(values, marks), request["cell"]):
            writes = disk.writes[cell]
            oldest = min(oldest, len(writes) - 1)
            last = writes[-1]
            kinds = [P.UNANSWERED] if last.given_up else []
            kinds += [P.PARTS] if last.is_part else [P.IMAGE] if last.number == 0 and disk.is_clone else []
            promises.update(kinds)
            place = disk.find(cell, value, oldest)
            if place is None:
                complaint = complaint or f"a read through {request['host']} (line {began}) has {disk.describe(cell, value, oldest)}"
                earlier = [write for write in writes if write.value == value]
                blamed |= {P.LATEST if earlier else P.OWN_CONTENT, *common}
                if value in self._strays or earlier and earlier[-1].given_up or writes[oldest].acknowledged == NEVER:
                    blamed.add(P.UNANSWERED)
                elif not earlier:
                    blamed.update(kinds)
                continue
            disk.newest[cell] = max(disk.newest[cell], place)
            if last.over < began and last.acknowledged == NEVER and last.value != value:
                last.absent = {*last.absent, cell}
        self.verdicts.add((promises | common) - blamed)
        self._add(blamed, complaint)

    def _drain(self, event):
        self._requests[self._line] = {name: (self._disks[name].writes, list(self._disks[name].newest)) for name in event["disks"]}

    def _drained(self, event):
        for name, (history, marks) in self._requests.pop(event["of"]).items():
            disk = self._disks[name]
            if history is disk.writes:
                disk.flushed = list(map(max, disk.flushed, marks))
                disk.safe_moments.append((self._line, event["of"]))
                disk.cleared = min(disk.cleared, self._line)

    def _array_crashed(self, event):
        for disk in self._disks.values():
            disk.forget_looks()

    def _look(self, event):
        disk = self._disks[event["disk"]]
        marks = disk.newest if event["released"] else disk.flushed if event["where"] == "volume" else disk.durable_marks()
        self._requests[self._line] = (event, disk, list(marks))

    def _saw(self, event):
        """An export from the folder, or a home volume. After a reopen, a home volume is judged only once the disk has been drained."""
        request, disk, marks = self._requests.pop(event["of"])
        where = request["where"]
        if where == "volume" and event["of"] < disk.cleared and not request["released"]:
            return
        is_through = disk.switches["write-through"] < event["of"]
        duty = P.RELEASED if request["released"] else P.WRITE_THROUGH if is_through else P.DRAINED
        complaints, unfenced_since = {}, request["unfenced_since"]
        for cell, (value, oldest) in enumerate(zip(_values(event["got"]), marks)):
            seen = 0 if request["released"] else disk.seen[where][cell]
            place = disk.find(cell, value, max(oldest, seen))
            if place is None:
                broken, mark = (P.ARRAY_FORWARDS, seen) if seen > oldest else (duty, oldest)
                complaints.setdefault(broken, f"the {where} has {disk.describe(cell, value, mark)}")
                continue
            disk.seen[where][cell] = place
            if unfenced_since and disk.writes[cell][place].number > unfenced_since:
                complaints.setdefault(P.UNFENCED, f"before the fence, the volume of {disk.name} has {_name(value)} in block {cell // CELLS}")
        for promise in [duty, P.ARRAY_FORWARDS, *([P.UNFENCED] if unfenced_since else [])]:
            self._add([promise], complaints.get(promise))
        self._add(self._on_trial, next(iter(complaints.values()), None))

    def _restored(self, event):
        self._judge_moment(self._disks[event["disk"]], _values(event["got"]), event, [P.SNAPSHOT], [P.SNAPSHOT])

    def _captured(self, event):
        """A snapshot or an image, which must be the disk as it was at some line from `since` to `until`."""
        self._judge_moment(self._disks[event["disk"]], _values(event["got"]), event, event["promises"], event["promises"], earliest=event["since"])

    def _reverted(self, event):
        self._disks[event["disk"]].begin(_values(event["to"]), self._line)

    def _reopened(self, event):
        """The whole disk after a reopen, which is where its history begins again."""
        disk, values = self._disks[event["disk"]], _values(event["got"])
        lost = [cell for cell, value in enumerate(values) if disk.find(cell, value, disk.newest[cell]) is None]
        complaint = None
        if lost:
            writes = {disk.writes[cell][disk.newest[cell]].number for cell in lost}
            complaint = f"{len(writes)} acknowledged writes are lost, such as {disk.describe(lost[0], values[lost[0]], disk.newest[lost[0]])}"
            self.verdicts.figures["acknowledged writes lost against a promise"] += len(writes) if event["lossless"] else 0
        self._add(event["lossless"], complaint)
        self._judge_moment(disk, values, event, [P.REAL_MOMENT], [P.DURABLE])
        disk.begin(values, self._line)
        disk.cleared = NEVER

    def _judge_moment(self, disk, values, event, real, durable, earliest=0):
        """Looks for a line at which every cell may have had its value. The loss or the snapshot lay between `since` and `until`."""
        spans, moments, undone = set(), [(0, event["until"])], None
        for cell, value in enumerate(values):
            if cell // CELLS == event.get("bad_block") and value == UNREADABLE:
                continue
            found, end, is_covered = [], NEVER, False
            for write in reversed(disk.writes[cell]):
                if write.value == value and write.number < event["until"]:
                    found.append((write.number, end, is_covered))
                end, is_covered = min(end, write.acknowledged), is_covered or write.durable < event["since"]
            if not found:
                return self._add(real, f"{disk.name} has {_name(value)} in block {cell // CELLS}, which it never had there")
            if all(covered for _, _, covered in found):
                undone = f"{disk.name} has {_name(value)} in block {cell // CELLS}, from before a FUA or write-through write"
            spans.add(tuple((start, end) for start, end, _ in found))
        for span in sorted(spans, key=len):
            moments = _union((max(a, c), min(b, d)) for a, b in moments for c, d in span if max(a, c) <= min(b, d))
        if not moments:
            return self._add(real, f"{disk.name} is a mix of older and newer blocks that it never was")
        self._add(set(real) - set(durable))
        latest, safe = moments[-1][1], max(moment for learnt, moment in disk.safe_moments if learnt < event["since"])
        if latest < earliest:
            undone = f"{disk.name} is as at line {latest}, before the command began at line {earliest}"
        self._add(durable, undone or (f"{disk.name} is as at line {latest}, before the drain or flush of line {safe}" if latest < safe else None))
        if event.get("is_calm"):
            age = self._times[event["since"]] - self._times[latest]
            self._add([P.TEN_SECONDS], f"{disk.name} went back {age:.1f} s" if age > 10 else None)


def _union(spans):
    joined = []
    for start, end in sorted(spans):
        if joined and start <= joined[-1][1]:
            joined[-1] = (joined[-1][0], max(end, joined[-1][1]))
        else:
            joined.append((start, end))
    return joined


def judge_file(path):
    with open(path) as lines:
        return Checker().judge(json.loads(line) for line in lines if line.endswith("\n"))
