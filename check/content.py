"""What guests write, and how a read is turned back into the writes that it shows.

A block is four *cells* of odd lengths, so that requests are aligned to neither blocks nor sectors. Every byte of a cell follows from its *value*:

  0         zeros
  positive  the number of a write. The bytes also name the disk and the cell
  negative  content that the image has too, at this or another address, so that the pool can share it
  a string  only from reads: bytes that belong elsewhere, or nowhere

One block in eight can be compressed. The others can't, so they take their full room on the array and can be found there.
"""

import random
import struct
import zlib
from dataclasses import dataclass

BLOCK, CELLS = 4096, 4
CUTS = [0, 512, 1531, 3072, BLOCK]
LENGTHS = [end - start for start, end in zip(CUTS, CUTS[1:])]
HEADER = struct.Struct("<IIQ")
SHARED_TAG, NO_HEADER = 0x53484152, bytes(HEADER.size)
IMAGE = -(1 << 30)  # the image's own content. IMAGE - n is what it has n blocks further on
UNREADABLE = "an unreadable block"
NOISE = random.Random(0).randbytes((1 << 20) + BLOCK)


def use_whole_sectors():
    """virtio can't address less. Call it before anything is written."""
    CUTS[2], LENGTHS[1], LENGTHS[2] = 1536, 1024, 1536


def image_value(cell):
    return 0 if cell // CELLS // 8 % 5 == 4 else IMAGE


@dataclass
class Shape:
    """The part of a disk that is used: islands of equal length, whose cells are numbered in order of address."""

    size: int
    starts: list
    island_blocks: int

    @classmethod
    def whole(cls, mib):
        return cls(mib << 20, [0], (mib << 20) // BLOCK)

    @classmethod
    def scattered(cls, gib, islands, island_blocks, draw):
        places = (gib << 30) // BLOCK // island_blocks
        chosen = {0, places - 1, *draw.sample(range(places), islands - 2)}
        return cls(gib << 30, [place * island_blocks for place in sorted(chosen)], island_blocks)

    @property
    def island_cells(self):
        return self.island_blocks * CELLS

    @property
    def cells(self):
        return len(self.starts) * self.island_cells

    def offset(self, cell):
        island, within = divmod(cell, self.island_cells)
        return (self.starts[island] + within // CELLS) * BLOCK + CUTS[cell % CELLS]

    def extent(self, cell, count):
        last = cell + count - 1
        return self.offset(cell), self.offset(last) + LENGTHS[last % CELLS] - self.offset(cell)

    def pieces(self, apart=None):
        """All of it, as (cell, count) of at most 1 MiB. The block `apart` is a piece of its own."""
        cuts = {*range(0, self.cells, min(self.island_cells, 256 * CELLS)), self.cells}
        cuts = sorted(cuts if apart is None else cuts | {apart * CELLS, (apart + 1) * CELLS})
        return [(start, end - start) for start, end in zip(cuts, cuts[1:])]


def _tag(disk):
    return zlib.crc32(disk.encode())


def _bytes_of(cell, header):
    length = LENGTHS[cell % CELLS]
    tag, _, number = HEADER.unpack(header)
    if header == NO_HEADER or (number if tag == SHARED_TAG else cell // CELLS) % 8 == 7:
        return (header * 97)[:length]
    start = zlib.crc32(header) % (1 << 20)
    return header + NOISE[start : start + length - HEADER.size]


def encode(disk, cell, values):
    tag, parts = _tag(disk), []
    for cell, value in enumerate(values, cell):
        if value > 0:
            header = HEADER.pack(tag, cell, value)
        else:
            header = HEADER.pack(SHARED_TAG, cell % CELLS, cell // CELLS + IMAGE - value) if value else NO_HEADER
        parts.append(_bytes_of(cell, header))
    return b"".join(parts)


def blocks_written_by(disk, data):
    """Finds the disk's blocks that begin with a numbered write, anywhere in a file's bytes. Gives (offset, block)."""
    tag, at = struct.pack("<I", _tag(disk)), -1
    while 0 <= (at := data.find(tag, at + 1)) <= len(data) - BLOCK:
        cell = HEADER.unpack_from(data, at)[1]
        if cell % CELLS == 0 and not any(isinstance(value, str) for value, _ in decode(disk, cell, CELLS, data[at : at + BLOCK])):
            yield at, cell // CELLS


def decode(disk, cell, count, data):
    """Returns runs of [value, how many cells]."""
    own_tag, runs, at = _tag(disk), [], 0
    for cell in range(cell, cell + count):
        length = LENGTHS[cell % CELLS]
        header = data[at : at + HEADER.size]
        tag, place, number = HEADER.unpack(header)
        if not data.startswith(_bytes_of(cell, header), at):
            value = "mixed bytes"
        elif header == NO_HEADER:
            value = 0
        elif tag == own_tag and place == cell:
            value = number
        elif tag == SHARED_TAG and place == cell % CELLS:
            value = IMAGE - (number - cell // CELLS)
        else:
            value = f"write {number} to cell {place} of {'this' if tag == own_tag else 'another'} disk"
        if runs and runs[-1][0] == value:
            runs[-1][1] += 1
        else:
            runs.append([value, 1])
        at += length
    return runs
