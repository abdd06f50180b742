"""Reads from a disk's redo log which blocks its volume holds. The disk on the array is its origin, overlaid by those.

A redo log has four rings. Ring r has its notes in blocks r and 8 + r. From block 16 on, each ring is followed by two slots
for the block map. Python has no BLAKE3, so no hash is computed here: a header counts if it names its own position and the
hash that precedes it.
"""

import collections
import functools
import io
import struct

BLOCK_BYTES = 4096
RINGS = 4
NOTE_BLOCKS = [slot + ring for slot in (0, 8) for ring in range(RINGS)]
RING_START = 16
POSITIONS_PER_RING = 1 << 60
NOTE_PREFIX = b"blockpool redo\n\0"
FORMAT = 2
HASH_BYTES = 32
DATA_ENTRY, ZEROS_ENTRY, IN_PLACE_ENTRY = range(3)
ROARING_WITH_RUNS = 12347
LONGEST_ROARING_ARRAY = 4096
# With a request for each header, a reader on a busy machine never reaches the end of a chain that keeps growing.
READ_AHEAD_BLOCKS = 256

# `listed` and `in_ring` are sets of blocks. One that has an entry in a ring is on the volume only once it has been applied,
# as by a drain. `stretches` counts the parts of the chain that lie in earlier rings.
BlockMap = collections.namedtuple("BlockMap", "listed in_ring stretches")


def read_block_map(read, size):
    """`read(offset, length)` reads the redo log, which has `size` bytes."""

    def read_blocks(first, count):
        return read(first * BLOCK_BYTES, count * BLOCK_BYTES) if count else b""

    notes = read_blocks(0, NOTE_BLOCKS[-1] + 1)
    while True:
        try:
            found = _follow(_newest_note(notes), read_blocks, size // BLOCK_BYTES)
        except (ValueError, IndexError, struct.error) as failure:
            found = failure
        # The owner may have been writing a note, or have discarded what the older one names.
        earlier_notes, notes = notes, read_blocks(0, NOTE_BLOCKS[-1] + 1)
        if notes == earlier_notes:
            if isinstance(found, Exception):
                raise found
            return found


class _Fields(io.BytesIO):
    """Postcard's encoding, in which a number takes seven bits of each byte."""

    def number(self):
        byte = self.read(1)[0]
        return byte if byte < 0x80 else byte & 0x7F | self.number() << 7

    def numbers(self, count):
        return [self.number() for _ in range(count)]

    def words(self, count):
        return struct.unpack(f"<{count}H", self.read(2 * count))

    def point(self):
        """A place between two batches: its position, and the hash of the header before it."""
        position, previous, _version = self.number(), self.read(HASH_BYTES), self.numbers(2)
        return position, previous


class _Note:
    def __init__(self, fields):
        _checksum, format_number = fields.read(HASH_BYTES), int.from_bytes(fields.read(4), "little")
        if format_number != FORMAT:
            raise ValueError("the audit doesn't know this redo log's format")
        self.number, _key, first_ring_blocks = fields.number(), fields.read(HASH_BYTES), fields.number()
        self.start, _logged, (self.map_slot, self.record_blocks) = fields.point(), fields.numbers(2), fields.numbers(2)
        _hash, _snapshot_blocks, self.additions = fields.read(HASH_BYTES), fields.number(), fields.read(fields.number())
        self.ring_blocks = [first_ring_blocks] + [fields.number()] * (RINGS - 1)
        self.generation = fields.number()
        self.stretches = [(fields.point(), fields.point()) for _ in range(fields.number())]


def _newest_note(notes):
    slots = (_Fields(notes[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES]) for block in NOTE_BLOCKS)
    found = [_Note(slot) for slot in slots if slot.read(len(NOTE_PREFIX)) == NOTE_PREFIX]
    return max(found, key=lambda note: (note.generation, note.number))


def _follow(note, read_blocks, size_blocks):
    slot_blocks = (size_blocks - RING_START - sum(note.ring_blocks)) // (2 * RINGS)
    ring_starts = [RING_START + sum(note.ring_blocks[:ring]) + 2 * ring * slot_blocks for ring in range(RINGS)]

    @functools.cache
    def read_ahead(ring, first):
        return read_blocks(ring_starts[ring] + first, min(READ_AHEAD_BLOCKS, note.ring_blocks[ring] - first))

    def read_header(position):
        ring, offset = divmod(position, POSITIONS_PER_RING)
        part, block = divmod(offset % note.ring_blocks[ring], READ_AHEAD_BLOCKS)
        return _Fields(read_ahead(ring, part * READ_AHEAD_BLOCKS)[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES])

    found = BlockMap(_roaring(note.additions) if note.additions else set(), set(), len(note.stretches))
    ring = note.start[0] // POSITIONS_PER_RING
    records = read_blocks(ring_starts[ring] + note.ring_blocks[ring] + note.map_slot * slot_blocks, note.record_blocks)
    while records:
        end = 4 + int.from_bytes(records[:4], "little")
        found.listed.update(_roaring(records[4:end]))
        records = records[end + -end % BLOCK_BYTES :]

    for start, end in note.stretches:
        if _add_batches(found, read_header, start, end) != end:
            raise ValueError(f"the stretch from position {start[0]:#x} to {end[0]:#x} is not whole")
    _add_batches(found, read_header, note.start)
    return found


def _add_batches(found, read_header, start, end=None):
    """Adds the entries of the whole batches from `start` on, and returns the point where it stopped."""
    (position, previous), batch = start, []
    while (position, previous) != end:
        header = read_header(position)
        own_hash = header.read(HASH_BYTES)
        if not any(own_hash) or header.number() != position or header.read(HASH_BYTES) != previous:
            break
        _versions, (ends_batch, entries) = header.numbers(4), header.numbers(2)
        position, previous = position + 1, own_hash
        for _ in range(entries):
            kind, first = header.numbers(2)
            if kind == DATA_ENTRY:
                header.read(HASH_BYTES)
                position += 1
            batch.append((kind, range(first, first + (1 if kind == DATA_ENTRY else header.number()))))
        while ends_batch and batch:
            kind, blocks = batch.pop()
            (found.listed if kind == IN_PLACE_ENTRY else found.in_ring).update(blocks)
    return position, previous


def _roaring(data):
    """The members of a roaring bitmap in the portable format: https://github.com/RoaringBitmap/RoaringFormatSpec"""
    fields, members = _Fields(data), set()
    cookie, last_chunk = fields.words(2)
    has_runs = cookie == ROARING_WITH_RUNS
    chunks = last_chunk + 1 if has_runs else int.from_bytes(fields.read(4), "little")
    holds_runs = int.from_bytes(fields.read((chunks + 7) // 8), "little") if has_runs else 0
    descriptions = [fields.words(2) for _ in range(chunks)]
    if not has_runs or chunks >= 4:
        fields.read(4 * chunks)  # where each chunk begins
    for index, (key, last_member) in enumerate(descriptions):
        if holds_runs >> index & 1:
            runs = [fields.words(2) for _ in range(*fields.words(1))]
            chunk = (member for first, more in runs for member in range(first, first + more + 1))
        elif last_member < LONGEST_ROARING_ARRAY:
            chunk = fields.words(last_member + 1)
        else:
            bits = fields.read(1 << 13)
            chunk = (member for member in range(1 << 16) if bits[member // 8] >> member % 8 & 1)
        members.update(key << 16 | member for member in chunk)
    return members
