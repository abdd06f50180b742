# Attachments in the daemon and the commands

## The problem

The daemon guessed which client was a disk's real writer: from the names of processes, from hang-ups, from counts of first writes, and from TCP acknowledgements that it provoked
by sending the first bytes of a reply early. Each guess had a case that lost data, and each fix added a flag. `Connection` had 28 fields. The commands guessed too: they asked every host for clients,
and so deleted the disk of a VM that had yet to reconnect after its daemon's restart.

Now a command names the writer (A1 to A6 in [the design](../docs/design.md)). This page has the choices that those rules left open.

## What went

| | Before | After |
|---|--:|--:|
| Fields of `Connection` | 28 | 13 |
| Lines of `clients/{mod,connection,transmission}.rs` | 1,465 | 975 |
| `plain_names.rs`, `arrivals.rs`, `backlogs.rs` | 434 | 0 |

The commit that made the switch deleted 2,095 lines and added 1,331, the four commands included. In the daemon, without the tests of its clients, it deleted 1,193 and added 461.

## Choices

**Who changes the record.** A command could swap it and then tell the hosts, as the switches do. But the attached host must become the owner with peers anyway, and the change can ride on that takeover's swap.
So the command asks a host, and touches neither the array nor the notices. It reads only the keys of its disk and its hosts, unless the owner is gone.

**A detach that no host can serve.** A disk that has lost its log must be detached before it can be deleted, so there the command swaps the record itself. The first version did so whenever no holder was a member.
That was wrong: an owner and its peer that are only cut off from etcd go on taking writes, after the detach has returned. It now needs the evidence that a reopen needs. An attach uses the same evidence to choose between
failing after 5 s and waiting for 60.

**The hint for the plain name.** QEMU sends no write to a read-only export. It hangs up and says "Permission denied", and NBD has no field in which a client says that it wants to write.

| Option | Verdict |
|---|---|
| Offer the export as writable, and fail each write | The guest boots and then gets I/O errors |
| A line for every read-only connection | Every backup would warn |
| A line when a client leaves after at most one request | Tried. It fired for readers that took a small disk in one read |
| A line when a client leaves having read less than a block, or sends a write | Chosen. QEMU's probe of the format is smaller than that. Only the log depends on this guess |

A refused token gets a line too, since QEMU retries in silence. Each kind comes once a minute for each disk.

**Writes that wait for a handover.** In the common budget, one stuck destination could take half of it for good, and its own reads would queue behind its fifth MiB. They have a budget of their own, 16 MiB for each connection,
which is QEMU's 16 open requests at 1 MiB. Beyond that, the connection's reads do wait. The daemon learns of the handover from the records that pass through it on their way from etcd to the core, and then moves the share to the common budget.
That memory is not set aside in advance. The watch on the daemon's size takes it from the cache.

**EPERM must mean that nothing landed.** Torture found a write of 372 KiB that got EPERM after its first pieces had landed. The core never refuses a request of which it has numbered anything, but the daemon cuts long writes into
several. It now hangs up in that case, as the core does.

**Delete and release** look at the attachments in the very revision that their tombstone replaces, so an attach that races them makes the swap fail. Readers no longer hold them up.

**Reopen** needs no detach, since after a power cut every disk is attached. It ends all tokens, which is what makes it safe. It still refuses while a token has a connection, but only to spare the operator a surprise,
so it asks just that token's host, for a second.

**`recover` keeps no tokens.** No VM outlived a finished recovery before either: each disk got a new pinned name. A recovery that refuses leaves the old etcd, and its tokens, as they were.

**`--reuse-name` stays for disks.** A writer can't reach the next disk of its name any more, but a reader of the plain name can. The exceptions that depended on what hosts knew of processes went.

**A drain no longer waits for what a departed client has left unanswered.** Nothing promised those writes, and a detach ends them.

## Measured

Debug builds, 12 hosts and one etcd on one machine of 32 cores, and the stand-in array at 5 ms. Other work kept the load average between 70 and 120 throughout, so these are upper bounds.
Each figure is a whole `blockpool` process, of which 4 to 6 ms is its start. The medians are of 50 disks, in each of three runs.

| Command | Median, ms | Slowest, ms |
|---|--:|--:|
| The first attach of a clone | 54, 54, 66 | 107 |
| An attach on the host that owns the disk | 32, 39, 40 | 57 |
| An incoming attach | 28, 39, 39 | 76 |
| A handover | 55, 64, 77 | 115 |
| A detach | 29, 31, 48 | 79 |

4,000 first attaches, 32 processes at a time, took 29, 35 and 49 s. Each cost the array two reads and two flushes. In the fastest run each took 13 ms of CPU in the command, 12 ms in the hosts and 18 ms in etcd.
So 4,000 in a minute take a little more than one of etcd's cores. Each process makes a TLS handshake and about ten reads there, which could be merged into three. That was not tried.

By hand, a cluster on files was written and drained with the programs from before attachments, and then started with these. The disk read back and took writes, its old pinned name was refused with the command to use, and the old program refused the new record.

## Tests that changed

Every guest in the guide's tests and in `interrupted_commands` now attaches before it writes, and is detached before its disk is deleted or released. Besides that:

| Test | Its promise | Now |
|---|---|---|
| `guide::etcd_is_lost_under_running_guests` | A VM that outlives a recovery never writes to the reopened disk | Ported. The reopen was refused while the VMs were connected. Now they can't connect: the reopen succeeds, and the test checks that they are refused and get nothing acknowledged |
| `guide::disks_are_deleted_and_their_neighbours_spared` | A disk in use is refused, and the others are deleted | Ported. The refusal must name the detach |
| `interrupted_commands`, the reopens of damaged redo logs | As before | Ported. An attach brings the damage to light, where a write did |
| `interrupted_commands`, `disk handover` | New | It has no series that loses etcd, since the migration's tokens go with that |
| Unit tests of `clients` on first writes, turns, signs of life, write counts and programs' names (23) | A dead or replaced client's writes never land on its successor's | Deleted with what they tested. `end_to_end/attachments.rs` has `an_attach_ends_every_earlier_token_…`, `a_paused_host_holds_up_no_attach_…` and `a_new_connection_ends_its_tokens_earlier_ones_…`. What is owed after a goodbye is still in `writes_that_wait_for_room_outlive_their_client_only_after_a_goodbye` |
| `a_client_that_died_while_its_writes_waited_does_not_keep_its_disk_in_use` | Its name | Replaced by `a_client_that_has_gone_no_longer_counts_although_its_writes_wait` |
| The two unit tests of `plain_names.rs` | A VM never reconnects to another disk than it had | Deleted. `a_token_outlives_its_daemon_and_keeps_its_disk_from_being_removed` and `a_disk_that_waits_is_not_attached_but_can_be_detached_or_reopened` cover it |
