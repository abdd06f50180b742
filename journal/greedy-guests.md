# Guests that take all there is

Two guests that trimmed, or wrote without pause, could starve a third disk with the same peer. New credit
woke the waiting disks in order of id, and the first took all of it.

## Credit

I thought of a queue of waiting disks for each peer, and of a reserve for light writers. Neither was built. A disk needs credit from N
peers at once, and memory too, so a queue for each would have to be kept in step. A reserve shares nothing out among heavy writers.

Instead the disks' steps are ordered: the one that has lately numbered least goes first (3755ec5). That is one number for each
disk, halved at every tick, and it covers credit, memory and the pace of trims alike. Beside two trimming guests, and beside three that
write, the neighbour's longest wait in 45 s is now 0.04 s. I expected two round trips at worst, and the test showed three: a heavy
writer that has just begun looks light, and gets one turn first.

## Trims

A trim is one entry for each 4 KiB, on the owner and on every peer. It sends no data and costs the array one op for 128 MiB, so
nothing held it back but the limit of 524,288 entries. One pass could then plan, and drop, over 131,072 entries in one step.

| Option | |
|---|---|
| One entry for a range of zeros | The real answer: a terabyte would cost almost nothing. It changes versions, both indexes of a log, appends, seals, slices and reads. Not built |
| Discard on the array, past the log | The array would get a write before it commits, against R1. Not built |
| Slices, at a pace | Built (3755ec5) |

Entries of zeros are made 128 at a time, at 1 GiB a second for the host, and dropped 128 at a time. A disk may have 65,536 of them,
which is 12 MiB, and long trims stay out of its map. Planning walks a run of zeros with two iterators, where it made several lookups
for each block.

That bounds the wait: 0.04 s at most. It does not reach the p99 of three times normal: writes were at 2.5, 5.1 and 4.6 times, and
reads of own blocks at 3.1, 5.6 and 5.3. And it has a price: a TiB takes at least 17 minutes to trim. I did not measure other paces.
Ranges would mend both.

## A failing volume

The benchmark found this one. Beside a volume that failed every read, with 256 of them outstanding, other disks' cold reads had a
p99 of 69 ms against 12. A failure closes the volume and looks for the array's marker again, which is several ops, and the guest
tried again at once. With a volume's failures answered 4 ms apart (66a7396) it is 1.1 to 1.3 times normal.

## Still open

A stuck log counts towards the pressure on the buffers, so the host's other disks are destaged at once. In the benchmark one host
made 8,102 array writes while an untroubled one made none, and over 1% of a guest's reads of its own blocks then went to the array.
Measuring pressure against the room that stuck logs leave would soften that.

## Later: trims as ranges

The redo log made a trim one entry, and the pace and its cap went. `fio --rw=trim --bs=1g` over a new disk of 1 TiB on files then took
0.18 s, and the drain 0.3 s (04d3c4e, one run). The isolation benchmark has not been run again.
