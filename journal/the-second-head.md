# The second format of the head

Two facts were missing from the head: the epoch of the last reset, revert or reopen (D16), and what managers know of a disk's VM.

**Its length.** Appending them would have made the name longer, and a longer name may need room on a full array. Four bytes that each held one to three flags became one,
and the base lost its own check, which the head's covers. So both formats have 214 bytes, and the base lies at the same offset.

**Old heads.** Renaming them all in the upgrade would have needed a new epoch for each, and so a takeover of every rescued disk. Instead a head remembers its format,
and its successor has the new one. An old head counts as used if it has ever been attached. That may cost one needless reset of a disk with auto-reset.

**Who raises the marker.** The first new daemon could have. But an operator who upgrades one host at a time would then lock out the other hosts under their guests.
So that daemon waits, and `blockpool upgrade` refuses while any is a member.

**Clearing *used*.** A reset renames the head before its checkpoint, and may then fail. So a second rename clears the mark once that checkpoint counts.
A change of a mark raises `attachments_since`, so a reset that has judged by older marks fails.
