"""Names for the numbers in docs/promises.md."""

import re
from pathlib import Path

NEEDS_PEERS, SURVIVES, DRAINED, LATEST, MOVED, OWN_CONTENT, ARRAY_FORWARDS, FULL_BUFFERS, COLD = range(1, 10)
ONLY_TIME, ETCD_MEMBER, ROLLBACK, OLD_COPY, ETCD_AND_FAULT = range(10, 15)
UNANSWERED, PARTS, NO_ERRORS, IMAGE, NAME_REUSE = range(16, 21)
WRITE_THROUGH, RELEASED, SNAPSHOT, ARRAY_CRASH, FULL_ARRAY, FAILING_ARRAY = range(22, 28)
RING_SPACE, DAMAGE = 29, 30
WAITS, HOLDERS_AWAY, REAL_MOMENT, DURABLE, TEN_SECONDS, CLEAN = range(31, 37)
RECOVERS, FAILOVER, UNFENCED, RING_FULL, AGENT, STAYS_OFF, ORDERLY, ETCD_DOWN = range(37, 45)
GOES_ON = 45
ETCD_ALONE, RECOVER, RESTORED_ETCD, INTERRUPTED, DELETE = range(47, 52)
NO_CRASH, MEMORY, BAD_INPUT, FLOODS, CONFINED, SOCKET, CERTIFICATES, NO_DUMPS = 54, 55, 57, 58, 59, 61, 62, 63


def texts():
    page = (Path(__file__).resolve().parent.parent / "docs" / "promises.md").read_text()
    return {int(number): text for number, text in re.findall(r"^\| P(\d+) \| (.*?) \|", page, re.MULTILINE)}
