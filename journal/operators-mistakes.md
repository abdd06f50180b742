# An operator's mistakes, and advice that was wrong

The file back end and the commands were attacked by reading them for what they assume, and then breaking each assumption on real
processes. [The earlier audits' page](earlier-audits.md#the-attack-on-the-file-back-end-and-the-commands) lists the eleven defects. The rules of the log
held. Three of the defects were in what blockpool itself advised, so the most useful method was to do just what `status` says.

## Telling the array from a copy

The marker is copied with the folder. With one host's mount left on the old copy, a write was drained to that copy and another host
then read stale data, while `status` said OK. None of these options was measured, since each costs only at start-up.

- *Put the marker's inode number in the marker.* A snapshot keeps inode numbers, so it would pass. A server whose numbers change at a
  failover would stop the whole cluster. Not built.
- *Check that the sessions in etcd have their files in this folder.* After an orderly shutdown there are no sessions, and that is when
  arrays are moved. Not built.
- *A file for each start, with the latest named in etcd.* Chosen. It needs no step from the operator for a proper move, and the
  compare-and-swap decides between hosts that start at once. A loser doesn't try again, but only looks for the winner's file, so a
  hundred hosts cost a hundred swaps.

Running hosts don't read the latest visit again. If they did, one host that started on a fresh copy would lock all the others out of
the real array.

## The operator's word

`fence --powered-off` had come to mean two things: "it has been off" and "no command to its power switch is pending". `status` advised it
for the second, and it did the first too. A second command would have been cleaner, but the command line is an interface that
others rely on. So for a running host under an order it now does only the second. It also asks the writer before it believes the
first, which costs up to 2 s.

## Keeping 0.1.0 out

0.1.0 checks no version in etcd, and one record in its form stops every listing. Skipping records that can't be read would hide a
disk from the test before a power-off. The one key that 0.1.0 must understand before it does anything is etcd's identity, so a field
of that was renamed.

## Wrong guesses

- The bitmap that goes to a wrongly marked folder passed its first two tests. The host had not yet noticed the new folder, so the write
  still went through the old one; and then a handover carried the right map along. It shows only after the next probe, with a clean record.
- A `soft` NFS mount was expected to put old data on newer. The disk did move with 123,080 bytes unsent, but the volume was right afterwards,
  in the one run that was made.
- A delete could make its missing bin again. But the bin's absence is what disarms a paused delete, so it asks the operator instead.
