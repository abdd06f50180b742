# Knowing what has counted, outside the folder

Between two drains only a disk's folder said how far it had come. Testers put folders back, and reopens, exports and restores took them for current.

## Positions in etcd

| Option | Verdict |
|---|---|
| A write for each disk and batch | About 1.3 GB of history an hour at 4,000 desktops, and etcd has 2 |
| A durable flush waits for etcd | It closes the window, but guests would stop with etcd |
| One key for each run of a daemon, every 10 s | Chosen: about 150 MB an hour |

The sizes are calculated, and not measured. Only surveys, checks, exports and restores read that key, so a look at a head costs what it did.
A position counts only in the witnessed head's epoch, which leaves out epochs that were given up. A folder that loses just its last 10 s while all its holders die is still not noticed.

A living holder knows more than the key. Two hosts must agree on a survey, so the holder raises the witness to its mark, and needs no new message.

## Where an export ends

A takeover may go on from before the folder's last batch, so an export that took that batch could be followed by an older one.

- Letting the taker begin at the last whole batch fails, since a deposed owner may flush another after the taker has looked.
- Ending at the newest record is right. The first plan had sweeps and write-back wait for that record. But snapshots of the array that exist already were written without that wait, so readers must cope anyway.
  A reader therefore takes the earliest state from the record on that still has its files. If a sweep has taken one, the next checkpoint has counted. Hosts wait for nothing.
- Refusing every folder with batches and no record would refuse a snapshot from the first 4 s of any epoch, which a large site always has. The `.epoch` file tells "no record yet" from "records missed by a slow copy".
  It also covers a copy that has missed all of the epoch's batches. Folders of earlier versions have no such file, and need `--allow-older` if they have batches and no record.

Two cases still stepped back after that.

- **A plain disk's checkpoint that had yet to count.** Having write-back wait for the record would slow write-through, stop it on a full array, and not help with older snapshots. So the reader looks at the volume: a changed block shows that the next checkpoint has counted.
- **A rescue that a takeover passed over.** An export can't leave rescues out, since after a shutdown without etcd they have the last writes. Keeping the rescue for readers until the new owner has logged again would show writes that never committed. So the takeover uses the rescue.

[The leads](leads-after-0.3.0.md) name what may be left of both.
