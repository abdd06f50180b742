# How the log is built

## Problem

The rules fix what the log must do, but leave open how a host is put together, and several cases that a real client meets.
These choices were made on paper, before any measurement; where a number exists it is given.

## One thread, one state machine

Options: a task for each disk with a locked store; or one state machine for the whole host.

A loopback round trip costs about 68 µs between sleeping threads and 9 µs between polling ones, so each hop between threads
costs more than serving a block. A host of the full storm moves about 85 MB/s. One machine it is (`570e639`): blocks are
counted with `Rc`, nothing is locked, and the simulator drives exactly what the daemon does. The price is a ceiling of one
core for a host. Only the first option was rejected without being built.

## Roles follow the record

A host never acts on "my compare-and-swap succeeded". Every record, from a read, a swap, a seal or a hint, goes through
one function, and roles change only there. An unknown outcome then needs no code of its own: the proposal is sent again until
the revision moves. A seal carries the record, so a sealed writer has by then seen the revision that decides its own last
proposal, and needs no stamp on its log.

Wrong guess: that a record is always safe to look at because it was once true. A disk that is forgotten and then opened from
a cached record could meet a delayed record of its own earlier ownership, and start numbering that epoch from 1 again; peers
would acknowledge the writes and ignore them. Found by reading, fixed in `7ebc69c`.

## No watch on records

Watching all records costs hosts × changes, and etcd 3.4's watches lose events. Instead the owner tells those it drops, and a
host whose log has been silent for a second reads the record. A healthy cluster reads nothing. It also means that an owner cut
off only from etcd is left alone, because its heartbeats go on.

## An unanswered write when the disk is taken away

A paused owner wakes with numbered writes, and a live VM waiting for them. An I/O error would make the guest remount read-only,
so the owner takes the disk back and numbers them again, unless R10 shows that another host has written. Writing twice is not
harmless: with two overlapping writes in flight, a reader could see the second and then the first. So each write is repeated
with the newest content of its blocks, which makes the repeat change nothing.

## The watermark is not enough for a drain

A write that has been overwritten lets the watermark pass, though neither version is on the array. A drain that waited for the
watermark would return with an older version there, and a block that is rewritten often would never be the oldest. So a block
is as old as its first unflushed write (`owner/dirty.rs`), and destage order, drains and write-through all use that.

## The diverged bitmap

| option | cost |
|---|---|
| a bit for each 2 MiB, in one 4 KiB block | after a crash, every boot read near any write goes to the array |
| a volume for each clone | one more array connection for each disk |
| runs of 64 KiB regions in a 64 KiB slot of one volume, coarser only when they don't fit | chosen |

A write of up to 64 KiB costs the array one op, so the larger slot is free. Each write of it marks everything that is dirty,
so a backlog needs one. A gap that destage fills is shorter than a region, and so always marked already.

## Accepting data loss

Recovering whatever segments are left looks kind, but an earlier segment doesn't know the lost one's watermark, and would
write old versions over newer ones on the array. `reopen` keeps only the segments after the last lost one.

## Zeros

A trim is one log entry for each block, at 192 bytes. Ranges would be smaller, but R2's "newest version of each block" would
need interval splitting in owner, peer and recovery. Trimming 40 GiB is therefore ten million entries, passing through the
buffers in pieces. They leave as discards of up to 128 MiB.
