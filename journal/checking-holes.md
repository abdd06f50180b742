# Checks went through a volume's holes

**How it showed.** `disk check` and `disk release` of a plain disk took time by its size, however little it held.

**Cause.** The volume must be zeros wherever the map has nothing (D13). Commands already asked the array for holes, but once for each small read, and then compared each block of zeros.

**Fix.** Before a long range that should be zeros, the check asks where the hole ends (`Io::end_of_hole`), and goes on from there. Whatever the file system has allocated is still read.

**Test.** `end_to_end/holes.rs` checks a disk of 8 TiB and releases it, and has a stray byte found in the middle and at the end.

**Limits.** A LUN and NFS 3 report no holes. A reopen after damage runs in a daemon, which has no such question, and still reads everything.
