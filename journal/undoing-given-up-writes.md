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

The volume's copy of those writes may be the only one, so an operator who wants them copies it first. What else it leaves, of which the first and the last are among the known issues:

- A plain clone's blocks must fit into the host's memory for logs. Otherwise the reopen is refused, and advises a restore.
- Such a reopen waits for N peers.
- If all holders are lost again before that log is in the folder, or the former owner is unfenced and a write of its lands after the comparison, the volume keeps those blocks. Reads are right, and `disk release` refuses it.
