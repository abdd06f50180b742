# An index for each image

## The problem

A host learned a block's fingerprint by reading the block. So the pool's deduplication saved memory and no reads: a new version of
an image, with 95% of the old content, was read from the array like a stranger, and so were holes.

All runs here were on one machine that was busy with other work, one run each. The counts mean something. Times are given only for
pairs that ran side by side, and are rough.

## The format

A fingerprint for each block is 0.781% of the image, and the limit was 0.8%. That leaves 98 bytes a page for everything else.

- *A list of pieces, with a table of their hashes.* The table has 2.5 MiB for a 40 GiB image and 1 GiB for the largest, and a host must
  read all of it before it can trust any piece. Not built.
- *Pieces packed without their zeros.* Smaller for fragmented images, but finding a piece then needs a table of offsets. Not built.
- *A tree of blocks* (a9f01ac). A page has 128 blocks, and 128 fingerprints are exactly one block. Every block that a host reads is
  hashed anyway, so verifying a piece is one comparison. A page of zeros gives a block of zeros, whose fingerprint is the one for
  zeros, so holes drop out at every level with no code of their own. And the upper levels can be cached and shared by the pool like
  any content. It takes 0.787%.

The index is a function of the image's content and identity. So a repair writes the same bytes in place and leaves the record alone.
The same fact lets `image index` notice a changed image, and refuse to bless it.

## What a miss waits for

A block from the volume can't be served before its piece has come (R13). The question is whether the array is read meanwhile.
Waiting for the piece and the lookup first saves the read if the pool has the block, and doubles the miss if it hasn't. So each home
keeps a hit rate for each image. `storm-head --sample 4 --start rollout --vary`, bytes of images read for each byte of the boot:

| | commit | lab | small guest | Debian guest |
|---|---|--:|--:|--:|
| A rate over lookups, optimistic at first | 2852c7d | about 8% (by subtracting the index) | 14%, and one failure of the 15% test | 11.7% |
| A rate over blocks, optimistic at first; with the bolder guesses of c545132 | eebebda | 18.6% | 23% | 17.6% |
| No optimism, guesses don't count, and where most is pooled they stay off the array | b4da229 | 4.7% | 4.9% and 5.7% | 7.2% |

The guests' last figures are not comparable with those above them: the test's guest now also reads a 32 MiB file, a 32nd of which is
patched. The small guest's own 2 MiB were less than a home may read before its rate has settled. With a 16 MiB file it was 8% to 13%.
`storm-debian --desktops 72`, rollout and varied, reads 3.3% at b4da229.

Wrong guesses:

- That optimism was harmless. A guest's first reads are the file system's metadata, which is new in every build, so they used it up
  at once. And on a cold image each of 120 homes has to lose it separately.
- That a guess's misses say something about the image. They are mostly blocks that no desktop reads under any version. Counting them
  pulled the rate down, which sent more guesses to the array.
- That a lookup is too quick to matter beside 5 ms. With round trips of 1 to 2 ms, two of them are most of a miss. So where less than
  30% is pooled and the array is idle, a miss reads the array at once. A lookup of one block, which nothing waits for, keeps the rate
  up to date. On a busy array the lookup comes first, since there an op is dearer than a round trip.
- That the upper levels could be fetched a window at a time. That is one more wait for each host and GiB. They now come 8 GiB at a time.

## What it costs

Cold, with the index against `--index none`:

| | commit | read ops | bytes of images | p99 |
|---|---|--:|--:|--:|
| `storm-small` | 4900868 | 28,654 : 25,276 | 0.88x | not side by side |
| `storm-head --sample 8`, lookups first | eebebda | 68,130 : 59,659 | 0.96x | 1.24x |
| the same, lookups skipped | not committed | 69,650 : 66,938 | 0.89x | 1.36x |
| the same, and upper levels by 8 GiB | b4da229 | 67,564 : 59,653 | 0.96x | 1.07x |
| Skewed random reads on the testbed, popular windows scattered | just before b4da229 | 13,191 : 8,026 | | 1.01x (total time) |
| the same, lying together | | 11,705 : 8,055 | | 1.01x |

Two aims are missed.

- **Each page that is touched costs one more op.** The skewed reads take 1.8 and 1.6 times the ops of their own windows, where 1.2 is
  the aim, and is met without an index. Reading 16 pieces at once and sharing them through the pool would cut that for dense loads, at
  16 times the memory for sparse ones. It was not built.
- **Content that two cold images share is mostly still read twice.** The lab's images share a quarter of their content, and a cold
  start saves 4% to 12%. A page's first miss, with its guess, reads the array beside the piece. Content is read once where most of an
  image is pooled, and along a trace.

## Borrowing a trace

It is done by the command that makes the image, and not by hosts (2852c7d). A host would need the map from fingerprints back to
addresses, which means reading a whole index while desktops wait. The command reads the new index twice: once for a sample of 128
blocks from each image that has a trace, to choose the lender, and once for all of that one's boot. For a full 40 GiB image that is
640 MiB of reads. The lab reports them as `read_before_the_start_mib`.

A block that the new image lacks is assumed to have moved as its nearest neighbour did, which puts patched content in the trace.
An image that is imported before any similar one has been booted gets no trace, until `image warm` or its own first boots.

## Giving up on an index

A hung index must cost only speed, and a changed block must not be served. When both happen at once, one has to give. A host waits 5 s
from when the image's volume answered, and then does without the index until the hung reads return. Counting from that answer means
that a pause of the whole array never switches the check off.

The alarm for a changed image was at first cleared when the same block read right again. But a host that had read it only because the
home refused never reads it again, so `status` stayed critical after a repair. Now `image index` clears it, once it has checked the image.

## How it is checked

Simulator seeds from 2^27 damage indexes or let images rot. The five bugs planted against R13 are each found within 140 seeds. The
fuzz target reads an image through a pool whose index has been edited, also with a digest forged to fit.
