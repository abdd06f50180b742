# A repair keeps the last copy

## A rescue into an old folder

A host that knows its folder to be old could refuse to end. That loses nothing, but operators are told to stop the hosts before they mend the array, so it would block the cure.
The rescue is linked into `ID.given-up` instead, and a takeover copies it back. Only files of the head's own epoch come back, so nothing returns that a reopen has given up.

## Deletes that land late

Any time may pass between a sweep's look at the folder and its deletes.

- Renaming each file into a subfolder that an older copy lacks needs room for that subfolder, just when the array is full. It also fails if a copy is put back by replacing only the files.
- Chosen: rename the file in place, confirm the folder, and delete the new name. A late rename can be undone, and a late delete finds nothing.

The new name is as long as the old one. If a full array refuses even that, the file is deleted by its own name, as before.
The simulator used to excuse disks that late deletes had ruined, saying that no rule could prevent it. That was wrong, and it now fails on one.
