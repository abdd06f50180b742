# What the reviews of the fixes after f928403 suspect

Those of the first table were found by reading. None has been reproduced, so none has a test or is among the known issues. They are here to be tried.

| Where | Suspicion |
|---|---|
| `dispatch/scheduler.rs` | A failed write stops new passes on its host until the running ones end, which may hold a neighbour's durable flush beyond 1.5 s (P46) |
| `commands/adopt.rs`, `commands/restore_saved.rs` | An adoption ignores daemons' files that are not merged. A restore takes the parting logs of any cluster |
| `policy/takeover_trigger.rs` | A new owner that has no room for the log, and is [no smaller than the peers](small-host-waits-for-fence.md), leaves the writes unlogged until there is room or a fence (P35) |
| `array/src/map_copy.rs` | The copy is written through the page cache. With pages of 64 KiB, an NFS client might write stale last blocks of the disk back with it |
| `commands/reopen.rs`, `commands/index.rs` | A reopen's new redo log and an image's index are not [reserved](overtaken-command-leaves-a-pin.md). A command that is paused until the disk or image is deleted, and then killed, may leave that file |
| `commands/map_copies.rs` | A held drain's map may still count if etcd goes back unnoticed, or is lost while the file goes back too. Two rotten slots bring an older pair back |
| `daemon/handshakes.rs` | A source's write between a TCP handshake's last reply and `Clients::add` goes unnoticed |
| `redo/salvage.rs` | If the newest note is lost after the ring was freed, the older one's outline might bring old trims back |
| `commands/remove.rs` | A repeated `image delete` doesn't search for overlays if the image's manifest is damaged |
| `commands/drain.rs` | A drain of all disks that fails for one skips the copies of the others' maps. A client over TCP that is killed while stuck at a read, with writes behind it, isn't waited for |
| `commands/adopt.rs` | Adopting a left-out disk whose redo log is empty may keep lost direct writes. A bad sector in a volume's last zeros may refuse an adoption without `--as-is` |
| `commands/recover/` | After an interrupted `recover` and the loss of all of `.blockpool`, `recover` and `array init` may each ask for the other |
| `crates/log` | Writes may stay unlogged for over 10 s (P35): if an idle guest's destination is cut off from etcd alone, an owner crashes just before its batch is due, a fourth owner follows three unfenced ones, or a delete is interrupted |
| `daemon/abandoned_disks.rs` | The look for abandoned disks doesn't ask a former owner over the network, and may block on a hung mount. While such a disk awaits a fence, `status` names none |
| `array/src/files/` | Of two disks that are files of one file system on a LUN with a volatile cache, only one may learn of a failed flush. A recent copy of the array that is mounted by mistake is followed if it has the writer's fence mark |

## Seen, but not looked into

