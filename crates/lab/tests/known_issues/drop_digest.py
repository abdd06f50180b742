"""Rewrites the manifests that are named as an earlier version wrote them: without their image's digest."""
import json, struct, sys

IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
MIXES = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
CHUNK_START, CHUNK_END, ROOT = 1, 2, 8


def compress(chained, block, flags):
    state, words = chained + IV[:4] + [0, 0, len(block), flags], struct.unpack("<16I", block.ljust(64, b"\0"))

    def step(total, addend, word, rotated, bits):
        state[total] = (state[total] + state[addend] + word) & 0xFFFFFFFF
        mixed = state[rotated] ^ state[total]
        state[rotated] = (mixed >> bits | mixed << 32 - bits) & 0xFFFFFFFF

    for _ in range(7):
        for (a, b, c, d), x, y in zip(MIXES, words[::2], words[1::2]):
            for arguments in (a, b, x, d, 16), (c, d, 0, b, 12), (a, b, y, d, 8), (c, d, 0, b, 7):
                step(*arguments)
        words = [words[index] for index in PERMUTATION]
    return [low ^ high for low, high in zip(state, state[8:])]


def blake3(data):
    """Python has none. This is for one chunk."""
    assert 0 < len(data) <= 1024
    chained = IV
    for start in range(0, len(data), 64):
        flags = (CHUNK_START if start == 0 else 0) | (CHUNK_END | ROOT if start + 64 >= len(data) else 0)
        chained = compress(chained, data[start : start + 64], flags)
    return struct.pack("<8I", *chained).hex()


for path in sys.argv[1:]:
    versioned = json.loads(open(path).readline())
    if "image" in versioned["manifest"]:
        versioned["manifest"]["image"]["index"] = None
    else:
        del versioned["manifest"]["disk"]["origin_index"]
    line = json.dumps(versioned, separators=(",", ":"))
    open(path, "w").write(f"{line}\n{blake3(line.encode())}\n")
