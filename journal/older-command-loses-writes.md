# An older command undid what newer hosts rely on

**How it showed.** The hosts had been upgraded and the operator's machine still had f928403, which is the order that recovery.md asks for. Nothing refused the old commands, and `status` said OK.

- Its `disk durable-flush vm on` gave a reopened disk its pinned name from before the loss again, and a client wrote by that name.
- After the loss of etcd and one host, its `recover --abandon-hosts` ignored the logs that the daemons had saved, and ended them. It did say that writes in memory are lost. This version's `disk reopen` then served the disk without 128 KiB of
  acknowledged writes, and removed the files that had them.

With this version's commands neither happened. Found by a tester of the operator's tools.

**Promise.** P14 and P53, and R28: no write of a VM from before the loss lands on the reopened disk.

**Cause.** Only links between hosts check the protocol's version (`links/hello.rs`), and etcd's identity has the same form in both versions. An old command drops the fields that it doesn't know from each record that it swaps: `reopen_token`, and by
reading also `saved_log`, `parting_logs` and `lacked_witness`. And it takes a daemon's answer "holds 0" to mean logged, where that may now mean saved.

**Fix.** Two parts.

- Records store `first_writes`, which f928403 requires, under another name, and are read under either. So the older command fails on any record that this version has written, and can't swap it.
  Changing etcd's identity instead would cut every running process off from etcd.
- `recover` now puts a fixed value in the upper half of the number of its request to report. A daemon answers any other such request with "has etcd", at which the older command stops before it changes
  anything, even with `--abandon-hosts`. Its message is then wrong, and the daemon's log has the reason. Older daemons understand the new request.

**Test.** `older-command-loses-writes`. It runs the old program if `BLOCKPOOL_OLD` names it, and otherwise takes the steps by which that decides whether to go on. It has passed both ways.

**Cost.** There is no way back to f928403 with the same etcd. Its daemons can't read a record that a newer command has written, so the hosts must be upgraded first, and all together.

## With no daemon to refuse it

**How it showed.** By reading: if no daemon answers, nothing stopped the older `recover`, and it leaves behind the logs that daemons saved when they were stopped.

**Fix.** The marker has version 2, with the same content. Every earlier program refuses that, and says to upgrade. An array that has an early marker keeps it until a log is saved there, and then one byte of it is changed in place. That needs no room,
and can't touch a later cluster's marker, which is another file. Raising it when a daemon starts would cut the array off from older daemons that still hold writes.

**Tests.** `an_older_recover_cannot_read_the_marker` in `array/src/marker.rs`, and the script `older-recover-takes-early-marker`. The test of an unknown version now uses 3.

**Cost.** No earlier program, 9614435 included, can use an array with such a marker. Saving a log takes one more read. If the marker can't be written, the log is saved all the same, with a warning.
Logs that an earlier version has saved are not protected.
