"""The record of a run: one JSON object a line. checker.py describes the kinds of event."""

import json
import threading
import time

_STARTED = time.monotonic()


def now():
    return round(time.monotonic() - _STARTED, 6)


class Record:
    def __init__(self, path):
        self._file = open(path, "w")
        self._lock = threading.Lock()

    def add(self, kind, **fields):
        line = json.dumps({"kind": kind, "at": now(), **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def close(self):
        with self._lock:
            self._file.close()


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]
