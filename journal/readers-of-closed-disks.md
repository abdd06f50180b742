# Readers of closed disks

A backup of a disk with no VM confirmed each read on the array and in etcd. So it hung while either was down, even for a cached block, and 2,000 reads cost etcd 2,000 requests.
Either witness alone may have gone back (P11, P12), and a closed disk's taker told nobody.

| Option | Verdict |
|---|---|
| The first read opens the disk, with a peer | Built and undone. A power cut during the backup then needs a reopen |
| The reader's host takes a lone head (S15) | The plan. Not built: each backup would raise the epoch, so a copy of the folder from before it would count as old. All hosts' readers of a shared disk would go through one owner |
| Watch the closed head, and believe either witness | One witness that goes back between two questions allows old reads. The model finds that as `reader_unlisted` |
| The same, and every taker of a closed disk gives notice | Adds 3 s to every start |
| A mark in the head's name that keeps the epoch | A new format, and nothing could clear it. Last night's backup would delay the morning's start |
| **A list of readers in etcd's entry, which no raise passes (S18)** | Chosen |

Nobody serves a head before etcd has had it (S7). So the raise is the one place that every takeover passes, whoever finishes it, and it reads the entry anyway. A start with no readers costs what it did.
A listed host is asked with the message that seals a log, so there is no new one.

## The model

`models/readers.cc` came first. It is safe while the array goes back twice, or etcd goes back twice and is copied, and finds all ten planted bugs.
I had expected an eleventh, a watch that ignores a denial. That is safe, since the array denies for longer than a gap.

## Why etcd alone confirms nothing

At first it did, as under S15, and cached reads went on while the array hung. That passed the model, 1,500 of the simulator's trials and the corner tests. **`etcds-side-by-side` then read old data.**
There the taker uses a copy of etcd, so its notice never reaches the reader's, and the reader's mount hangs. Neither model had a second etcd. This one has now, and finds it as `etcd_confirms`.

That reader sees just what it sees in `backup-hangs-while-array-is-down`: a silent array, and an etcd that has its head. So that stays a known issue. Only every host's word could tell the two apart,
and a backup would stop at its next uncached block anyway. A lone owner [had the same weakness](bugs/lone-owner-believes-etcd-beside-copy.md).

## Why there is no lease

An unbroken watch could answer reads with no question at all, where clocks don't stop. But then a raise that ignores the list would give old reads with no fault. An earlier build's raise does, and a command's only carries the list on.
With one question after each read, such a raise does harm only if a witness also goes back within the gap. So a read still costs the array one look at a name, which reads that overlap share.

## Costs

- 2,000 cached reads, one at a time, cost etcd 5 requests and the array 2,005.
- A host's first read writes etcd's entry, and so does its last reader's end.
- While it watches, it asks each witness every 0.7 s. That ends a minute after the last read, unless etcd is down. A reader that has been idle for longer when an outage begins still waits.
- The list names eight hosts, since each reads the whole entry. With more, or with one that has died, the next takeover waits 3 s. With living ones it takes a round trip and two more writes to etcd: 24 ms and not 19, in virtual time.

## A wrong first draft

A host that was asked to stop dropped its whole look. But a reader may be the one that finishes a dead taker's notice, and asks itself. It would have cancelled its own work for ever. Now the question only keeps that look from beginning a watch.
