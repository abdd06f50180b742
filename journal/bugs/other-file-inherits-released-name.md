# other-file-inherits-released-name

Found by a model, as tester plain.

**How it showed.** After a release, any other file can be adopted under the disk's name without `--reuse-name`. A reader of the old disk reconnects, and gets another VM's data.

**Cause.** Only the fact of a release was remembered, and nothing about its file.

**Fix.** A release leaves a notice with a hash of the file's inode and time of birth, or of the LUN's identifier. Any other needs `--reuse-name`. Where the file system keeps no time of birth, a file that gets a removed one's inode still passes.

**Test.** [The script](../../crates/lab/tests/regressions/stale_connections/other-file-inherits-released-name).

**Cost.** A volume that an earlier version has released, or that was copied since, needs `--reuse-name` too.
