# Stopping every command at each of its steps

## The problem

Most defects of 2db79e1 were in the commands and the file back end, which the simulator doesn't reach. Tests interrupted a few
commands at points that someone had thought of. And no test could lose an unflushed write on files: with `DirectFile::flush`
emptied, the tests that concerned it still passed.

## Losing what wasn't flushed

| Option | Why, or why not |
|---|---|
| Hold changes back until their flush | Every read, listing and `stat` would have to merge them in, and `DIR/volumes` would be out of date for tests that look there. Not built |
| **Make each change at once, and note what it replaced** (df9f6c0) | The mount behaves as before until the cut. A file that has lost its last name can't be linked again, so it comes back as a copy |

Names are lost as POSIX allows, although NFS never loses one, since hosts may share other file systems. A cut makes every open
file stale. Otherwise a later flush would vouch for a write that is gone, which no real client does.

## Finding the steps

A hook in the program would have needed someone to place it at every step, and could ship. So the mount asks the test about each
change, and a relay does the same for etcd. A command is stopped at step 0, 1, 2 and so on until it ends first. Commands have from
4 steps (`evacuate`) to about 80 (`recover`). Requests to hosts are not steps, so a command is never stopped inside one.

A recovery takes seconds, so there is one for each series, and not for each trial. The subjects of earlier trials stay until then.

## What it found

At 2db79e1 only the way `Killed` was run (e1fbf5f). A second run of import, adopt, create or clone was refused, and advised
`disk delete`. A second `array init` demanded `--take-over`. The rest is from the code with manifests and `recover`:

| Fault | Way | Fixed in |
|---|---|---|
| The folders of `.sessions` were never flushed, so a cut took every session's marks, "fenced" too | The first cut, by hand | baa2a74 |
| A deleted volume's bin came back after a cut. (That a second run didn't flush a pin's removal was found by reading) | `Killed` | 1196616 |
| A second `array init` took the first one's marker for another cluster's, and drafts of the marker stayed for ever | `Killed` | 61032bd |
| `image delete` and `image release` failed while any other disk was changing hands | `Killed` | 61032bd |
| A second `disk reopen` kept the damaged redo log again, under another name | `Killed` | 61032bd |
| A second `disk reopen` never said where the first had put the damaged redo log | `Glitch` | 4afb668 |
| A second `array init` didn't flush the metadata volume's name, so after a cut no disk could be cloned | `KilledAlone` | 4afb668 |
| A daemon whose mount was replaced just after a recovery never ended | `Outage`, `Glitch` | 4afb668 |
| Daemons ended on a request that wasn't flushed. After a cut, the second `recover` demanded `--abandon-hosts` | `Killed` | 4afb668 |
| A paused import left an index behind | `Paused` | aecd42d |
| A second `recover` on another empty etcd failed, if the first had died between winning the marker and renaming it | `KilledWithEtcd` | 0f7422f |
| A host used a reopened disk's new redo log before its name was flushed. After a cut the disk waited again | `KilledAlone`, `Outage` | Partly: see below |
| A half-made redo log was set aside without a flush | `KilledAlone` | 44eec59 |

None of these lost acknowledged data.

**One is still open.** A second `disk reopen` now flushes the array's names first. But if the cut comes before that run, and a host has
already taken the disk over, the name is lost and the pin remains. The second run may then say that the disk isn't waiting, and the disk
waits later, with a message that says which link to make. This needs a race with the host: `Outage` showed it in one series of two.
Having the second run link the name (ba6c709) was worse, and is taken out: a first run that was only paused then failed to link it, and
deleted the redo log that was in use. `Paused` found that.

Planted bugs, each of which failed the first run of its command: `DirectFile::flush` does nothing, and no flush of an imported
image and its index, of a restored volume, or of a new redo log. All four were caught by the check that a command leaves no block
unflushed. No flush of an adopted volume fails a test of its own.

## What the checks leave out, and why

Each of these was decided after a first version of the check had failed.

- **Drafts in a living volume's bin** are neither leftovers nor need flushing. Each series ends by deleting every volume, and
  then no bin may hold anything.
- **A file that a command names as kept** is the operator's (R26). A paused `image index` or `disk reopen` can leave a useless one.
- **Each recovery leaves the old cluster's notices and its successor's name,** for daemons and commands that wake late.
- **While `recover` is half done, only the operator's mount loses power.** A host that has lost both etcd and the mount that its
  session used can't open another, so it can't log. `recover` then refuses without `--abandon-hosts`. That is a limit of the product.
- **A disk whose `delete` was killed after the tombstone, and whose etcd is then lost, comes back without its unlogged writes.** The hosts
  have dropped them, as the operator asked, and the manifest is not retired yet. `recover` doesn't say so. The test allows exactly that state.

Decided beforehand: after the loss of etcd, a half-made or half-deleted file has no manifest, and nothing shows whose it is. The test
removes it by hand, as the operator must. `image warm` is not stopped, since it writes only a hint.

## Cost

The commands that take a name, 126 series, took 17.5 minutes and 119 minutes of CPU on 32 cores under a load of 200 to 300. Much of
that is idle daemons, whose cost grows with the time. It has not been timed on an idle machine, or on two cores.

## Wrong guesses

- A disk doesn't stay dirty once its guest has hung up, so the first cases for `drain` and `recover` mostly had nothing to do.
  They keep the guest now. Delete and release can't, so their disks may be clean by the time they run.
- The test's own copy of `_redo.vm2.*` also overwrote the redo log of the bystander `vm2.data`, just as the old guide's `cp` did.
