"""Reads from a disk's redo log which blocks its volume holds. The disk on the array is its origin, overlaid by those.

A redo log has notes in blocks 0 and 8, a ring from block 16 on, and then two equal slots for the block map. Python has
no BLAKE3, so no hash is computed here: a header counts if it names its own position and the hash that precedes it.
"""

import io
import struct

BLOCK_BYTES = 4096
NOTE_BLOCKS = [0, 8]
RING_START = 16
NOTE_PREFIX = b"blockpool redo\n\0"
FORMAT = 2
HASH_BYTES = 32
DATA_ENTRY, ZEROS_ENTRY, IN_PLACE_ENTRY = range(3)
ROARING_WITH_RUNS = 12347
LONGEST_ROARING_ARRAY = 4096


def read_block_map(read, size):
    """Returns two sets of blocks: those that are listed, and those that have an entry in the ring.

    `read(offset, length)` reads the redo log, which has `size` bytes. A block of the second set is on the volume only
    once it has been applied, as by a drain.
    """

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


def _newest_note(notes):
    """Returns the note's fields, from the one after its number."""
    found = {}
    for block in NOTE_BLOCKS:
        note = _Fields(notes[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES])
        if note.read(len(NOTE_PREFIX)) == NOTE_PREFIX:
            note.read(HASH_BYTES)
            if int.from_bytes(note.read(4), "little") != FORMAT:
                raise ValueError("the audit doesn't know this redo log's format")
            found[note.number()] = note
    return found[max(found)]


def _follow(note, read_blocks, size_blocks):
    _key, (ring_blocks, position), previous = note.read(HASH_BYTES), note.numbers(2), note.read(HASH_BYTES)
    _versions, (slot, record_blocks) = note.numbers(4), note.numbers(2)
    _hash, _snapshot_blocks, additions = note.read(HASH_BYTES), note.number(), note.read(note.number())
    listed = _roaring(additions) if additions else set()

    ring_end = RING_START + ring_blocks
    records = read_blocks(ring_end + slot * (size_blocks - ring_end) // 2, record_blocks)
    while records:
        end = 4 + int.from_bytes(records[:4], "little")
        listed |= _roaring(records[4:end])
        records = records[end + -end % BLOCK_BYTES :]

    in_ring, batch = set(), []
    while True:
        header = _Fields(read_blocks(RING_START + position % ring_blocks, 1))
        own_hash = header.read(HASH_BYTES)
        if not any(own_hash) or header.number() != position or header.read(HASH_BYTES) != previous:
            return listed, in_ring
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
            (listed if kind == IN_PLACE_ENTRY else in_ring).update(blocks)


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
