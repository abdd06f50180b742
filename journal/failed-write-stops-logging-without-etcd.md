# While etcd is down, one failed write stopped all of a host's logging (partly open)

**How it showed.** etcd was down. The array failed the writes to one redo log for a moment, and then worked again. Guests went on writing and flushing, and were answered. 20 s later the power was cut, and
all those writes were lost, also those of another disk of that host whose files had never failed. Without the failure nothing was lost. Found by a tester of the operator's tools, from a suspicion of the reviews.

**Promise.** P35: a power cut loses at most 10 s while the array keeps up. P44: while etcd is down, disks in use go on.

**Cause.** Every failed write but a refused one counted as of unknown outcome, and spoiled the host's one session (`destage/session.rs`). The session was fenced at once, and the next one is not used until etcd has recorded it (R12). So no disk of that host was logged
until etcd was back, while writes were acknowledged as ever.

**Fix.** It has four parts.

- On files, the writer process answers a write only if that can't land any more (R31), so fencing the session proved nothing more. Such an error, and one from before the write was sent, is now `ArrayError::Ended`. The session is kept, and
  the owners check their redo logs as they would in a new one (R25).
- After any other failure, the host asks etcd a question before it gives the session up. Until that is answered, it writes the other volumes through the old session, and not the one in doubt.
- A failed flush leaves no write that could still land. It needed a new session only because Linux reports a lost write once, so that a later flush could pass for the earlier writes too. If etcd fails that
  question, the owner now waits until it has no round on the redo log, and has the array forget the failure (`ArrayOp::ForgetFailedFlush`). The next round writes everything again, as it would in a new session.
- Where a disk still can't be logged, it takes no more writes once etcd has failed a call that logging needs (`Owner::follow_session`), and `status` says `no etcd`. That also covers a case that was found on the way: a disk
  that was idle during a change of session read its record only for its next batch, so it wasn't logged if etcd had stopped by then. It now reads it at once.

**Cost.** A change of session takes one more request to etcd, and one for each disk that has a client. While etcd is down, a host repeats that request. In the cases below guests used to go on, and now their writes wait
until etcd is back, also if the array is down too. So P44 gives way to P35.

## The writes from before the wait

While etcd is down, some disks still can't be logged:

| The array | Not logged until etcd is back |
|---|---|
| Fails a write to a redo log because it can't be reached | That disk |
| Fails a write that may still land, as with `EIO` on NFS. Or the writer process dies | Every disk of the host, since the session ends with the writer |

The same holds for every disk of the host if etcd is full, and so answers without recording, or if it stops in the middle of a change of session.
A power cut then lost what had been acknowledged before etcd's call failed: about one `redo.interval` of writes and the time of that call, however long ago that was.

**Second fix** (R12, R29). Those writes need not go through a session. Once their batch is 3 s late, the owner closes and posts its log in a new file, as a host does that is shut down without etcd (`Disk::close_if_stranded`).
After a power cut the file stands in for the host, so nothing is lost and the disk needs no reopen. Once etcd is back, the host takes the disk over from itself.

**Cost.** Such a disk's reads now wait for etcd too, since a takeover from the file would seal no peer, and so end no lease (R9). It is then served one takeover later, and one batch later if its record names the file, so it [waits if its redo log fails](posted-disk-waits-for-redo-log.md).
If etcd is silent, the file is posted only when the call has timed out: 9.1 to 9.3 s after the write, of the 10 that a power cut may lose.
The file stays until a command tidies it away, when no record that is not clean depends on its host. No format or message has changed.

## What is left

- The guests wait until etcd is back.
- The log is not posted if the host lacks the array or the array takes no new file, or if one of the disk's own writes may land until a reboot. A power cut then loses those writes.
  In those cases the array doesn't keep up, and etcd would not get them logged on this host either.

**Options for the wait,** worked out on paper and not built. To go on logging, a host needs a session that every later takeover will fence, and a takeover learns of sessions only from etcd.

- A spare session that is recorded in advance is safe if each disk's ownership has been read since. But it covers one failure, and the first retry uses it up if the array still fails. It also needs a spare writer process, and each takeover would have two to fence.
- To record the new session on the disk's peers fails with a reopen, which hears from none of them and would leave that session unfenced.
- The whole fix is to record a *host* in etcd and its sessions on the array, so that one fence closes all of them, also those of writers that start later. That changes the protocol of fencing.

**Tests.** `failed-write-stops-logging-without-etcd`, `failed-flush-stops-logging-without-etcd` and `dead-writer-loses-old-writes` in `known_issues`, and those that name etcd in `corners/failing_volumes.rs`.
One of those shows the wait, and is expected to fail.
