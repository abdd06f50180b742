# damaged-end-of-log-stops-running-guest

Found by a model that tested the store.

**How it showed.** With the last block and the second header of a running disk's last batch damaged, its guest's flushes hung until the daemon was restarted.

**Cause.** The epoch that wrote a batch goes on only if that is whole, which is how it notices a folder that has gone back. A later epoch needs only a header.

**Fix.** If the segment has its length, the batch has a header and at most 32 of its blocks are bad, the owner takes its disk over from itself.

**Test.** `crates/lab/tests/regressions/stored/damaged-end-of-log-stops-running-guest`, and `a_guest_goes_on_behind_a_batch_whose_last_block_and_header_are_bad` in `crates/disk/tests`.

**Cost.** It needs etcd, as every takeover does. A batch that keeps failing makes one more small look at the folder at each try.
