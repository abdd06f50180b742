# Given-up writes on a home volume

A plain disk's folder goes back, and its volume doesn't. After the reopen the volume still had later writes where the old map has zeros or the image. Reads never met them,
so a drain succeeded on a volume that was not the disk, and a release was refused for good. [An outside test](testing-the-switch.md) found it.

| Option | |
|---|---|
| Take those blocks as they are, as after an adoption | The disk would be a mix of two moments |
| Make them unreadable | It gives up blocks whose content is known |
| A flag in the description, and a job that mends the volume | It bounds memory and outlives a crash. But the store can't read images, and a reopen writes no checkpoint |
| A rescue that holds the right blocks | Any host would take it for a holder's log |
| **The new epoch starts with a log of the right blocks** | Chosen. It changes nothing that a guest reads, and the usual write-back mends the volume |

The volume's copy of those writes may be the only one, so an operator who wants them copies it first. What else it leaves, of which the first is among the known issues:

- A plain clone's blocks must fit into the host's memory for logs. Otherwise the reopen is refused, and advises a restore.
- Such a reopen waits for N peers.

## Two ways in which the volume still kept them

**All holders were lost again** before that log was in the folder. The second reopen saw an ordinary power cut, and compared nothing (`power-cut-keeps-given-up-writes`).

| Option | |
|---|---|
| Every reopen compares the volume | After a power cut all plain disks would be read whole |
| Tell it from the epoch that last changed the attachments | The next attachment hides that, and so does a log of which only the first cut has been written |
| A marker file in the folder | A copy or a rollback can part it from the head, and someone must know when to delete it |
| **A bit in the head** | Chosen. The rename that starts the log sets it, and the first takeover that inherits an empty log clears it. If it stays too long, that costs one comparison |

**The former owner was unfenced,** and one of its writes landed after the comparison (`given-up-write-lands-late`). Such a reopen now needs the fence first, as a delete does. It also counts the
unreadable blocks, which a late write would change. A reopen after a mere power cut gives up nothing that was written back, and still needs no fence (P42).
