# After a crash and a new mount of the array, a guest hung for good while `status` said OK

**How it showed.** The array's folder was XFS. It shut down amid writes, as after an I/O error, and was mounted anew. Nothing was killed, and no VM moved. A guest's writes then got no answer in 125 s, or in a run
under load in 150 s, and minutes later its host still took no write to that disk. `status` said OK, and the disk was clean on another host (P25, P27, P37, P52). No data was seen to be lost. A tester of the array's back ends
found it. A cluster file system that withdraws should be the same, and was not tried.

**Cause,** from the logs and the code.
1. The writer ended with "a write that may still land", for `EIO` on a local file system. Probably `is_local` says no because `statx` fails there too.
2. The daemon counts that write as lost until its stand-in (`for_own`) has seen the writer's mark. But the *next* writer's `settle_earlier_writers` takes this daemon's own dead writer too, and clears its marks away.
   If that comes first, the stand-in is left on the dead mount: `follow_new_mount` needs `Revoked`, which is gone. So `forget_lost` is never called, although the session is fenced for all other hosts.
3. `lingers_for` then stays true, the host counts as unfit for the disk, and its guest's writes wait. `volumes_awaiting_reboot` names nothing, since the writer held a lock.

**Fix.** After each try that doesn't settle the writer, `watch` checks that the writer's `Fenced` mark can still be read and opened. If it can't, and the same mark at the mount point can, the stand-in
starts again there (`MarkFiles::on_new_mount`). That mark is never cleared away. `watch` also used to give up when *any* mark was missing, which the next writer's thread could cause without a new mount. It now gives up only
if `Fenced` is missing. The proofs that end a lost write are the same as before (R12).

Step 1 is left as it is. It errs on the safe side, and the writer's lock ends the doubt as soon as the array is back.

**Cost.** Up to three more requests to the array every 400 ms, from a host whose dead writer is not yet settled.

**Test.** `a_lost_write_ends_when_its_writer_has_been_settled_on_a_new_mount` in `crates/array/tests/files/sessions.rs` fixes the order of events. `support/guest-hangs-after-remount.sh` is the case on real XFS.
A race decides there, so it is only run by hand. Before the fix, three runs of three hung at the first of its ten crashes. With it, three runs of three passed all ten.
