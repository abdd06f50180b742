# A disk that was changing hosts as etcd stopped, and needless reopens

**How it showed.** etcd stopped in the middle of a move, and then all hosts were stopped. The disk's daemons never ended, and the power cut that followed lost its last writes. So it went if an owner
died while etcd was down. Other disks lost nothing, but waited for `disk reopen --accept-data-loss`.

**Cause.** The old owner may no longer write, and the new one may only after a swap (R23). And only a host that runs could answer a seal, so what a host knew ended with it.

**Fix** (R29). A host that ends without etcd leaves *parting logs*: all that it holds, in a file like those of `recover`, which needs no session, fence or etcd. The file counts only once the host takes nothing
more and has posted a notice. Until then it goes on answering, so a failure to save traps nothing. When etcd is back, daemons name the logs in the records, and a takeover reads them in place of sealing that host.
Since the record has them, every command sees that the disk doesn't wait. `disk reopen` names them first, and gives one up only if it has read the damage itself. `recover` merges them.

Merging them into one saved log for each disk was not chosen. With some holders ended and others running, that file would have only some segments, and a later reopen would serve a state that the disk never had.

**Tests.** In `corners/shutdown.rs`: `a_shutdown_keeps_the_writes_of_a_disk_that_was_moving_as_etcd_stopped`, at eight points of the move and with each host crashed, `hosts_that_have_ended_without_etcd_leave_a_disk_that_needs_no_reopen`,
and three with a dead owner. With real daemons, `a_shutdown_without_etcd_saves_the_writes_of_a_dead_owner_and_no_reopen_gives_them_up`. The simulator's operator no longer reopens disks whose hosts have ended without etcd, and its scene `Partings` stops most hosts amid moves and crashes.

**What the fix broke.** A takeover that had found a lone note had dropped what that note vouched for, and saved its log with that watermark. Had the note been only in a cache, the disk would have waited although the writer's file had everything.
Such a log is no longer saved. `without_etcd_no_host_ends_on_the_strength_of_a_note_that_has_yet_to_be_copied` now has the writer stay while it can't save, and then reads every write back from the parting logs.

A host told whether its logs had changed since the saving by their last versions and their lengths. An append that was sent again could replace an entry and change neither, so the file lacked a write that the peer
had confirmed. It now compares every version: `a_peer_saves_again_for_a_write_that_it_has_taken_while_it_was_saving`.

`disk restore` didn't read parting logs, and silently lacked their writes. It now chooses among them as `recover` does, or refuses: `a_restore_applies_a_parting_log_or_refuses`.

The daemon that named a log asked only once for its disk's drain, when etcd still listed the dead owner. So the writes stayed in that file alone, and nobody saw its damage. It now asks again:
`a_parting_log_is_given_up_only_if_it_is_damaged`, which also checks the reopen.

**Cost.** A new field in the record. Each daemon lists one folder of notices every 10 s. A takeover that needs a parted peer's log waits a second for its lease. The files stay until a `drain`, `disk delete` or `disk reopen` finds them unused.

**What is left.** A host that can't save, and has nothing unlogged, ends all the same. Its disks may then wait for a reopen, which loses nothing. Staying would only put that off until the power goes.
`hosts_that_could_not_save_as_they_ended_leave_a_disk_that_needs_no_reopen` is expected to fail. A file has each page once, so damage to the only file that has a log costs all of that log, and is reported.
