# upgrade-erases-newer-volume

**Found** by a model, as a tester. `upgrade --without-etcd` takes a copy of 0.2.0's array whose redo log is older than its volume, although an export refuses it. It erases drained writes from the volume with no word, and the disk is a mix of two moments.

That breaks P15 and P167: the upgrade is to change nothing if a disk is an old copy.

**Cause.** Without etcd every disk may have leftovers, so `hide_leftovers` zeroes all that the redo log doesn't list, and keeps no copy. Listed blocks keep their later content. `ensure_are_whole` lacks the `has_unlisted_data` check that [slow-copy-of-old-version-restores-mix](slow-copy-of-old-version-restores-mix.md) gave to exports.

**Fix.** Without etcd the upgrade makes the export's check, before it changes anything. Writes that a reopen has given up look the same, so `--trust-files` is the way on, as for an export.

**Test.** The script of this name, and `a_drained_array_whose_etcd_is_lost_…`.

**Cost.** A site that has lost its etcd, and has had a power cut, may need that option.

**What it left** was [full clones](upgrade-erases-full-clones-writes.md).
