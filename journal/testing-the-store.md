# Testing the store from outside

## The problem

`crates/store` and `crates/disk` hold all of a disk's data, and had been tested only against the faults that their design had in mind.
So the code was read line by line against S1 to S13 and D1 to D13, in search of legal events that lose data. Each finding in the store got a test that failed before its fix.

## What broke

The earlier tests took the array back to a moment *before* a procedure. Most findings come from taking it back to a moment *within* one, or from letting the owner keep trying afterwards.
`tests/store/going_back.rs` tries every pair of operations: the array goes back at one to what it was at the other, and the owner goes on for as long as it is let.

| Events | Result | Now |
|---|---|---|
| The array is restored from a backup under a living owner, which keeps retrying a checkpoint | Each try left three files, and a checkpoint that looked whole. `find_end` took it, though its layers were gone, in place of the intact backup. The next owner would delete the backup's files | A checkpoint first confirms the position before it. One that isn't proven needs the files that it names, and no hole where it follows on |
| The array goes back between a checkpoint's layer and its header | The checkpoint counted without its layer, and the old layers were deleted | After the header's flush, the new files must have their full length |
| It goes back during a job, which may last minutes | Only a file's first bytes were read back. The cleaner's copies had a hole or were gone, and the originals were deleted | The same, and a block of each write is read back. A file's last write waits for the others |
| It goes back during a write-back | Only the first block and the last three groups were sampled. A stretch between them was lost, and its segments deleted | Each group is sampled, with one block of the group before. The last samples follow the layer |
| It goes back to the middle of a batch | The header was there, so the batch would count with a hole | One write in 16 is read back |
| It goes back during a rescue | The rescue was reported as whole without its blocks | As for a checkpoint |
| One holder's rescue loses its blocks or its mark, and another's is whole | The higher holder's was taken, and the whole one then deleted | Only a rescue that opens and has its files stands in for a holder, and `find_end` prefers it |
| A bad sector in a home volume | An export or a check gave up on all of the 1 MiB around it | A failed read is repeated block by block |

Two first fixes were wrong, and the same test showed it. The samples of a batch came before the seam's read, and those of a write-back before its layer was made. An array that went back in between passed both.
The last thing to be checked must be the last thing that was written.

## What it costs

The load is 400 MiB on a simulated array that needs 32 s for it, in batches of about 8 MiB (`crates/disk/tests/hosts`).

| A batch reads back | Seconds | |
|---|--:|---|
| Only its seam | 41.8 | Before, from [ownership-on-the-array.md](ownership-on-the-array.md) |
| Each write | 43.9 | `writes_per_sample: 1` |
| One in 8, and its last | 42.3 | |
| One in 16 | 41.9 | Chosen. That load's test allows 42 |

So this is a trade. An array that loses fewer than 16 writes in a row of one batch or write-back, and then carries on, may go unnoticed until those blocks are read. Their reads then fail, and give no wrong bytes.
A checkpoint takes three more ops. A job's files take one more for each MiB, and a write-back one for every 16 writes. The counts in [write-once-store.md](write-once-store.md) are from before this.

That choice was overturned at the switch, since it left a known way to lose data. Each write is now read back, and the setting is gone. A stream takes 5% longer, and writing scattered blocks back takes two ops for each in place of one.
With one in 16, `write_back_notices_a_lost_stretch…` fails once the stretch is a single write.

## What held

These were read and not run, beyond the tests that were there.

- Deleting beside jobs, failed commits, snapshots, reverts and rescues. No order was found in which `settled_below` lets a needed file go.
- A job's edit under later checkpoints, and the open segment across a takeover.
- Retries after errors and dropped futures never give a place other bytes. A rescue's bytes depend only on its arguments.
- A cut can't outgrow a batch, also when each write splits a range of zeros. Two children always fit into a page, for any disk of up to 2^64 bytes.
- A header stays within the array's longest read up to about two million segments. Each checkpoint lists all segments three times, which is some 20 MB for 16 TiB.
- Seals, marks and inherited logs in `crates/disk`, and the head's procedures in `crates/array`.

## What broke in `crates/disk`

Each has tests in `crates/disk/tests/hosts` that failed before the fix.

| Events | Result | Now |
|---|---|---|
| A bad sector in the last segment, and no holder left | Every survey and reopen failed | A survey tries each read five times. If one still fails it starts again with `Salvage`, and the prospect says so |
| A revert to a snapshot that can't be opened | All tokens were removed, and the disk logged nothing more | The command opens the snapshot first, and is refused with nothing changed. The writer opens it once, before it writes, so later damage can't make it try for ever |
| A disk fills the array while it is within its slack | It waited for ever, though most of its segments were dead | Logging that lacks room calls `make_room`, until a round would gain nothing |
| A job's commit meets a full array | Its copies stayed unused, and the next job needed room for new ones | The result is kept, and its commit is repeated with the same bytes |

Calling `make_room` isn't enough. A batch that meets a full array takes all that was left, and the cleaner then can't write its checkpoint.
So batches leave a reserve of four segments, or a sixteenth of a small array, and a round copies no more than half of the free room.
An owner asks for the free room every 10 s, and sooner once it has used half of it. The 400 MiB above now take 41.95 s. Many owners at once can still overrun the reserve, which was not measured.

Deleting a failed commit's files was not chosen. Its header may be whole in the folder, and a reopen would then go on from a checkpoint without its blocks.

## What is left open

The bugs of `crates/disk` are under the known limits of [ownership-on-the-array.md](ownership-on-the-array.md).

- A bad sector in an adopted volume stops its fingerprinting until that block is written. Its test in `tests/store/rules.rs` is expected to fail.

The rest is from reading, and has no test.

- A revert checks only that its snapshot opens. Blocks that the snapshot has lost are unreadable afterwards.
- The simulator has no bad sectors, so salvage is tested only in the cases above.
- `Settings::write_bytes` must be set from the mount's `wsize`. A longer write can be visible before it is durable, and `find_end` can't flush it from another host.
- If a sampled block of a home volume is damaged, write-back and cleaning both stop until it is written again. D13 asks for that, but the folder then has no bound.
- If a plain disk's folder is set back and its adopted volume is not, blocks that have no fingerprint yet may be from a later moment.
