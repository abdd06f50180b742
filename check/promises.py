"""Names for the numbers in docs/promises.md, and in the first table of docs/promises-in-detail.md."""

import re
from pathlib import Path

NEEDS_PEERS, SURVIVES, DRAINED, LATEST, MOVED, OWN_CONTENT, ARRAY_FORWARDS, FULL_BUFFERS, COLD = range(1, 10)
ONLY_TIME, ETCD_MEMBER, ROLLBACK, OLD_COPY, ETCD_AND_FAULT = range(10, 15)
UNANSWERED, PARTS, NO_ERRORS, IMAGE, NAME_REUSE = range(16, 21)
WRITE_THROUGH, RELEASED, SNAPSHOT, ARRAY_CRASH, FULL_ARRAY, FAILING_ARRAY = range(22, 28)
SPACE, DAMAGE = 29, 30
WAITS, HOLDERS_AWAY, REAL_MOMENT, DURABLE, TEN_SECONDS, CLEAN = range(31, 37)
RECOVERS, FAILOVER, UNFENCED, NO_WAIT_FOR_FENCE, AGENT, STAYS_OFF, ORDERLY, ETCD_DOWN = range(37, 45)
GOES_ON, PROXMOX = 45, 74
OWN_SNAPSHOT, REVERT, BITMAP, IMAGE_OF_DISK = range(67, 71)
ETCD_ALONE, RECOVER, RESTORED_ETCD, INTERRUPTED, DELETE = range(47, 52)
IRREPLACEABLE, CLOCKS, WORKS_WHEN_FULL, NEIGHBOURS, TRUTH, UPGRADE, KEPT_ONCE, FORGERY = 15, 21, 28, 46, 52, 53, 56, 60
NO_CRASH, MEMORY, BAD_INPUT, FLOODS, CONFINED, SOCKET, CERTIFICATES, NO_DUMPS = 54, 55, 57, 58, 59, 61, 62, 63
REVOKED, SNAPSHOT_READER = 73, 77
RESET, IMAGE_HELD, GROWTH = range(64, 67)
MIGRATES_AWAY = 98
RINGS, LOST_PATH, MIXED, FLOOR, PERSISTENT, PUSH, SET_SIZE, SETS_KEPT, REHEARSAL, ONLY_LOOKS, PINNED = range(202, 213)


def texts():
    docs = Path(__file__).resolve().parent.parent / "docs"
    page = (docs / "promises.md").read_text() + (docs / "promises-in-detail.md").read_text().partition("## Cited by tests")[0]
    return {int(number): text for number, text in re.findall(r"^\| P(\d+) \| (.*?) \|", page, re.MULTILINE)}
