# interrupted-restore-is-used-up

**Found** by a model, as tester guests. A host crashes at the end of a restore, before the guest has run. The save is then refused for good.

**Cause.** `started` (libvirt/arrival.rs) uses the save up, and only that host's `release` can give it back.

**Fix.** Before `started` uses the save up, it flushes each disk and notes in etcd how much the folder has logged. A later restore of the same memory goes ahead if that token is still the last writer, nobody uses it,
and the count is the same. It counts again after it has ended the token, since a silent host may still write. A rescue now raises the count too.

| Option | Why not |
|---|---|
| The watcher uses the save up once the guest runs | A crash just before that would leave old memory valid for a written disk |
| The same, and writes wait until then | A restored guest would hang without its watcher or etcd |
| Compare the folder's position | Upkeep moves it |
| Compare the log's sequence | It belongs to one log, and not to the disk |

**Test.** The script of this name, `a_restore_whose_host_dies_after_started_can_be_repeated_unless_a_disk_was_written`, and the store's `the_logged_bytes_grow_with_each_batch_and_rescue_and_with_nothing_else`.

**Cost.** Each restore flushes its disks, reads their headers and writes one key for each. If that fails or takes over 20 s, it goes on without the note, and [can't be repeated after a crash](unnoted-restore-is-used-up.md). The note is [also on the array](interrupted-restore-is-lost-with-etcd.md).
A guest that ran but wrote nothing before its host died can be restored a second time, which its disks allow.
