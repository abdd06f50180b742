# A disk's version

## The problem

A pinned name hashed the disk's identity, its `content_since` and its last writer. That last field has another job: a manager puts the name of a saved memory there.
So a pin ended at a mere save, and came back when the manager used the same name twice. `content_since` is an epoch's number, which comes back with an older array.
And nothing told a revert whether a disk under an overlay had changed, since the VM's own attaches change the last writer too. Six scripts showed these.

## Where the version lies

The head must keep its length, and has five spare bits.

| Option | Result |
|---|---|
| In the checkpoint | Not built. An attach would cost a write besides its rename, and fail on a full array. A handshake that guesses has only the head |
| A counter in the head | Not built. It needs room too, and comes back with an older array |
| Half of the last writer's bits | Not built. 0.4.0's saves use all 64 |
| The token field of an absent attachment | Built. It needs no bit, and 0.4.0 refuses such a head, since it wants zeros there |

With two attachments there is no room, and none is needed: the current token is the version. A head without a stored version gives its last writer.
That is what 0.4.0 hashed, so there is one form of pin, and raising the floor changes none. A host hears of the floor at its start, and asks every 2 s while that is below its level.
A head that stores a version proves the floor, so its successor keeps one even on a host that has yet to hear.

## Undoing a start

A failed start gave the pins back by putting the last writer back. The first idea was to recognise that as a `Save` whose memory equals the earlier last writer.
But that is exactly what two halting snapshots look like. So `Undo` is a message of its own, and carries the earlier version.

## Judging a revert

| Option | Result |
|---|---|
| Compare the version | Not built. Each of the VM's own attaches changes it, so a second revert would be refused |
| An attach that doesn't write leaves the version | Not built. A token under an overlay may write, by `blockcommit`, and pinned readers would mix |
| Give the version back when the VM ends | Not built. A crash would lose it, and a commit would bring a pin back |
| Compare `content_since` | Not built. It misses a tool's write, and a boot without the overlay |
| Such a token inherits 32 bits of the version that it finds | Built. It needs no stored fact, and outlives crashes, saves and migrations |

Tokens of one lineage have only 32 random bits. Below floor 2 a VM's end loses the version, so the stamp says whether its tokens can be judged.
A commit into the disk under the very token that the snapshot names is not noticed, as it isn't with libvirt's own files. Nor is a snapshot judged that came before the VM's first stamp.

## An older array

`recover --allow-older` gives each disk whose folder is whole a head like a reopen's. With the next epoch's number, that head would have made a plain reader's note from the lost future valid again.
So it skips a random count of epochs, which also works below floor 2. A new machine needs that option for any array, so there the disks are left alone if a daemon answers the roll call.