| What | How it showed |
|---|---|
| A drain of a disk that keeps moving took minutes on a starved machine | In `torture --seconds 30 --faults 8 --seed 5 --backend files`, at a load average of 300, the drains after an absence took about four minutes in all, in two runs of two. One drain of over about two minutes fails the torture. [The likely cause](draining-moving-disks.md#on-a-starved-machine) is from reading |
| A reopen's first line misleads for a LUN that was only held back | It says that the redo log ends before writes that are known to have been logged. The second reopen, by name, loses nothing |
| A daemon of 64 MiB may still reach 113 MiB under [a flood of half certificates](half-certificates-outgrow-memory.md) | The highest of 18 runs was 111, but another test had a higher peak before its flood |
| An owner of 32 MiB peaked at 103 to 109 MiB, where P55 allows 96 | Beside about 6,000 hang-ups amid reads and partial writes, while the image, the volume and the redo log hung in turn. Before [the limits on abandoned reads](forwarded-reads-outgrow-memory.md) it was 278. The search for its cause found two ways past the limit: [forwarded reads of several disks](forwarded-reads-add-up.md) and [reads of a large image](abandoned-image-requests-add-up.md), which are both fixed. Neither is known to be the one that was seen. One clone under 18,000 such hang-ups reached 89 MiB before that fix, and 78 after it |
| `recover` once refused with "can't log or save" on a sound array | Probably a leaving daemon ended between its two questions. A second run lost nothing |
| `recover` once called a saved file damaged that no daemon had written | Beside drained daemons of f928403. Nothing was lost |

## Those that have been tried since

| Suspicion | Outcome |
|---|---|
| A command goes on unchecked if it can't list the notices, or fails after it has taken effect | [Fixed](failed-command-leaves-no-notice.md) |
| After a withdrawn stop and a lost marker, each command asks for the other | [Reproduced and fixed](withdrawn-stop-hides-marker.md) |
| `recover` advises removing a sound saved file | [Reproduced and fixed](recover-advises-removing-sound-file.md) |
| A LUN that loses its cache without failing a request | [Reproduced, worse than suspected, and fixed](lun-loses-its-cache.md) |
| Of two disks on one LUN, only one may learn of a failed flush | No disk on a device relies on a later flush any more, since [each write and discard is durable when it returns](lun-loses-its-cache.md). Files were not tried |
| A writer may be killed between `write_tail`'s buffered write and its sync | [True of a LUN, and fixed](lun-tail-stays-in-page-cache.md) |
| A host that is started on a full array takes a disk that it can't serve | [Reproduced and fixed, though its own guests may wait](host-without-session-takes-disk.md) |
| A whole clone gets a change of its image in the place of a lost write | [Reproduced and fixed](search-copies-changed-image.md) |
| Reopen takes over the wrong writes if the power was cut while `disk write-through` ran | [Reproduced and fixed](switch-costs-sound-writes.md) |
| Reopen takes a block's earlier version if a lost header's was applied and not yet noted | [Reproduced, and partly fixed](salvage-undoes-unnoted-writes.md) |
| `daemon/name.rs` believes a refused call | [Reproduced and fixed](twin-takes-live-name.md) |
| The reopen of a LUN that was only held back warns of a loss | [Reproduced and fixed](held-back-lun-claims-a-loss.md) |
| With the marker lost, `recover` deletes parting logs that it has not merged | [Reproduced and fixed](lost-marker-loses-parted-writes.md) |
| A repeated `upgrade` trusts a stale bitmap | [Reproduced and fixed](repeated-upgrade-trusts-old-bitmap.md) |
| A restore from the live folder relies on times that NFS caches | [Reproduced and fixed](restore-misses-change-on-nfs.md) |
| A drain needs only one note, so damage to that and to the last batch loses drained writes after `recover` | [Reproduced and fixed](batch-and-note-lost-silently.md#batches-that-no-guest-waits-for) |
| While etcd is down, one failed write to the array may stop a disk's logging | [Reproduced, and partly fixed](failed-write-stops-logging-without-etcd.md) |
| The owner of a parting log keeps its leases, and may count a note after it has lost the disk | [Reproduced and fixed](posted-owner-frees-the-ring.md) |
| If peers exist but have no room, inherited writes may stay unlogged | [Reproduced and fixed](full-peers-keep-writes-unlogged.md) |
| If etcd fails just after it has answered, a paused peer still costs a wait for etcd | True by reading, and [as it must be](short-pause-waits-for-etcd.md): the swap that drops the segment may have been made (R5). P44 leaves out a peer that fails |
| `recover` trusts a saved watermark that rests on a first note which is not yet copied | Refuted. An owner saves no log until it has copied that note, so the logs that it has sealed count: `no_saved_log_rests_on_a_note_…` in `corners/lost_etcd.rs` |
| `recover` can't see a holder that was lost before etcd | True. After a power cut and then the loss of etcd, it said only that every daemon had logged all its writes. Those writes were gone before it ran, and only etcd knew which disks had had any. The disks wait for `--accept-data-loss` as ever, and the command now says what it can't see: `daemons_that_have_started_since_a_power_cut_…` in `recovery::findings` |
| The owner of a dirty disk may serve older data beside a second etcd | [Reproduced, and fixed](dirty-owner-reads-beside-second-etcd.md) |
| A daemon of 64 MiB peaked at 113 to 121 MiB under a flood of half certificates | [Reproduced and fixed](half-certificates-outgrow-memory.md) |
| The lab's `mount-power-cut` doesn't sever a mount that was detached | [Fixed](detached-mount-outlives-power-cut.md) |

## Earlier suspicions, of f928403

| Suspicion | Outcome |
|---|---|
| A disk that outruns its batches is not logged before a fence | [Reproduced and fixed](moving-disk-unlogged-before-fence.md) |
| A hung volume keeps a takeover from going to slices | [Reproduced and fixed](hung-volume-blocks-takeover.md) |
| `disk restore --volume` reads a LUN through the page cache | [Reproduced and fixed](device-read-from-page-cache.md) |
| Floods of `NBD_OPT_LIST` exceed the memory | [Reproduced and fixed](listings-outgrow-memory.md) |
| A bookmark is believed on a mounted replica that goes on receiving writes | Its [witnesses](old-volume-passes.md) show what the replica's volume lacks, as far as a sample can: `a_bookmark_is_not_believed_…` in `corners/rollbacks.rs` |
| A dependency has an advisory | None is of a vulnerability. `Cargo.lock` was compared with RustSec's database at bf5c0d245 (2026-08-21), by a script and not by `make deny`. `paste` and `atomic-polyfill` are unmaintained |
| A daemon went 50 MiB over `host.memory` | Neither reproduced nor refuted. The threads and the lists above are two ways to do that. `one-pool`, which [once went 53 over](memory-limit.md), was 25 over with 4 hosts and 26 with 16, in one run each of the debug profile |
| A daemon of the debug profile vanished once under hostile NBD requests, with no message | Not tried again |
