"""What guests write. Each sector stands for one number, its *value*, so a record can name what a read returned."""

import random

SECTOR = 512
BLOCK = 8  # sectors
ZEROS = 0
GARBAGE = -1  # bytes that no guest has written
UNKNOWN = -2  # a sector of a volume that changed while it was being read

# A write of several sectors has consecutive values, and this many are set aside for each write.
VALUES_PER_WRITE = 1 << 16
IMAGE_VALUE = VALUES_PER_WRITE

_NOISE = random.Random(0).randbytes(4093 + SECTOR)


def sector_of(value):
    if value == ZEROS:
        return bytes(SECTOR)
    start = value % 4093
    return value.to_bytes(8, "little") + _NOISE[start : start + SECTOR - 8]


def encode(first_value, count):
    return b"".join(map(sector_of, range(first_value, first_value + count)))


def decode(data):
    sectors = (data[at : at + SECTOR] for at in range(0, len(data), SECTOR))
    return [value if sector == sector_of(value := int.from_bytes(sector[:8], "little")) else GARBAGE for sector in sectors]


def to_runs(values):
    """Packs values as [first, count] pairs. Positive values count up within a run, and the others repeat."""
    runs, expected = [], None
    for value in values:
        if value == expected:
            runs[-1][1] += 1
        else:
            runs.append([value, 1])
        expected = value + 1 if value > 0 else value
    return runs


def from_runs(runs):
    values = []
    for first, count in runs:
        values.extend(range(first, first + count) if first > 0 else [first] * count)
    return values
