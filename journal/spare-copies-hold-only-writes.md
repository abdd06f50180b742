# A spare copy holds only writes

## The problem

A peer writes a spare copy of its log when the owner doesn't log (S16). In 0.3.0 that copy rested on the peer's mark, and a reopen took it only if the folder's end had the same checkpoint.
An owner that wrote a checkpoint and never told its peer made every later copy useless. A script found that for a lost path, and a review for an owner that dies.

0.3.0 covered the second case by a rescue after 10 s of silence. A rescue seals the log, and only a takeover follows a seal. So an owner that was paused for 10 s while etcd was down stopped its guest until etcd was back.

## The options

| Option | Result |
|---|---|
| 0.3.0's rule | The model finds `spare-lost` after nine steps, in 2,583 states |
| Take the copy's own position, whatever the checkpoint | `needed-missing` in 152,922 states: the owner has deleted what the mark needs |
| Lay any copy over the end | `durable-lost` in 7,583 states, and `write-returns` in 3,991 if it is of another epoch |
| **Lay it over the end if it is of the head's epoch and reaches further** | Safe in 42,942,087 states with every kind of taker, 2,147,145 with two peers, 3,196,259 beside a snapshot and 7,569,573 beside write-back |

The copy has each block's newest version above the mark, so it fits every position from the mark to its own last write.
With that the rescue after 10 s is needless. A silent owner's log doesn't grow, so the chains of copies, which kept a growing log from being written again and again, are needless too.

## What the model didn't show

- **A checkpoint had the sequence of its base.** The model numbers writes once for all epochs, and the code starts again in each. The first checkpoint of an epoch repeated the base's number, and so seemed to reach further than the copy. It now has 0.
- **The result needs a position.** A checkpoint in an epoch without a head would do, but if the reopen then died, that file would make the head look like an old copy. So the reopen writes a header among the numbers of spare copies, which prove no epoch.
  If the end is the copy's mark, as it nearly always is, nothing is written, and the reopen needs no room.

The stored form has not changed, so the reopen reads 0.3.0's chains with the same loop.

## The cost

If etcd is down, the owner dies, and later its peer crashes too, the disk now needs a reopen, which loses nothing. In 0.3.0 the rescue stood in for both.
For the same reason a backup of the array that is made in that state lacks the dead owner's last seconds.
